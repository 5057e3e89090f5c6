//! WebSocket Ping and Pong frames that the service sees, and the check of Pongs.

use std::time::Duration;

use super::harness::Harness;
use crate::{
    Options, PingHandling, StreamId,
    websocket::{decoder::tests::encode_client_frame, frame::Opcode},
};

#[test]
fn ping_handling_decides_who_sees_and_answers_a_ping() {
    let cases: [(_, &[u8], &[&str]); 3] = [
        (PingHandling::Hidden, b"\x8a\x01a", &[]),
        (PingHandling::Observed, b"\x8a\x01a", &["ping a", "pong "]),
        (PingHandling::Manual, b"", &["ping a", "pong "]),
    ];
    for (ping_handling, expected_output, expected_events) in cases {
        let mut harness = Harness::new(Options { ping_handling, ..Options::default() });
        let client = harness.connect_websocket();
        harness.send_data(client, &encode_client_frame(true, Opcode::Ping, b"a"));
        harness.send_data(client, &encode_client_frame(true, Opcode::Pong, b""));
        assert_eq!(harness.take_received(client), expected_output);
        assert_eq!(harness.service.events, expected_events);
    }
}

#[test]
fn service_gets_no_answer_to_a_keepalive_ping() {
    let options = Options { ping_handling: PingHandling::Observed, ..Options::default() };
    let mut harness = Harness::new(options);
    let client = harness.connect_websocket();
    harness.advance_time(30);
    let ping = harness.take_received(client);
    assert_eq!(ping[0], 0x89);
    harness.send_data(client, &encode_client_frame(true, Opcode::Pong, &ping[2..]));
    assert!(harness.service.events.is_empty());
}

#[test]
fn pong_timeout_closes_only_a_client_that_could_have_answered() {
    let websocket_pong_timeout = Duration::from_secs(20);
    let mut harness = Harness::new(Options { websocket_pong_timeout, ..Options::default() });
    let [frozen, answering, _paused] = [(); 3].map(|()| harness.connect_websocket());
    harness.context.pause_reading(StreamId(3));
    for second in 1..=60 {
        // Output must not keep the frozen client from being pinged.
        harness.context.send(StreamId(1), "a");
        harness.advance_time(1);
        if !harness.take_received(answering).is_empty() {
            harness.send_data(answering, &encode_client_frame(true, Opcode::Pong, b""));
        }
        assert!(second >= 40 || harness.service.events.is_empty());
    }
    assert_eq!(harness.service.events, ["stream 1 client_reset"]);
    assert!(harness.take_received(frozen).ends_with(b"\x03\xf3keepalive ping timeout"));
}
