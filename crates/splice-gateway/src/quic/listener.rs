//! Public UDP sockets.

use std::{io, net::SocketAddr, os::fd::AsFd, sync::OnceLock};

use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_IND, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_MISC,
    BPF_MOD, BPF_RET, BPF_TAX,
};
use quinn_proto::EcnCodepoint;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, Socket};
use splice_gateway_core::{Counter, Permit};
use splice_io::socket::attach_steering_program;
use splice_io::udp::{QuicSocket, ReceiveBatch, Transmit, create_udp_socket};

use super::connection_id::{
    CONNECTION_ID_LEN, LONG_HEADER_BIT, LONG_HEADER_ID_OFFSET, RETRY_ID_LEN, SHORT_HEADER_ID_OFFSET,
};
use crate::metrics::Metrics;

/// Where a datagram came from and how it arrived.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Path {
    pub(super) client_address: SocketAddr,
    /// The address that the client dialled. Replies come from it.
    pub(super) public_address: SocketAddr,
    pub(super) ecn_bits: u8,
}

impl Path {
    pub(super) fn get_ecn(&self) -> Option<EcnCodepoint> {
        EcnCodepoint::from_bits(self.ecn_bits)
    }
}

/// The sockets of one address. They close together, once the address is unbound and its last
/// connection has ended, because closing one would renumber the others.
pub(crate) struct Listener {
    pub(crate) address: SocketAddr,
    /// `shard_count` for connections, and as many for attempts, so that a wave of those cannot
    /// overflow the buffers of connections. A predecessor may have left more.
    sockets: Vec<(QuicSocket, Permit)>,
    /// The number of workers, or 1 if a single worker reads and all write.
    pub(super) shard_count: usize,
    /// The worker of the first connection. It usually carries all connections of the address.
    pub(super) first_worker_index: OnceLock<usize>,
}

impl Listener {
    pub(super) fn bind(
        address: SocketAddr,
        shard_count: usize,
        is_port_shared: bool,
        descriptors: &Counter,
    ) -> io::Result<Self> {
        let mut sockets = Vec::new();
        for index in 0..2 * shard_count {
            let socket = match index {
                0 => bind_first_socket(address, shard_count, is_port_shared)?,
                _ => bind_socket(address)?,
            };
            sockets.push((socket, descriptors.acquire_permit()));
        }
        Ok(Self { address, sockets, shard_count, first_worker_index: OnceLock::new() })
    }

    /// Binds an address that overlaps one of this gateway's: one is the wildcard of the other. The
    /// kernel gives each packet to the more specific one.
    pub(super) fn bind_beside_own(
        address: SocketAddr,
        shard_count: usize,
        descriptors: &Counter,
    ) -> io::Result<Self> {
        let socket = create_public_socket(address)?;
        socket.bind(&address.into())?;
        Self::inherit(address, vec![socket], shard_count, false, descriptors)
    }

    /// Continues a predecessor's `sockets`, and steers packets to `shard_count` workers if it can.
    pub(super) fn inherit(
        address: SocketAddr,
        sockets: Vec<Socket>,
        shard_count: usize,
        is_port_shared: bool,
        descriptors: &Counter,
    ) -> io::Result<Self> {
        let wrap_socket =
            |socket| Ok((QuicSocket::new(socket, address)?, descriptors.acquire_permit()));
        let sockets = sockets.into_iter().map(wrap_socket).collect::<io::Result<_>>()?;
        let mut listener =
            Self { address, sockets, shard_count, first_worker_index: OnceLock::new() };
        if !is_port_shared && let Err(error) = listener.resize_group(shard_count, descriptors) {
            tracing::warn!(%address, %error, "cannot steer QUIC packets in the kernel");
        }
        Ok(listener)
    }

    pub(crate) fn iter_sockets(&self) -> impl ExactSizeIterator<Item = &QuicSocket> {
        self.sockets.iter().map(|(socket, _)| socket)
    }

    fn resize_group(&mut self, shard_count: usize, descriptors: &Counter) -> io::Result<()> {
        SockRef::from(self.get_socket(0)).set_reuse_port(true)?;
        while self.sockets.len() < 2 * shard_count {
            self.sockets.push((bind_socket(self.address)?, descriptors.acquire_permit()));
        }
        attach_steering_program(self.get_socket(0).as_fd(), &build_steering_program(shard_count))
    }

    /// Returns the worker that should read a single socket instead of `reader_index`, if any.
    pub(super) fn find_better_reader(&self, reader_index: usize) -> Option<usize> {
        let first_index = *self.first_worker_index.get()?;
        (self.shard_count == 1 && first_index != reader_index).then_some(first_index)
    }

