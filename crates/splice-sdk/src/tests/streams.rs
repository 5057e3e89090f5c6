//! Stream semantics, with moves at awkward moments.

use splice_proto::frame::{AbortReason, Protocol, StreamKind};

use super::harness::{Harness, UPGRADE_REQUEST};
use crate::{
    Options, StreamId,
    websocket::{decoder::tests::encode_client_frame, frame::Opcode},
};

const FIRST_STREAM: StreamId = StreamId(1);

#[test]
fn websocket_session_survives_a_move_after_every_byte() {
    let mut harness = Harness::new(Options::default());
    let client = harness.connect_client(Protocol::Wss);
    let input = [
        UPGRADE_REQUEST.to_vec(),
        encode_client_frame(false, Opcode::Text, &"é".as_bytes()[..1]),
        encode_client_frame(true, Opcode::Ping, b"p"),
        encode_client_frame(true, Opcode::Continuation, &"é".as_bytes()[1..]),
        encode_client_frame(true, Opcode::Close, &4000_u16.to_be_bytes()),
    ];
    for byte in input.concat() {
        harness.copy_table_ahead();
        harness.send_data(client, &[byte]);
        harness.move_service();
    }
    let received = harness.take_received(client);
    assert!(received.starts_with(b"HTTP/1.1 101"));
    assert!(received.ends_with(b"=\r\n\r\n\x8a\x01p\x81\x02\xc3\xa9\x88\x02\x0f\xa0"));
    assert!(harness.clients[&client].is_finished && !harness.clients[&client].is_aborted);
    assert_eq!(harness.service.events, ["stream 1 finished"]);
}

#[test]
fn paused_input_and_its_half_close_survive_a_move() {
    let mut harness = Harness::new(Options::default());
    let client = harness.connect_client(Protocol::Tcp);
    harness.copy_table_ahead();
    harness.context.pause_reading(FIRST_STREAM);
    let input: Vec<u8> = (0..200_000_u32).map(|index| (index % 251) as u8).collect();
    harness.send_data(client, &input);
    harness.tunnel().finish_stream(client);
    harness.exchange_frames();
    harness.move_service();
    assert!(harness.take_received(client).is_empty());
    assert!(
        harness.tunnel().backlog_bytes(client) > 100_000,
        "flow control did not stop the client"
    );
    assert_eq!(harness.context.offsets(FIRST_STREAM).unwrap().received, 0);

    harness.context.resume_reading(FIRST_STREAM);
    harness.exchange_frames();
    assert!(harness.take_received(client) == input);
    assert_eq!(harness.service.events, ["stream 1 finished"]);
}

#[test]
fn pause_of_all_input_ends_on_request_and_with_a_move() {
    let mut harness = Harness::new(Options::default());
    let client = harness.connect_client(Protocol::Tcp);
    for resume in [Harness::move_service, |it: &mut Harness| it.context.set_input_paused(false)] {
        harness.context.set_input_paused(true);
        harness.send_data(client, b"a");
        assert_eq!(harness.take_received(client), b"");
        resume(&mut harness);
        harness.exchange_frames();
        assert_eq!(harness.take_received(client), b"a");
    }
}

#[test]
fn broadcast_frames_only_for_upgraded_websockets() {
    let mut harness = Harness::new(Options::default());
    let websocket = harness.connect_websocket();
    let [tcp, upgrading] = [Protocol::Tcp, Protocol::Ws].map(|it| harness.connect_client(it));
    harness.context.broadcast((1..=4).map(StreamId), "hi");
    harness.exchange_frames();
    assert_eq!(harness.take_received(websocket), b"\x81\x02hi");
    assert_eq!(harness.take_received(tcp), b"hi");
    assert_eq!(harness.take_received(upgrading), b"");
}

#[test]
fn close_delivers_the_backlog_and_overflow_resets() {
    let mut harness = Harness::new(Options { backlog_limit_bytes: 1 << 20, ..Options::default() });
    let [closed, overflowed] = [(); 2].map(|()| harness.connect_client(Protocol::Tcp));
    harness.context.send(FIRST_STREAM, &vec![0; 1 << 20]);
    harness.context.close(FIRST_STREAM);
    harness.context.send(StreamId(2), &vec![0; 2 << 20]);
    harness.context.close(StreamId(2));
    harness.exchange_frames();
    assert_eq!(harness.take_received(closed).len(), 1 << 20);
    assert!(harness.clients[&closed].is_finished);
    assert!(harness.clients[&overflowed].is_aborted && !harness.clients[&overflowed].is_finished);
    assert_eq!(harness.service.events, ["stream 1 finished", "stream 2 backlog_overflow"]);
}

