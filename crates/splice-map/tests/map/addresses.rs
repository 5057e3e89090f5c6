//! Address pools and policies.

use std::net::SocketAddr;

use splice_api::*;
use splice_map::{Command, SchedulerConfig};

use crate::fleet::*;

fn create_shared_pool(service_count: usize, spare_count: usize) -> Fleet {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    let pool = format!("10.0.0.1-10.0.0.{}:7000", service_count + spare_count);
    for host in ["h0", "h1", "h2"] {
        fleet.register_host(host, &pool).unwrap();
    }
    fleet.create_services(service_count, None);
    fleet
}

/// Returns the old and the new address.
fn move_with_policy(fleet: &mut Fleet, name: &str, address: AddressPolicy) -> [SocketAddr; 2] {
    let status = fleet.run_move(MoveRequest { address, ..build_move(name) });
    [status.source, status.target].map(|instance| instance.unwrap().private_address)
}

#[test]
fn policies_select_the_documented_address() {
    let mut fleet = create_shared_pool(3, 2);
    let [first_freed, _] = move_with_policy(&mut fleet, "s0", AddressPolicy::Fresh);
    let [second_freed, never_used] = move_with_policy(&mut fleet, "s0", AddressPolicy::Reuse);
    assert_ne!(never_used, first_freed);
    let [third_freed, reused] = move_with_policy(&mut fleet, "s1", AddressPolicy::Reuse);
    assert_eq!(reused, second_freed);
    assert_eq!(move_with_policy(&mut fleet, "s2", AddressPolicy::Fresh)[1], first_freed);
    assert_eq!(move_with_policy(&mut fleet, "s1", AddressPolicy::Return)[1], third_freed);
}

#[test]
fn only_a_move_that_waited_and_took_the_last_address_is_urgent() {
    for (spare_count, expected) in [(1, [false, true]), (3, [false, false])] {
        let mut fleet = create_shared_pool(2, spare_count);
        for name in ["s0", "s1"] {
            fleet.request_move(build_move(name));
        }
        fleet.tick_for(1_000);
        let is_urgent = |fleet: &Fleet, name| {
            fleet.get_instance_view(fleet.get_holder(name).instance_id).is_move_urgent
        };
        let is_first_urgent = is_urgent(&fleet, "s0");
        let mut is_second_urgent = false;
        while !fleet.get_status().moves.is_empty() {
            is_second_urgent |= is_urgent(&fleet, "s1");
            fleet.step();
        }
        assert_eq!([is_first_urgent, is_second_urgent], expected);
    }
}

#[test]
fn one_spare_address_suffices_for_a_reshuffle() {
    let mut fleet = create_shared_pool(20, 1);
    fleet.start_operation(Command::Reshuffle(ReshuffleRequest::default()));
    assert_eq!(fleet.measure_peak(|status| status.active_move_count), 1);
    assert_eq!(fleet.map.list_operations()[0].completed_count, 20);
}

#[test]
fn exhausted_pool_refuses_a_move_with_the_reason() {
    let status = create_shared_pool(2, 0).run_move(build_move("s0"));
    assert_eq!(status.outcome, Some(MoveOutcome::Refused));
    assert_contains(status.reason, "a free address");
}

#[test]
fn pool_may_neither_overlap_partly_nor_change_under_instances() {
    let mut fleet = Fleet::with_service();
    for (host, pool) in [("h9", "10.0.1.0/24:7000-7001"), ("h0", "10.9.0.0/24:7000")] {
        assert_eq!(fleet.register_host(host, pool).unwrap_err().code, ErrorCode::Conflict);
    }
    fleet.register_host("h9", "10.0.1.0/24:7001").unwrap();
    fleet.register_host("h1", "10.1.0.0/24:7000").unwrap();
}
