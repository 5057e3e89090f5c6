//! The client lifecycle and the service table of one worker, on a fake clock.

mod drain;
mod fixture;
mod transfer;
mod write_delay;

use fixture::*;
use splice_proto::{
    frame::AbortReason,
    id::{InstanceId, MapVersion},
    listen::Refusals,
};

use crate::{ClientEvent::*, CloseReason, Linger, test_support::create_route};

#[test]
fn client_that_its_service_has_lost_since_routing_gets_no_stream() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let key = fixture.start_handshake(&service);
    let mut refusals = Refusals::default();
    refusals.add_loss(MapVersion(1), Some(&"tcp://0.0.0.0:1".parse().unwrap()), &[]);
    *service.refusals.lock() = Some(refusals.into());
    fixture.open_client(key, &service);
    assert_eq!(fixture.take_events(key), [Failed(AbortReason::WrongService.into())]);
}

#[test]
fn stall_is_recorded_when_the_route_overtakes_the_release() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let client = fixture.connect_client(&service);
    fixture.expect_stream(client);
    let route = fixture.start_holder(create_route(1, 1, 2));
    fixture.publish_route(&service, Some(route));
    fixture.advance_time(1);
    let stalls = fixture.stalls.iter().map(|stall| (stall.instance_id, stall.includes_freeze));
    assert_eq!(Vec::from_iter(stalls), [(InstanceId(2), false)]);
}

#[test]
fn stall_excludes_the_silence_after_a_move() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let client = fixture.connect_client(&service);
    fixture.expect_stream(client);
    fixture.move_service(&service, 2);
    fixture.advance_time(10);
    let stalls = fixture.stalls.iter().map(|stall| (stall.instance_id, stall.duration.as_millis()));
    assert_eq!(Vec::from_iter(stalls), [(InstanceId(2), 0)]);
}

#[test]
fn clients_wait_for_a_link_and_open_in_order() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    fixture.is_reachable = false;
    let [first, closed, last] = [(); 3].map(|()| fixture.connect_client(&service));
    fixture.advance_time(CONNECT_TIMEOUT_S - 2);
    assert_eq!(fixture.take_events(first), []);
    fixture.core.close_client(closed, CloseReason::Finished, None);
    fixture.is_reachable = true;
    fixture.advance_time(1);
    assert_eq!([first, last].map(|key| fixture.expect_stream(key).id.0), [0, 2]);
    assert_eq!(fixture.take_events(closed), []);
}

#[test]
fn handshake_and_wait_for_a_tunnel_have_separate_timeouts() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    fixture.is_reachable = false;
    let silent = fixture.start_handshake(&service);
    let waiting = fixture.connect_client(&service);
    fixture.advance_time(HANDSHAKE_TIMEOUT_S);
    assert_eq!(fixture.take_events(silent), [Failed(CloseReason::HandshakeTimeout)]);
    assert_eq!(fixture.take_events(waiting), []);
    fixture.advance_time(CONNECT_TIMEOUT_S - HANDSHAKE_TIMEOUT_S);
    assert_eq!(fixture.take_events(waiting), [Failed(CloseReason::ConnectTimeout)]);
}

#[test]
fn overdue_client_joins_a_tunnel_without_a_link_until_the_tunnel_timeout() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let established = fixture.connect_client(&service);
    let tunnel = fixture.expect_stream(established).tunnel;
    fixture.is_reachable = false;
    fixture.advance_time(1);
    let late = fixture.connect_client(&service);
    assert_eq!(fixture.take_events(late), []);
    fixture.advance_time(CONNECT_TIMEOUT_S);
    assert_eq!(fixture.expect_stream(late).tunnel, tunnel);
    fixture.advance_time(55);
    for key in [established, late] {
        assert_eq!(fixture.take_events(key), [TunnelLost(AbortReason::GatewayLost)]);
    }
}

#[test]
fn overdue_client_does_not_join_an_empty_tunnel_without_a_link() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let previous = fixture.connect_client(&service);
    fixture.expect_stream(previous);
    fixture.core.close_client(previous, CloseReason::Finished, None);
    fixture.is_reachable = false;
    fixture.advance_time(1);
    let late = fixture.connect_client(&service);
    fixture.advance_time(CONNECT_TIMEOUT_S);
    assert_eq!(fixture.take_events(late), [Failed(CloseReason::ConnectTimeout)]);
}

