//! Logs that are copied to the target ahead of the pause.

use std::time::Duration;

use proptest::prelude::*;
use splice_proto::{id::StreamId, tunnel::CheckpointError};

use crate::fixture::{Fixture, create_payload};

const MESSAGE_BYTES: usize = 300;
const MESSAGE_COUNT: usize = 18;

/// Returns a prepared move with streams whose credit covers [`MESSAGE_COUNT`] messages.
fn prepare_move() -> (Fixture, Vec<StreamId>) {
    let mut fixture = Fixture::new();
    let streams = (0..100).map(|_| fixture.open_stream()).collect();
    fixture.grant_move(0);
    (fixture, streams)
}

fn send_to_streams(fixture: &mut Fixture, streams: &[StreamId], data: &[u8]) {
    streams.iter().for_each(|id| fixture.service_tunnel().send_data(*id, data).unwrap());
}

fn write_logs(fixture: &mut Fixture, limit_bytes: usize) -> Vec<u8> {
    let mut copies = Vec::new();
    fixture.instances[0].select_logs();
    fixture.instances[0].write_logs(&mut copies, limit_bytes);
    copies
}

/// Returns the checkpoint's size in bytes.
fn finish_move(mut fixture: Fixture, streams: &[StreamId], expected: &[u8]) -> usize {
    fixture.cut_links(|pipe| pipe.instance_index == 0);
    let checkpoint = fixture.freeze_source(0);
    fixture.instances[1].restore_checkpoint(&checkpoint).unwrap();
    fixture.release_source(0);
    fixture.advance_time(Duration::from_secs(1));
    assert!(streams.iter().all(|stream| fixture.at_gateway.bytes[stream] == expected));
    checkpoint.len()
}

#[test]
fn log_of_a_silent_gateway_moves_exactly_in_a_small_checkpoint() {
    let (mut fixture, streams) = prepare_move();
    let payload = create_payload(MESSAGE_COUNT * MESSAGE_BYTES);
    payload.chunks(MESSAGE_BYTES).for_each(|it| send_to_streams(&mut fixture, &streams, it));
    let copies = write_logs(&mut fixture, usize::MAX);
    assert!(copies.len() > 500_000, "{} bytes", copies.len());
    fixture.instances[1].restore_logs(&copies).unwrap();
    let checkpoint_bytes = finish_move(fixture, &streams, &payload);
    assert!(checkpoint_bytes < 30_000, "{checkpoint_bytes} bytes");
}

/// Consecutive writes to one stream share a frame, so the second rewrites the length of the first.
#[test]
fn last_frame_may_grow_after_the_copy() {
    let (mut fixture, mut streams) = prepare_move();
    let payload = create_payload(1001);
    send_to_streams(&mut fixture, &streams, &payload[..1000]);
    let copies = write_logs(&mut fixture, usize::MAX);
    assert!(!copies.is_empty());
    fixture.instances[1].restore_logs(&copies).unwrap();
    streams.reverse();
    send_to_streams(&mut fixture, &streams, &payload[1000..]);
    finish_move(fixture, &streams, &payload);
}

#[test]
fn target_that_lacks_a_copy_refuses_the_checkpoint() {
    for received_count in [0, 1] {
        let (mut fixture, streams) = prepare_move();
        send_to_streams(&mut fixture, &streams, &create_payload(4000));
        let copies = [(); 2].map(|()| write_logs(&mut fixture, 1));
        for copy in &copies[..received_count] {
            fixture.instances[1].restore_logs(copy).unwrap();
        }
        let checkpoint = fixture.freeze_source(0);
        let result = fixture.instances[1].restore_checkpoint(&checkpoint);
        assert_eq!(result, Err(CheckpointError::Malformed));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Each step sends a message, copies some bytes and lets the gateway read some.
    #[test]
    fn streams_are_exact_when_acknowledgements_overtake_the_copies(
        steps in prop::array::uniform::<_, MESSAGE_COUNT>((
            prop_oneof![Just(0), 0..200_000usize],
            prop_oneof![6 => Just(0), 1 => 0..300_000usize],
        )),
    ) {
        let (mut fixture, streams) = prepare_move();
        let payload = create_payload(MESSAGE_COUNT * MESSAGE_BYTES);
        for (message, (copied_bytes, read_bytes)) in payload.chunks(MESSAGE_BYTES).zip(steps) {
            send_to_streams(&mut fixture, &streams, message);
            let copies = write_logs(&mut fixture, copied_bytes);
            fixture.instances[1].restore_logs(&copies).unwrap();
            fixture.run_turn(usize::MAX, read_bytes);
        }
        finish_move(fixture, &streams, &payload);
    }
}
