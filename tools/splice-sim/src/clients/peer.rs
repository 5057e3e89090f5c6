//! One client's random behaviour, and what it expects of the end of its connection.

use std::{net::SocketAddr, ops::Range, rc::Rc};

use splice_gateway_core::{CloseReason, http::RequestReader};
use splice_proto::{frame::AbortReason, id::StreamId, tunnel::Tunnel};

use crate::{checker::Side, environment::Environment, gateway::AcceptedConnection};

/// A client with its kernel and its network path.
pub struct Peer {
    pub(super) address: SocketAddr,
    /// Its entry in the checker. Each HTTP request has one.
    pub connection_index: usize,
    pub(super) is_multiplexed: bool,
    /// It is a QUIC client with one stream, whose entry follows the connection's.
    pub has_stream: bool,
    /// The gateway has not seen the latest change of its socket.
    pub has_event: bool,
    /// The checker has allowed a failure that the gateway passes on.
    pub may_fail: bool,
    pub is_reset: bool,
    pub is_closed: bool,
    pub(super) has_proved_service: bool,
    is_after_faults: bool,
    /// What it has sent, and the gateway has not read.
    pub(super) input: Vec<u8>,
    pub(super) has_sent_end: bool,
    /// How many bytes it accepts.
    pub(super) space: usize,
    /// False from a short write to the event that reports space, which may lag.
    pub(super) is_writable: bool,
    pub(super) has_received_end: bool,
    pub(super) exchange: Option<HttpExchange>,
    /// The gateway's state between two requests.
    pub(super) reader: Option<RequestReader>,
    _connection: Option<Rc<AcceptedConnection>>,
}

pub(super) struct HttpExchange {
    /// Of the request's body.
    pub(super) unsent_len: usize,
    /// Of the whole response. The service may send more.
    pub(super) response_len: usize,
    /// The response's head so far. It may be the gateway's own.
    pub(super) head: Vec<u8>,
}

impl Peer {
    pub(super) fn new(
        address: SocketAddr,
        connection: Option<Rc<AcceptedConnection>>,
        environment: &Environment,
    ) -> Self {
        Self {
            address,
            connection_index: 0,
            is_multiplexed: false,
            has_stream: false,
            has_event: true,
            may_fail: false,
            is_reset: false,
            is_closed: false,
            has_proved_service: false,
            is_after_faults: environment.is_draining,
            input: Vec::new(),
            has_sent_end: false,
            space: 0,
            is_writable: true,
            has_received_end: false,
            exchange: None,
            reader: None,
            _connection: connection,
        }
    }

    pub fn list_indexes(&self) -> Range<usize> {
        self.connection_index..self.connection_index + 1 + usize::from(self.has_stream)
    }

    pub fn plan_reset(&self, environment: &mut Environment) {
        self.list_indexes()
            .for_each(|index| environment.checker.connections[index].is_reset_planned = true);
    }

    pub(super) fn start_exchange(
        &mut self,
        head: String,
        unsent_len: usize,
        body_len: usize,
        environment: &mut Environment,
    ) {
        let connection = &mut environment.checker.connections[self.connection_index];
        connection.response_head =
            format!("HTTP/1.1 200 OK\r\nContent-Length: {body_len}\r\n\r\n").into();
        connection.direction_from(Side::Client).sent = head.into();
        let response_len = connection.response_head.len() + body_len;
        self.exchange = Some(HttpExchange { unsent_len, response_len, head: Vec::new() });
    }

    pub(super) fn run_step(&mut self, environment: &mut Environment) {
        if self.reader.is_some() || self.is_closed || (self.is_multiplexed && !self.has_stream) {
            return;
        }
        if !self.is_writable && self.space > 0 && environment.draw_bool(0.5) {
            (self.is_writable, self.has_event) = (true, true);
        }
        let unsent_len = self.exchange.as_ref().map(|exchange| exchange.unsent_len);
        match environment.draw_index(if environment.is_draining { 4 } else { 200 }) {
            1..70 if environment.is_draining => self.space = 1 << 20,
            1..70 => self.space = self.space.max(2 * environment.draw_payload(usize::MAX).len()),
            0 | 70..100 if unsent_len > Some(0) => {
                self.send_bytes(unsent_len.unwrap_or(0), environment)
            }
            70..100 if unsent_len.is_none() && !self.has_sent_end && self.input.is_empty() => {
                self.send_bytes(usize::MAX, environment)
            }
            0 if !self.has_sent_end => (self.has_sent_end, self.has_event) = (true, true),
            110.. if draw_abort(environment) => {
                (self.is_reset, self.has_event, self.may_fail) = (true, true, true);
                self.plan_reset(environment);
            }
            _ => {}
        }
    }

    /// Acts for a QUIC client without a stream, which ends only after the service has finished it.
    /// Returns why it closes, if it does.
    pub fn send_datagrams<L>(
        &mut self,
        id: StreamId,
        tunnel: &mut Tunnel<L>,
        environment: &mut Environment,
    ) -> Option<CloseReason> {
        let action = environment.draw_index(if environment.is_draining { 4 } else { 200 });
        let (data, is_aborted) =
            (environment.draw_payload(100), action >= 110 && draw_abort(environment));
        let connection = &mut environment.checker.connections[self.connection_index];
        match action {
            0 if connection.direction_from(Side::Service).is_end_received => {
                tunnel.finish_stream(id);
                connection.direction_from(Side::Client).is_finished = true;
                self.has_proved_service = self.is_after_faults;
                return Some(CloseReason::Finished);
            }
            70..110 if tunnel.send_datagram(id, &data) => {
                connection.direction_from(Side::Client).datagrams.push_back(data)
            }
            _ => connection.is_reset_planned |= is_aborted,
        }
        is_aborted.then(|| AbortReason::Client(0).into())
    }

    /// Checks the end of a TCP client's relay. With `reader`, the connection stays open.
    pub fn handle_close(
        &mut self,
        reason: CloseReason,
        response: Option<Vec<u8>>,
        reader: Option<RequestReader>,
        environment: &mut Environment,
    ) {
        self.is_closed = true;
        if reason != CloseReason::Finished {
            assert!(self.may_fail, "P2: unplanned reset by the gateway: {reason:?}");
            if let Some((exchange, response)) = self.exchange.as_ref().zip(response)
                && !self.is_reset
            {
                assert!(
                    [&exchange.head, &response[..]].concat().starts_with(b"HTTP/1.1 50"),
                    "P2: a status follows a response"
                );
                environment.count_event("HTTP error statuses");
            }
        } else if let Some((exchange, reader)) = self.exchange.as_ref().zip(reader) {
            let connection = &mut environment.checker.connections[self.connection_index];
            let is_complete =
                connection.direction_from(Side::Service).received_count == exchange.response_len;
            assert!(is_complete || self.is_reset, "P2: a connection is reused inside a response");
            environment.count_event("HTTP exchanges");
            if !self.has_sent_end && !self.is_reset {
                (self.reader, self.is_closed, self.may_fail) = (Some(reader), false, false);
            }
        } else {
            assert!(self.has_received_end || self.is_reset, "P2: a clean close lacks its FIN");
            self.has_proved_service = self.is_after_faults;
        }
    }

    fn send_bytes(&mut self, max_len: usize, environment: &mut Environment) {
        let data = environment.draw_payload(max_len);
        if let Some(exchange) = &mut self.exchange {
            exchange.unsent_len -= data.len();
        }
        self.input.extend(data);
        self.has_event = true;
    }
}

fn draw_abort(environment: &mut Environment) -> bool {
    environment.draw_bool(if environment.has_sparse_clients { 0.2 } else { 0.002 })
}
