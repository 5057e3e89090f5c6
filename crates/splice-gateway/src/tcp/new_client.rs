//! A client between its handshake and the opening of its stream.

use std::{net::SocketAddr, time::Instant};

use splice_api::Scheme;
use splice_io::Stream;
use splice_proto::frame::{ConnectionInfo, StreamKind};

use super::acceptor::Origin;
use crate::{
    backend::ServiceKey,
    close_log::{CloseReason, CloseRecord},
    descriptors::DescriptorPermit,
    directory::Match,
    service::Lease,
    shared::Shared,
    worker::Context,
};

/// A client that is assigned to a worker. Its socket is not registered with any.
pub(crate) struct NewClient {
    pub(super) stream: Stream,
    pub(super) details: Box<Details>,
    public_address: SocketAddr,
}

/// The part of a client that only its close needs, kept apart from the per-message state.
pub(super) struct Details {
    pub(super) lease: Lease,
    pub(super) scheme: Scheme,
    pub(super) start_time: Instant,
    client_address: SocketAddr,
    _permit: DescriptorPermit,
}

impl NewClient {
    pub(super) fn new(stream: Stream, origin: Origin, found: Match, shared: &Shared) -> Self {
        let details = Box::new(Details {
            lease: shared.balancer.assign_worker(&found.service),
            scheme: found.scheme,
            start_time: Instant::now(),
            client_address: origin.client_address,
            _permit: origin.permit,
        });
        Self { stream, details, public_address: origin.public_address }
    }

    /// Returns what the service learns about the client.
    pub(super) fn describe_stream(&self) -> StreamKind {
        StreamKind::Connection(Box::new(ConnectionInfo {
            protocol: self.details.scheme,
            client_address: self.details.client_address,
            public_address: self.public_address,
            server_name: self.stream.server_name().map(str::to_owned),
            alpn: self.stream.alpn_protocol().map(|alpn| String::from_utf8_lossy(alpn).into()),
            path: None,
            origin: None,
        }))
    }
}

impl Details {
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
            ..CloseRecord::new(reason, self.client_address)
        }
    }
}
