//! The socket of one link.

use std::{
    io::{self, ErrorKind, Write},
    net::SocketAddr,
};

use mio::net::TcpStream;
use rustls::pki_types::ServerName;
use splice_gateway_core::Permit;
use splice_identity::Credentials;
use splice_io::{
    Read, Stream,
    socket::{configure_link, delay_acknowledgement},
};
use splice_proto::route::Placement;

/// The most that one link is read in one turn, so that a busy service cannot starve the others.
pub(super) const READ_QUANTUM: usize = 256 << 10;

/// One TLS connection to one placement. It owns no buffer while it is idle.
pub(super) struct Link {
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
    is_proxy_header_pending: bool,
    _permit: Permit,
}

impl Link {
    pub(super) fn new(placement: Placement, permit: Permit) -> Self {
        Self {
            placement,
            stream: None,
            is_established: false,
            is_queued: false,
            partial_input: Vec::new(),
            unsent_output: Vec::new(),
            is_proxy_header_pending: false,
            _permit: permit,
        }
    }

    pub(super) fn connect(
        &mut self,
        proxy: Option<SocketAddr>,
        credentials: &Credentials,
    ) -> io::Result<&mut Stream> {
        let placement = &self.placement;
        let socket = TcpStream::connect(proxy.unwrap_or(placement.private_address))?;
        configure_link(&socket)?;
        let name = ServerName::try_from(placement.server_name()).map_err(io::Error::other)?;
        let config = credentials.build_link_client_config(placement.instance_id);
        self.is_proxy_header_pending = proxy.is_some();
        Ok(self.stream.insert(Stream::connect_tls(socket, config, name)?))
    }

    /// Authenticates as far as the socket allows. Returns true once the peer has proved that it is
    /// the placement's instance.
    pub(super) fn advance_handshake(&mut self) -> io::Result<bool> {
        let Some(stream) = &mut self.stream else { return Ok(false) };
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

    /// Reads once, behind a copy of `partial_input`. Returns the length of the new input.
    pub(super) fn read_input(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(stream) = &mut self.stream else { return Ok(0) };
        let (prefix, rest) = buffer.split_at_mut(self.partial_input.len());
        delay_acknowledgement(stream.socket());
        match stream.read_into(&mut rest[..READ_QUANTUM])? {
            Read::Data(data) => {
                prefix.copy_from_slice(&self.partial_input);
                Ok(data.len())
            }
            Read::Blocked => Ok(0),
            Read::End => {
                Err(io::Error::new(ErrorKind::UnexpectedEof, "the instance closed the link"))
            }
        }
    }

    /// Sends what remains of the last batch. Returns whether the link accepts another.
    pub(super) fn flush_output(&mut self) -> io::Result<bool> {
        let (true, Some(stream)) = (self.is_established, &mut self.stream) else {
            return Ok(false);
        };
        if !self.unsent_output.is_empty() && stream.is_writable() {
            let written_len = stream.write(&self.unsent_output)?;
            self.unsent_output = self.unsent_output[written_len..].to_vec();
        }
        Ok(stream.flush()? && stream.is_writable() && self.unsent_output.is_empty())
    }

    pub(super) fn write_batch(&mut self, batch: &[u8]) -> io::Result<()> {
        let written_len = self.stream.as_mut().map_or(Ok(0), |stream| stream.write(batch))?;
        self.unsent_output.extend_from_slice(&batch[written_len..]);
        Ok(())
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