#[test]
fn invalid_message_closes_only_its_own_websocket() {
    let mut harness = Harness::new(Options { message_limit_bytes: 200, ..Options::default() });
    let healthy = harness.connect_websocket();
    for (payload, expected_code) in [(&[0xff][..], 1007_u16), (&[b'a'; 201], 1009)] {
        let client = harness.connect_websocket();
        harness.send_data(client, &encode_client_frame(true, Opcode::Text, payload));
        assert_eq!(harness.take_received(client)[2..4], expected_code.to_be_bytes());
    }
    harness.send_data(healthy, &encode_client_frame(true, Opcode::Text, b"a"));
    assert_eq!(harness.take_received(healthy), b"\x81\x01a");
    assert_eq!(harness.service.events, ["stream 2 protocol_error", "stream 3 message_too_large"]);
}

#[test]
fn stalled_clients_lose_their_handshake_and_reassembly_space() {
    let mut harness = Harness::new(Options { memory_budget_bytes: 4 << 20, ..Options::default() });
    let [stalled, waiting] = [(); 2].map(|()| harness.connect_websocket());
    let upgrading = harness.connect_client(Protocol::Ws);
    let frame = encode_client_frame(true, Opcode::Binary, &vec![7; 1 << 20]);
    harness.send_data(upgrading, b"GET");
    harness.send_data(stalled, &frame[..5000]);
    harness.send_data(waiting, &frame);
    harness.move_service();
    assert!(harness.take_received(waiting).is_empty());

    harness.advance_time(3);
    assert!(harness.clients[&stalled].is_aborted);
    assert_eq!(harness.take_received(waiting).len(), 10 + (1 << 20));
    harness.advance_time(58);
    assert!(harness.clients[&upgrading].is_aborted);
}

#[test]
fn lost_connection_closes_its_streams_first() {
    let mut harness = Harness::new(Options::default());
    let connection = harness.connect_client(Protocol::Quic);
    harness.copy_table_ahead();
    harness.open_stream(StreamKind::Substream { connection, is_bidirectional: true });
    harness.move_service();
    harness.tunnel().abort_stream(connection, AbortReason::Client(7));
    harness.exchange_frames();
    assert_eq!(harness.service.events, ["stream 2 client_reset", "connection 1 client_reset"]);
}

#[test]
fn paused_upload_outlives_the_clean_close_of_its_connection() {
    let mut harness = Harness::new(Options::default());
    let connection = harness.connect_client(Protocol::Quic);
    let upload = harness.open_stream(StreamKind::Substream { connection, is_bidirectional: false });
    harness.copy_table_ahead();
    harness.context.pause_reading(StreamId(2));
    harness.send_data(upload, b"data");
    harness.tunnel().finish_stream(upload);
    harness.tunnel().finish_stream(connection);
    harness.exchange_frames();
    harness.move_service();
    assert!(harness.service.events.is_empty());

    harness.context.resume_reading(StreamId(2));
    harness.exchange_frames();
    assert_eq!(harness.service.events, ["stream 2 finished", "connection 1 finished"]);
}

#[test]
fn backlogs_that_grow_after_their_copy_arrive_exactly() {
    let mut harness = Harness::new(Options::default());
    let clients = [(); 2].map(|()| harness.connect_client(Protocol::Tcp));
    let shared: Vec<u8> = (0..100_000_u32).map(|index| (index % 251) as u8).collect();
    harness.context.broadcast([FIRST_STREAM, StreamId(2)], &shared);
    harness.context.send(FIRST_STREAM, "copied");
    harness.before_freeze = |context| context.send(FIRST_STREAM, " appended");
    harness.move_service();
    assert!(harness.take_received(clients[0]) == [&shared[..], b"copied appended"].concat());
    assert!(harness.take_received(clients[1]) == shared);
}

#[test]
fn entries_that_close_after_their_copy_do_not_reach_the_target() {
    let mut harness = Harness::new(Options::default());
    let clients = [Protocol::Tcp, Protocol::Quic].map(|it| harness.connect_client(it));
    harness.copy_table_ahead();
    for client in clients {
        harness.tunnel().abort_stream(client, AbortReason::Client(0));
    }
    harness.exchange_frames();
    harness.move_service();
    assert!(harness.context.start_table_copy().is_empty());
}

#[test]
fn sending_after_the_checkpoint_aborts_the_move() {
    let mut harness = Harness::new(Options::default());
    harness.connect_client(Protocol::Tcp);
    harness.freeze_source();
    harness.context.send(FIRST_STREAM, "late");
    let mut actions = std::iter::from_fn(|| harness.context.holder.poll_action());
    assert!(actions.any(|it| matches!(it, splice_proto::holder::Action::Aborted { .. })));
    assert_eq!(harness.context.offsets(FIRST_STREAM).map(|offsets| offsets.sent), Some(4));
}

#[test]
#[should_panic(expected = "not active")]
fn sending_before_the_activation_panics() {
    let (_, mut target) = Harness::new(Options::default()).freeze_source();
    target.send(FIRST_STREAM, "early");
}
