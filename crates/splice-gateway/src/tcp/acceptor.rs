//! Accepts clients and distributes them over the workers.

use std::{
    collections::{BTreeSet, HashMap},
    io::{self, ErrorKind},
    net::SocketAddr,
    os::fd::AsRawFd,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Interest, unix::SourceFd};
use splice_api::Scheme;
use splice_io::{Stream, socket::set_buffer_size};
use splice_proto::listen::Preamble;

use super::{
    Clients, Handshakes, Listener, NewClient, client_stream::ClientStream, handshake_steps::Phase,
    requests::HttpConnection,
};
use crate::{
    close_log::{CloseReason, CloseRecord},
    descriptors::DescriptorPermit,
    directory::Destination,
    mailbox::Message,
    shared::Shared,
    token::Source,
    worker::Context,
};

/// The most accepts of one listener in one turn, so that a flood cannot starve traffic.
const ACCEPT_BATCH_SIZE: usize = 64;
/// The pause after `accept` has failed for lack of descriptors or memory.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A connection that has no service yet.
pub(crate) struct AcceptedSocket {
    pub(super) phase: Box<Phase>,
    pub(super) origin: Origin,
}

/// What is known about a connection from its start.
pub(super) struct Origin {
    pub(super) client_address: SocketAddr,
    pub(super) public_address: SocketAddr,
    pub(super) _permit: DescriptorPermit,
    /// It has served an HTTP request, and closes without a reset until the next is routed.
    pub(super) is_reused: bool,
}

/// The listeners of one worker, by descriptor.
#[derive(Default)]
pub(crate) struct Acceptor {
    listeners: HashMap<usize, Arc<Listener>>,
    ready_descriptors: BTreeSet<usize>,
    retry_time: Option<Instant>,
    failure_count: u64,
    /// Spreads handshakes round-robin over the workers.
    handshake_count: usize,
}

/// What an accepted connection needs next.
enum Admission {
    Client(NewClient),
    Handshake(AcceptedSocket),
    Refused,
}

impl Acceptor {
    pub(crate) fn add_listener(&mut self, listener: Arc<Listener>, context: &Context) {
        let descriptor = listener.socket.as_raw_fd();
        let token = Source::Listener(descriptor as usize).into();
        match context.registry.register(&mut SourceFd(&descriptor), token, Interest::READABLE) {
            Ok(()) => drop(self.listeners.insert(descriptor as usize, listener)),
            Err(error) => tracing::error!(%listener.address, %error, "cannot register a listener"),
        }
    }

    /// Accepts the connections that the kernel has completed, which closing would reset.
    pub(crate) fn remove_listener(&mut self, listener: &Listener, context: &Context) {
        let mailboxes = &context.shared.mailboxes;
        for _ in 0..context.shared.descriptors.count_available() {
            match accept_connection(listener, &context.shared) {
                Ok(Admission::Client(client)) => {
                    mailboxes[context.worker_index].send(Message::Client(client))
                }
                Ok(Admission::Handshake(socket)) => {
                    mailboxes[context.worker_index].send(Message::Handshake(socket))
                }
                Ok(Admission::Refused) => {}
                Err(_) => break,
            }
        }
        listener.stop_listening();
        let descriptor = listener.socket.as_raw_fd();
        // It fails only if the registration did.
        let _ = context.registry.deregister(&mut SourceFd(&descriptor));
        self.listeners.remove(&(descriptor as usize));
    }

    pub(crate) fn handle_event(&mut self, descriptor: usize) {
        self.ready_descriptors.insert(descriptor);
    }

    pub(crate) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        (!self.ready_descriptors.is_empty()).then(|| self.retry_time.unwrap_or(now))
    }

    pub(crate) fn accept_clients(
        &mut self,
        handshakes: &mut Handshakes,
        clients: &mut Clients,
        context: &mut Context,
    ) {
        if self.get_deadline(context.now).is_none_or(|deadline| context.now < deadline) {
            return;
        }
        self.retry_time = None;
        for descriptor in std::mem::take(&mut self.ready_descriptors) {
            let Some(listener) = self.listeners.get(&descriptor).cloned() else { continue };
            match self.accept_batch(&listener, handshakes, clients, context) {
                Ok(()) => {}
                // `InvalidInput` means that the control thread has stopped the listener.
                Err(error)
                    if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::InvalidInput) =>
                {
                    continue;
                }
                Err(error) => {
                    self.retry_time = Some(context.now + RETRY_INTERVAL);
                    self.failure_count += 1;
                    if self.failure_count.is_power_of_two() {
                        tracing::error!(%error, self.failure_count, "cannot accept clients");
                    }
                }
            }
            self.ready_descriptors.insert(descriptor);
        }
    }

    fn accept_batch(
        &mut self,
        listener: &Listener,
        handshakes: &mut Handshakes,
        clients: &mut Clients,
        context: &mut Context,
    ) -> io::Result<()> {
        for _ in 0..ACCEPT_BATCH_SIZE {
            match accept_connection(listener, &context.shared)? {
                Admission::Client(client) => clients.add_client(client, context),
                Admission::Handshake(socket) => {
                    self.handshake_count = self.handshake_count.wrapping_add(1);
                    let mailboxes = &context.shared.mailboxes;
                    match self.handshake_count % mailboxes.len() {
                        index if index == context.worker_index => {
                            handshakes.add_socket(socket, context)
                        }
                        index => mailboxes[index].send(Message::Handshake(socket)),
                    }
                }
                Admission::Refused => {}
            }
        }
        Ok(())
    }
}

/// Accepts one connection. A refused client is reset at once, so that it can try another gateway.
fn accept_connection(listener: &Listener, shared: &Shared) -> io::Result<Admission> {
    let (socket, client_address) = match listener.socket.accept() {
        Err(error) if error.kind() == ErrorKind::ConnectionAborted => {
            return Ok(Admission::Refused);
        }
        result => result?,
    };
    let is_wildcard = listener.address.ip().is_unspecified();
    let public_address = if is_wildcard { socket.local_addr()? } else { listener.address };
    let Some(permit) = shared.descriptors.acquire_for_client() else {
        shared.close_log.record(CloseRecord::new(CloseReason::DescriptorLimit, client_address));
        return Ok(Admission::Refused);
    };
    set_buffer_size(&socket, shared.config.limits.client_socket_buffer_bytes)?;
    let origin = Origin { client_address, public_address, _permit: permit, is_reused: false };
    let phase = match shared.directory.get_preamble(public_address) {
        Some(Preamble::ClientHello) => Phase::Hello { socket, is_closed: false },
        Some(Preamble::HttpHead) => Phase::Request(HttpConnection::new(Stream::plain(socket))),
        Some(Preamble::None) | None => {
            let destination = Destination::from_address(Scheme::Tcp, public_address);
            let Ok(found) = shared.directory.route_destination(&destination) else {
                let record = CloseRecord::new(CloseReason::NoService, client_address);
                shared.close_log.record(record.with_detail(public_address));
                return Ok(Admission::Refused);
            };
            let stream = ClientStream::new(Stream::plain(socket));
            let client = NewClient::new(stream, origin, destination, found, shared);
            return Ok(Admission::Client(client));
        }
    };
    Ok(Admission::Handshake(AcceptedSocket { phase: Box::new(phase), origin }))
}
