//! Credit, budgets and backlogs.

use std::time::Duration;

use splice_proto::{frame::AbortReason, tunnel::SendError};

use crate::fixture::{Fixture, create_payload};

#[test]
fn unread_streams_stay_within_budget_and_delay_no_other() {
    let mut fixture = Fixture::without_tunnel(4 << 20);
    fixture.run_until_idle();
    let streams: Vec<_> = (0..500).map(|_| fixture.open_stream()).collect();
    fixture.at_gateway.unread = streams[1..].to_vec();
    let payload = create_payload(200_000);
    fixture.service_tunnel().broadcast_data(streams.clone(), &payload);
    fixture.run_until_idle();
    assert_eq!(fixture.at_gateway.bytes.remove(&streams[0]), Some(payload));
    let buffered_bytes: usize = fixture.at_gateway.bytes.values().map(Vec::len).sum();
    assert!(buffered_bytes <= fixture.gateway_budget.used());
    assert!(fixture.gateway_budget.used() <= fixture.gateway_budget.limit());
    assert_eq!(fixture.at_service.aborted, []);
    fixture.grant_move(0);
    assert!(fixture.freeze_source(0).len() < 400_000, "a queued broadcast is stored once");
}

#[test]
fn frozen_service_fills_at_most_half_of_the_log_pool() {
    let mut fixture = Fixture::new();
    let streams: Vec<_> = (0..2000).map(|_| fixture.open_stream()).collect();
    fixture.grant_move(0);
    fixture.freeze_source(0);
    for stream in streams {
        let capacity = fixture.gateway_tunnel().poll_send_capacity(stream);
        fixture.gateway_tunnel().send_data(stream, &create_payload(capacity)).unwrap();
        fixture.run_until_idle();
    }
    let logs = &fixture.gateway_budget.logs;
    assert!((logs.limit() / 4..logs.limit() / 2).contains(&logs.used()));
}

#[test]
fn both_ends_report_data_that_needs_more_than_one_window() {
    let mut fixture = Fixture::new();
    let stream = fixture.open_stream();
    for (size, is_limited) in [(100, false), (1 << 20, true), (100, false)] {
        fixture.service_tunnel().send_data(stream, &create_payload(size)).unwrap();
        fixture.run_until_idle();
        assert_eq!(fixture.instances[0].take_window_limited(), is_limited);
        assert_eq!(fixture.gateway_tunnel().take_window_limited(), is_limited);
    }
}

#[test]
fn idle_streams_return_their_grown_windows() {
    let mut fixture = Fixture::new();
    let stream = fixture.open_stream();
    fixture.service_tunnel().send_data(stream, &create_payload(1 << 20)).unwrap();
    fixture.run_until_idle();
    assert!(fixture.gateway_budget.extra_windows.used() > 100_000);
    fixture.advance_time(Duration::from_secs(5));
    assert_eq!(fixture.gateway_budget.used(), fixture.gateway_budget.base_windows.used());
}

#[test]
fn base_windows_shrink_to_admit_more_streams() {
    let mut fixture = Fixture::without_tunnel(64 << 20);
    fixture.run_until_idle();
    for _ in 0..30 {
        (0..1000).for_each(|_| _ = fixture.open_stream());
        fixture.advance_time(Duration::from_secs(1));
    }
    assert_eq!(fixture.service_tunnel().stream_count(), 30_000);
    let pool = &fixture.gateway_budget.base_windows;
    assert!(pool.available() > pool.limit() / 8);
}

#[test]
fn broadcast_crosses_the_link_once() {
    let mut fixture = Fixture::new();
    let streams: Vec<_> = (0..100).map(|_| fixture.open_stream()).collect();
    fixture.advance_time(Duration::from_millis(200)); // Sends the delayed credit frames.
    fixture.downstream_byte_count = 0;
    fixture.service_tunnel().broadcast_data(streams.clone(), &create_payload(1000));
    fixture.run_until_idle();
    assert!(streams.iter().all(|id| fixture.at_gateway.bytes[id] == create_payload(1000)));
    assert!(fixture.downstream_byte_count < 1500);
}

#[test]
fn backlog_past_its_limit_aborts_the_stream() {
    let mut fixture = Fixture::new();
    let stream = fixture.open_stream();
    let result = fixture.service_tunnel().send_data(stream, &create_payload(5 << 20));
    assert_eq!(result, Err(SendError::BacklogOverflow));
    fixture.run_until_idle();
    assert_eq!(fixture.at_gateway.aborted, [(stream, AbortReason::BacklogOverflow)]);
    assert_eq!(fixture.at_service.aborted, fixture.at_gateway.aborted);
}

#[test]
fn exhausted_backlog_pool_spares_a_larger_backlog_that_drains() {
    let mut fixture = Fixture::new();
    let stalled: Vec<_> = (0..50).map(|_| fixture.open_stream()).collect();
    fixture.at_gateway.unread = stalled.clone();
    for stream in stalled {
        fixture.service_tunnel().send_data(stream, &create_payload(100_000)).unwrap();
    }
    fixture.advance_time(Duration::from_millis(500));
    let (healthy, payload) = (fixture.open_stream(), create_payload(3 << 20));
    fixture.service_tunnel().send_data(healthy, &payload).unwrap();
    fixture.instances[0].enforce_backlog_budget();
    fixture.run_until_idle();
    assert!(!fixture.at_gateway.aborted.is_empty());
    assert!(fixture.at_gateway.bytes[&healthy] == payload);
}

#[test]
fn idle_tunnel_frees_its_log_after_others_have_filled_the_pool() {
    let mut fixture = Fixture::new();
    let (stream, payload) = (fixture.open_stream(), create_payload(4000));
    fixture.service_tunnel().send_data(stream, &payload).unwrap();
    fixture.run_until_idle();
    let logs = fixture.instance_budgets[0].logs.clone();
    assert!(logs.used() > 0);
    let mut other_logs = logs.create_reservation();
    other_logs.grow(logs.available());
    fixture.run_until_idle();
    fixture.advance_time(Duration::from_secs(2));
    assert_eq!(logs.used(), other_logs.size());
    assert!(fixture.at_gateway.bytes[&stream] == payload);
}

#[test]
fn queued_broadcasts_move_exactly_in_a_small_checkpoint() {
    let mut fixture = Fixture::new();
    let streams: Vec<_> = (0..100).map(|_| fixture.open_stream()).collect();
    fixture.grant_move(0);
    let payload = create_payload(300_000);
    for message in payload.chunks(300) {
        fixture.service_tunnel().broadcast_data(streams.clone(), message);
    }
    let mut copies = Vec::new();
    fixture.instances[0].select_backlogs();
    fixture.instances[0].write_backlogs(&mut copies, usize::MAX);
    fixture.instances[1].restore_backlogs(&copies).unwrap();
    let checkpoint = fixture.freeze_source(0);
    assert!(checkpoint.len() < 100_000, "{} bytes", checkpoint.len());
    fixture.instances[1].restore_checkpoint(&checkpoint).unwrap();
    fixture.release_source(0);
    fixture.advance_time(Duration::from_secs(1));
    assert!(streams.iter().all(|stream| fixture.at_gateway.bytes[stream] == payload));
}

#[test]
fn burst_of_streams_is_admitted_without_a_sweep() {
    let mut fixture = Fixture::without_tunnel(1 << 30);
    fixture.run_until_idle();
    (0..100_000).for_each(|_| _ = fixture.open_stream());
    assert_eq!(fixture.service_tunnel().stream_count(), 100_000);
}