#[test]
fn client_of_a_lost_tunnel_cannot_reach_the_stream_that_reuses_its_id() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let old_client = fixture.connect_client(&service);
    let old_stream = fixture.expect_stream(old_client);
    let route = fixture.start_holder(create_route(1, 2, 2));
    fixture.publish_route(&service, Some(route));
    let new_client = fixture.connect_client(&service);
    let new_stream = fixture.expect_stream(new_client);
    assert_eq!(fixture.take_events(old_client), [TunnelLost(AbortReason::Takeover)]);
    assert_eq!(old_stream.id, new_stream.id);
    assert!(fixture.core.get_tunnel(old_stream.tunnel).is_none());
    fixture.core.close_client(old_client, AbortReason::Takeover.into(), None);
    fixture.send_data(new_stream, b"data");
    assert_eq!(fixture.received, [(InstanceId(2), b"data".into())].into());
}

#[test]
fn deletion_ends_clients_in_every_phase_and_closes_the_link() {
    let mut fixture = Fixture::new();
    let (service, reason) = (fixture.create_service(1, 1), AbortReason::ServiceDeleted);
    let open = fixture.connect_client(&service);
    fixture.expect_stream(open);
    fixture.is_reachable = false;
    fixture.advance_time(1);
    let waiting = fixture.connect_client(&service);
    let handshaking = fixture.start_handshake(&service);
    fixture.publish_route(&service, None);
    fixture.open_client(handshaking, &service);
    assert_eq!(fixture.take_events(open), [TunnelLost(reason)]);
    for key in [waiting, handshaking] {
        assert_eq!(fixture.take_events(key), [Failed(reason.into())]);
    }
    assert!(fixture.links.is_empty());
}

#[test]
fn restored_service_gets_its_clients_after_another_has_reused_its_slot() {
    for delay_s in [0, 2 * IDLE_TIMEOUT_S] {
        let mut fixture = Fixture::new();
        let deleted = fixture.create_service(1, 1);
        fixture.publish_route(&deleted, None);
        fixture.connect_client(&deleted);
        fixture.advance_time(delay_s);
        let (other, restored) = (fixture.create_service(2, 2), fixture.create_service(1, 3));
        let [_, client, _] = [other, restored, deleted].map(|it| fixture.connect_client(&it));
        let stream = fixture.expect_stream(client);
        fixture.send_data(stream, b"data");
        assert_eq!(fixture.received, [(InstanceId(3), b"data".into())].into());
    }
}

#[test]
fn client_of_a_restored_service_may_precede_the_update_with_the_deletion() {
    let mut fixture = Fixture::new();
    let (deleted, restored) = (fixture.create_service(1, 1), fixture.create_service(1, 2));
    let old_client = fixture.connect_client(&deleted);
    fixture.expect_stream(old_client);
    deleted.set_route(None);
    let new_client = fixture.connect_client(&restored);
    fixture.publish_route(&deleted, None);
    assert_eq!(fixture.take_events(old_client), [TunnelLost(AbortReason::ServiceDeleted)]);
    let stream = fixture.expect_stream(new_client);
    fixture.send_data(stream, b"data");
    assert_eq!(fixture.received, [(InstanceId(2), b"data".into())].into());
}

#[test]
fn linger_timeout_starts_again_with_each_progress() {
    for (linger, timeout_s) in
        [(Linger::BeforeCleanClose, LINGER_TIMEOUT_S), (Linger::BeforeReset, 10)]
    {
        let mut fixture = Fixture::new();
        let service = fixture.create_service(1, 1);
        let client = fixture.connect_client(&service);
        fixture.expect_stream(client);
        for has_progressed in [false, true] {
            assert!(!fixture.core.check_linger_timeout(client, linger, has_progressed));
            fixture.advance_time(timeout_s - 1);
        }
        assert!(!fixture.core.check_linger_timeout(client, linger, false));
        fixture.advance_time(1);
        assert_eq!(fixture.take_events(client), [LingerCheckDue]);
        assert!(fixture.core.check_linger_timeout(client, linger, false));
    }
}

#[test]
fn extensions_of_a_linger_timeout_are_limited_until_the_next_progress() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let client = fixture.connect_client(&service);
    for _ in 0..2 {
        fixture.core.check_linger_timeout(client, Linger::BeforeReset, true);
        let extension_count =
            (0..100).filter(|_| fixture.core.extend_linger_timeout(client)).count();
        assert_eq!(extension_count, LINGER_TIMEOUT_S.div_ceil(10) as usize);
    }
}

