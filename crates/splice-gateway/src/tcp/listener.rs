//! Public TCP listening sockets.

use std::{
    io,
    net::{Shutdown, SocketAddr},
    time::Duration,
};

use mio::net::TcpListener;
use socket2::{Domain, SockFilter, SockRef, Socket, Type};
use splice_gateway_core::{Counter, Permit};
use splice_io::socket::{configure_client, limit_receive_window};

use super::socket_buffers::MAX_BUFFER_SIZE;
use crate::config::Config;

/// The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;

/// A listening socket. The control thread binds it, and one worker accepts from it.
pub(crate) struct Listener {
    pub(crate) socket: TcpListener,
    pub(super) address: SocketAddr,
    _permit: Permit,
}

impl Listener {
    pub(crate) fn bind(
        address: SocketAddr,
        config: &Config,
        descriptors: &Counter,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
        if address.is_ipv6() {
            socket.set_only_v6(true)?;
        }
        configure_socket(&socket, config)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        let socket = TcpListener::from_std(socket.into());
        Ok(Self { socket, address, _permit: descriptors.acquire_permit() })
    }

    /// Continues a predecessor's listener, with the connections in its queue.
    pub(crate) fn inherit(
        socket: Socket,
        address: SocketAddr,
        config: &Config,
        descriptors: &Counter,
    ) -> Self {
        if let Err(error) = configure_socket(&socket, config) {
            tracing::warn!(%address, %error, "an inherited listener keeps its earlier options");
        }
        let socket = TcpListener::from_std(socket.into());
        let listener = Self { socket, address, _permit: descriptors.acquire_permit() };
        listener.resume_handshakes();
        listener
    }

    /// Drops each new SYN, so that the handshakes in progress are the last ones. Its client repeats it.
    pub(crate) fn pause_handshakes(&self) -> io::Result<()> {
        use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET};
        const FLAGS_OFFSET: u32 = 13;
        const SYN: u32 = 0x02;
        const ACK: u32 = 0x10;
        // The filter of a TCP socket sees the segment from its TCP header on.
        SockRef::from(&self.socket).attach_filter(&[
            SockFilter::new((BPF_LD | BPF_B | BPF_ABS) as u16, 0, 0, FLAGS_OFFSET),
            SockFilter::new((BPF_ALU | BPF_AND) as u16, 0, 0, SYN | ACK),
            SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, 1, SYN),
            SockFilter::new(BPF_RET as u16, 0, 0, 0),
            SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
        ])
    }

    pub(crate) fn resume_handshakes(&self) {
        // It fails only without a filter.
        let _ = SockRef::from(&self.socket).detach_filter();
    }

    /// Frees the address at once, before the worker has dropped the socket.
    pub(crate) fn stop_listening(&self) {
        // It fails only if the socket does not listen.
        let _ = SockRef::from(&self.socket).shutdown(Shutdown::Read);
    }
}

fn configure_socket(socket: &Socket, config: &Config) -> io::Result<()> {
    socket.set_reuse_port(config.reuse_port)?;
    if config.bind_wildcard {
        // Only TPROXY needs this option. It needs CAP_NET_ADMIN, and covers both families.
        let _ = socket.set_ip_transparent_v4(true);
    }
    configure_client(socket, Duration::from_millis(config.timeouts.keepalive_ms))?;
    limit_receive_window(socket, config.limits.client_socket_buffer_bytes.max(MAX_BUFFER_SIZE))
}
