//! Replaces the server's socket in each TCP state, between two network namespaces.

use std::{
    fs::File,
    io::{ErrorKind, Read, Write},
    net::{IpAddr, Shutdown, TcpListener, TcpStream},
    os::fd::AsFd,
    thread,
    time::Duration,
};

use nix::{
    poll::{PollFd, PollFlags, PollTimeout, poll},
    sched::{CloneFlags, setns, unshare},
};
use socket2::{SockRef, Socket};

use super::*;
use crate::{
    ConnectionTable, PacketKind, Steering, addresses::run_ip_command, classify_frame,
    find_quoted_flow, packet::create_packet_builder,
};

const TIMEOUT: Duration = Duration::from_secs(30);
const SERVER_IPS: [&str; 2] = ["192.0.2.1", "2001:db8::1"];

/// The calling thread is in the server's namespace.
struct Network {
    client_namespace: File,
    steering: Steering,
}

fn run_commands(commands: &[&str]) {
    commands.iter().for_each(|it| run_ip_command(&Vec::from_iter(it.split(' '))).unwrap());
}

impl Network {
    /// Returns `None` without root.
    fn create() -> Option<Self> {
        if unshare(CloneFlags::CLONE_NEWNET).is_err() {
            assert!(std::env::var("CI").is_err(), "this test needs root");
            return None;
        }
        let server_thread_id = nix::unistd::gettid();
        let create_client = move || {
            unshare(CloneFlags::CLONE_NEWNET).unwrap();
            run_commands(&[
                &format!("link add client up type veth peer name public netns {server_thread_id}"),
                "address add 192.0.2.2/24 dev client",
                "address add 2001:db8::2/64 dev client nodad",
            ]);
            File::open("/proc/thread-self/ns/net").unwrap()
        };
        let client_namespace = thread::spawn(create_client).join().unwrap();
        run_commands(&[
            "link set lo up",
            "link set public up",
            "address add 192.0.2.1/24 dev public",
            "address add 2001:db8::1/64 dev public nodad",
        ]);
        Some(Self {
            client_namespace,
            steering: Steering::attach_interface("public", &[]).unwrap(),
        })
    }

    /// Returns the client's socket and the server's.
    fn connect_client(&self, server_ip: &str) -> (TcpStream, Socket) {
        let listener = TcpListener::bind((server_ip.parse::<IpAddr>().unwrap(), 0)).unwrap();
        self.connect_to_listener(&listener)
    }

    fn connect_to_listener(&self, listener: &TcpListener) -> (TcpStream, Socket) {
        let connect = || {
            setns(self.client_namespace.as_fd(), CloneFlags::CLONE_NEWNET).unwrap();
            TcpStream::connect(listener.local_addr().unwrap()).unwrap()
        };
        let client = thread::scope(|scope| scope.spawn(connect).join().unwrap());
        client.set_read_timeout(Some(TIMEOUT)).unwrap();
        let server = Socket::from(listener.accept().unwrap().0);
        splice_io::socket::configure_client(&server, TIMEOUT).unwrap();
        splice_io::socket::set_buffer_size(&server, 64 << 10).unwrap();
        (client, server)
    }

    fn set_fenced(&self, flow: Option<Flow>, is_fenced: bool) {
        flow.inspect(|it| self.steering.get_fence_table().set_fenced(*it, is_fenced).unwrap());
    }

    /// Returns a blocking socket.
    fn replace_socket(&self, socket: Socket) -> Socket {
        self.replace_socket_with(socket, |_| {})
    }

    /// Calls `prepare_import` while the flow is fenced and has no socket.
    fn replace_socket_with(
        &self,
        socket: Socket,
        prepare_import: impl FnOnce(&mut SocketRecord),
    ) -> Socket {
        let flow = Flow::from_socket(&socket);
        self.set_fenced(flow, true);
        let mut record = export_socket(&socket).unwrap();
        discard_socket(&socket).unwrap();
        prepare_import(&mut record);
        let socket = import_socket(&record, TIMEOUT, &self.steering.tap).unwrap();
        wait_for_import(&socket, &record).unwrap();
        self.set_fenced(flow, false);
        resume_socket(&socket, record.has_unsent_output()).unwrap();
        finish_import(&socket, &record).unwrap();
        socket.set_nonblocking(false).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket
    }
}

