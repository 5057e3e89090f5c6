//! One client costs only its own connection.

use std::time::Duration;

use splice_proto::{
    frame::{Protocol, StreamKind},
    tunnel::OpenError,
};

use super::harness::{Harness, POISON};
use crate::{
    ClientId, Options, StreamId,
    websocket::{decoder::tests::encode_client_frame, frame::Opcode},
};

#[test]
fn event_of_another_client_passes_a_flood() {
    let mut harness = Harness::new(Options::default());
    let [flooding, other] = [(); 2].map(|()| harness.connect_client(Protocol::Quic));
    let mut expected_events = Vec::new();
    for index in 0..1000 {
        assert!(harness.tunnel().send_datagram(flooding, index.to_string().as_bytes()));
        expected_events.push(format!("datagram {index}"));
    }
    assert!(harness.tunnel().send_datagram(other, b"other"));
    harness.exchange_frames();
    expected_events.insert(8, "datagram other".into());
    assert_eq!(harness.service.events, expected_events);
}

#[test]
fn tiny_websocket_frames_yield_to_another_client() {
    for (is_final, opcode) in [(true, Opcode::Pong), (false, Opcode::Continuation)] {
        let mut harness = Harness::new(Options::default());
        let (flooding, other) =
            (harness.connect_websocket(), harness.connect_client(Protocol::Quic));
        let input = [
            encode_client_frame(false, Opcode::Binary, b""),
            encode_client_frame(is_final, opcode, b"").repeat(1000),
            encode_client_frame(true, Opcode::Close, b""),
        ];
        harness.tunnel().send_data(flooding, &input.concat()).unwrap();
        assert_eq!(harness.tunnel().backlog_bytes(flooding), 0);
        assert!(harness.tunnel().send_datagram(other, b"other"));
        harness.exchange_frames();
        assert_eq!(harness.service.events, ["datagram other", "stream 1 finished"]);
    }
}

#[test]
fn full_queue_pauses_only_its_own_connection_at_the_gateway() {
    let resume_client = |it: &mut Harness| it.context.set_client_paused(ClientId(1), false);
    for resume in [Harness::move_service, resume_client] {
        let mut harness = Harness::new(Options::default());
        let [connection, other] = [(); 2].map(|()| harness.connect_client(Protocol::Quic));
        let kind = StreamKind::Substream { connection, is_bidirectional: false };
        harness.context.set_client_paused(ClientId(1), true);
        let mut stream_count = 0;
        while let Ok(stream) = harness.tunnel().open_stream(kind.clone(), ()) {
            harness.tunnel().finish_stream(stream);
            harness.exchange_frames();
            stream_count += 1;
            assert!(stream_count <= 128);
        }
        harness.replace_link();
        assert_eq!(harness.tunnel().open_stream(kind, ()), Err(OpenError::LogFull));
        for _ in 0..128 {
            assert!(harness.tunnel().send_datagram(connection, &[0; 1024]));
        }
        harness.exchange_frames();
        assert!(!harness.tunnel().send_datagram(connection, b"refused"));
        assert!(harness.tunnel().send_datagram(other, b"other"));
        harness.exchange_frames();
        assert_eq!(harness.service.events, ["datagram other"]);

        resume(&mut harness);
        harness.exchange_frames();
        assert_eq!(harness.service.events.len(), 1 + stream_count + 128);
        assert!(harness.tunnel().send_datagram(connection, b"accepted"));
    }
}

#[test]
fn ended_streams_that_the_service_keeps_paused_hold_back_further_opens() {
    let mut harness = Harness::new(Options::default());
    let connection = harness.connect_client(Protocol::Quic);
    let kind = StreamKind::Substream { connection, is_bidirectional: false };
    let mut stream_count = 0;
    while let Ok(stream) = harness.tunnel().open_stream(kind.clone(), ()) {
        harness.exchange_frames();
        harness.context.pause_reading(StreamId(2 + stream_count));
        harness.send_data(stream, b"a");
        harness.tunnel().finish_stream(stream);
        harness.exchange_frames();
        stream_count += 1;
        assert!(stream_count <= 1024);
    }
    harness.move_service();
    assert_eq!(harness.tunnel().open_stream(kind.clone(), ()), Err(OpenError::LogFull));
    assert!(harness.tunnel().send_datagram(connection, b"a"));
    harness.exchange_frames();
    assert_eq!(harness.service.events, ["datagram a"]);

    (0..stream_count).for_each(|index| harness.context.resume_reading(StreamId(2 + index)));
    harness.exchange_frames();
    assert_eq!(harness.service.received_bytes as u64, stream_count);
    harness.open_stream(kind);
}

