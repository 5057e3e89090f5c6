//! When a worker merges the small writes of a link.

use std::time::Duration;

use splice_proto::id::InstanceId;

use super::fixture::Fixture;
use crate::StreamKey;

const DELAY: Duration = Duration::from_millis(2);

/// Returns a worker whose core has just been full with 1,000 messages on `stream_count` streams.
fn create_worker(stream_count: usize) -> (Fixture, StreamKey) {
    let mut fixture = Fixture::new();
    fixture.core.settings.link_write_delay = Some(DELAY);
    let service = fixture.create_service(1, 1);
    let client = fixture.connect_client(&service);
    let stream = fixture.expect_stream(client);
    for _ in 0..2 {
        for index in 0..1000 {
            let activity = &mut fixture.core.budget.activity;
            activity.record_stream((stream.tunnel.service, 2 * (index % stream_count)));
        }
        fixture.core.record_busy_time(Duration::from_millis(100));
        fixture.now += Duration::from_millis(100);
        fixture.run_turn();
    }
    (fixture, stream)
}

fn get_received_len(fixture: &Fixture) -> usize {
    fixture.received[&InstanceId(1)].len()
}

#[test]
fn busy_worker_sends_the_first_write_at_once_and_merges_the_next() {
    let (mut fixture, stream) = create_worker(500);
    (0..3).for_each(|_| fixture.send_data(stream, b"a"));
    assert_eq!(get_received_len(&fixture), 1);
    fixture.now += DELAY;
    assert_eq!(fixture.core.get_deadline(), fixture.now);
    fixture.run_turn();
    assert_eq!(get_received_len(&fixture), 3);
}

#[test]
fn many_messages_on_few_streams_delay_nothing() {
    let (mut fixture, stream) = create_worker(100);
    (0..3).for_each(|_| fixture.send_data(stream, b"a"));
    assert_eq!(get_received_len(&fixture), 3);
}

#[test]
fn merging_ends_with_the_load() {
    let (mut fixture, stream) = create_worker(500);
    fixture.advance_time(1);
    (0..3).for_each(|_| fixture.send_data(stream, b"a"));
    assert_eq!(get_received_len(&fixture), 3);
}

#[test]
fn instance_batches_only_while_its_gateway_is_full() {
    for (stream_count, expected_ms) in [(100, 0), (500, 4)] {
        let (mut fixture, stream) = create_worker(stream_count);
        let get_interval = |it: &Fixture| it.holders[&InstanceId(1)].get_requested_interval();
        fixture.send_data(stream, b"a");
        assert_eq!(get_interval(&fixture), Duration::from_millis(expected_ms));
        fixture.advance_time(4);
        assert_eq!(get_interval(&fixture), Duration::ZERO);
    }
}
