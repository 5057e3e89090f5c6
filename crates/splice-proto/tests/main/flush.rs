//! A gateway that exits must leave no frame in a holder's log.

use std::time::Duration;

use splice_proto::{frame::AbortReason, id::Epoch};

use crate::fixture::Fixture;

/// Returns a fixture whose only stream the gateway has just removed, while a reply is unsent.
fn create_crossing_close() -> Fixture {
    let mut fixture = Fixture::new();
    let stream = fixture.open_stream();
    fixture.service_tunnel().send_data(stream, b"reply").unwrap();
    fixture.gateway_tunnel().remove_stream(stream, AbortReason::Client(0));
    fixture
}

/// Returns whether the upstream is flushed within 1,000 turns that each deliver `byte_count` bytes.
fn run_until_flushed(fixture: &mut Fixture, byte_count: usize) -> bool {
    (0..1_000).any(|_| {
        fixture.upstream.request_flush(fixture.now);
        fixture.run_turn(byte_count, byte_count);
        fixture.upstream.is_flushed()
    })
}

#[test]
fn flush_ends_only_when_the_holder_has_freed_its_log() {
    for byte_count in [16, 32, usize::MAX] {
        let mut fixture = create_crossing_close();
        assert!(run_until_flushed(&mut fixture, byte_count));
        assert_eq!(
            fixture.instance_budgets[0].logs.used(),
            0,
            "with {byte_count} bytes in each turn"
        );
    }
}

#[test]
fn idle_tunnel_is_flushed_by_its_periodic_pings() {
    let mut fixture = create_crossing_close();
    fixture.advance_time(Duration::from_secs(1));
    assert!(!fixture.upstream.is_flushed());
    fixture.advance_time(Duration::from_secs(9));
    assert!(fixture.upstream.is_flushed());
}

#[test]
fn flush_during_a_move_waits_for_the_target() {
    let mut fixture = create_crossing_close();
    fixture.grant_move(0);
    fixture.stage_target(0);
    assert!(!run_until_flushed(&mut fixture, usize::MAX));
    fixture.release_source(0);
    assert!(run_until_flushed(&mut fixture, usize::MAX));
    assert_eq!(fixture.upstream.holder().unwrap().epoch, Epoch(1));
    assert_eq!(fixture.instance_budgets[1].logs.used(), 0);
}
