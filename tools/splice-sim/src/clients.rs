//! The clients of one gateway, which dial, read, write, finish and abort at random.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
};

use splice_api::Scheme;
use splice_gateway_core::{
    ClientEvent, ClientKey, CloseReason, Destination, Directory, Lease, StreamKey, WorkerCore,
};
use splice_proto::{
    frame::{AbortReason, ConnectionInfo},
    id::StreamId,
    listen::RouteStamp,
    tunnel::{Event, Tunnel},
};

use crate::{
    checker::{Connection, Side},
    environment::Environment,
    routes::REQUESTS,
};

const MAX_CLIENT_COUNT_PER_URL: usize = 3;

pub type Core = WorkerCore<ClientKey>;

pub struct Clients {
    directory: Arc<Directory>,
    clients: BTreeMap<ClientKey, Client>,
    /// Every connection of this process, closed ones included.
    connection_indexes: Vec<usize>,
    /// The addresses that served a whole connection after the last fault, which checks P4.
    served_addresses: BTreeSet<SocketAddr>,
}

struct Client {
    connection_index: usize,
    info: ConnectionInfo,
    stamp: Box<RouteStamp>,
    lease: Lease,
    stream: Option<StreamKey>,
    unconsumed_len: usize,
    /// It sends again only after `Writable`, so a lost event stops it for good.
    is_blocked: bool,
    has_received_end: bool,
    abort_reason: Option<AbortReason>,
    is_after_faults: bool,
}

impl Clients {
    pub fn new(directory: Arc<Directory>) -> Self {
        let (clients, connection_indexes, served_addresses) = Default::default();
        Self { directory, clients, connection_indexes, served_addresses }
    }

    pub fn plan_resets(&self, environment: &mut Environment) {
        for &index in &self.connection_indexes {
            environment.checker.connections[index].is_reset_planned = true;
        }
    }

    pub fn is_drained(&self, url_count: usize) -> bool {
        self.clients.is_empty() && self.served_addresses.len() == url_count
    }

    pub fn run_step(&mut self, core: &mut Core, environment: &mut Environment) {
        let is_sparse = environment.has_sparse_clients && !environment.is_draining;
        if environment.draw_bool(if is_sparse { 0.03 } else { 0.2 }) {
            self.connect_client(core, environment);
        }
        self.clients.retain(|&key, client| {
            let Some(stream) = client.stream else {
                if environment.draw_bool(0.5) {
                    core.open_client(
                        key,
                        &client.lease.service,
                        client.info.clone().into(),
                        client.stamp.clone(),
                    );
                }
                return true;
            };
            let tunnel = core.get_tunnel(stream.tunnel).expect("the loss of a tunnel is reported");
            let reason = client.abort_reason.map(CloseReason::from);
            let reason = reason.or_else(|| client.run_step(stream.id, tunnel, environment));
            if reason == Some(CloseReason::Finished) && client.is_after_faults {
                self.served_addresses.insert(client.info.public_address);
            }
            reason.inspect(|&reason| core.close_client(key, reason, None)).is_none()
        });
    }

    pub fn handle_client_event(
        &mut self,
        key: ClientKey,
        event: ClientEvent,
        core: &mut Core,
        environment: &mut Environment,
    ) {
        let client = self.clients.get_mut(&key).expect("a closed client has no events");
        let reason = match event {
            ClientEvent::Opened(stream) => {
                client.stream = Some(stream);
                let route = client.lease.service.get_route().expect("the service is not deleted");
                return environment.checker.record_open(client.connection_index, route.generation);
            }
            ClientEvent::TunnelLost(reason) => {
                environment.check_reset(client.connection_index, reason);
                reason.into()
            }
            ClientEvent::Failed(reason) if client.stream.is_none() => {
                environment.count_event("clients without a stream");
                reason
            }
            _ => panic!("P2: an open client got {event:?}"),
        };
        core.close_client(key, reason, None);
        self.clients.remove(&key);
    }

    pub fn handle_tunnel_event(
        &mut self,
        key: ClientKey,
        event: Event,
        environment: &mut Environment,
    ) {
        let client = self.clients.get_mut(&key).expect("a closed client has no events");
        let connection = client.get_connection(environment);
        match event {
            Event::Data { data, .. } => {
                connection.check_data(Side::Service, data);
                client.unconsumed_len += data.len();
            }
            Event::Datagram { data, .. } => connection.check_datagram(Side::Service, data),
            Event::Finished { .. } => {
                connection.check_end(Side::Service);
                client.has_received_end = true;
                environment.count_event("clean ends");
            }
            Event::Writable { .. } => client.is_blocked = false,
            Event::Aborted { reason, .. } => {
                environment.check_reset(client.connection_index, reason);
                client.abort_reason = Some(reason);
            }
            _ => panic!("P2: no service caused {event:?}"),
        }
    }

