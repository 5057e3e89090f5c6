//! A replica's incremental checkpoints restore the state that a move would, and cost only what changed.

use std::time::Duration;

use splice_proto::frame::Protocol;

use super::harness::{Echo, Harness, UPGRADE_REQUEST};
use crate::{
    Options, StreamId,
    websocket::frame::{Opcode, encode_frame},
};

/// Returns the frame that the service sends, and the same frame from a client.
fn encode_frames(payload: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let mut frame = Vec::new();
    encode_frame(Opcode::Binary, payload, &mut frame);
    let (header, payload) = frame.split_at(frame.len() - payload.len());
    let mut masked_frame = [header, &[0; 4], payload].concat();
    masked_frame[1] |= 0x80;
    (frame, masked_frame)
}

#[test]
fn failover_at_any_byte_continues_a_handshake_and_a_message() {
    let (frame, masked_frame) = encode_frames(b"payload");
    let input = [UPGRADE_REQUEST, &masked_frame].concat();
    for split_index in 0..input.len() {
        let mut harness = Harness::new(Options::default());
        let mut replica = harness.start_replica();
        let stream = harness.connect_client(Protocol::Ws);
        for byte in input[..split_index].chunks(1) {
            harness.send_data(stream, byte);
            harness.send_checkpoint(&mut replica);
        }
        harness.send_checkpoint(&mut replica);
        harness.fail_over(replica, Echo::default());
        harness.send_data(stream, &input[split_index..]);
        let output = harness.take_received(stream);
        assert!(output.starts_with(b"HTTP/1.1 101") && output.ends_with(&frame), "{split_index}");
    }
}

#[test]
fn checkpoint_size_does_not_grow_with_idle_streams_or_timers() {
    let mut harness = Harness::new(Options::default());
    let streams: Vec<_> = (0..500).map(|_| harness.connect_client(Protocol::Tcp)).collect();
    (0..500).for_each(|key| harness.context.set_timer(key, Duration::from_secs(9)));
    let mut replica = harness.start_replica();
    harness.send_data(streams[7], b"a");
    let size = harness.send_checkpoint(&mut replica);
    assert!(size < 300, "{size} bytes");
}

#[test]
fn backlog_is_sent_once_for_all_recipients_and_survives_a_failover() {
    let mut harness = Harness::new(Options::default());
    let streams: Vec<_> = (0..20).map(|_| harness.connect_client(Protocol::Tcp)).collect();
    let mut replica = harness.start_replica();
    let mut expected = Vec::new();
    // Without `exchange_frames` no credit returns, so nearly all of it is backlog.
    for (index, size) in [300_000, 1, 1, 5_000, 1].into_iter().enumerate() {
        let data = vec![index as u8; size];
        harness.context.broadcast((1..=20).map(StreamId), &data);
        expected.extend(data);
        let checkpoint_bytes = harness.send_checkpoint(&mut replica);
        assert!(index == 0 || checkpoint_bytes < size + 2_000, "{checkpoint_bytes} bytes");
    }
    harness.fail_over(replica, Echo::default());
    for stream in streams {
        assert!(harness.take_received(stream) == expected);
    }
}

#[test]
fn timer_runs_down_while_no_checkpoint_names_it() {
    let mut harness =
        Harness::new(Options { websocket_ping_interval: Duration::ZERO, ..Options::default() });
    harness.context.set_timer(1, Duration::from_secs(5));
    harness.context.set_timer(2, Duration::from_secs(4));
    let deadline = harness.context.now + Duration::from_secs(5);
    let mut replica = harness.start_replica();
    harness.advance_time(3);
    harness.context.cancel_timer(2);
    harness.send_checkpoint(&mut replica);
    harness.fail_over(replica, Echo::default());
    assert_eq!(harness.context.next_local_deadline(), Some(deadline));
}

#[test]
fn queued_datagrams_survive_a_failover_once() {
    let mut harness = Harness::new(Options::default());
    let connection = harness.connect_client(Protocol::Quic);
    let mut replica = harness.start_replica();
    for (data, is_paused) in [(b"a", true), (b"b", false), (b"c", true)] {
        harness.context.set_input_paused(is_paused);
        harness.tunnel().send_datagram(connection, data);
        harness.exchange_frames();
        harness.send_checkpoint(&mut replica);
    }
    harness.fail_over(replica, Echo::default());
    assert_eq!(harness.service.events, ["datagram a", "datagram b", "datagram c"]);
}

#[test]
fn incomplete_message_or_body_is_sent_once() {
    let payload: Vec<u8> = (0..40_000_u32).map(|index| (index % 251) as u8).collect();
    let head = b"POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 40000\r\n\r\n";
    let message = [UPGRADE_REQUEST, &encode_frames(&payload).1].concat();
    for input in [message, [head, &payload[..]].concat()] {
        let mut harness = Harness::new(Options::default());
        let stream = harness.connect_client(Protocol::Ws);
        let (start, end) = input.split_at(input.len() - 10);
        // The second replica starts inside the message.
        let mut replica = None;
        for half in start.chunks(start.len().div_ceil(2)) {
            harness.context.stop_tracking();
            let replica = replica.insert(harness.start_replica());
            for chunk in half.chunks(1_000) {
                harness.send_data(stream, chunk);
                let size = harness.send_checkpoint(replica);
                assert!(size < 1_800, "{size} bytes");
            }
        }
        harness.fail_over(replica.unwrap(), Echo::default());
        harness.send_data(stream, end);
        assert!(harness.take_received(stream).ends_with(&payload));
    }
}
