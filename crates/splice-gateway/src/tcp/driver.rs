//! Passes each connection to its next stage, on this worker or on another.

use std::{
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::Registry;
use splice_gateway_core::{Admission, Directory, FinalInputBudget, http::HttpBudget};
use splice_io::Ring;
use splice_proto::budget::Pool;
use tokio::sync::mpsc::UnboundedSender;

use super::{
    acceptor::Acceptor, clients::Clients, connection::Connection, handshake_steps::ServiceSelector,
    handshakes::Handshakes, listener::Listener, output::Staging, socket_buffers::SocketBuffers,
};
use crate::{config::Config, hello::TlsConfigs, leg::Core, mailbox::Mailboxes, recorder::Recorder};

/// Accepting costs a fraction of a TLS handshake, and connections that wait in the kernel cannot be
/// ordered fairly. So each handshake step follows up to this many accepts.
const ACCEPT_BATCH_COUNT: usize = 8;
/// Refusing a client that retries at once gains nothing. So while handshakes wait, accepts past the
/// limit get this fraction of their time, and the kernel holds or drops the other connections.
const REFUSAL_TIME_DIVISOR: u32 = 16;

/// Work for a [`TcpDriver`] from another thread.
pub(crate) enum Message {
    AddListener(Arc<Listener>),
    RemoveListener(Arc<Listener>),
    Connection(Connection),
}

/// What the TCP drivers of all workers share.
pub(crate) struct TcpResources {
    pub(crate) admission: Arc<Admission>,
    pub(crate) directory: Arc<Directory>,
    pub(crate) tls_configs: Arc<TlsConfigs>,
    pub(crate) recorder: Arc<Recorder>,
    pub(crate) mailboxes: Arc<Mailboxes<Message>>,
    /// The kernel memory that client sockets may have beyond their base size.
    pub(crate) socket_buffer_pool: Pool,
    pub(crate) http_budget: HttpBudget,
    pub(crate) final_input_budget: FinalInputBudget,
}

/// One worker's TCP and TLS client legs.
pub(crate) struct TcpDriver {
    pub(crate) acceptor: Acceptor,
    pub(crate) handshakes: Handshakes,
    pub(crate) clients: Clients,
    worker_index: usize,
    mailboxes: Arc<Mailboxes<Message>>,
    /// Spreads handshakes round-robin over the workers.
    next_worker_index: usize,
    /// The time of accepts past the limit, less their share of the handshakes' time.
    refusal_debt: Duration,
    /// After an upgrade, it takes each connection that leaves a stage.
    successor: Option<UnboundedSender<Connection>>,
}

impl TcpDriver {
    pub(crate) fn new(
        worker_index: usize,
        registry: Rc<Registry>,
        ring: Option<Ring>,
        config: &Config,
        resources: &TcpResources,
    ) -> Self {
        let TcpResources { admission, directory, tls_configs, recorder, .. } = resources;
        let buffer_size = config.limits.client_socket_buffer_bytes;
        let selector = ServiceSelector {
            directory: directory.clone(),
            tls_configs: tls_configs.clone(),
            http_budget: resources.http_budget.clone(),
        };
        let socket_buffers = SocketBuffers::new(
            buffer_size,
            resources.socket_buffer_pool.clone(),
            resources.final_input_budget.clone(),
        );
        Self {
            acceptor: Acceptor::new(
                registry.clone(),
                config,
                admission.clone(),
                directory.clone(),
                recorder.clone(),
            ),
            handshakes: Handshakes::new(
                registry.clone(),
                config,
                selector,
                admission.clone(),
                recorder.clone(),
            ),
            clients: Clients::new(
                registry,
                ring,
                admission.clone(),
                socket_buffers,
                resources.http_budget.clone(),
                directory.clone(),
            ),
            worker_index,
            mailboxes: resources.mailboxes.clone(),
            next_worker_index: worker_index,
            refusal_debt: Duration::ZERO,
            successor: None,
        }
    }

    pub(crate) fn take_messages(&self) -> Vec<Message> {
        self.mailboxes.take_messages(self.worker_index)
    }

    pub(crate) fn handle_message(&mut self, message: Message, core: &mut Core) {
        match message {
            Message::AddListener(_) if self.successor.is_some() => {}
            Message::Connection(connection) if self.successor.is_some() => {
                self.forward_connection(connection)
            }
            Message::AddListener(listener) => self.acceptor.add_listener(listener),
            Message::RemoveListener(listener) => {
                for connection in self.acceptor.remove_listener(&listener) {
                    self.dispatch_connection(connection, core);
                }
            }
            Message::Connection(Connection::Unrouted(connection)) => {
                self.handshakes.add_connection(connection, core.now());
            }
            Message::Connection(Connection::Routed(connection)) => {
                self.clients.add_client(connection, core);
            }
        }
    }

    pub(crate) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let client_deadline = self.clients.has_work().then_some(now);
        let deadlines =
            [client_deadline, self.acceptor.get_deadline(now), self.handshakes.get_deadline(now)];
        deadlines.into_iter().flatten().min()
    }

    /// Serves each client that has work once.
    pub(crate) fn serve_clients(&mut self, staging: &mut Staging, core: &mut Core) {
        for connection in self.clients.serve_clients(staging, core) {
            self.handle_message(Message::Connection(Connection::Unrouted(connection)), core);
        }
    }

    pub(crate) fn has_due_handshakes(&self, now: Instant) -> bool {
        self.acceptor.is_due(now) || self.handshakes.has_due_handshakes()
    }

    /// Accepts a few connections, and runs one handshake step. Returns whether more is due.
    pub(crate) fn advance_handshake(&mut self, core: &mut Core) -> bool {
        for _ in 0..ACCEPT_BATCH_COUNT {
            // Only accepting finds other clients behind one source's flood, so that is not limited.
            let is_limited = self.handshakes.is_overloaded(core.now())
                && self.handshakes.has_due_handshakes()
                && !self.handshakes.is_contended(core.now());
            if !self.acceptor.is_due(core.now()) || (is_limited && !self.refusal_debt.is_zero()) {
                break;
            }
            let start_time = is_limited.then(Instant::now);
            if let Some(connection) = self.acceptor.accept_next(core.now()) {
                self.dispatch_connection(connection, core);
            }
            self.refusal_debt += start_time.map_or(Duration::ZERO, |time| time.elapsed());
        }
        let start_time = Instant::now();
        if let Some(connection) = self.handshakes.advance_handshake(core.now()) {
            self.dispatch_connection(connection, core);
        }
        self.refusal_debt =
            self.refusal_debt.saturating_sub(start_time.elapsed() / REFUSAL_TIME_DIVISOR);
        self.has_due_handshakes(core.now())
    }

    /// Stops accepting, and passes each connection that has no tunnel to `successor`.
    pub(crate) fn start_forwarding(&mut self, successor: UnboundedSender<Connection>) {
        self.successor = Some(successor);
        self.acceptor.release_listeners();
        for connection in self.handshakes.release_connections() {
            self.forward_connection(connection);
        }
    }

    fn forward_connection(&self, connection: Connection) {
        if let Some(successor) = &self.successor {
            // The receiver is gone only while the process stops, which resets its connections.
            let _ = successor.send(connection);
        }
    }

    fn dispatch_connection(&mut self, connection: Connection, core: &mut Core) {
        let worker_index = match &connection {
            Connection::Routed(connection) => connection.lease.worker_index,
            Connection::Unrouted(_) => {
                self.next_worker_index =
                    (self.next_worker_index + 1) % self.mailboxes.get_worker_count();
                self.next_worker_index
            }
        };
        match Message::Connection(connection) {
            message if worker_index == self.worker_index => self.handle_message(message, core),
            message => self.mailboxes.send(worker_index, message),
        }
    }
}
