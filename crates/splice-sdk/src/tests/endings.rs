//! What the service sees when a client closes, resets or vanishes.

use splice_proto::{
    frame::{AbortReason, Protocol, StreamKind},
    id,
    tunnel::Tunnel,
};

use super::harness::Harness;
use crate::{
    CloseStatus, Options, StreamId,
    websocket::{decoder::tests::encode_client_frame, frame::Opcode},
};

type Ending = fn(&mut Tunnel<()>, id::StreamId);

const FINISH: Ending = |tunnel, stream| tunnel.finish_stream(stream);
const RESET: Ending = |tunnel, stream| tunnel.abort_stream(stream, AbortReason::Client(0));
const TIME_OUT: Ending = |tunnel, stream| tunnel.abort_stream(stream, AbortReason::ClientTimeout);

fn create_status(code: u64, reason: &str) -> Option<CloseStatus> {
    Some(CloseStatus { code, reason: reason.into() })
}

#[test]
fn unread_input_precedes_a_reset_also_across_a_move() {
    for end_stream in [RESET, TIME_OUT, |tunnel, stream| tunnel.reset_stream(stream, 7)] {
        for is_open_queued in [false, true] {
            let mut harness = Harness::new(Options::default());
            harness.context.set_input_paused(is_open_queued);
            let client = harness.connect_client(Protocol::Tls);
            harness.context.set_input_paused(true);
            harness.copy_table_ahead();
            harness.send_data(client, b"last");
            end_stream(harness.tunnel(), client);
            harness.exchange_frames();
            assert!(harness.service.events.is_empty());

            harness.move_service();
            assert_eq!(harness.service.received_bytes, 4);
            assert_eq!(harness.service.events, ["stream 1 client_reset"]);
        }
    }
}

#[test]
fn unread_input_outlives_its_gateway_also_across_a_move() {
    let mut harness = Harness::new(Options::default());
    let websocket = harness.connect_websocket();
    harness.context.set_input_paused(true);
    let connection = harness.connect_client(Protocol::Quic);
    let upload = harness.open_stream(StreamKind::Substream { connection, is_bidirectional: false });
    harness.send_data(websocket, &encode_client_frame(true, Opcode::Text, b"last"));
    harness.send_data(upload, b"upload");
    FINISH(harness.tunnel(), upload);
    assert!(harness.tunnel().send_datagram(connection, b"a"));
    harness.exchange_frames();
    harness.restart_gateway();
    assert!(harness.service.events.is_empty());

    harness.move_service();
    assert_eq!(harness.service.received_bytes, 10);
    harness.service.events.sort();
    assert_eq!(
        harness.service.events,
        ["connection 2 gateway_lost", "datagram a", "stream 1 gateway_lost", "stream 3 finished"]
    );
    harness.advance_time(3);
    assert_eq!(harness.context.holder.tunnels().count(), 1);
}

#[test]
fn reset_wakes_a_service_that_pauses_until_its_output_has_drained() {
    for end_stream in [RESET, |tunnel, stream| tunnel.reset_stream(stream, 0)] {
        let mut harness = Harness::new(Options::default());
        let connection = harness.connect_client(Protocol::Quic);
        let client =
            harness.open_stream(StreamKind::Substream { connection, is_bidirectional: true });
        harness.context.pause_reading(StreamId(2));
        harness.send_data(client, b"last");
        end_stream(harness.tunnel(), client);
        harness.exchange_frames();
        assert_eq!(harness.service.received_bytes, 4);
        assert_eq!(harness.service.events, ["stream 2 client_reset"]);
    }
}

#[test]
fn service_that_never_resumes_gets_the_input_and_the_reset_after_a_timeout() {
    let mut harness = Harness::new(Options::default());
    let connection = harness.connect_client(Protocol::Quic);
    // Without output there is no `handle_writable`, in which the service would resume.
    let client = harness.open_stream(StreamKind::Substream { connection, is_bidirectional: false });
    harness.context.pause_reading(StreamId(2));
    harness.send_data(client, b"last");
    RESET(harness.tunnel(), client);
    harness.advance_time(9);
    assert_eq!((harness.service.received_bytes, harness.service.events.len()), (0, 0));
    harness.advance_time(40);
    assert_eq!(harness.service.received_bytes, 4);
    assert_eq!(harness.service.events, ["stream 2 client_reset"]);
}

