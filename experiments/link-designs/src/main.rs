//! Prototype gateways, with their backend and load generator. Settings come from the environment.
mod backend;
#[expect(dead_code, reason = "the benchmark uses more of it")]
#[path = "../../../tools/splice-bench/src/transport/endpoint.rs"]
mod endpoint;
mod generator;
mod kernel;
mod net;

use net::{Address, Inbox, Net, Peer};
use rustls::{
    crypto::{CryptoProvider, aws_lc_rs as provider},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use std::{
    net::{IpAddr, SocketAddr, TcpListener, TcpStream},
    os::fd::AsRawFd,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

pub const MESSAGE_LEN: usize = 128;
pub const FRAME_LEN: usize = 4 + MESSAGE_LEN;
pub const PUBLIC_ADDRESS: Address = ([198, 18, 0, 1], 28000);
pub const PRIVATE_ADDRESS: Address = ([198, 18, 1, 1], 28001);

pub fn get_text(name: &str) -> String {
    std::env::var(name).unwrap_or_default()
}
pub fn get_setting(name: &str, default: usize) -> usize {
    get_text(name).parse().unwrap_or(default)
}
pub fn get_time_ns() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
pub fn get_public_address(service: usize) -> Address {
    ([198, 19, (service / 250) as u8, (service % 250 + 1) as u8], 28000)
}
pub fn get_private_address(service: usize) -> Address {
    ([198, 19, 128 + (service / 250) as u8, (service % 250 + 1) as u8], 29000)
}

pub struct Random(pub u64);
impl Random {
    pub fn draw_uniform(&mut self) -> f64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        ((self.0 ^ self.0 >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 11) as f64
            / (1u64 << 53) as f64
    }
    pub fn draw_exponential(&mut self) -> f64 {
        -(1.0 - self.draw_uniform()).ln()
    }
}

pub const ECHO: u64 = 0;
pub const INPUT: u64 = 1;
pub const START: u64 = 2;
pub const TICK: u64 = 3;
pub const BROADCAST: u64 = 4;
/// Fields: kind, client, sequence, due time, four arguments. The other eight words are a function of them.
pub fn encode_message(fields: [u64; 8]) -> [u8; MESSAGE_LEN] {
    let hash = fields.iter().fold(1u64, |hash, field| {
        (hash ^ field).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23)
    });
    let words: [u64; 16] =
        std::array::from_fn(|index| fields.get(index).copied().unwrap_or(hash ^ index as u64));
    unsafe { std::mem::transmute(words) }
}
pub fn decode_message(bytes: &[u8]) -> [u64; 8] {
    let fields = std::array::from_fn(|index| {
        u64::from_le_bytes(bytes[index * 8..][..8].try_into().unwrap())
    });
    assert!(encode_message(fields) == bytes, "message has wrong bytes");
    fields
}
pub fn split_messages(
    partial: &mut Vec<u8>,
    mut data: &[u8],
    len: usize,
    mut handle_message: impl FnMut(&[u8]),
) {
    if !partial.is_empty() {
        partial.extend_from_slice(data.split_off(..data.len().min(len - partial.len())).unwrap());
        if partial.len() < len {
            return;
        }
        handle_message(partial);
        partial.clear();
    }
    while let Some(message) = data.split_off(..len) {
        handle_message(message);
    }
    partial.extend_from_slice(data);
}

fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![provider::kx_group::X25519],
        ..provider::default_provider()
    })
}
pub fn build_client_config(ca_file: &str) -> Arc<rustls::ClientConfig> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(ca_file).unwrap()).unwrap();
    let mut config = rustls::ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    (config.enable_secret_extraction, config.resumption) =
        (true, rustls::client::Resumption::disabled());
    Arc::new(config)
}
fn configure_link(socket: &TcpStream) {
    splice_io::socket::configure_link(socket).unwrap();
    // The prototypes have no flow control, so a link must not fill in an overloaded step.
    kernel::set_option(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_SNDBUF, 4 << 20);
    kernel::set_option(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, 4 << 20);
    if get_setting("LINK_DELACK_US", 0) > 0 {
        kernel::set_option(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            46,
            get_setting("LINK_DELACK_US", 0) as i32,
        );
    }
}
pub fn connect_peer(address: Address, config: &Arc<rustls::ClientConfig>, is_link: bool) -> Peer {
    let socket = TcpStream::connect(SocketAddr::from(address)).unwrap();
    if is_link {
        configure_link(&socket);
    }
    Peer::from_tls(
        socket,
        rustls::ClientConnection::new(config.clone(), "localhost".try_into().unwrap())
            .unwrap()
            .into(),
    )
    .unwrap()
}
/// Returns each peer with the index of the service whose address it dialled.
pub fn accept_peers(port: u16, count: usize, is_link: bool) -> Vec<(usize, Peer)> {
    let file = get_text("SERVER_FILE");
    let mut config = rustls::ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(
            vec![CertificateDer::from_pem_file(&file).unwrap()],
            PrivateKeyDer::from_pem_file(&file).unwrap(),
        )
        .unwrap();
    (config.enable_secret_extraction, config.send_tls13_tickets) = (true, 0);
    let (config, listener, accepted_count) =
        (Arc::new(config), TcpListener::bind(("0.0.0.0", port)).unwrap(), AtomicUsize::new(0));
    unsafe { libc::listen(listener.as_raw_fd(), 4096) };
    println!("listening");
    let accept_peer = || {
        (accepted_count.fetch_add(1, Ordering::Relaxed) < count).then(|| {
            loop {
                let socket = listener.accept().unwrap().0;
                if is_link {
                    configure_link(&socket);
                }
                let IpAddr::V4(ip) = socket.local_addr().unwrap().ip() else { unreachable!() };
                let service = (ip.octets()[2] & 127) as usize * 250 + ip.octets()[3] as usize - 1;
                if let Some(peer) = Peer::from_tls(
                    socket,
                    rustls::ServerConnection::new(config.clone()).unwrap().into(),
                ) {
                    break (service, peer);
                }
            }
        })
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..4)
            .map(|_| scope.spawn(|| std::iter::from_fn(&accept_peer).collect::<Vec<_>>()))
            .collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

fn run_gateway() {
    let (client_count, service_count, mut net) =
        (get_setting("CLIENTS", 0), get_setting("SERVICES", 0), Net::new());
    let (link_kind, client_kind) = (get_text("LINK"), get_text("CLIENT"));
    if link_kind == "tcp" {
        let config = build_client_config(&get_text("CA_FILE"));
        (0..service_count).for_each(|service| {
            _ = net.add_peer(connect_peer(get_private_address(service), &config, true))
        });
    } else {
        let socket = if link_kind == "xdp" {
            net.add_xdp_socket(c"private", PRIVATE_ADDRESS)
        } else {
            net.add_udp_socket(PRIVATE_ADDRESS)
        };
        (0..service_count).for_each(|service| {
            _ = net.add_datagram_peer(
                socket,
                (client_count + service) as u32,
                get_private_address(service),
                true,
            )
        });
    }
    let mut link_indexes = vec![0; service_count];
    if client_kind == "tcp" {
        for (service, peer) in accept_peers(28000, client_count, false) {
            net.add_peer(peer);
            link_indexes.push(service as u32);
        }
    } else {
        let socket = if client_kind == "xdp" {
            net.add_xdp_socket(c"public", PUBLIC_ADDRESS)
        } else {
            net.add_udp_socket(PUBLIC_ADDRESS)
        };
        for client in 0..client_count {
            net.add_datagram_peer(socket, client as u32, Address::default(), true);
            link_indexes.push((client * service_count / client_count) as u32);
        }
        println!("listening");
    }
    net.start_polling(get_setting("URING", 0) == 1);
    let (mut inbox, mut partial_frames, turn_ns) =
        (Inbox::default(), vec![vec![]; service_count], get_setting("TURN_US", 0) as u64 * 1000);
    loop {
        let turn_start = get_time_ns();
        net.poll_input(1_000_000_000, &mut inbox);
        for (index, range) in inbox.parts.drain(..) {
            if let Some(partial) = partial_frames.get_mut(index as usize) {
                split_messages(partial, &inbox.bytes[range], FRAME_LEN, |frame| {
                    net.queue_output(
                        u32::from_le_bytes(frame[..4].try_into().unwrap()),
                        [&frame[4..], &[]],
                    )
                });
            } else {
                assert!(range.len() % MESSAGE_LEN == 0);
                inbox.bytes[range].chunks(MESSAGE_LEN).for_each(|message| {
                    net.queue_output(link_indexes[index as usize], [&index.to_le_bytes(), message])
                });
            }
        }
        net.flush_output();
        if turn_ns > 0 {
            net.submit_output();
            std::thread::sleep(Duration::from_nanos(
                (turn_start + turn_ns).saturating_sub(get_time_ns()),
            ));
        }
    }
}

fn main() {
    match std::env::args().nth(1).unwrap().as_str() {
        "gateway" => run_gateway(),
        "backend" => backend::run_backend(),
        "service" => backend::run_service(),
        _ => generator::run_generator(),
    }
}
