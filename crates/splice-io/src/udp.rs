//! UDP sockets with batched receives and segmentation offload.

use std::{
    io::{self, IoSlice, IoSliceMut},
    net::{IpAddr, SocketAddr},
    os::fd::{AsFd, AsRawFd, BorrowedFd},
};

use mio::{Interest, Registry, Token, unix::SourceFd};
pub use quinn_proto::{EcnCodepoint as TransmitEcn, Transmit};
use quinn_udp::{BATCH_SIZE, EcnCodepoint, RecvMeta, UdpSocketState};
use socket2::{Domain, SockAddr, Socket, Type};

pub use crate::source_filter::SourceFilter;
use crate::syscalls::{get_drop_count, get_receive_memory, send_datagrams, set_integer_option};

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
        // Only batches use these defaults: quinn-udp sets the mark of each packet.
        let mark = EcnCodepoint::Ect0 as libc::c_int;
        set_integer_option(socket.as_fd(), libc::IPPROTO_IP, libc::IP_TOS, mark)?;
        if address.is_ipv6() {
            set_integer_option(socket.as_fd(), libc::IPPROTO_IPV6, libc::IPV6_TCLASS, mark)?;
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

    /// Returns whether both transmits may be in one [`Self::send_batch`].
    pub fn can_batch(first: &Transmit, second: &Transmit) -> bool {
        let has_default_options = |it: &Transmit| {
            it.segment_size.is_none() && it.ecn == Some(quinn_proto::EcnCodepoint::Ect0)
        };
        has_default_options(first) && has_default_options(second) && first.src_ip == second.src_ip
    }

    /// Sends `transmits`, whose packets are consecutive in `contents`, with one system call.
    /// Returns how many of them were sent before the first failure.
    pub fn send_batch<'a>(
        &self,
        transmits: impl Iterator<Item = &'a Transmit> + Clone,
        mut contents: &[u8],
    ) -> usize {
        let source_ip = transmits.clone().next().and_then(|it| it.src_ip);
        let take_packet = |it: &Transmit| {
            Some((it.destination.into(), IoSlice::new(contents.split_off(..it.size)?)))
        };
        let packets: Vec<_> = transmits.map_while(take_packet).collect();
        send_datagrams(self.as_fd(), &packets, source_ip.filter(|_| self.is_wildcard)).unwrap_or(0)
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

/// A non-blocking UDP socket for other programs' datagrams. Those expect no ECN mark, and may need
/// fragmentation.
pub struct DatagramSocket(QuicSocket);

impl DatagramSocket {
    /// Wraps a `socket` whose local address is `address`.
    pub fn new(socket: Socket, address: SocketAddr) -> io::Result<Self> {
        let socket = QuicSocket::new(socket, address)?;
        let options: &[_] = match address {
            SocketAddr::V4(_) => &[
                (libc::IPPROTO_IP, libc::IP_TOS, 0),
                (libc::IPPROTO_IP, libc::IP_RECVTOS, 0),
                (libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_WANT),
            ],
            SocketAddr::V6(_) => &[
                (libc::IPPROTO_IPV6, libc::IPV6_TCLASS, 0),
                (libc::IPPROTO_IPV6, libc::IPV6_RECVTCLASS, 0),
                (libc::IPPROTO_IPV6, libc::IPV6_DONTFRAG, 0),
                (libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_WANT),
            ],
        };
        for &(level, option, value) in options {
            set_integer_option(socket.as_fd(), level, option, value)?;
        }
        socket.set_receive_buffer(SOCKET_BUFFER_LEN as libc::c_int)?;
        Ok(Self(socket))
    }

    /// See [`QuicSocket::register`].
    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        self.0.register(registry, token)
    }

    /// Reverts [`Self::register`].
    pub fn deregister(&self, registry: &Registry) -> io::Result<()> {
        self.0.deregister(registry)
    }

    /// See [`QuicSocket::receive_batch`].
    pub fn receive_batch(&self, batch: &mut ReceiveBatch) -> bool {
        self.0.receive_batch(batch)
    }

    /// Returns the part of the receive buffer that is in use.
    pub fn measure_queue_fill(&self) -> f64 {
        get_receive_memory(self.as_fd()).map_or(0.0, |[used, limit]| used as f64 / limit as f64)
    }

    /// Returns the wrapping count of the datagrams that the kernel has dropped.
    pub fn get_drop_count(&self) -> u32 {
        get_drop_count(self.as_fd()).unwrap_or(0)
    }

    /// Replaces the filter of this socket, which has the family of `address`.
    pub fn attach_filter(&self, filter: &SourceFilter, address: SocketAddr) -> io::Result<()> {
        filter.attach(self.as_fd(), address.is_ipv4())
    }

    pub fn detach_filter(&self) {
        // It fails if the socket has none.
        let _ = self.0.socket.detach_filter();
    }

    /// Sends `datagrams` from `source_ip` with one system call. Returns how many were sent, or the
    /// error of the first.
    pub fn send_datagrams(
        &self,
        datagrams: &[(SockAddr, IoSlice)],
        source_ip: IpAddr,
    ) -> io::Result<usize> {
        let datagrams = &datagrams[..datagrams.len().min(libc::UIO_MAXIOV as usize)];
        send_datagrams(self.as_fd(), datagrams, self.0.is_wildcard.then_some(source_ip))
    }
}

