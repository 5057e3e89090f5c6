//! `Stream` against itself and against rustls's buffered client.

use std::{
    io::{self, ErrorKind, Read as _, Write as _},
    net::{Shutdown, TcpStream},
    sync::Arc,
    thread,
};

use proptest::prelude::*;
use rustls::{
    ClientConnection, StreamOwned,
    version::{TLS12, TLS13},
};
use splice_io::{Read, Stream};

use crate::fixture::{Endpoint, connect_endpoints, connect_sockets, create_configs};

#[test]
fn handshake_exposes_the_peer_certificate() {
    let [client, _] = connect_endpoints(Some(&TLS13));
    assert_eq!(client.stream.peer_certificates().map(<[_]>::len), Some(1));
}

#[test]
fn reset_and_unfinished_drop_are_errors_on_every_later_read() {
    for version in [None, Some(&TLS13)] {
        for close_stream in [Stream::reset, drop] {
            let [mut client, server] = connect_endpoints(version);
            close_stream(server.stream);
            for _ in 0..2 {
                assert_eq!(client.read_to_end(100).unwrap_err().kind(), ErrorKind::ConnectionReset);
            }
        }
    }
}

#[test]
fn fin_without_close_notify_is_truncation() {
    let [client, mut server] = connect_endpoints(Some(&TLS13));
    client.stream.socket().shutdown(Shutdown::Write).unwrap();
    assert_eq!(server.read_to_end(100).unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[test]
fn input_that_precedes_a_reset_is_read_after_a_write_has_failed() {
    for version in [None, Some(&TLS13)] {
        let [mut client, mut server] = connect_endpoints(version);
        assert_eq!(client.stream.write(b"last").unwrap(), 4);
        client.stream.reset();
        server.wait_until(|stream| stream.write(b"reply").map(|_| false)).unwrap_err();
        for expected in [b"la", b"st"] {
            assert_eq!(server.stream.read_into(&mut []).unwrap(), Read::Blocked);
            assert_eq!(server.stream.read_into(&mut [0; 2]).unwrap(), Read::Data(expected));
        }
        server.stream.read_into(&mut []).unwrap_err();
        server.stream.read_into(&mut [0; 2]).unwrap_err();
    }
}

#[test]
fn valid_record_is_read_before_the_corrupt_one_that_arrived_with_it() {
    let [mut client, mut server] = connect_endpoints(Some(&TLS13));
    assert_eq!(client.stream.write(b"last").unwrap(), 4);
    client.stream.socket().write_all(&[&[23, 3, 3, 0, 32][..], &[0; 32]].concat()).unwrap();
    server.wait_until(|stream| Ok(stream.read_into(&mut [0; 64])? == Read::Data(b"last"))).unwrap();
    assert_eq!(server.read_to_end(100).unwrap_err().kind(), ErrorKind::InvalidData);
}

#[test]
fn unfinished_handshake_is_not_exported() {
    let stream = Stream::accept_tls(connect_sockets().1, create_configs(&TLS13).1).unwrap();
    assert!(stream.export_state().is_none());
}

#[test]
fn transfer_keeps_unsent_ciphertext_and_a_pending_end() {
    for version in [&TLS12, &TLS13] {
        let [mut client, mut server] = connect_endpoints(Some(version));
        let (chunk, mut expected) = (Vec::from_iter((0..=250).cycle().take(100_000)), Vec::new());
        while server.stream.buffered_output_len() == 0 {
            expected.extend_from_slice(&chunk[..server.stream.write(&chunk).unwrap()]);
        }
        assert!(!server.stream.finish().unwrap());
        server.transfer_stream();
        thread::scope(|scope| {
            scope.spawn(|| server.wait_until(Stream::flush).unwrap());
            assert!(client.read_to_end(usize::MAX).unwrap() == expected);
        });
    }
}

#[test]
fn transfer_keeps_a_reset_that_the_kernel_reports_only_once() {
    let [mut client, server] = connect_endpoints(None);
    server.stream.reset();
    client.read_to_end(100).unwrap_err();
    client.transfer_stream();
    assert_eq!(client.read_to_end(100).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

/// Sends each byte in its own TCP segment.
struct BytewiseSocket(TcpStream);

impl io::Read for BytewiseSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl io::Write for BytewiseSocket {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.0.write(&data[..data.len().min(1)])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn fragmented_hello_and_key_updates_preserve_the_stream() {
    let (mut client_config, server_config) = create_configs(&TLS13);
    Arc::make_mut(&mut client_config).max_fragment_size = Some(64);
    let (client_socket, server_socket) = connect_sockets();
    let server = thread::spawn(|| {
        let mut server = Endpoint::new(Stream::accept_tls(server_socket, server_config).unwrap());
        server.wait_until(Stream::handshake).unwrap();
        let request = server.read_to_end(3).unwrap();
        server.write_and_finish(&request, 2).unwrap();
    });
    let session = ClientConnection::new(client_config, "LocalHost".try_into().unwrap()).unwrap();
    let mut client = StreamOwned::new(session, BytewiseSocket(client_socket));
    for _ in 0..3 {
        client.write_all(b"data").unwrap();
        client.conn.refresh_traffic_keys().unwrap();
    }
    client.conn.send_close_notify();
    client.flush().unwrap();
    let mut reply = Vec::new();
    client.read_to_end(&mut reply).unwrap();
    assert_eq!(reply, b"datadatadata");
    server.join().unwrap();
}

#[test]
fn client_that_sends_no_data_may_update_its_keys_but_not_in_an_endless_burst() {
    let (client_config, server_config) = create_configs(&TLS13);
    let (client_socket, server_socket) = connect_sockets();
    client_socket.set_nodelay(true).unwrap();
    let mut server = Endpoint::new(Stream::accept_tls(server_socket, server_config).unwrap());
    let session = ClientConnection::new(client_config, "localhost".try_into().unwrap()).unwrap();
    let mut client = StreamOwned::new(session, client_socket);
    thread::scope(|scope| {
        scope.spawn(|| client.flush().unwrap());
        server.wait_until(Stream::handshake).unwrap();
    });
    let mut send_updates = |update_count| {
        let mut records = Vec::new();
        for _ in 0..update_count {
            client.conn.refresh_traffic_keys().unwrap();
            client.conn.write_tls(&mut records).unwrap();
        }
        client.sock.write_all(&records).unwrap();
        server.wait_until(|stream| Ok(stream.is_readable()))?;
        server.stream.read_into(&mut [0; 8192]).map(|read| assert_eq!(read, Read::Blocked))
    };
    (0..200).for_each(|_| send_updates(1).unwrap());
    assert_eq!(send_updates(200).unwrap_err().kind(), ErrorKind::InvalidData);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn echo_after_half_close_is_exact(
        version in prop::sample::select(vec![None, Some(&TLS12), Some(&TLS13)]),
        data_len in prop_oneof![0..100_usize, 0..1_000_000_usize],
        slice_len in prop_oneof![1..100_usize, 1..200_000_usize],
        limit in prop_oneof![50..600_usize, 1..400_000_usize],
    ) {
        let expected: Vec<u8> = (0..data_len).map(|offset| (offset % 251) as u8).collect();
        let [mut client, mut server] = connect_endpoints(version);
        let server = thread::spawn(move || {
            let request = server.read_to_end(limit).unwrap();
            server.write_and_finish(&request, slice_len).unwrap();
        });
        client.write_and_finish(&expected, slice_len).unwrap();
        prop_assert!(client.read_to_end(limit).unwrap() == expected);
        server.join().unwrap();
    }

    #[test]
    fn malformed_handshake_is_an_error(body in prop::collection::vec(any::<u8>(), 0..255)) {
        let (mut client, server_socket) = connect_sockets();
        client.write_all(&[&[22, 3, 1, 0, body.len() as u8], &body[..]].concat()).unwrap();
        client.shutdown(Shutdown::Write).unwrap();
        let server = Stream::accept_tls(server_socket, create_configs(&TLS13).1).unwrap();
        prop_assert!(Endpoint::new(server).wait_until(Stream::handshake).is_err());
    }
}

#[test]
fn tickets_arrive_although_the_request_behind_the_handshake_gets_no_response() {
    let ((client_config, server_config), (mut socket, server)) =
        (create_configs(&TLS13), connect_sockets());
    socket.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
    let mut server = Endpoint::new(Stream::accept_tls(server, server_config).unwrap());
    let mut client = ClientConnection::new(client_config, "localhost".try_into().unwrap()).unwrap();
    client.writer().write_all(b"request").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| server.wait_until(Stream::handshake).unwrap());
        while client.tls13_tickets_received() == 0 {
            client.complete_io(&mut socket).unwrap();
        }
    });
}