    /// Dials the listen URL of a random service. The checker expects the owner in control's map,
    /// unless routes change. Then half of the clients dial one of [`REQUESTS`].
    fn connect_client(&mut self, core: &mut Core, environment: &mut Environment) {
        let services = environment.control.map.list_services();
        let owner = &services[environment.draw_index(services.len())];
        let has_route_changes = environment.options.has_route_changes;
        let request_index =
            (has_route_changes && !environment.is_draining && environment.draw_bool(0.5))
                .then(|| environment.draw_index(REQUESTS.len()));
        let request = request_index.map(|index| &REQUESTS[index]);
        let address = request.map_or(owner.listen[0].get_address(), |it| it.get_address());
        let mut destination =
            Destination::from_address(request.map_or(Scheme::Tcp, |_| Scheme::Ws), address);
        let peers = self.clients.values().filter(|client| client.info.public_address == address);
        if peers.count() >= MAX_CLIENT_COUNT_PER_URL || self.served_addresses.contains(&address) {
            return;
        }
        let found = match request {
            Some(request) => {
                self.directory.route_request(&mut destination, request.host, request.path)
            }
            None => self.directory.route_destination(&mut destination),
        };
        let Ok(found) = found else { return };
        let stamp = destination.create_stamp(found.service.id);
        let expected_id = if has_route_changes { found.service.id } else { owner.service_id };
        let connection_index = environment.checker.add_connection(expected_id);
        environment.routes.map_versions.insert(connection_index, stamp.map_version);
        if let Some(request_index) = request_index {
            environment.routes.record_dial(connection_index, request_index);
        }
        let mut info =
            destination.describe_connection(([127, 0, 0, 1], connection_index as u16).into());
        if request.is_none() && environment.draw_bool(0.25) {
            info.protocol = Scheme::Quic;
        }
        let key =
            core.add_client(info.protocol, info.client_address, Some(&found.service), |key| key);
        self.connection_indexes.push(connection_index);
        let client = Client {
            connection_index,
            info,
            stamp,
            lease: found.service.assign_worker(),
            stream: None,
            unconsumed_len: 0,
            is_blocked: false,
            has_received_end: false,
            abort_reason: None,
            is_after_faults: environment.is_draining,
        };
        self.clients.insert(key, client);
    }
}

impl Client {
    /// Returns why the client closes, if it does.
    fn run_step(
        &mut self,
        stream: StreamId,
        tunnel: &mut Tunnel<ClientKey>,
        environment: &mut Environment,
    ) -> Option<CloseReason> {
        let has_sent_end =
            self.get_connection(environment).direction_from(Side::Client).is_finished;
        // It carries datagrams instead of bytes, and ends only after the service has finished it.
        let is_multiplexed = self.info.protocol.is_multiplexed();
        let abort_probability = if environment.has_sparse_clients { 0.2 } else { 0.002 };
        match environment.draw_index(if environment.is_draining { 4 } else { 200 }) {
            0 if !self.is_blocked && (self.has_received_end || !is_multiplexed) => {
                tunnel.finish_stream(stream);
                self.get_connection(environment).direction_from(Side::Client).is_finished = true;
            }
            1..70 if has_sent_end && self.has_received_end => return Some(CloseReason::Finished),
            1..70 => {
                let len =
                    environment.draw_index(4 * self.unconsumed_len + 1).min(self.unconsumed_len);
                self.unconsumed_len -= len;
                if len > 0 {
                    tunnel.consume_input(stream, len);
                }
            }
            70..100 if !is_multiplexed && !has_sent_end && !self.is_blocked => {
                let capacity = tunnel.poll_send_capacity(stream);
                self.is_blocked = capacity == 0;
                let data = environment.draw_payload(capacity);
                tunnel.send_data(stream, &data).expect("the stream is open");
                self.get_connection(environment).direction_from(Side::Client).sent.extend(data);
            }
            70..110 if is_multiplexed => {
                let data = environment.draw_payload(100);
                if tunnel.send_datagram(stream, &data) {
                    self.get_connection(environment)
                        .direction_from(Side::Client)
                        .datagrams
                        .push_back(data);
                }
            }
            110.. if environment.draw_bool(abort_probability) => {
                tunnel.abort_stream(stream, AbortReason::Client(0));
                self.get_connection(environment).is_reset_planned = true;
                return Some(AbortReason::Client(0).into());
            }
            _ => {}
        }
        None
    }

    fn get_connection<'a>(&self, environment: &'a mut Environment) -> &'a mut Connection {
        &mut environment.checker.connections[self.connection_index]
    }
}