/// Writes until the socket is full, and returns the accepted bytes.
fn fill_socket(socket: &impl AsFd, max_len: usize) -> Vec<u8> {
    let (socket, mut len) = (SockRef::from(socket), 0);
    let payload = Vec::from_iter((0..max_len).map(|index| (index % 251) as u8));
    while let Ok(count @ 1..) = socket.send_with_flags(&payload[len..], libc::MSG_DONTWAIT) {
        len += count;
    }
    payload[..len].to_vec()
}

fn read_to_end(mut socket: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    socket.read_to_end(&mut bytes).unwrap();
    bytes
}

/// Lets the queued segments arrive. If they do not, a case only covers another state.
fn wait_for_segments() {
    thread::sleep(Duration::from_millis(20));
}

#[test]
fn each_combination_of_queues_and_fins_continues_exactly() {
    let Some(network) = Network::create() else { return };
    for case in 0..64 {
        let has_flag = |index: u32| case >> index & 1 == 1;
        let (client, server) = network.connect_client(SERVER_IPS[usize::from(has_flag(0))]);
        let input = fill_socket(&client, if has_flag(1) { 1 << 20 } else { 100 });
        if has_flag(2) {
            client.shutdown(Shutdown::Write).unwrap();
        }
        wait_for_segments();
        // The output then waits for its acknowledgement or retransmission.
        network.set_fenced(Flow::from_socket(&server), has_flag(3));
        let output = fill_socket(&server, if has_flag(4) { 1 << 20 } else { 100 });
        if has_flag(5) {
            server.shutdown(Shutdown::Write).unwrap();
        }
        wait_for_segments();
        let server = network.replace_socket(network.replace_socket(server));
        let _ = (client.shutdown(Shutdown::Write), server.shutdown(Shutdown::Write));
        assert!(read_to_end(&server) == input, "case {case} changed the input");
        assert!(read_to_end(&client) == output, "case {case} changed the output");
    }
}

#[test]
fn unsent_output_may_exceed_the_limit_of_the_importing_machine() {
    let Some(network) = Network::create() else { return };
    let (client, server) = network.connect_client(SERVER_IPS[0]);
    let output = fill_socket(&server, 1 << 20);
    // The test's thread has a network namespace of its own.
    std::fs::write("/proc/sys/net/ipv4/tcp_notsent_lowat", "1").unwrap();
    let server = network.replace_socket_with(server, |record| assert!(record.has_unsent_output()));
    server.shutdown(Shutdown::Write).unwrap();
    assert!(read_to_end(&client) == output);
}

#[test]
fn window_update_of_a_dropped_segment_does_not_prevent_the_import() {
    let Some(network) = Network::create() else { return };
    let (client, server) = network.connect_client(SERVER_IPS[0]);
    let input = fill_socket(&client, 1 << 20);
    let server = network.replace_socket_with(server, |record| {
        let SocketRecord::Tcp(state) = record else { panic!("the connection has ended") };
        state.window.snd_wl1 = state.input_end.wrapping_add(state.window.rcv_wnd + 524);
    });
    client.shutdown(Shutdown::Write).unwrap();
    assert!(read_to_end(&server) == input);
}

#[test]
fn half_open_connection_of_a_late_syn_does_not_prevent_the_import() {
    for server_ip in SERVER_IPS {
        let Some(network) = Network::create() else { return };
        let listener = TcpListener::bind((server_ip.parse::<IpAddr>().unwrap(), 0)).unwrap();
        let (mut client, server) = network.connect_to_listener(&listener);
        let Flow { client_address, public_address } = Flow::from_socket(&server).unwrap();
        let server = network.replace_socket_with(server, |_| {
            let builder = create_packet_builder(client_address.ip(), public_address.ip()).unwrap();
            let (syn, mut frame) = (
                builder.tcp(client_address.port(), public_address.port(), 0, 1000).syn(),
                Vec::new(),
            );
            syn.write(&mut frame, &[]).unwrap();
            (&network.steering.tap).write_all(&frame).unwrap();
            let deadline = std::time::Instant::now() + TIMEOUT;
            while crate::list_half_open_addresses(public_address.is_ipv4()).unwrap()
                != [public_address]
            {
                assert!(std::time::Instant::now() < deadline, "the SYN has not arrived");
                wait_for_segments();
            }
        });
        client.write_all(b"a").unwrap();
        client.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_to_end(&server), b"a");
    }
}

