//! `service restart` of a service whose replica is in sync.

use splice_api::*;
use splice_map::Command;

use crate::{fleet::*, revisions::is_replaced};

fn create_protected_fleet() -> Fleet {
    let mut fleet = Fleet::with_programs(1, None);
    let update = ServiceUpdate { replicas: Some(1), ..Default::default() };
    fleet.apply(Command::UpdateService { name: "s0".to_owned(), update }).unwrap();
    fleet.run_for(2_000);
    fleet
}

fn restart_service(fleet: &mut Fleet) {
    fleet.apply(Command::RestartService { name: "s0".to_owned() }).unwrap();
}

#[test]
fn restart_during_a_granted_move_fails_over() {
    for is_released in [false, true] {
        let mut fleet = create_protected_fleet();
        let replica_id = fleet.get_service("s0").replicas[0].instance_id;
        for instance_id in [fleet.get_holder("s0").instance_id, replica_id] {
            fleet.report(instance_id, InstanceReport::MoveProtection { can_checkpoint: true });
        }
        fleet.request_move(build_move("s0"));
        fleet.tick();
        let get_grant = |fleet: &Fleet| fleet.get_instance_view(replica_id).route.unwrap().pending;
        let target_id = fleet.get_service("s0").target.unwrap().instance_id;
        let next_replica = fleet.get_instance_view(target_id).next_replica.unwrap();
        for instance_id in [target_id, next_replica.instance_id] {
            fleet.report(instance_id, InstanceReport::Ready { pid: 1 });
            fleet.report(instance_id, InstanceReport::MoveProtection { can_checkpoint: true });
            fleet.report(instance_id, InstanceReport::ReplicaSupport { refusal: None });
        }
        let grant = get_grant(&fleet).unwrap();
        restart_service(&mut fleet);
        assert_eq!(fleet.get_holder("s0").instance_id, replica_id);
        if is_released {
            fleet.report(replica_id, build_release(&grant, 0));
            assert_eq!(fleet.get_holder("s0").instance_id, target_id);
        }
        fleet.run_until_idle();
        assert_eq!(fleet.count_takeovers(), 0);
    }
}

#[test]
fn restart_moves_the_promoted_replica_only_to_a_replaced_program() {
    for has_new_program in [false, true] {
        let mut fleet = create_protected_fleet();
        let replica_id = fleet.get_service("s0").replicas[0].instance_id;
        fleet.program_digest = Some(if has_new_program { 2 } else { 1 });
        restart_service(&mut fleet);
        fleet.run_for(15_000);
        assert_eq!(fleet.list_holders(is_replaced).len(), usize::from(has_new_program));
        assert_eq!(fleet.get_holder("s0").instance_id != replica_id, has_new_program);
        assert_eq!((fleet.count_takeovers(), fleet.get_status().unprotected_service_count), (0, 0));
    }
}