#[test]
fn connection_close_follows_its_input_and_has_the_code_and_reason() {
    let cases: [(Ending, _, _); 3] = [
        (|tunnel, id| tunnel.close_connection(id, 0, b"bye"), "finished", create_status(0, "bye")),
        (
            |tunnel, id| tunnel.close_connection(id, 9, b"no"),
            "client_reset",
            create_status(9, "no"),
        ),
        (TIME_OUT, "client_reset", None),
    ];
    for (end_connection, expected_name, expected_status) in cases {
        let mut harness = Harness::new(Options::default());
        let connection = harness.connect_client(Protocol::WebTransport);
        let upload =
            harness.open_stream(StreamKind::Substream { connection, is_bidirectional: false });
        harness.context.pause_reading(StreamId(2));
        harness.context.set_input_paused(true);
        harness.copy_table_ahead();
        harness.send_data(upload, b"last");
        assert!(harness.tunnel().send_datagram(connection, b"a"));
        end_connection(harness.tunnel(), connection);
        harness.exchange_frames();
        harness.move_service();
        assert_eq!(harness.service.events, ["datagram a"]);

        harness.context.resume_reading(StreamId(2));
        harness.exchange_frames();
        assert_eq!(harness.service.received_bytes, 4);
        assert_eq!(
            harness.service.events[1..],
            ["stream 2 client_reset".to_owned(), format!("connection 1 {expected_name}")]
        );
        assert_eq!(harness.service.close_statuses, [None, expected_status]);
    }
}

#[test]
fn websocket_that_left_differs_from_one_that_vanished() {
    let encode_close = |payload: &[u8]| encode_client_frame(true, Opcode::Close, payload);
    for (last_bytes, expected_name, expected_status) in [
        (encode_close(b"\x0f\xa1forfeit"), "finished", create_status(4001, "forfeit")),
        (encode_close(b""), "finished", create_status(1005, "")),
        (Vec::new(), "client_reset", create_status(1006, "")),
        (vec![0x82], "client_reset", create_status(1006, "")),
    ] {
        for (end_stream, is_paused) in
            [(FINISH, false), (FINISH, true), (RESET, false), (RESET, true)]
        {
            let mut harness = Harness::new(Options::default());
            let client = harness.connect_websocket();
            harness.context.set_input_paused(is_paused);
            harness.send_data(client, &encode_client_frame(true, Opcode::Text, b"last"));
            harness.send_data(client, &last_bytes);
            end_stream(harness.tunnel(), client);
            harness.exchange_frames();
            harness.move_service();
            assert_eq!(harness.service.received_bytes, 4);
            assert_eq!(harness.service.events, [format!("stream 1 {expected_name}")]);
            assert_eq!(harness.service.close_statuses[0], expected_status);
        }
    }
}

#[test]
fn unanswered_close_frame_ends_the_stream_although_the_client_keeps_sending() {
    let mut harness = Harness::new(Options::default());
    let client = harness.connect_websocket();
    harness.context.finish(StreamId(1));
    for _ in 0..6 {
        harness.send_data(client, &encode_client_frame(true, Opcode::Text, b"a"));
        harness.advance_time(10);
    }
    assert_eq!(harness.service.events, ["stream 1 client_reset"]);
    assert!(harness.clients[&client].is_finished);
}

#[test]
fn only_websockets_without_output_are_pinged() {
    let mut harness = Harness::new(Options::default());
    let idle_clients: Vec<_> = (0..300).map(|_| harness.connect_websocket()).collect();
    let (busy, tcp) = (harness.connect_websocket(), harness.connect_client(Protocol::Tcp));
    for _ in 0..4 {
        harness.advance_time(10);
        harness.send_data(busy, &encode_client_frame(true, Opcode::Text, b"a"));
    }
    assert!(idle_clients.into_iter().all(|client| harness.take_received(client) == b"\x89\x00"));
    assert_eq!(harness.take_received(busy), b"\x81\x01a".repeat(4));
    assert_eq!(harness.take_received(tcp), b"");
}

#[test]
fn frequent_moves_neither_suppress_nor_add_pings() {
    for move_interval_s in [1, 8] {
        let mut harness = Harness::new(Options::default());
        let idle_clients: Vec<_> = (0..300).map(|_| harness.connect_websocket()).collect();
        let busy = harness.connect_websocket();
        for _ in 0..40 / move_interval_s {
            harness.advance_time(move_interval_s);
            harness.send_data(busy, &encode_client_frame(true, Opcode::Text, b"a"));
            harness.move_service();
            assert_eq!(harness.take_received(busy), b"\x81\x01a");
        }
        for client in idle_clients {
            assert_eq!(harness.take_received(client), b"\x89\x00");
        }
    }
}

#[test]
fn moves_do_not_restart_the_timeout_of_a_failed_paused_stream() {
    let mut harness = Harness::new(Options::default());
    let connection = harness.connect_client(Protocol::Quic);
    let client = harness.open_stream(StreamKind::Substream { connection, is_bidirectional: false });
    harness.context.pause_reading(StreamId(2));
    harness.send_data(client, b"last");
    RESET(harness.tunnel(), client);
    harness.advance_time(25);
    assert!(harness.service.events.is_empty());
    harness.move_service();
    harness.advance_time(24);
    assert_eq!(harness.service.events, ["stream 2 client_reset"]);
}