impl AsFd for DatagramSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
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
            let datagrams = slot[..metadata.len].chunks(metadata.stride.max(1));
            datagrams
                .chain((metadata.len == 0).then_some(&[][..]))
                .map(move |data| (metadata, data))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bind_socket(address: &str) -> (QuicSocket, SocketAddr) {
        let address = address.parse().unwrap();
        let socket = QuicSocket::bind(create_udp_socket(address).unwrap(), address).unwrap();
        let local_address = socket.socket.local_addr().unwrap().as_socket().unwrap();
        (socket, local_address)
    }

    fn create_transmit(destination: SocketAddr, size: usize, source_ip: &str) -> Transmit {
        let (ecn, src_ip) = (Some(quinn_proto::EcnCodepoint::Ect0), source_ip.parse().ok());
        Transmit { destination, ecn, size, segment_size: None, src_ip }
    }

    fn receive_packet(socket: &QuicSocket) -> (IpAddr, Option<EcnCodepoint>, Vec<u8>) {
        crate::syscalls::wait_for_input(socket.as_fd(), std::time::Duration::from_secs(60));
        let mut batch = ReceiveBatch::default();
        socket.receive_batch(&mut batch);
        let (metadata, data) = batch.iter_datagrams().next().unwrap();
        (metadata.addr.ip(), metadata.ecn, data.to_vec())
    }

    #[test]
    fn batch_has_the_source_and_mark_of_single_sends() {
        for (sender_address, receiver_address, source_ip) in [
            ("127.0.0.2:0", "127.0.0.1:0", "127.0.0.2"),
            ("0.0.0.0:0", "127.0.0.1:0", "127.0.0.3"),
            ("[::]:0", "[::ffff:127.0.0.1]:0", "::ffff:127.0.0.3"),
            ("[::]:0", "[::1]:0", "::1"),
        ] {
            let sender = bind_socket(sender_address).0;
            let receivers = [receiver_address; 2].map(bind_socket);
            let transmits = receivers.each_ref().map(|it| create_transmit(it.1, 2, source_ip));
            assert_eq!(sender.send_batch(transmits.iter(), b"abcd"), 2);
            for (index, packet) in b"abcd".chunks(2).enumerate() {
                let batched = receive_packet(&receivers[index].0);
                sender.send_packets(&transmits[index], packet).unwrap();
                assert_eq!(batched, receive_packet(&receivers[index].0));
                assert_eq!((batched.0, &batched.2[..]), (source_ip.parse().unwrap(), packet));
            }
        }
    }

    #[test]
    fn batch_ends_at_its_first_failure() {
        let (socket, address) = bind_socket("127.0.0.1:0");
        let transmits = [1, 70_000, 1].map(|size| create_transmit(address, size, ""));
        assert_eq!(socket.send_batch(transmits.iter(), &[0; 70_002]), 1);
        assert_eq!(socket.send_batch(transmits[1..].iter(), &[0; 70_001]), 0);
    }

    #[test]
    fn packet_without_a_mark_stays_unmarked() {
        let (socket, address) = bind_socket("127.0.0.1:0");
        let marked = create_transmit(address, 1, "");
        let unmarked = Transmit { ecn: None, ..marked };
        assert!(!QuicSocket::can_batch(&marked, &unmarked));
        socket.send_packets(&unmarked, b"a").unwrap();
        assert_eq!(receive_packet(&socket).1, None);
    }
}