#[test]
fn close_is_recorded_once_and_an_idle_service_loses_its_link() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let client = fixture.connect_client(&service);
    let stream = fixture.expect_stream(client);
    fixture.advance_time(2 * IDLE_TIMEOUT_S);
    fixture.send_data(stream, b"data");
    for reason in [CloseReason::LingerTimeout, CloseReason::Finished] {
        fixture.core.close_client(client, reason, None);
    }
    fixture.advance_time(2 * IDLE_TIMEOUT_S);
    let records = fixture.close_records.iter().map(|it| (it.reason, it.offsets.unwrap().sent));
    assert_eq!(Vec::from_iter(records), [(CloseReason::LingerTimeout, 4)]);
    assert!(fixture.links.is_empty());
}

#[test]
fn traffic_is_reported_once_and_only_for_a_service_with_clients() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let (lease, key) = (service.assign_worker(), fixture.connect_client(&service));
    let stream = fixture.expect_stream(key);
    (0..5).for_each(|_| fixture.send_data(stream, b"message"));
    fixture.advance_time(1);
    let traffic = service.take_traffic().unwrap();
    assert_eq!((traffic.connection_count, traffic.arrival_count, traffic.message_count), (1, 1, 5));
    assert!(traffic.packet_count >= 5);
    drop(lease);
    assert_eq!(service.take_traffic(), None);
}

#[test]
fn unacknowledged_request_does_not_count_as_an_established_client() {
    for has_established_client in [false, true] {
        let mut fixture = Fixture::new();
        let service = fixture.create_service(1, 1);
        let first = fixture.connect_client(&service);
        fixture.expect_stream(first);
        if !has_established_client {
            fixture.core.close_client(first, CloseReason::Finished, None);
        }
        fixture.advance_time(1);
        let key = fixture.send_request(&service);
        fixture.is_reachable = false;
        fixture.expect_stream(key);
        let later_key = fixture.connect_client(&service);
        fixture.advance_time(CONNECT_TIMEOUT_S + 2);
        assert_eq!(fixture.take_events(key), []);
        let is_refused = fixture.take_events(later_key) == [Failed(CloseReason::ConnectTimeout)];
        assert_eq!(is_refused, !has_established_client);
    }
}

#[test]
fn input_without_a_link_is_undelivered_until_its_acknowledgement() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let key = fixture.connect_client(&service);
    let stream = fixture.expect_stream(key);
    fixture.is_reachable = false;
    fixture.advance_time(1);
    assert!(fixture.core.list_undelivered_services().is_empty());
    fixture.send_data(stream, b"input");
    assert_eq!(fixture.core.list_undelivered_services().len(), 1);
    fixture.is_reachable = true;
    fixture.advance_time(10);
    fixture.core.close_client(key, CloseReason::Finished, None);
    assert!(fixture.core.list_undelivered_services().is_empty());
}

#[test]
fn pending_input_of_a_tunnel_that_times_out_stays_undelivered() {
    let mut fixture = Fixture::new();
    let service = fixture.create_service(1, 1);
    let key = fixture.connect_client(&service);
    let stream = fixture.expect_stream(key);
    fixture.is_reachable = false;
    assert!(!fixture.core.poll_pending_input());
    fixture.send_data(stream, b"input");
    assert!(fixture.core.poll_pending_input());
    fixture.advance_time(100);
    assert!(!fixture.core.poll_pending_input());
    assert_eq!(fixture.core.list_undelivered_services().len(), 1);
}

#[test]
fn request_to_a_quiet_holder_waits_for_its_answer_or_times_out() {
    for is_reachable in [true, false] {
        let mut fixture = Fixture::new();
        let service = fixture.create_service(1, 1);
        let first = fixture.send_request(&service);
        fixture.expect_stream(first);
        fixture.core.close_client(first, CloseReason::Finished, None);
        fixture.advance_time(2);
        let key = fixture.send_request(&service);
        fixture.is_reachable = is_reachable;
        if is_reachable {
            fixture.expect_stream(key);
        } else {
            fixture.advance_time(CONNECT_TIMEOUT_S);
            assert_eq!(fixture.take_events(key), [Failed(CloseReason::ConnectTimeout)]);
        }
    }
}
