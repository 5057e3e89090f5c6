//! The child's connections whose fixed leg a gateway holds. They follow a move.
//!
//! The logic is `splice_proto::outbound`. See `docs/contributing/outbound-protocol.md`.

mod handover;
mod keepalive;

use std::{
    collections::HashMap,
    io,
    net::TcpStream,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

pub(crate) use handover::{OutboundSource, OutboundTarget};
pub(super) use keepalive::mirror_keepalives;
use mio::event::Event;
use splice_image::Waker;
use splice_outbound::{Driver, EventLoop, Sockets};
use splice_proto::{
    budget::Budget,
    outbound::{ClientEvent, ConnectFailure, Flow, Network, SessionClient},
    settings::Settings,
};
use tokio::sync::oneshot;

use super::{FLUSH_TIMEOUT, access::Access};

/// A move's pause may carry all of it.
const BUDGET_BYTES: usize = 64 << 20;
const MAX_WINDOW_BYTES: usize = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Clones share the connections, and the thread that relays them.
#[derive(Clone)]
pub(crate) struct GatewayConnections(EventLoop<SessionDriver>);

struct SessionDriver {
    client: SessionClient,
    sockets: Sockets,
    /// Where the result of each attempt goes.
    waiters: HashMap<Flow, oneshot::Sender<Result<(), ConnectFailure>>>,
    /// While this is a move's source: the flows that its target does not know.
    unannounced_flows: Option<Vec<Flow>>,
    /// Called once the standby links of a move's target have settled.
    standby_waker: Option<Waker>,
}

/// Gives the connect up when it is dropped, unless it has its socket.
pub(super) struct Attempt<'a> {
    connections: &'a GatewayConnections,
    flow: Flow,
}

impl GatewayConnections {
    pub(super) fn start() -> io::Result<Self> {
        let budget = Budget::for_gateway(BUDGET_BYTES);
        let settings = Settings { max_window: MAX_WINDOW_BYTES, ..Settings::new(budget) };
        let create_driver = |registry| {
            Ok(SessionDriver {
                client: SessionClient::new(Arc::new(settings)),
                sockets: Sockets::new(registry),
                waiters: HashMap::new(),
                unannounced_flows: None,
                standby_waker: None,
            })
        };
        // The child's connections would hang, and a move would carry a damaged state.
        EventLoop::spawn(create_driver, || splice_node::exit_process(1)).map(Self)
    }

    pub(super) fn apply_access(&self, access: &Access) {
        let mut driver = self.0.lock();
        driver.sockets.credentials = Some(access.credentials.clone());
        driver.client.handle_view(access.owner, access.outbound.gateways.clone());
    }

    /// Returns once a gateway has connected to the destination of `flow`.
    pub(super) async fn connect(&self, flow: Flow) -> Result<Attempt<'_>, ConnectFailure> {
        let ((sender, result), attempt) = (oneshot::channel(), Attempt { connections: self, flow });
        {
            let mut driver = self.0.lock();
            driver.waiters.insert(flow, sender);
            driver.unannounced_flows.iter_mut().for_each(|flows| flows.push(flow));
            driver.client.start_connect(flow);
        }
        result.await.unwrap_or(Err(ConnectFailure::Unavailable)).map(|()| attempt)
    }

    /// Waits until the gateways have the last output of the child, which has exited.
    /// Once they have its bytes, the ends of the streams get at most [`FLUSH_TIMEOUT`].
    pub(super) fn close_sessions(&self, deadline: Instant) {
        self.0.lock().client.start_closing();
        let mut payload_time = Instant::now();
        while !self.0.inspect(|driver| driver.client.is_closed()) {
            let now = Instant::now();
            if self.0.inspect(|driver| driver.client.has_undelivered_payload()) {
                payload_time = now;
            }
            if now >= deadline.min(payload_time + FLUSH_TIMEOUT) {
                return;
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}

impl Attempt<'_> {
    /// Starts to relay between the leg and the sidecar's end of the child's connection.
    pub fn attach_socket(self, socket: TcpStream) {
        let driver = &mut *self.connections.0.lock();
        // Without its socket, the relay aborts the stream.
        if let Some(key) = driver.client.attach_socket(self.flow)
            && let Err(error) = driver.sockets.insert_program_socket(key, socket.into())
        {
            tracing::warn!(%error, "cannot relay a connection of the child");
            driver.sockets.close(key, false);
        }
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let mut driver = self.connections.0.lock();
        driver.waiters.remove(&self.flow);
        driver.client.cancel_connect(self.flow);
    }
}

impl Driver for SessionDriver {
    fn handle_event(&mut self, event: &Event) {
        if let Some(key) = self.sockets.handle_event(event) {
            self.client.handle_socket_event(key);
        }
    }

    fn run_turn(&mut self, now: Instant) -> Option<Instant> {
        self.client.run_turn(&mut self.sockets, now);
        while let Some(event) = self.client.poll_event() {
            match event {
                ClientEvent::ConnectEnded(flow, result) => {
                    if let Err(
                        error @ (ConnectFailure::NotListed | ConnectFailure::ConnectionLimit),
                    ) = result
                    {
                        tracing::warn!(destination = %flow.destination, %error, "a gateway has refused a connection");
                    }
                    self.waiters.remove(&flow).map(|waiter| waiter.send(result));
                }
                ClientEvent::SessionLost { gateway_name: gateway, connection_count, reason } => {
                    tracing::warn!(
                        gateway,
                        connection_count,
                        reason,
                        "resetting the outbound connections"
                    );
                }
                ClientEvent::DialFailed { gateway_name: gateway, reason } => {
                    tracing::warn!(
                        gateway,
                        reason,
                        "cannot reach a gateway for the outbound connections"
                    );
                }
            }
        }
        if let Some(wake) = self.standby_waker.take_if(|_| self.client.is_standby_settled(now)) {
            wake();
        }
        self.client.get_deadline(now)
    }
}
