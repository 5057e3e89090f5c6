//! The test kit's harness around an echo service, with faults of the link and the gateway.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use splice_proto::{frame::Protocol, id};

pub(super) use crate::testing::harness::Checkpoint;
use crate::{
    CloseReason, CloseStatus, ConnectionId, Context, HttpRequest, HttpResponse, Message, Options,
    Result, Service, StreamId,
    testing::harness::{self, apply_checkpoint, create_upstream},
};

pub(super) const UPGRADE_REQUEST: &[u8] = b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\
    Connection: Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\
    Sec-WebSocket-Version: 13\r\n\r\n";

/// Input that makes [`Echo`] panic.
pub(super) const POISON: &[u8] = b"poison";

/// Echoes its input, and records what else happens.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub(super) events: Vec<String>,
    pub(super) received_bytes: usize,
    /// What each close handler found as the client's code and reason.
    pub(super) close_statuses: Vec<Option<CloseStatus>>,
}

impl Service for Echo {
    fn snapshot(&mut self) -> Result<Vec<u8>> {
        Ok(postcard::to_vec(self)?)
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result {
        *self = postcard::from_bytes(snapshot)?;
        Ok(())
    }

    fn handle_request(
        &mut self,
        _: &mut Context,
        _: StreamId,
        request: &HttpRequest<'_>,
    ) -> HttpResponse {
        match request.path() {
            "/echo" => HttpResponse::new(200, request.body()),
            "/deferred" => HttpResponse::Deferred,
            _ => HttpResponse::upgrade(),
        }
    }

    fn handle_http_close(&mut self, _: &mut Context, stream: StreamId, reason: CloseReason) {
        self.events.push(format!("request {stream} {reason}"));
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        self.handle_message(context, stream, Message::Binary(data));
    }

    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message) {
        assert_ne!(message.as_bytes(), POISON);
        self.received_bytes += message.as_bytes().len();
        context.send(stream, message);
    }

    fn handle_ping(&mut self, _: &mut Context, _: StreamId, payload: &[u8]) {
        self.events.push(format!("ping {}", payload.escape_ascii()));
    }

    fn handle_pong(&mut self, _: &mut Context, _: StreamId, payload: &[u8]) {
        self.events.push(format!("pong {}", payload.escape_ascii()));
    }

    fn handle_datagram(&mut self, _: &mut Context, _: ConnectionId, data: &[u8]) {
        assert_ne!(data, POISON);
        self.events.push(format!("datagram {}", data.escape_ascii()));
    }

    fn handle_writable(&mut self, context: &mut Context, stream: StreamId) {
        context.resume_reading(stream);
    }

    fn handle_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {
        self.close_statuses.push(context.stream_close_status(stream).cloned());
        self.events.push(format!("stream {stream} {reason}"));
    }

    fn handle_connection_close(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        reason: CloseReason,
    ) {
        self.close_statuses.push(context.connection_close_status(id).cloned());
        self.events.push(format!("connection {id} {reason}"));
    }
}

pub(crate) type Harness = harness::Harness<Echo>;

impl Harness {
    pub(crate) fn new(options: Options) -> Self {
        let mut harness = Self::start(Echo::default(), options);
        harness.context.clock = Some(Instant::now);
        harness
    }

    /// Connects, upgrades, and discards the 101 response.
    pub(super) fn connect_websocket(&mut self) -> id::StreamId {
        let stream = self.connect_client(Protocol::Ws);
        self.send_data(stream, UPGRADE_REQUEST);
        assert!(self.take_received(stream).starts_with(b"HTTP/1.1 101"));
        stream
    }

    /// Advances the clock in steps that keep the link alive.
    pub(super) fn advance_time(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.step_clock(Duration::from_secs(1));
        }
    }

    /// Breaks the link, and lets the gateway resume the tunnel on a new one.
    pub(super) fn replace_link(&mut self) {
        self.upstream.handle_link_closed(self.link.0, self.context.now);
        self.context.holder.handle_link_closed(self.link.1);
        self.advance_time(1);
    }

    /// Replaces the gateway by a later process, whose new tunnel displaces the old one.
    pub(super) fn restart_gateway(&mut self) {
        self.context.holder.handle_link_closed(self.link.1);
        self.upstream = create_upstream(2, &self.route, &self.context);
        self.exchange_frames();
    }

    pub(super) fn move_service(&mut self) {
        let (checkpoint, mut target) = self.freeze_source();
        let service = restore_checkpoint(&checkpoint, &mut target).unwrap();
        self.activate_target(service, target);
    }
}

pub(super) fn restore_checkpoint(checkpoint: &Checkpoint, context: &mut Context) -> Result<Echo> {
    let mut service = Echo::default();
    apply_checkpoint(checkpoint, &mut service, context)?;
    Ok(service)
}