#[test]
fn queued_datagrams_of_all_connections_stay_within_the_budget() {
    let mut harness = Harness::new(Options { memory_budget_bytes: 4 << 20, ..Options::default() });
    let connections = [(); 50].map(|()| harness.connect_client(Protocol::Quic));
    harness.context.set_input_paused(true);
    let mut datagram_count = 0;
    while harness.tunnel().send_datagram(connections[datagram_count % 50], &[0; 1024]) {
        harness.exchange_frames();
        datagram_count += 1;
        assert!(datagram_count <= 128);
    }
    harness.replace_link();
    assert!(!harness.tunnel().send_datagram(connections[0], b"refused"));
    harness.move_service();
    assert_eq!(harness.service.events.len(), datagram_count);
    assert!(harness.tunnel().send_datagram(connections[0], b"accepted"));
}

#[test]
fn declared_lengths_of_incomplete_messages_delay_no_other_message() {
    let mut harness = Harness::new(Options::default());
    let frame = encode_client_frame(true, Opcode::Binary, &vec![7; 1 << 20]);
    for _ in 0..1000 {
        let stalled = harness.connect_websocket();
        harness.send_data(stalled, &frame[..5000]);
    }
    let client = harness.connect_websocket();
    harness.send_data(client, &frame);
    assert_eq!(harness.service.received_bytes, 1 << 20);
    assert!(harness.service.events.is_empty());
}

#[test]
fn interleaved_messages_beyond_the_reassembly_space_all_complete() {
    let mut harness = Harness::new(Options { memory_budget_bytes: 32 << 20, ..Options::default() });
    let clients = [(); 10].map(|()| harness.connect_websocket());
    for chunk in encode_client_frame(true, Opcode::Binary, &vec![7; 1 << 20]).chunks(50_000) {
        clients.iter().for_each(|&client| harness.send_data(client, chunk));
    }
    assert_eq!(harness.service.received_bytes, 10 << 20);
}

#[test]
fn panic_resets_only_the_stream_or_connection_of_its_handler() {
    let mut harness = Harness::new(Options::default());
    let [healthy, tcp, quic] =
        [Protocol::Tcp, Protocol::Tcp, Protocol::Quic].map(|it| harness.connect_client(it));
    let websocket = harness.connect_websocket();
    harness.send_data(tcp, POISON);
    assert!(harness.tunnel().send_datagram(quic, POISON));
    harness.send_data(websocket, &encode_client_frame(true, Opcode::Text, POISON).repeat(2));
    harness.move_service();
    harness.send_data(healthy, b"a");
    assert_eq!(harness.take_received(healthy), b"a");
    assert!([tcp, quic, websocket].iter().all(|client| harness.clients[client].is_aborted));
    assert_eq!(
        harness.service.events,
        ["stream 2 service_reset", "connection 3 service_reset", "stream 4 service_reset"]
    );
}

#[test]
fn unlimited_options_serve_and_move() {
    let mut harness = Harness::new(Options {
        backlog_limit_bytes: usize::MAX,
        message_limit_bytes: usize::MAX,
        memory_budget_bytes: usize::MAX,
        freeze_timeout: Duration::MAX,
        websocket_ping_interval: Duration::MAX,
        ..Options::default()
    });
    let [client, oversized] = [(); 2].map(|()| harness.connect_websocket());
    harness.send_data(oversized, &[&b"\x82\xff\x01"[..], &[0; 9000]].concat());
    harness.move_service();
    harness.send_data(client, &encode_client_frame(true, Opcode::Binary, &vec![7; 2 << 20]));
    assert_eq!(harness.service.received_bytes, 2 << 20);
}