    /// Returns the datagrams of `batch`, which one of this listener's sockets has filled.
    pub(super) fn iter_datagrams<'a>(
        &self,
        batch: &'a ReceiveBatch,
    ) -> impl Iterator<Item = (Path, &'a [u8])> {
        batch.iter_datagrams().filter(|(_, packet)| !packet.is_empty()).map(|(metadata, packet)| {
            let public_ip = metadata.dst_ip.unwrap_or(self.address.ip());
            let path = Path {
                client_address: metadata.addr,
                public_address: SocketAddr::new(public_ip, self.address.port()),
                ecn_bits: metadata.ecn.map_or(0, |ecn| ecn as u8),
            };
            (path, packet)
        })
    }

    /// Sends `contents`, as `transmit` describes. To QUIC, a failure is a lost packet.
    pub(super) fn send(
        &self,
        worker_index: usize,
        transmit: &Transmit,
        contents: &[u8],
        metrics: &Metrics,
    ) {
        if self.get_socket(worker_index).send_packets(transmit, contents).is_err() {
            metrics.quic_dropped_packets.inc();
        }
    }

    pub(super) fn is_attempt_socket(&self, socket_index: usize) -> bool {
        socket_index >= self.shard_count
    }

    /// A worker sends through the socket with its own index.
    pub(super) fn get_socket(&self, index: usize) -> &QuicSocket {
        &self.sockets.get(index).unwrap_or(&self.sockets[0]).0
    }
}

/// Binds the first socket with `SO_REUSEPORT`, and sets their group's steering.
fn bind_first_socket(
    address: SocketAddr,
    shard_count: usize,
    is_port_shared: bool,
) -> io::Result<QuicSocket> {
    let attach_program = |socket: &dyn AsFd, program: &[libc::sock_filter]| {
        if let Err(error) = attach_steering_program(socket.as_fd(), program) {
            tracing::warn!(%address, %error, "cannot steer QUIC packets in the kernel");
        }
    };
    // A socket that has a program joins no existing group. So its bind detects another process on
    // the address, even one that binds at the same time.
    let socket = create_public_socket(address)?;
    attach_program(&socket, &build_steering_program(shard_count));
    match QuicSocket::bind(socket, address) {
        Err(error) if is_port_shared && error.kind() == io::ErrorKind::AddrInUse => {}
        result => return result,
    }
    // The other process's sockets make the indexes unpredictable. An index out of range selects
    // the kernel's hash, and workers then pass misdirected packets to each other.
    let socket = bind_socket(address)?;
    attach_program(
        &socket,
        &[libc::sock_filter { code: BPF_RET as u16, jt: 0, jf: 0, k: u32::MAX }],
    );
    Ok(socket)
}

fn bind_socket(address: SocketAddr) -> io::Result<QuicSocket> {
    let socket = create_public_socket(address)?;
    QuicSocket::bind(socket, address)
}

pub(crate) fn create_public_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = create_udp_socket(address)?;
    socket.set_reuse_port(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(true)?;
        // Allows replies from an AnyIP address. IPv4 needs no option for that.
        socket.set_freebind_v6(address.ip().is_unspecified())?;
    }
    if address.ip().is_unspecified() {
        // Only TPROXY needs this option, and it fails without `CAP_NET_ADMIN`.
        let _ = match address {
            SocketAddr::V4(_) => socket.set_ip_transparent_v4(true),
            SocketAddr::V6(_) => socket.set_ip_transparent_v6(true),
        };
    }
    Ok(socket)
}

