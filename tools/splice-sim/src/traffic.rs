//! The behaviour of clients on the gateway's end of a tunnel.

use splice_proto::{
    frame::{AbortReason, ConnectionInfo, Protocol, StreamKind},
    id::{Generation, ServiceId, StreamId},
    tunnel::{Event, Tunnel},
};

use crate::{checker::Side, environment::Environment};

/// The client's state of a connection.
#[derive(Debug, Default)]
pub struct Endpoint {
    pub connection_index: usize,
    /// It carries datagrams instead of bytes, and ends only after the service has finished it.
    is_multiplexed: bool,
    unconsumed_count: usize,
    /// A client sends again only after `Writable`, so a lost event stops it for good.
    is_blocked: bool,
    has_sent_end: bool,
    has_received_end: bool,
}

/// Drives one end of one tunnel for one step.
pub struct Traffic<'a> {
    pub lineage: (ServiceId, Generation),
    pub tunnel: &'a mut Tunnel<Endpoint>,
    pub environment: &'a mut Environment,
}

impl Traffic<'_> {
    /// Returns the index of a new connection, unless the tunnel refused it.
    pub fn open_connection(&mut self) -> Option<usize> {
        let connection_index =
            self.environment.checker.add_connection(self.lineage.0, self.lineage.1);
        let address = ([127, 0, 0, 1], connection_index as u16).into();
        let is_multiplexed = self.environment.draw_bool(0.25);
        let kind = StreamKind::Connection(Box::new(ConnectionInfo {
            protocol: if is_multiplexed { Protocol::Quic } else { Protocol::Tcp },
            client_address: address,
            public_address: address,
            server_name: None,
            alpn: None,
            path: None,
            origin: None,
        }));
        self.tunnel
            .open_stream(kind, Endpoint { connection_index, is_multiplexed, ..Endpoint::default() })
            .ok()?;
        Some(connection_index)
    }

    pub fn handle_event(&mut self, event: Event) {
        let sender = Side::Service;
        let connections = &mut self.environment.checker.connections;
        match event {
            Event::Data { stream, data } => {
                let endpoint = get_endpoint(self.tunnel, stream);
                let connection = &mut connections[endpoint.connection_index];
                connection.check_data(sender, data);
                endpoint.unconsumed_count += data.len();
            }
            Event::Datagram { connection, data } => {
                let endpoint = get_endpoint(self.tunnel, connection);
                connections[endpoint.connection_index].check_datagram(sender, data);
            }
            Event::Finished { stream } => {
                let endpoint = get_endpoint(self.tunnel, stream);
                connections[endpoint.connection_index].check_end(sender);
                endpoint.has_received_end = true;
                self.environment.count_event("clean ends");
            }
            Event::Writable { stream } => get_endpoint(self.tunnel, stream).is_blocked = false,
            Event::Aborted { stream, reason } => {
                let endpoint = self.tunnel.remove_stream(stream, reason);
                check_resets(self.environment, reason, endpoint.map(|it| (stream, it)));
            }
            _ => panic!("P2: no peer caused {event:?}"),
        }
    }

    /// Lets each connection read, write, finish or abort at random.
    pub fn run_connections(&mut self) {
        let streams: Vec<_> = self.tunnel.contexts().map(|(stream, _)| stream).collect();
        for stream in streams {
            match self.environment.draw_index(if self.environment.is_draining { 4 } else { 200 }) {
                0 => self.finish_connection(stream),
                1..70 => self.read_input(stream),
                70..110 if get_endpoint(self.tunnel, stream).is_multiplexed => {
                    self.send_datagram(stream)
                }
                70..100 => self.send_data(stream),
                110 if self.environment.draw_bool(0.2) => self.abort_connection(stream),
                _ => {}
            }
        }
    }

    fn read_input(&mut self, stream: StreamId) {
        let endpoint = get_endpoint(self.tunnel, stream);
        let unconsumed_count = endpoint.unconsumed_count;
        let byte_count =
            self.environment.draw_index(4 * unconsumed_count + 1).min(unconsumed_count);
        endpoint.unconsumed_count -= byte_count;
        if endpoint.has_sent_end && endpoint.has_received_end {
            self.tunnel.remove_stream(stream, AbortReason::LinkProtocol);
        } else if byte_count > 0 {
            self.tunnel.consume_input(stream, byte_count);
        }
    }

    fn send_data(&mut self, stream: StreamId) {
        let endpoint = get_endpoint(self.tunnel, stream);
        if endpoint.has_sent_end || endpoint.is_blocked {
            return;
        }
        let capacity = self.tunnel.poll_send_capacity(stream);
        get_endpoint(self.tunnel, stream).is_blocked = capacity == 0;
        let data = self.environment.draw_payload(capacity);
        self.tunnel.send_data(stream, &data).expect("the stream is open");
        self.get_direction(stream).sent.extend(data);
    }

    fn send_datagram(&mut self, stream: StreamId) {
        let data = self.environment.draw_payload(100);
        if self.tunnel.send_datagram(stream, &data) {
            self.get_direction(stream).datagrams.push_back(data);
        }
    }

    fn finish_connection(&mut self, stream: StreamId) {
        let endpoint = get_endpoint(self.tunnel, stream);
        if !endpoint.is_blocked && (endpoint.has_received_end || !endpoint.is_multiplexed) {
            endpoint.has_sent_end = true;
            self.tunnel.finish_stream(stream);
            self.get_direction(stream).is_finished = true;
        }
    }

    fn abort_connection(&mut self, stream: StreamId) {
        self.tunnel.abort_stream(stream, AbortReason::Client(0));
        if let Some(endpoint) = self.tunnel.remove_stream(stream, AbortReason::Client(0)) {
            self.environment.checker.connections[endpoint.connection_index].is_reset_planned = true;
        }
    }

    fn get_direction(&mut self, stream: StreamId) -> &mut crate::checker::Direction {
        let index = get_endpoint(self.tunnel, stream).connection_index;
        self.environment.checker.connections[index].direction_from(Side::Client)
    }
}

/// Checks that the promises allow `reason` to reset each of `streams`.
pub fn check_resets(
    environment: &mut Environment,
    reason: AbortReason,
    streams: impl IntoIterator<Item = (StreamId, Endpoint)>,
) {
    let is_expiry = matches!(reason, AbortReason::UnknownTunnel | AbortReason::GatewayLost);
    let is_allowed = reason == AbortReason::Takeover || is_expiry && environment.has_short_timeouts;
    for (_, endpoint) in streams {
        let connection = &environment.checker.connections[endpoint.connection_index];
        assert!(is_allowed || connection.is_reset_planned, "P2: unplanned reset: {reason:?}");
        environment.count_event("resets");
    }
}

fn get_endpoint(tunnel: &mut Tunnel<Endpoint>, stream: StreamId) -> &mut Endpoint {
    tunnel.context_mut(stream).expect("a removed stream has no events")
}
