//! Tunnel resume after a cut at any position, on the same instance or the next.

use std::time::Duration;

use proptest::prelude::*;
use splice_proto::{
    frame::AbortReason,
    holder::MoveFailure,
    id::{Epoch, StreamId},
};

use crate::fixture::{Fixture, create_payload};

#[derive(Debug, Clone, Copy)]
enum Recovery {
    Redial,
    Move,
    Thaw,
}

const RECOVERIES: [Recovery; 3] = [Recovery::Redial, Recovery::Move, Recovery::Thaw];

fn check_resume(size: usize, upstream_cut: usize, downstream_cut: usize, recovery: Recovery) {
    let mut fixture = Fixture::new();
    let streams = [fixture.open_stream(), fixture.open_stream()];
    fixture.grant_move(0);
    let payload = create_payload(size);
    let (first_half, second_half) = payload.split_at(size / 2);
    fixture.service_tunnel().broadcast_data(streams, first_half);
    for stream in streams {
        fixture.gateway_tunnel().send_data(stream, &payload).unwrap();
        fixture.gateway_tunnel().finish_stream(stream);
        fixture.service_tunnel().send_data(stream, second_half).unwrap();
        fixture.service_tunnel().finish_stream(stream);
    }
    fixture.run_turn(upstream_cut, downstream_cut);
    match recovery {
        Recovery::Redial => fixture.cut_links(|pipe| pipe.instance_index == 0),
        Recovery::Move => {
            fixture.cut_links(|pipe| pipe.instance_index == 0);
            fixture.stage_target(0);
            fixture.release_source(0);
        }
        Recovery::Thaw => {
            fixture.stage_target(0);
            fixture.run_until_idle();
            fixture.instances[0].abort_move(Epoch(1), MoveFailure::Cancelled);
        }
    }
    fixture.advance_time(Duration::from_millis(50));
    for received in [&fixture.at_gateway, &fixture.at_service] {
        assert_eq!(received.bytes, streams.map(|stream| (stream, payload.clone())).into());
        assert_eq!((received.finished.len(), received.aborted.len()), (2, 0));
    }
}

#[test]
fn streams_are_exact_after_a_cut_at_every_position() {
    for position in 0..160 {
        for recovery in RECOVERIES {
            check_resume(40, position, position, recovery);
        }
    }
}

proptest! {
    #[test]
    fn large_streams_are_exact_after_a_cut(
        size in 2..100_000usize,
        upstream_cut in 0..5_000usize,
        downstream_cut in 0..40_000usize,
        recovery in prop::sample::select(&RECOVERIES[..]),
    ) {
        check_resume(size, upstream_cut, downstream_cut, recovery);
    }
}

/// Returns a fixture with one stream, a tunnel timeout of 100 s, and no link.
fn create_detached_fixture() -> (Fixture, StreamId) {
    let mut fixture = Fixture::with_gateway_settings(16 << 20, |settings| {
        settings.tunnel_timeout = Duration::from_secs(100);
    });
    fixture.run_until_idle();
    let stream = fixture.open_stream();
    fixture.unreachable_epochs = vec![0];
    fixture.cut_links(|_| true);
    (fixture, stream)
}

#[test]
fn both_ends_drop_a_detached_tunnel_at_the_timeout_of_the_gateway() {
    let (mut fixture, stream) = create_detached_fixture();
    let expired_id = fixture.gateway_tunnel().id();
    fixture.advance_time(Duration::from_secs(99));
    assert_eq!(fixture.at_gateway.aborted, []);
    assert!(fixture.instances[0].tunnel(expired_id).is_some());
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.at_gateway.aborted, [(stream, AbortReason::GatewayLost)]);
    fixture.unreachable_epochs.clear();
    fixture.advance_time(Duration::from_secs(4));
    assert_eq!(fixture.at_service.aborted, [(stream, AbortReason::GatewayLost)]);
    let tunnel = fixture.instances[0].tunnel_mut(expired_id).unwrap();
    tunnel.remove_stream(stream, AbortReason::GatewayLost);
    fixture.advance_time(Duration::from_secs(2));
    assert!(fixture.instances[0].tunnel(expired_id).is_none());
    assert_ne!(fixture.gateway_tunnel().id(), expired_id);
}

#[test]
fn paused_gateway_asks_the_holder_before_it_drops_its_tunnel() {
    let (mut fixture, stream) = create_detached_fixture();
    let expired_id = fixture.gateway_tunnel().id();
    for _ in 0..110 {
        fixture.now += Duration::from_secs(1);
        fixture.instances[0].handle_time(fixture.now);
    }
    fixture.unreachable_epochs.clear();
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.at_gateway.aborted, [(stream, AbortReason::UnknownTunnel)]);
    assert_ne!(fixture.gateway_tunnel().id(), expired_id);
}

#[test]
fn instance_applies_the_link_timeout_of_its_gateway() {
    let mut fixture = Fixture::with_gateway_settings(16 << 20, |settings| {
        settings.link_timeout = Duration::from_secs(30);
        settings.ping_interval = Duration::from_secs(10);
    });
    fixture.run_until_idle();
    assert!(fixture.upstream.next_timeout().unwrap() <= fixture.now + Duration::from_secs(2));
    let instance = &mut fixture.instances[0];
    let close_time_s = (1..60).find(|&seconds| {
        instance.handle_time(fixture.now + Duration::from_secs(seconds));
        instance.poll_action().is_some()
    });
    assert_eq!(close_time_s, Some(30));
}