/// Returns a classic BPF program that computes `connection_id::decode_worker_index`. It adds
/// `worker_count` for a long header, unless its ID has the length of a connection's, or it answers a
/// Retry: the worker paces those, and must not lose them in a wave.
fn build_steering_program(worker_count: usize) -> [libc::sock_filter; 19] {
    const SOURCE_ID_LEN_OFFSET: usize = LONG_HEADER_ID_OFFSET + RETRY_ID_LEN;
    // A jump skips the first count of instructions if its condition holds, and otherwise the second.
    let instructions = [
        (BPF_LD | BPF_B | BPF_ABS, 0, 0, 0),
        (BPF_JMP | BPF_JSET, 3, 0, LONG_HEADER_BIT.into()),
        (BPF_LD | BPF_B | BPF_ABS, 0, 0, SHORT_HEADER_ID_OFFSET),
        (BPF_ALU | BPF_MOD, 0, 0, worker_count),
        (BPF_RET | BPF_A, 0, 0, 0),
        (BPF_LD | BPF_B | BPF_ABS, 0, 0, LONG_HEADER_ID_OFFSET - 1),
        (BPF_JMP | BPF_JEQ, 9, 0, CONNECTION_ID_LEN),
        (BPF_JMP | BPF_JEQ, 0, 4, RETRY_ID_LEN),
        // The token's length follows the source ID.
        (BPF_LD | BPF_B | BPF_ABS, 0, 0, SOURCE_ID_LEN_OFFSET),
        (BPF_MISC | BPF_TAX, 0, 0, 0),
        (BPF_LD | BPF_B | BPF_IND, 0, 0, SOURCE_ID_LEN_OFFSET + 1),
        (BPF_JMP | BPF_JEQ, 0, 4, 0),
        (BPF_LD | BPF_B | BPF_ABS, 0, 0, LONG_HEADER_ID_OFFSET),
        (BPF_ALU | BPF_MOD, 0, 0, worker_count),
        (BPF_ALU | BPF_ADD, 0, 0, worker_count),
        (BPF_RET | BPF_A, 0, 0, 0),
        (BPF_LD | BPF_B | BPF_ABS, 0, 0, LONG_HEADER_ID_OFFSET),
        (BPF_ALU | BPF_MOD, 0, 0, worker_count),
        (BPF_RET | BPF_A, 0, 0, 0),
    ];
    instructions.map(|(code, jt, jf, k)| libc::sock_filter {
        code: code as u16,
        jt,
        jf,
        k: k as u32,
    })
}

#[cfg(test)]
mod tests {
    use std::{net::UdpSocket, time::Duration};

    use super::{super::connection_id::decode_worker_index, *};

    #[test]
    fn kernel_steers_packets_to_the_worker_in_their_connection_id() {
        let address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let descriptors = Counter::default();
        let listener = Listener::bind(address, 3, false, &descriptors).unwrap();
        assert!(Listener::bind(address, 3, false, &descriptors).is_err());
        assert_steering(&listener, 3);
    }

    #[test]
    fn inherited_sockets_are_steered_for_the_new_worker_count() {
        let address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let descriptors = Counter::default();
        let mut listener = Listener::bind(address, 1, false, &descriptors).unwrap();
        for worker_count in [3, 2, 4, 1] {
            let sockets = listener.iter_sockets().map(|it| SockRef::from(it).try_clone().unwrap());
            listener =
                Listener::inherit(address, sockets.collect(), worker_count, false, &descriptors)
                    .unwrap();
            assert_steering(&listener, worker_count);
        }
    }

    fn assert_steering(listener: &Listener, worker_count: usize) {
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
        (0..2 * worker_count).for_each(|index| {
            listener.get_socket(index).register(poll.registry(), mio::Token(index)).unwrap()
        });
        let (client, mut batch) =
            (UdpSocket::bind("127.0.0.1:0").unwrap(), ReceiveBatch::default());
        let create_long_header = |id_len| vec![0xc0, 0, 0, 0, 1, id_len as u8];
        for (header, token_len, first_index) in [
            (vec![0x40], 0, 0),
            (create_long_header(CONNECTION_ID_LEN), 0, 0),
            (create_long_header(RETRY_ID_LEN), 9, 0),
            (create_long_header(RETRY_ID_LEN), 0, worker_count),
            (create_long_header(8), 9, worker_count),
        ] {
            for id_byte in 0..=255 {
                let packet =
                    [&header[..], &[id_byte; RETRY_ID_LEN], &[2, 7, 7, token_len]].concat();
                client.send_to(&packet, listener.address).unwrap();
                poll.poll(&mut events, Some(Duration::from_secs(30))).unwrap();
                listener
                    .get_socket(first_index + decode_worker_index(&packet, worker_count).unwrap())
                    .receive_batch(&mut batch);
                assert_eq!(listener.iter_datagrams(&batch).next().unwrap().1, packet);
            }
        }
    }

    #[test]
    fn only_one_of_two_concurrent_binds_gets_an_unshared_address() {
        for _ in 0..200 {
            let address = std::net::UdpSocket::bind("127.0.0.2:0").unwrap().local_addr().unwrap();
            let barrier = std::sync::Barrier::new(2);
            let bind_address = || {
                barrier.wait();
                bind_first_socket(address, 4, false)
            };
            std::thread::scope(|scope| {
                let other = scope.spawn(bind_address);
                let results = [bind_address(), other.join().unwrap()];
                assert_eq!(results.iter().flatten().count(), 1);
            });
        }
    }
}
