//! The socket of one link.

use std::{
    io::{self, ErrorKind, Write},
    time::Instant,
};

use mio::{Registry, net::TcpStream};
use rustls::pki_types::ServerName;
use splice_io::{Stream, socket::configure_link};
use splice_proto::{id::LinkId, route::Placement};

use super::ServiceKey;
use crate::{descriptors::DescriptorPermit, shared::Shared, token::Source};

/// One TLS connection to one placement. It owns no buffer while it is idle.
pub(super) struct Link {
    pub(super) key: ServiceKey,
    pub(super) id: LinkId,
    pub(super) placement: Placement,
    /// `None` until the first handshake step.
    pub(super) stream: Option<Stream>,
    pub(super) is_established: bool,
    /// Whether the link is in the handshake queue or the read queue.
    pub(super) is_queued: bool,
    /// An incomplete message.
    pub(super) partial_input: Vec<u8>,
    /// What the socket did not accept of the last batch.
    pub(super) unsent_output: Vec<u8>,
    /// When input was last reported in `Service::last_holder_input`.
    pub(super) report_time: Option<Instant>,
    is_proxy_header_pending: bool,
    _permit: DescriptorPermit,
}

impl Link {
    pub(super) fn new(key: ServiceKey, id: LinkId, placement: Placement, shared: &Shared) -> Self {
        Self {
            key,
            id,
            placement,
            stream: None,
            is_established: false,
            is_queued: false,
            partial_input: Vec::new(),
            unsent_output: Vec::new(),
            report_time: None,
            is_proxy_header_pending: shared.config.link_proxy.is_some(),
            _permit: shared.descriptors.acquire_reserved(),
        }
    }

    /// Connects and authenticates as far as the socket allows. Returns true once the peer has
    /// proved that it is the placement's instance.
    pub(super) fn advance_handshake(
        &mut self,
        index: usize,
        registry: &Registry,
        shared: &Shared,
    ) -> io::Result<bool> {
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let stream = self.stream.insert(connect_stream(&self.placement, shared)?);
                Source::Link(index).register_socket(registry, stream)?;
                stream
            }
        };
        if self.is_proxy_header_pending {
            let header = format!("{}\n", self.placement.private_address);
            // An empty send buffer accepts the whole header, or nothing while it is connecting.
            match stream.socket().write_all(header.as_bytes()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            }
            self.is_proxy_header_pending = false;
        }
        self.is_established = stream.handshake()?;
        Ok(self.is_established)
    }
}

impl Drop for Link {
    /// A reset discards the kernel's queue, so nothing reaches a fenced instance later, and it
    /// leaves no `TIME_WAIT` socket to hold a source port.
    fn drop(&mut self) {
        if let Some(stream) = self.stream.take() {
            stream.reset();
        }
    }
}

fn connect_stream(placement: &Placement, shared: &Shared) -> io::Result<Stream> {
    let socket = TcpStream::connect(shared.config.link_proxy.unwrap_or(placement.private_address))?;
    configure_link(&socket)?;
    let server_name = ServerName::try_from(placement.server_name()).map_err(io::Error::other)?;
    let config = shared.credentials.build_link_client_config(placement.instance_id);
    Stream::connect_tls(socket, config, server_name)
}
