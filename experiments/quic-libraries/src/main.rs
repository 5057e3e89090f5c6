//! Measures a QUIC library as an echo server with many sparse connections, without system calls.
//!
//! Usage: `quic-libraries quinn|quiche|s2n CONNECTION_COUNT`

mod client;
mod quiche_server;
mod quinn_server;
mod s2n_server;

use std::{
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    time::Duration,
};

use client::Clients;

const SERVER_ADDRESS: SocketAddr = to_address(0xff_fffe);
const ALPN: &[u8] = b"echo";
/// The gateway's initial limits.
const STREAM_LIMIT: u32 = 14;
const WINDOW_SIZE: u32 = 32 << 10;
const BATCH_LEN: usize = 16;
const ECHO_COUNT: usize = 64_000;

type Identity = rcgen::CertifiedKey<rcgen::KeyPair>;
/// A datagram with the index of its client.
type Packet = (usize, Vec<u8>);

trait EchoServer {
    /// Handles `input`, echoes its stream data, and appends the replies to `output`.
    fn handle_packets(&mut self, input: &mut [Packet], output: &mut Vec<Packet>);
}

#[derive(Default)]
struct Cost {
    cpu_time: Duration,
    input_count: usize,
    output_count: usize,
}

fn main() {
    let [_, library, connection_count] =
        std::env::args().collect::<Vec<_>>().try_into().expect("expected two arguments");
    let connection_count: usize = connection_count.parse().expect("expected a connection count");
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let mut server = match library.as_str() {
        "quinn" => quinn_server::create_server(&identity),
        "quiche" => quiche_server::create_server(&identity),
        "s2n" => s2n_server::create_server(&identity),
        _ => panic!("unknown library {library}"),
    };
    let initial_heap_size = get_heap_size();
    let (mut clients, mut cost) = (Clients::new(&identity), Cost::default());
    for index in 0..connection_count {
        clients.connect_client();
        exchange_packets(&mut clients, &mut *server, &mut Cost::default());
        clients.send_message(index);
        exchange_packets(&mut clients, &mut *server, &mut Cost::default());
    }
    for _ in 0..ECHO_COUNT / BATCH_LEN {
        (0..BATCH_LEN).for_each(|_| clients.send_message(fastrand::usize(..connection_count)));
        exchange_packets(&mut clients, &mut *server, &mut cost);
    }
    server.handle_packets(&mut clients.output, &mut Vec::new());
    drop(clients);
    println!(
        "{library}: {:.2} us, {:.2} packets in, {:.2} out per echo; {} heap bytes per connection",
        cost.cpu_time.as_secs_f64() * 1e6 / ECHO_COUNT as f64,
        cost.input_count as f64 / ECHO_COUNT as f64,
        cost.output_count as f64 / ECHO_COUNT as f64,
        (get_heap_size() - initial_heap_size) / connection_count,
    );
}

/// Runs until every handshake and echo is complete. The last acknowledgements join the next batch.
fn exchange_packets(clients: &mut Clients, server: &mut dyn EchoServer, cost: &mut Cost) {
    let mut output = Vec::with_capacity(4 * BATCH_LEN);
    while clients.is_waiting() {
        if clients.output.is_empty() {
            // The server is pacing its output.
            std::thread::sleep(Duration::from_millis(1));
        }
        let start_time = get_cpu_time();
        server.handle_packets(&mut clients.output, &mut output);
        cost.cpu_time += get_cpu_time() - start_time;
        cost.input_count += clients.output.drain(..).count();
        cost.output_count += output.len();
        output.drain(..).for_each(|packet| clients.handle_packet(packet));
    }
}

/// Returns an address of its own for each `index`.
const fn to_address(index: usize) -> SocketAddr {
    SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::from_bits(10 << 24 | index as u32), 40_000))
}

fn get_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` outlives the call.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Returns the bytes in use, including the allocations of C libraries.
fn get_heap_size() -> usize {
    // SAFETY: the call has no preconditions.
    let statistics = unsafe { libc::mallinfo2() };
    statistics.uordblks + statistics.hblkhd
}