#[test]
fn reset_connection_yields_its_input_and_then_the_error() {
    let Some(network) = Network::create() else { return };
    let (mut client, server) = network.connect_client(SERVER_IPS[0]);
    client.write_all(b"last").unwrap();
    crate::syscalls::disconnect_socket(&client).unwrap();
    while Flow::from_socket(&server).is_some() {
        wait_for_segments();
    }
    let mut bytes = Vec::new();
    let error = network.replace_socket(server).read_to_end(&mut bytes).unwrap_err();
    assert_eq!((&bytes[..], error.kind()), (&b"last"[..], ErrorKind::ConnectionReset));
}

#[test]
fn input_after_an_urgent_byte_is_exported() {
    let Some(network) = Network::create() else { return };
    let (mut client, server) = network.connect_client(SERVER_IPS[0]);
    client.write_all(b"ab").unwrap();
    SockRef::from(&client).send_out_of_band(b"c").unwrap();
    client.write_all(b"de").unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    wait_for_segments();
    assert_eq!(read_to_end(network.replace_socket(server)), b"abcde");
}

#[test]
fn exported_socket_resumes_after_an_abort() {
    let Some(network) = Network::create() else { return };
    let (client, server) = network.connect_client(SERVER_IPS[0]);
    let (output, flow) = (fill_socket(&server, 1 << 20), Flow::from_socket(&server));
    network.set_fenced(flow, true);
    export_socket(&server).unwrap();
    network.set_fenced(flow, false);
    resume_socket(&server, true).unwrap();
    server.shutdown(Shutdown::Write).unwrap();
    assert!(read_to_end(&client) == output);
}

/// Waits for the next frame of `steering`.
fn read_steered_frame(steering: &Steering) -> Vec<u8> {
    let mut descriptors = [PollFd::new(steering.tap.as_fd(), PollFlags::POLLIN)];
    assert_eq!(poll(&mut descriptors, PollTimeout::try_from(TIMEOUT).unwrap()), Ok(1));
    let mut frame = vec![0; 1 << 16];
    let len = (&steering.tap).read(&mut frame).unwrap();
    frame[..len].to_vec()
}

#[test]
fn shared_steering_takes_only_the_segments_of_unknown_connections() {
    for (server_ip, is_shared) in SERVER_IPS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let Some(network) = Network::create() else { return };
        let networks = match is_shared {
            true => ["10.0.0.0/8", "192.0.2.0/31", "2001:db8:1::/48", "2001:db8::/127"],
            false => ["192.0.2.2/31", "192.0.3.0/24", "2001:db8::2/127", "2001:db9::/32"],
        };
        let steering = Steering::attach_shared("public", &networks.map(|it| it.parse().unwrap()));
        let (steering, table) = (steering.unwrap(), ConnectionTable::open().unwrap());
        let (mut client, server) = network.connect_client(server_ip);
        let flow = Flow::from_socket(&server).unwrap();
        client.write_all(b"a").unwrap();
        (&server).read_exact(&mut [0]).unwrap();
        assert!(table.has_connection(flow).unwrap());
        discard_socket(&server).unwrap();
        assert!(!table.has_connection(flow).unwrap());
        client.write_all(b"b").unwrap();
        if is_shared {
            let frame = read_steered_frame(&steering);
            assert_eq!(classify_frame(&frame).unwrap().1, PacketKind::Segment(flow));
            assert!(client.take_error().unwrap().is_none());
            (&steering.tap).write_all(&frame).unwrap();
        }
        assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

#[test]
fn icmp_error_names_the_connection_that_it_quotes() {
    for (client, public) in [("192.0.2.2:5", "192.0.2.1:443"), ("[::2]:5", "[::1]:443")] {
        let flow = Flow {
            client_address: client.parse().unwrap(),
            public_address: public.parse().unwrap(),
        };
        let [client_ip, public_ip] = [flow.client_address.ip(), flow.public_address.ip()];
        let (mut segment, mut frame) = (Vec::new(), Vec::new());
        let builder = create_packet_builder(public_ip, client_ip).unwrap();
        builder.tcp(443, 5, 0, 0).write(&mut segment, &[0; 1400]).unwrap();
        // RFC 792 quotes the IP header and 8 more bytes.
        let quote = &segment[14..segment.len() - 1400 - 12];
        let builder = create_packet_builder(client_ip, public_ip).unwrap();
        match client_ip {
            IpAddr::V4(_) => builder.icmpv4_raw(3, 4, [0, 0, 5, 0]).write(&mut frame, quote),
            IpAddr::V6(_) => builder.icmpv6_raw(2, 0, [0, 0, 5, 0]).write(&mut frame, quote),
        }
        .unwrap();
        assert_eq!(find_quoted_flow(&frame), Some(flow));
    }
}
