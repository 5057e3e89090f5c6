//! The queues and the states of relayed connections.

use std::{io::Write, net::Shutdown, sync::atomic::Ordering, time::Duration};

use splice_image::{ConnectionKey, DetachedConnection};

use crate::{
    host::{Fault, wait_until},
    python::{PORT, Python},
};

/// More than the buffers of a new connection hold.
const PAYLOAD_BYTES: usize = 16 << 20;

fn generate_payload(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

/// The program's socket is `client`.
fn accept_client(python: &mut Python) -> ConnectionKey {
    let key = python.host.connect(PORT);
    python.evaluate("(client := listener.accept()[0], payload := bytes(range(251)) * 70_000)[0]");
    key
}

pub fn full_queues_and_half_closes_move() {
    let mut python = Python::start();
    let key = accept_client(&mut python);
    let output_length: usize =
        python.evaluate("client.send(payload, socket.MSG_DONTWAIT)").parse().unwrap();
    python.evaluate("client.shutdown(socket.SHUT_WR)");
    let socket = &python.host.get_connection(key).socket;
    let input_length =
        socket.send_with_flags(&generate_payload(PAYLOAD_BYTES), libc::MSG_DONTWAIT).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    assert!(input_length < PAYLOAD_BYTES && output_length < PAYLOAD_BYTES);
    for fault in [Fault::ThawAfterStaging, Fault::None, Fault::None] {
        python.host.try_move(fault, &mut |_| {}).unwrap();
    }
    python.evaluate("(join := start_thread(client.makefile('rb').read))");
    let connection = python.host.get_connection(key);
    connection.flush_input();
    assert!(connection.receive_to_end() == generate_payload(output_length));
    assert_eq!(python.evaluate(&format!("join() == payload[:{input_length}]")), "True");
}

pub fn restored_connection_carries_bulk_data() {
    let mut python = Python::start();
    let key = accept_client(&mut python);
    python.host.move_program();
    python.evaluate(
        "start_thread(lambda: (client.sendall(client.makefile('rb').read()), client.close()))",
    );
    let (connection, payload) = (python.host.get_connection(key), generate_payload(PAYLOAD_BYTES));
    connection.socket.write_all(&payload).unwrap();
    connection.socket.shutdown(Shutdown::Write).unwrap();
    assert!(connection.receive_to_end() == payload);
}

pub fn corked_output_moves() {
    let mut python = Python::start();
    let key = accept_client(&mut python);
    let control = python.control;
    let mut line_count = 0;
    let mut write_corked = |host: &mut _| {
        crate::python::evaluate(
            host,
            control,
            "client.setsockopt(6, socket.TCP_CORK, 1), client.send(b'x')",
        );
        line_count += 1;
    };
    python.host.try_move(Fault::None, &mut write_corked).unwrap();
    python.evaluate("client.close()");
    assert_eq!(python.host.get_connection(key).receive_to_end(), b"x".repeat(line_count));
}

pub fn connection_that_the_relay_has_reset_stays_reset() {
    let mut python = Python::start();
    let (key, mut is_reset) = (accept_client(&mut python), false);
    let mut reset_connection = |host: &mut crate::host::Host| {
        if !std::mem::replace(&mut is_reset, true) {
            let mut connection = host.connections.remove(&key).unwrap();
            connection.send_line("last");
            connection.socket.set_linger(Some(Duration::ZERO)).unwrap();
        }
    };
    python.host.try_move(Fault::None, &mut reset_connection).unwrap();
    python.host.move_program();
    assert_eq!(python.evaluate("client.recv(9)"), "b'last\\n'");
    python.evaluate("expect_errno(errno.ECONNRESET, lambda: client.recv(9))");
}

pub fn connections_without_a_descriptor_return_to_the_relay() {
    let mut python = Python::start();
    let closed = accept_client(&mut python);
    let output_length = python
        .evaluate("(client.send(payload, socket.MSG_DONTWAIT), client.close())[0]")
        .parse()
        .unwrap();
    let unaccepted = python.host.connect(PORT);
    python.host.get_connection(unaccepted).send_line("early");
    python.host.move_program();
    let expected = [
        DetachedConnection::Unaccepted { key: unaccepted, input: b"early\n".into() },
        DetachedConnection::Closed {
            key: closed,
            output: generate_payload(output_length),
            is_reset: false,
        },
    ];
    assert!(python.host.detached == expected);
    assert_eq!(python.evaluate("select.select([listener], [], [], 0)[0]"), "[]");
}

/// No relay answers the SYN.
pub fn connection_attempts_continue() {
    let mut python = Python::start();
    python.evaluate("(pending := socket.socket(), pending.setblocking(False), pending.connect_ex(('203.0.113.5', 80)))");
    wait_until("the attempt", || {
        (python.evaluate("pending.getsockopt(6, socket.TCP_INFO, 1)") == "b'\\x02'").then_some(())
    });
    let address = python.evaluate("pending.getsockname()");
    python.host.move_program();
    assert_eq!(python.evaluate("pending.getsockopt(6, socket.TCP_INFO, 1)"), "b'\\x02'");
    assert_eq!(python.evaluate("pending.getsockname()"), address);
}

/// The idle client is not in the accept queue, so it must not stand for the one that has reset.
pub fn reset_connection_in_the_accept_queue_is_not_dropped() {
    let mut python = Python::start();
    python.evaluate("listener.setsockopt(6, socket.TCP_DEFER_ACCEPT, 1000)");
    let (_idle, key) = (python.host.connect(PORT), python.host.connect(PORT));
    let mut connection = python.host.connections.remove(&key).unwrap();
    connection.send_line("last");
    python.evaluate("select.select([listener], [], [])");
    connection.socket.set_linger(Some(Duration::ZERO)).unwrap();
    drop(connection);
    let error = python.host.try_move(Fault::None, &mut |_| {}).unwrap_err();
    assert!(error.to_string().contains("that it has not accepted"), "{error}");
    assert_eq!(python.evaluate("listener.accept()[0].recv(9)"), "b'last\\n'");
    python.host.move_program();
}

pub fn empty_unix_message_moves_after_a_shutdown() {
    for (kind, ending) in [
        ("SOCK_DGRAM", "pair[1].shutdown(socket.SHUT_RD)"),
        ("SOCK_SEQPACKET", "pair[1].shutdown(socket.SHUT_RD)"),
        ("SOCK_SEQPACKET", "pair[0].close()"),
    ] {
        let mut python = Python::start();
        python.evaluate(&format!("(pair := socket.socketpair(type=socket.{kind}))"));
        let messages = "[b'', b'first', b'', b'last']";
        python.evaluate(&format!("list(map(pair[0].send, {messages})), {ending}"));
        python.host.move_program();
        python.host.move_program();
        assert_eq!(
            python.evaluate("[pair[1].recv(9, socket.MSG_DONTWAIT) for _ in range(4)]"),
            messages
        );
    }
}

pub fn unread_error_of_a_udp_socket_does_not_refuse() {
    let mut python = Python::start();
    python.evaluate(
        "(udp := socket.socket(type=2), udp.connect(('127.0.0.1', 9)), udp.send(b'metric'))",
    );
    python.evaluate("select.select([udp], [], [])");
    python.host.move_program();
    assert_eq!(python.evaluate("udp.getpeername()"), "('127.0.0.1', 9)");
}

/// With a comparison of each pair, this takes minutes.
pub fn many_descriptions_of_one_inode_stay_distinct() {
    let mut python = Python::start();
    python.evaluate("len(fds := [os.eventfd(index + 1) for index in range(12_000)])");
    python.evaluate("len(duplicates := [os.dup(fd) for fd in fds[::100]])");
    python.host.move_program();
    python.evaluate("[os.eventfd_write(fd, 1) for fd in duplicates]");
    let expected = "[index + 1 + (index % 100 == 0) for index in range(12_000)]";
    assert_eq!(python.evaluate(&format!("list(map(os.eventfd_read, fds)) == {expected}")), "True");
}

pub fn memfd_keeps_its_owner() {
    let mut python = Python::start();
    python.evaluate("(fd := os.memfd_create('owned'), os.getuid() or os.fchown(fd, 12345, 23456))");
    let expected = python.evaluate("os.fstat(fd)[4:6]");
    python.host.move_program();
    assert_eq!(python.evaluate("os.fstat(fd)[4:6]"), expected);
}

const BIND_UDP_SOCKET: &str = "(bind_member := lambda ip, port: (member := socket.socket(socket.AF_INET6 if ':' in ip else socket.AF_INET, socket.SOCK_DGRAM), member.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1), member.bind((ip, port)))[0])";

/// The BPF program is `ldb [0]; ret a`. It is attached before and after the engine's own.
pub fn own_reuseport_program_selects_the_socket() {
    for initial_count in [1, 2] {
        let mut python = Python::start();
        python.evaluate(BIND_UDP_SOCKET);
        python.evaluate(
            "(code := ctypes.create_string_buffer(struct.pack('HBBIHBBI', 48, 0, 0, 0, 22, 0, 0, 0)))",
        );
        python.evaluate(&format!(
            "(members := [bind_member('127.0.0.1', 7010) for _ in range({initial_count})])"
        ));
        python.evaluate("members[0].setsockopt(socket.SOL_SOCKET, 51, struct.pack('HP', 2, ctypes.addressof(code)))");
        python.evaluate("members.extend(bind_member('127.0.0.1', 7010) for _ in range(4))");
        python.evaluate("(client := socket.socket(type=2)).connect(('127.0.0.1', 7010))");
        for index in 0..4 {
            python.evaluate(&format!("client.send(bytes([{index}]))"));
            let receiver = "members.index(select.select(members, [], [])[0][0])";
            assert_eq!(python.evaluate(receiver), index.to_string());
            python.evaluate(&format!("members[{index}].recv(9)"));
        }
    }
}

pub fn udp_groups_that_no_probe_reaches_move() {
    let mut python = Python::start();
    python.evaluate(BIND_UDP_SOCKET);
    python.evaluate("(groups := [['::', '::', '::1'], ['0.0.0.0', '0.0.0.0', '127.0.0.254'], ['239.1.2.3'] * 2, ['255.255.255.255'] * 2, ['127.255.255.255'] * 2])");
    python.evaluate(
        "(members := [bind_member(ip, port) for port, ips in enumerate(groups, 7010) for ip in ips])",
    );
    for _ in 0..2 {
        python.host.move_program();
        assert_eq!(python.evaluate("select.select(members, [], [], 0)[0]"), "[]");
    }
}

/// The engine creates a netlink socket for each listing, which takes time for each UDP socket.
pub fn bind_for_each_client_does_not_list_all_udp_sockets() {
    let mut python = Python::start();
    python.evaluate(BIND_UDP_SOCKET);
    python.evaluate("(members := [bind_member('0.0.0.0', 7010)])");
    python.evaluate("any(members.append(bind_member('0.0.0.0', 7010)) or members[-1].connect(('127.0.0.1', 9000 + index)) for index in range(1000))");
    python.evaluate(
        "len(relays := [bind_member('0.0.0.0', 10000 + index) for index in range(1000)])",
    );
    let socket_count = python.host.created_socket_count.load(Ordering::Relaxed);
    assert!(socket_count < 1000, "the engine created {socket_count} sockets for 2001 binds");
}
