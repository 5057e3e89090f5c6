//! A client between its handshake and the opening of its stream.

use std::time::Instant;

use socket2::SockRef;
use splice_api::Scheme;
use splice_io::socket::set_buffer_size;
use splice_proto::frame::{ConnectionInfo, StreamKind};

use super::{
    AcceptedSocket, acceptor::Origin, client_stream::ClientStream, handshake_steps::Phase,
};
use crate::{
    backend::ServiceKey,
    close_log::{CloseReason, CloseRecord},
    directory::{Destination, Match},
    mailbox::Message,
    service::Lease,
    shared::Shared,
    worker::Context,
};

/// A client that is assigned to a worker. Its socket is not registered with any.
pub(crate) struct NewClient {
    pub(super) stream: ClientStream,
    pub(super) details: Box<Details>,
    info: Box<ConnectionInfo>,
}

/// The part of a client that only its close needs, kept apart from the per-message state.
pub(super) struct Details {
    pub(super) lease: Lease,
    pub(super) scheme: Scheme,
    pub(super) start_time: Instant,
    origin: Origin,
}

impl NewClient {
    pub(super) fn new(
        stream: ClientStream,
        origin: Origin,
        destination: Destination,
        found: Match,
        shared: &Shared,
    ) -> Self {
        let info = Box::new(destination.describe_connection(origin.client_address));
        let details = Box::new(Details {
            lease: shared.balancer.assign_worker(&found.service),
            scheme: destination.scheme,
            start_time: Instant::now(),
            origin,
        });
        Self { stream, details, info }
    }

    /// Returns what the service learns about the client.
    pub(super) fn describe_stream(&self) -> StreamKind {
        StreamKind::Connection(self.info.clone())
    }
}

impl Details {
    /// Takes a client whose stream has finished. If its connection can carry another HTTP request,
    /// it returns to the worker's handshakes. Otherwise it closes.
    pub(super) fn reuse_connection(self, stream: ClientStream, context: &Context) {
        let Some(mut connection) = stream.into_reusable() else { return };
        let (stream, shared) = (&mut connection.stream, &context.shared);
        let buffer_size = shared.config.limits.client_socket_buffer_bytes;
        // If the process ends, the kernel must still deliver the end of the response.
        let result = (SockRef::from(stream.socket()).set_linger(None))
            .and_then(|()| set_buffer_size(stream.socket(), buffer_size))
            .and_then(|_| context.registry.deregister(stream));
        if result.is_err() || !shared.is_accepting() {
            // It fails only if the client has already gone.
            let _ = stream.finish();
            return;
        }
        let origin = Origin { is_reused: true, ..self.origin };
        let accepted = AcceptedSocket { phase: Box::new(Phase::Request(connection)), origin };
        shared.mailboxes[context.worker_index].send(Message::Handshake(accepted));
    }

    pub(super) fn build_record(
        &self,
        reason: CloseReason,
        service: ServiceKey,
        context: &Context,
    ) -> CloseRecord {
        CloseRecord {
            service: Some(self.lease.service.clone()),
            scheme: Some(self.scheme),
            duration: Some(context.now - self.start_time),
            backend: context.backend.get_status(service),
            ..CloseRecord::new(reason, self.origin.client_address)
        }
    }
}
