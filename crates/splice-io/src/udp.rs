//! UDP sockets with batched receives and segmentation offload.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    os::fd::{AsFd, AsRawFd, BorrowedFd},
};

use mio::{Interest, Registry, Token, unix::SourceFd};
use quinn_proto::Transmit;
use quinn_udp::{BATCH_SIZE, EcnCodepoint, RecvMeta, UdpSocketState};
use socket2::{Domain, Socket, Type};

use crate::socket::set_integer_option;

/// Requested size of each socket buffer. `net.core.rmem_max` and `wmem_max` cap it.
const SOCKET_BUFFER_LEN: usize = 4 << 20;
/// Keeps a segmented send of full-size packets below the 64 KiB limit of a UDP datagram.
const MAX_SEGMENT_COUNT: usize = 44;
/// Holds the largest batch that receive offload coalesces. The odd number of cache lines keeps
/// the slots in different cache sets.
const SLOT_LEN: usize = (1024 + 25) * 64;

/// Returns an unbound non-blocking UDP socket for the family of `address`.
pub fn create_udp_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_LEN)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_LEN)?;
    Ok(socket)
}

/// Enables offloads and the reporting of destination addresses on a UDP `socket`.
pub fn create_udp_state(socket: &impl AsFd) -> io::Result<UdpSocketState> {
    let state = UdpSocketState::new(socket.into())?;
    // quinn-udp enables timestamps, which has the kernel read the clock for every packet of
    // every socket on the machine.
    set_integer_option(socket.as_fd(), libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 0)?;
    Ok(state)
}

/// A non-blocking UDP socket that carries QUIC packets.
pub struct QuicSocket {
    socket: Socket,
    state: UdpSocketState,
    /// Whether packets may arrive at, and leave from, more than one local address.
    is_wildcard: bool,
}

impl QuicSocket {
    /// Binds `socket` to `address`.
    pub fn bind(socket: Socket, address: SocketAddr) -> io::Result<Self> {
        let unbound = Self::new(socket, address)?;
        unbound.socket.bind(&address.into()).map(|()| unbound)
    }

    /// Wraps a `socket` whose local address is `address`.
    pub fn new(socket: Socket, address: SocketAddr) -> io::Result<Self> {
        let state = create_udp_state(&socket)?;
        let is_wildcard = address.ip().is_unspecified();
        if address.is_ipv4() && !is_wildcard {
            set_integer_option(socket.as_fd(), libc::IPPROTO_IP, libc::IP_PKTINFO, 0)?;
        }
        Ok(Self { socket, state, is_wildcard })
    }

    /// Sets the receive buffer to `len` bytes. `net.core.rmem_max` caps it without `CAP_NET_ADMIN`.
    pub fn set_receive_buffer(&self, len: libc::c_int) -> io::Result<()> {
        let set_option = |name| set_integer_option(self.as_fd(), libc::SOL_SOCKET, name, len);
        set_option(libc::SO_RCVBUFFORCE).or_else(|_| set_option(libc::SO_RCVBUF))
    }

    /// Has `registry` report input with `token`.
    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.socket.as_raw_fd()), token, Interest::READABLE)
    }

    /// Reverts [`Self::register`].
    pub fn deregister(&self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut SourceFd(&self.socket.as_raw_fd()))
    }

    /// Fills `batch` with one system call. Returns whether more datagrams may be queued.
    pub fn receive_batch(&self, batch: &mut ReceiveBatch) -> bool {
        let mut chunks = batch.buffer.chunks_mut(SLOT_LEN);
        let mut slots: [_; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let result = self.state.recv((&self.socket).into(), &mut slots, &mut batch.metadata);
        batch.len = result.unwrap_or(0);
        batch.len == BATCH_SIZE
    }

    /// Sends `contents` as `transmit` describes. QUIC recovers from an error as from packet loss.
    pub fn send_packets(&self, transmit: &Transmit, contents: &[u8]) -> io::Result<()> {
        let transmit = quinn_udp::Transmit {
            destination: transmit.destination,
            ecn: transmit.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8)),
            contents: &contents[..transmit.size],
            segment_size: transmit.segment_size,
            src_ip: transmit.src_ip.filter(|_| self.is_wildcard),
        };
        self.state.try_send((&self.socket).into(), &transmit)
    }

    /// Returns how many packets one [`Self::send_packets`] may carry.
    pub fn get_segment_limit(&self) -> usize {
        self.state.max_gso_segments().min(MAX_SEGMENT_COUNT)
    }
}

impl AsFd for QuicSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// The datagrams of one receive call.
pub struct ReceiveBatch {
    buffer: Box<[u8]>,
    metadata: [RecvMeta; BATCH_SIZE],
    len: usize,
}

impl Default for ReceiveBatch {
    fn default() -> Self {
        let buffer = vec![0; BATCH_SIZE * SLOT_LEN].into();
        Self { buffer, metadata: [RecvMeta::default(); BATCH_SIZE], len: 0 }
    }
}

impl ReceiveBatch {
    /// Returns each datagram as it was sent, which splits those that receive offload coalesced.
    pub fn iter_datagrams(&self) -> impl Iterator<Item = (&RecvMeta, &[u8])> {
        let slots = self.metadata[..self.len].iter().zip(self.buffer.chunks(SLOT_LEN));
        slots.flat_map(|(metadata, slot)| {
            slot[..metadata.len].chunks(metadata.stride.max(1)).map(move |data| (metadata, data))
        })
    }
}
