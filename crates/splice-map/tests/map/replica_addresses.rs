//! The policy's readdress gives a replica a new address, at which it can be promoted at every step.

use std::net::SocketAddr;

use splice_api::*;
use splice_map::Command;
use splice_proto::id::{Epoch, InstanceId};

use crate::{
    fleet::*,
    protected_moves::{LARGE_POOL, create_fleet, run_step},
};

fn list_addresses(fleet: &Fleet, instance_id: InstanceId) -> Vec<AssignedAddress> {
    let mut instances = fleet.list_instances().into_iter();
    instances.find(|(_, it)| it.instance_id == instance_id).unwrap().1.addresses
}

fn run_protected_steps(fleet: &mut Fleet, step_count: u64) {
    for _ in 0..step_count {
        run_step(fleet, |_, _| true);
        assert_eq!(fleet.get_service("s0").unprotected_reason, None);
    }
}

fn set_policy(fleet: &mut Fleet, interval_ms: Option<u64>) {
    let policy = interval_ms.map(|interval_ms| ReshufflePolicy {
        interval_ms,
        mode: MoveMode::Readdress,
        ..Default::default()
    });
    fleet.apply(Command::SetPolicy(PolicyUpdate { policy, expected_version: None })).unwrap();
}

/// Runs the policy until the replica has a second address. Returns both, and the epoch of the second.
fn start_change(fleet: &mut Fleet) -> (InstanceId, [SocketAddr; 2], Epoch) {
    let replica_id = fleet.get_service("s0").replicas[0].instance_id;
    for instance_id in [fleet.get_holder("s0").instance_id, replica_id] {
        fleet.report(instance_id, InstanceReport::SupportsReplicaReaddress);
    }
    set_policy(fleet, Some(4_000));
    for _ in 0..10_000 / TICK_MS {
        run_protected_steps(fleet, 1);
        if let [old, new] = list_addresses(fleet, replica_id)[..] {
            set_policy(fleet, None);
            run_protected_steps(fleet, 2);
            return (replica_id, [old.address, new.address], new.epoch);
        }
    }
    panic!("the replica got no second address in 10 s");
}

fn assert_only_address(fleet: &mut Fleet, instance_id: InstanceId, expected: SocketAddr) {
    (0..20).for_each(|_| run_step(fleet, |_, _| true));
    let addresses = list_addresses(fleet, instance_id);
    assert_eq!(addresses.iter().map(|it| it.address).collect::<Vec<_>>(), [expected]);
}

#[test]
fn replica_loses_only_the_address_that_it_does_not_use() {
    let mut fleet = create_fleet(2, LARGE_POOL);
    for is_bound in [true, false, true] {
        let (replica_id, addresses, epoch) = start_change(&mut fleet);
        let expected = addresses[usize::from(is_bound)];
        // Reports may be repeated.
        for _ in 0..2 * usize::from(is_bound) {
            fleet.report(replica_id, InstanceReport::ReplicaAddressBound { epoch });
        }
        run_protected_steps(&mut fleet, 20);
        assert_eq!(list_addresses(&fleet, replica_id).len(), 2);
        assert_eq!(fleet.get_instance_view(replica_id).replica.unwrap().private_address, expected);
        for _ in 0..2 {
            fleet.report(replica_id, InstanceReport::ReplicaAddressSettled { epoch });
            fleet.report(replica_id, InstanceReport::ReplicaAddressBound { epoch });
        }
        assert_only_address(&mut fleet, replica_id, expected);
        assert_eq!(fleet.get_instance_view(replica_id).replica.unwrap().private_address, expected);
    }
}

#[test]
fn replica_is_promoted_at_an_address_that_it_keeps_at_every_step() {
    for report_count in 0..=2 {
        let mut fleet = create_fleet(3, LARGE_POOL);
        let (replica_id, addresses, epoch) = start_change(&mut fleet);
        let reports = [
            InstanceReport::ReplicaAddressBound { epoch },
            InstanceReport::ReplicaAddressSettled { epoch },
        ];
        reports[..report_count].iter().for_each(|it| fleet.report(replica_id, it.clone()));
        fleet.report_exit(fleet.get_holder("s0").instance_id);
        reports.iter().for_each(|it| fleet.report(replica_id, it.clone()));
        let (holder, expected) = (fleet.get_holder("s0"), addresses[report_count.min(1)]);
        assert_eq!((holder.instance_id, holder.private_address), (replica_id, expected));
        assert_only_address(&mut fleet, replica_id, expected);

        // The promoted holder's own readdress must find that address by the promotion's epoch.
        fleet.request_move(MoveRequest { mode: MoveMode::Readdress, ..build_move("s0") });
        (0..100).for_each(|_| run_step(&mut fleet, |_, _| true));
        let address = fleet.get_holder("s0").private_address;
        assert_ne!(address, expected);
        assert_only_address(&mut fleet, replica_id, address);
    }
}

#[test]
fn replica_keeps_its_address_unless_both_instances_support_the_change() {
    for index in 0..2 {
        let mut fleet = create_fleet(2, LARGE_POOL);
        let replica_id = fleet.get_service("s0").replicas[0].instance_id;
        let instance_id = [fleet.get_holder("s0").instance_id, replica_id][index];
        fleet.report(instance_id, InstanceReport::SupportsReplicaReaddress);
        let addresses = list_addresses(&fleet, replica_id);
        set_policy(&mut fleet, Some(4_000));
        run_protected_steps(&mut fleet, 10_000 / TICK_MS);
        assert_eq!(list_addresses(&fleet, replica_id), addresses);
    }
}
