//! The placement of replicas, and the choice between a holder and its replica.

use splice_api::*;
use splice_map::{Command, SchedulerConfig};
use splice_proto::{id::InstanceId, route::Placement};

use crate::{
    fleet::*,
    restore::{INVENTORY_VERSIONS, build_inventory, send_inventory, start_restore_with},
};

fn build_replicated_spec(index: usize) -> ServiceSpec {
    let spec = build_spec(&format!("s{index}"), &format!("tcp://0.0.0.0:{}", index + 1));
    ServiceSpec { replicas: 1, ..spec }
}

fn create_services(fleet: &mut Fleet, count: usize, host: Option<&str>) {
    for index in 0..count {
        let spec = ServiceSpec { host: host.map(str::to_owned), ..build_replicated_spec(index) };
        fleet.apply(Command::CreateService(spec)).unwrap();
    }
}

/// Creates three hosts, and the protected service `s0` on `h0`.
fn create_fleet() -> Fleet {
    let mut fleet = Fleet::with_hosts(3, SchedulerConfig::default());
    create_services(&mut fleet, 1, Some("h0"));
    run_until_protected(&mut fleet);
    fleet
}

/// Returns the elapsed time.
fn run_until_protected(fleet: &mut Fleet) -> u64 {
    let started_at_ms = fleet.now_ms;
    loop {
        let status = fleet.get_status();
        if status.unprotected_service_count == 0 && status.moves.is_empty() {
            return fleet.now_ms - started_at_ms;
        }
        assert!(fleet.now_ms - started_at_ms < 60_000, "{:#?}", status.unprotected_services);
        fleet.step();
    }
}

/// Returns the holder of the service and its replica.
fn get_pair(fleet: &Fleet, name: &str) -> (InstanceId, Placement) {
    let holder_id = fleet.get_holder(name).instance_id;
    (holder_id, fleet.get_instance_view(holder_id).replica.unwrap())
}

fn get_replica_host(fleet: &Fleet, name: &str) -> String {
    fleet.get_service(name).replicas.remove(0).host
}

#[test]
fn forced_move_gives_up_the_replicas_beside_which_no_instance_starts() {
    let mut fleet = create_fleet();
    let ((holder_id, replica), host) = (get_pair(&fleet, "s0"), get_replica_host(&fleet, "s0"));
    for instance_id in [holder_id, replica.instance_id] {
        fleet.report(instance_id, InstanceReport::MoveProtection { can_checkpoint: true });
    }
    fleet.request_move(MoveRequest { to: Some(host), force: true, ..build_move("s0") });
    let start_ms = fleet.now_ms;
    let tick_until = |fleet: &mut Fleet, is_done: fn(splice_api::InstanceView) -> bool| {
        while !is_done(fleet.get_instance_view(holder_id)) {
            assert!(fleet.now_ms - start_ms < 15_000, "the move waits for a start timeout");
            fleet.tick();
        }
    };
    tick_until(&mut fleet, |view| view.next_replica.is_some());
    assert_eq!(fleet.get_instance_view(holder_id).replica_query, None);
    tick_until(&mut fleet, |view| view.replica_query.is_some());
    assert_eq!(fleet.get_instance_view(replica.instance_id).replica_query, None);
    answer_query(&mut fleet, holder_id);
    let target_id = fleet.get_service("s0").target.unwrap().instance_id;
    fleet.report(target_id, InstanceReport::Ready { pid: 1 });
    tick_until(&mut fleet, |view| view.route.unwrap().pending.is_some());
}

fn answer_query(fleet: &mut Fleet, instance_id: InstanceId) {
    let query = fleet.get_instance_view(instance_id).replica_query.unwrap();
    fleet.report(instance_id, InstanceReport::ReplicaQueryAnswered { query });
}

fn acknowledge_query(fleet: &mut Fleet, instance_id: InstanceId) {
    let query = fleet.get_instance_view(instance_id).replica_query.unwrap();
    fleet.report(instance_id, InstanceReport::ReplicaQueryAcknowledged { query });
}

fn request_drop(fleet: &mut Fleet, holder_id: InstanceId, replica: Placement) {
    let reason = "no acknowledgement".to_owned();
    fleet.report(holder_id, InstanceReport::ReplicaLost { epoch: replica.epoch, reason });
}

fn promote_replica(fleet: &mut Fleet, replica: Placement) {
    fleet.report(replica.instance_id, InstanceReport::HolderLost { epoch: replica.epoch });
    assert!(fleet.get_instance_view(replica.instance_id).replica_query.is_some());
    answer_query(fleet, replica.instance_id);
}

fn admit_move(fleet: &mut Fleet, request: MoveRequest) {
    fleet.request_move(request);
    fleet.tick();
}

fn set_replicas(count: u32) -> Command {
    let update = ServiceUpdate { replicas: Some(count), ..Default::default() };
    Command::UpdateService { name: "s0".to_owned(), update }
}

fn register_in_domain(fleet: &mut Fleet, index: usize, domain: &str) {
    let registration = HostRegistration {
        failure_domain: Some(domain.to_owned()),
        ..build_registration(&format!("10.{index}.0.0/16:7000"))
    };
    fleet.apply(Command::RegisterHost { name: format!("h{index}"), registration }).unwrap();
}

#[test]
fn promotion_keeps_the_generation_and_reaches_gateways_in_the_commit_of_the_answer() {
    let mut fleet = create_fleet();
    let (holder_id, replica) = get_pair(&fleet, "s0");
    let since = Some(fleet.map.version());
    fleet.silence_nodes(&["h0"]);
    promote_replica(&mut fleet, replica);

    let Ok(WatchEvent::Delta { view, .. }) = fleet.map.watch_gateway("g0", since) else { panic!() };
    let route = &view.services[0].route;
    assert_eq!((route.holder, route.generation.0), (Some(replica), 1));
    let deposed = fleet.get_instance_view(holder_id);
    assert_eq!(deposed.directive, Directive::Stop);
    assert!(deposed.dropped_replica_epoch < replica.epoch);
    assert_contains(fleet.get_service("s0").waiting_for, "to activate");

    // The dead host still counts as live, and has the fewest services.
    assert!(run_until_protected(&mut fleet) <= 300);
    assert_ne!(get_replica_host(&fleet, "s0"), "h0");
    let Status { failover_count, failovers, .. } = fleet.get_status();
    assert_eq!((failover_count, &*failovers[0].source_host), (1, "h0"));
    assert!(failovers[0].activated_at_ms.is_some());
    fleet.run_for(30_000);
    assert_eq!(fleet.count_takeovers(), 0);
}

#[test]
fn first_answer_decides_and_later_reports_change_nothing() {
    for should_drop in [true, false] {
        let mut fleet = create_fleet();
        let (holder_id, replica) = get_pair(&fleet, "s0");
        request_drop(&mut fleet, holder_id, replica);
        fleet.report(replica.instance_id, InstanceReport::HolderLost { epoch: replica.epoch });
        let query = fleet.get_instance_view(holder_id).replica_query.unwrap();
        let mut order = [replica.instance_id, holder_id];
        order.rotate_left(should_drop.into());
        for instance_id in order {
            fleet.report(instance_id, InstanceReport::ReplicaQueryAnswered { query });
            fleet.report(instance_id, InstanceReport::HolderLost { epoch: replica.epoch });
            request_drop(&mut fleet, instance_id, replica);
        }
        fleet.tick_for(1_000);
        assert_eq!(fleet.get_holder("s0").instance_id, order[0]);
        let dropped_epoch = fleet.get_instance_view(holder_id).dropped_replica_epoch;
        assert_eq!(dropped_epoch == replica.epoch, should_drop);
    }
}

#[test]
fn instances_that_both_acknowledge_a_query_are_both_kept() {
    let mut fleet = create_fleet();
    let (holder_id, replica) = get_pair(&fleet, "s0");
    for order in [[holder_id, replica.instance_id], [replica.instance_id, holder_id]] {
        request_drop(&mut fleet, holder_id, replica);
        fleet.report(replica.instance_id, InstanceReport::HolderLost { epoch: replica.epoch });
        let query = fleet.get_instance_view(holder_id).replica_query.unwrap();
        // A repeated report is not the peer's.
        [order[0], order[0], order[1]].into_iter().for_each(|it| acknowledge_query(&mut fleet, it));
        for instance_id in order {
            fleet.report(instance_id, InstanceReport::ReplicaQueryAnswered { query });
        }
        fleet.tick_for(2_000);
        assert_eq!(get_pair(&fleet, "s0"), (holder_id, replica));
        assert_eq!(fleet.get_instance_view(holder_id).replica_query, None);
    }
}

#[test]
fn acknowledgements_do_not_cancel_a_release_before_or_after_a_request() {
    for request_index in 0..2 {
        let mut fleet = create_fleet();
        let ((holder_id, replica), host) = (get_pair(&fleet, "s0"), get_replica_host(&fleet, "s0"));
        for index in 0..2 {
            if index == request_index {
                request_drop(&mut fleet, holder_id, replica);
            } else {
                let host = host.clone();
                fleet.start_operation(Command::Evacuate { host, request: Default::default() });
                fleet.tick();
            }
        }
        acknowledge_query(&mut fleet, replica.instance_id);
        assert_eq!(get_pair(&fleet, "s0"), (holder_id, replica));
        acknowledge_query(&mut fleet, holder_id);
        assert_eq!(fleet.get_instance_view(holder_id).dropped_replica_epoch, replica.epoch);
    }
}

#[test]
fn instance_that_can_send_but_not_receive_does_not_win() {
    let mut fleet = create_fleet();
    let (holder_id, replica) = get_pair(&fleet, "s0");
    fleet.report(replica.instance_id, InstanceReport::HolderLost { epoch: replica.epoch });
    fleet.tick_for(2_000);
    answer_query(&mut fleet, holder_id);
    assert_eq!(fleet.get_holder("s0").instance_id, holder_id);

    run_until_protected(&mut fleet);
    let (_, replica) = get_pair(&fleet, "s0");
    request_drop(&mut fleet, holder_id, replica);
    fleet.tick_for(2_000);
    assert_eq!(get_pair(&fleet, "s0"), (holder_id, replica));
    answer_query(&mut fleet, replica.instance_id);
    fleet.tick();
    assert_eq!(fleet.get_holder("s0").instance_id, replica.instance_id);
}

#[test]
fn replica_that_is_not_in_sync_is_never_promoted() {
    let mut fleet = Fleet::with_service();
    fleet.apply(set_replicas(1)).unwrap();
    fleet.step();
    fleet.tick();
    let replica_id = fleet.get_service("s0").replicas[0].instance_id;
    assert!(fleet.map.get_launch(&get_replica_host(&fleet, "s0"), replica_id).unwrap().is_replica);
    fleet.report(replica_id, InstanceReport::Ready { pid: 1 });
    let (holder_id, replica) = get_pair(&fleet, "s0");
    fleet.report(replica_id, InstanceReport::ReplicaInSync { epoch: replica.epoch });
    fleet.report(replica_id, InstanceReport::HolderLost { epoch: replica.epoch });
    assert_eq!(fleet.get_instance_view(replica_id).replica_query, None);
    fleet.report_exit(holder_id);
    assert_eq!(fleet.count_takeovers(), 1);
}

#[test]
fn finish_and_update_drop_the_replica_in_their_commit() {
    let changes: [fn(&mut Fleet, InstanceId); 2] = [
        |fleet, holder_id| fleet.report(holder_id, InstanceReport::Finished),
        |fleet, _| drop(fleet.apply(set_replicas(0))),
    ];
    for change in changes {
        let mut fleet = create_fleet();
        let (holder_id, replica) = get_pair(&fleet, "s0");
        change(&mut fleet, holder_id);
        let view = fleet.get_instance_view(holder_id);
        assert_eq!((view.replica, view.dropped_replica_epoch), (None, replica.epoch));
        assert_eq!(fleet.get_instance_view(replica.instance_id).directive, Directive::Stop);
        assert!(run_until_protected(&mut fleet) <= 3_000);
    }
}

/// Admits `request`, and makes its target ready before the holder has seen the admission.
fn prepare_move(fleet: &mut Fleet, request: MoveRequest) {
    admit_move(fleet, request);
    let Move { target, epoch, mode, .. } = fleet.get_status().moves.remove(0);
    let (Instance { instance_id, host, .. }, epoch) = (target.unwrap(), epoch.unwrap());
    match mode {
        MoveMode::Move => fleet.report(instance_id, InstanceReport::Ready { pid: 1 }),
        _ => fleet.report_as_agent(&host, AgentReport::AddressAdded { instance_id, epoch }),
    }
}

#[test]
fn move_is_granted_in_the_commit_in_which_the_holders_answer_drops_the_replica() {
    for request in [build_move("s0"), build_readdress("s0")] {
        let mut fleet = create_fleet();
        let (holder_id, replica) = get_pair(&fleet, "s0");
        prepare_move(&mut fleet, request);
        // A slow holder is not deposed.
        // The replica is not asked about its release, but a leader of release 0.3.0 may have asked it.
        assert_eq!(fleet.get_instance_view(replica.instance_id).replica_query, None);
        let query = fleet.get_instance_view(holder_id).replica_query.unwrap();
        fleet.report(replica.instance_id, InstanceReport::ReplicaQueryAnswered { query });
        fleet.tick_for(2_000);
        let view = fleet.get_instance_view(holder_id);
        assert_eq!((view.replica, view.route.unwrap().pending), (Some(replica), None));
        assert_contains(fleet.get_status().moves.remove(0).waiting_for, "its replica");

        answer_query(&mut fleet, holder_id);
        let view = fleet.get_instance_view(holder_id);
        assert_eq!((view.replica, view.dropped_replica_epoch), (None, replica.epoch));
        assert!(view.route.unwrap().pending.is_some());
        assert_eq!(fleet.get_instance_view(replica.instance_id).directive, Directive::Stop);
        assert!(run_until_protected(&mut fleet) <= 3_000);
        assert_eq!(fleet.get_status().failover_count, 0);
    }
}

#[test]
fn holder_that_died_before_an_admission_is_replaced_by_its_replica() {
    let detections: [fn(&mut Fleet, InstanceId, Placement); 3] = [
        |fleet, _, replica| promote_replica(fleet, replica),
        |fleet, holder_id, _| fleet.report_exit(holder_id),
        |fleet, _, _| fleet.run_for(8_000),
    ];
    for detect_loss in detections {
        for request in [build_move("s0"), build_readdress("s0")] {
            let mut fleet = create_fleet();
            let (holder_id, replica) = get_pair(&fleet, "s0");
            prepare_move(&mut fleet, request);
            fleet.silence_nodes(&["h0"]);
            detect_loss(&mut fleet, holder_id, replica);
            run_until_protected(&mut fleet);
            let service = fleet.get_service("s0");
            assert_eq!((service.failover_count, fleet.count_takeovers()), (1, 0));
            assert!(service.epoch > replica.epoch, "the move was not retried");
        }
    }
}

#[test]
fn eviction_keeps_the_replica_of_a_dead_holder() {
    let mut fleet = create_full_fleet(2);
    let (holder_id, replica) = get_pair(&fleet, "s0");
    fleet.silence_nodes(&["h0"]);
    fleet.request_move(build_move("s0"));
    while fleet.get_instance_view(holder_id).replica_query.is_none() {
        assert_eq!(fleet.get_service("s0").replicas.len(), 1);
        fleet.tick();
    }
    promote_replica(&mut fleet, replica);
    assert_eq!(fleet.get_holder("s0").instance_id, replica.instance_id);
}

#[test]
fn evacuation_keeps_the_replica_of_a_dead_holder() {
    let mut fleet = create_fleet();
    let ((_, replica), host) = (get_pair(&fleet, "s0"), get_replica_host(&fleet, "s0"));
    fleet.silence_nodes(&["h0"]);
    fleet.start_operation(Command::Evacuate { host, request: Default::default() });
    promote_replica(&mut fleet, replica);
    assert_eq!(fleet.get_holder("s0").instance_id, replica.instance_id);
}

#[test]
fn attempt_whose_holder_never_answers_ends_with_that_reason_and_keeps_the_replica() {
    let mut fleet = create_fleet();
    let pair = get_pair(&fleet, "s0");
    prepare_move(&mut fleet, MoveRequest { max_attempts: Some(1), ..build_move("s0") });
    let move_id = fleet.get_status().moves[0].move_id;
    fleet.tick_for(SchedulerConfig::default().grant_timeout_ms + 100);
    assert_contains(fleet.get_move(move_id).reason, "the source did not answer");
    assert_eq!(get_pair(&fleet, "s0"), pair);
}

#[test]
fn second_exit_within_a_minute_is_a_takeover_but_a_lost_host_is_not() {
    let mut fleet = create_fleet();
    for (delay_ms, expected_takeover_count) in [(0, 0), (60_000, 0), (50_000, 1)] {
        fleet.run_for(delay_ms);
        for _ in 0..3 {
            let (_, replica) = get_pair(&fleet, "s0");
            promote_replica(&mut fleet, replica);
            run_until_protected(&mut fleet);
        }
        fleet.report_exit(fleet.get_holder("s0").instance_id);
        assert_eq!(fleet.count_takeovers(), expected_takeover_count);
        run_until_protected(&mut fleet);
    }
}

#[test]
fn failed_restore_is_a_takeover_that_fences_the_deposed_holder() {
    let mut fleet = create_fleet();
    let (_, replica) = get_pair(&fleet, "s0");
    fleet.silence_nodes(&["h0", "g1"]);
    promote_replica(&mut fleet, replica);
    fleet.report_exit(replica.instance_id);
    fleet.run_for(10_000);
    assert_contains(fleet.get_service("s0").waiting_for, "the old instance on host h0 to stop");
    fleet.silence_nodes(&["h0"]);
    run_until_protected(&mut fleet);
    assert_eq!(fleet.count_takeovers(), 1);
}

#[test]
fn lost_host_promotes_without_a_request_a_fence_or_spare_capacity() {
    let mut fleet = create_fleet();
    let (_, replica) = get_pair(&fleet, "s0");
    for name in ["h1", "h2"] {
        fleet.apply(Command::CordonHost { name: name.into(), is_cordoned: true }).unwrap();
    }
    fleet.silence_nodes(&["h0", "g1"]);
    fleet.run_for(7_000);
    assert_eq!(fleet.get_holder("s0").instance_id, replica.instance_id);
    assert_eq!(fleet.count_takeovers(), 0);
}

#[test]
fn loss_of_both_hosts_is_a_takeover() {
    let mut fleet = create_fleet();
    fleet.silence_nodes(&["h0", &get_replica_host(&fleet, "s0")]);
    fleet.run_for(40_000);
    assert_eq!(fleet.count_takeovers(), 1);
    assert_eq!(fleet.get_status().unavailable_services, []);
}

#[test]
fn new_owner_of_a_url_waits_for_the_replica_of_the_previous_one() {
    let mut fleet = create_fleet();
    let (holder_id, replica) = get_pair(&fleet, "s0");
    fleet.silence_nodes(&["g1"]);
    let update =
        ServiceUpdate { listen: Some(build_replicated_spec(7).listen), ..Default::default() };
    fleet.apply(Command::UpdateService { name: "s0".into(), update }).unwrap();
    fleet.apply(Command::CreateService(build_spec("next", "tcp://0.0.0.0:1"))).unwrap();
    let version = fleet.get_instance_view(holder_id).refusals.version;
    for (instance_id, pending_count) in [(holder_id, 1), (replica.instance_id, 0)] {
        fleet.report(instance_id, InstanceReport::RefusalsApplied { version });
        fleet.tick_for(1_000);
        assert_eq!(fleet.get_service("next").pending_listen.len(), pending_count);
    }
}

#[test]
fn restore_promotes_no_replica_and_opens_the_gate_only_for_a_verified_holder() {
    let mut original = create_fleet();
    let backup = original.map.encode_snapshot();
    // The lost cluster replaced the replica after its backup.
    let (holder_id, old_replica) = get_pair(&original, "s0");
    original.report_exit(old_replica.instance_id);
    run_until_protected(&mut original);
    let (_, replica) = get_pair(&original, "s0");

    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    fleet.apply(Command::Restore { backup }).unwrap();
    fleet.finish_restore();
    fleet.report(old_replica.instance_id, InstanceReport::HolderLost { epoch: old_replica.epoch });
    let view = fleet.get_instance_view(holder_id);
    assert!(view.dropped_replica_epoch < old_replica.epoch && view.replica_query.is_none());
    let epoch = view.route.unwrap().holder.unwrap().epoch;
    fleet.report(holder_id, InstanceReport::Active { epoch });
    assert!(fleet.get_instance_view(holder_id).dropped_replica_epoch >= replica.epoch);
    run_until_protected(&mut fleet);
    assert_eq!(get_pair(&fleet, "s0").0, holder_id);
}

#[test]
fn restore_adopts_a_holder_that_was_the_replica_in_the_backup() {
    let mut fleet = create_fleet();
    let backup = fleet.map.encode_snapshot();
    let (_, replica) = get_pair(&fleet, "s0");
    promote_replica(&mut fleet, replica);
    run_until_protected(&mut fleet);
    start_restore_with(&mut fleet, backup, |_| true);
    fleet.finish_restore();
    fleet.report(replica.instance_id, InstanceReport::Active { epoch: replica.epoch });
    run_until_protected(&mut fleet);
    assert_eq!((get_pair(&fleet, "s0").0, fleet.count_takeovers()), (replica.instance_id, 0));
}

/// Restores `backup` into an empty map, and lets the holder of each service confirm its epoch.
fn restore_and_verify(fleet: &mut Fleet, backup: Vec<u8>, version: splice_map::FormatVersion) {
    let (services, inventory) = (fleet.map.list_services(), build_inventory(fleet, version));
    start_restore_with(fleet, backup, |_| true);
    send_inventory(fleet, "g0", inventory);
    fleet.finish_restore();
    for Service { holder, epoch, .. } in services {
        fleet.report(holder.unwrap().instance_id, InstanceReport::Active { epoch });
    }
    run_until_protected(fleet);
}

#[test]
fn restore_keeps_replicas_that_were_requested_after_the_backup() {
    for version in INVENTORY_VERSIONS {
        let mut fleet = Fleet::with_service();
        let backup = fleet.map.encode_snapshot();
        fleet.apply(set_replicas(1)).unwrap();
        fleet.apply(Command::CreateService(build_replicated_spec(1))).unwrap();
        run_until_protected(&mut fleet);
        let holder_ids = ["s0", "s1"].map(|name| get_pair(&fleet, name).0);
        restore_and_verify(&mut fleet, backup, version);
        assert_eq!(["s0", "s1"].map(|name| get_pair(&fleet, name).0), holder_ids);
    }
}

#[test]
fn restore_discards_a_move_that_waited_for_the_holders_answer() {
    for version in INVENTORY_VERSIONS {
        for request in [build_move("s0"), build_readdress("s0")] {
            let mut fleet = create_fleet();
            let holder = fleet.get_holder("s0");
            prepare_move(&mut fleet, request);
            let backup = fleet.map.encode_snapshot();
            restore_and_verify(&mut fleet, backup, version);
            fleet.run_for(1_000);
            assert_eq!(fleet.get_holder("s0"), holder);
            let instances = fleet.list_instances();
            assert_eq!(instances.iter().flat_map(|(_, it)| &it.addresses).count(), 2);
        }
    }
}

#[test]
fn restore_beside_other_services_says_that_a_replicated_one_restarts_empty() {
    let backup = create_fleet().map.encode_snapshot();
    let mut fleet = Fleet::with_hosts(3, SchedulerConfig::default());
    for name in ["first", "other"] {
        fleet.apply(Command::CreateService(build_spec(name, "tcp://0.0.0.0:9"))).unwrap();
        (name == "first").then(|| fleet.apply(build_deletion(name)).unwrap());
    }
    let refusal = fleet.map.preview_restore(backup.clone(), false).err();
    assert_contains(refusal.map(|it| it.message), "have replicas would restart empty");
    let result = fleet.map.preview_restore(backup, true).unwrap();
    assert_contains(result.applied.first().cloned(), "s0, and restart it empty");
}

#[test]
fn replica_needs_another_failure_domain_unless_the_cluster_has_only_one() {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    (0..3).for_each(|index| register_in_domain(&mut fleet, index, "first"));
    create_services(&mut fleet, 6, None);
    run_until_protected(&mut fleet);

    register_in_domain(&mut fleet, 3, "second");
    for index in 0..6 {
        fleet.run_move(build_readdress(&format!("s{index}")));
        run_until_protected(&mut fleet);
        assert_eq!(get_replica_host(&fleet, &format!("s{index}")), "h3");
    }
    fleet.start_operation(Command::Evacuate { host: "h3".into(), request: Default::default() });
    fleet.run_for(4_000);
    assert_contains(fleet.get_service("s0").unprotected_reason, "another failure domain");
    let problems = fleet.get_status().problems;
    assert!(problems.len() == 6 && problems[0].kind == ProblemKind::ServiceUnprotected);
    fleet.apply(Command::RemoveHost { name: "h3".into(), force: false }).unwrap();
}

#[test]
fn rebuilds_spread_over_the_hosts_within_the_budgets() {
    let config = SchedulerConfig::default();
    let mut fleet = Fleet::with_hosts(5, config.clone());
    create_services(&mut fleet, 200, None);
    run_until_protected(&mut fleet);
    for host in fleet.get_status().hosts {
        assert!((75..=85).contains(&host.instance_count), "{host:?}");
    }

    fleet.start_operation(Command::Evacuate { host: "h0".into(), request: Default::default() });
    for _ in 0..200 {
        fleet.tick();
        let services = fleet.map.list_services();
        for host in ["h1", "h2", "h3", "h4"] {
            let replicas = services.iter().flat_map(|service| &service.replicas);
            let arriving =
                replicas.filter(|it| it.host == host && it.state != ReplicaState::InSync);
            let targets = services.iter().flat_map(|it| &it.target).filter(|it| it.host == host);
            assert!(arriving.count() + targets.count() <= config.max_moves_per_host.get() as usize);
        }
        fleet.step_instances();
    }
    let status = fleet.get_status();
    assert_eq!((status.hosts[0].instance_count, status.unprotected_service_count), (0, 0));
}

#[test]
fn replica_that_cannot_start_backs_off_and_never_disturbs_the_holder() {
    let mut fleet = Fleet::with_service();
    let holder = fleet.get_holder("s0");
    fleet.apply(set_replicas(1)).unwrap();
    fleet.step();
    let mut start_count = 0;
    for _ in 0..60_000 / TICK_MS {
        fleet.tick();
        for replica in fleet.get_service("s0").replicas {
            fleet.report_exit(replica.instance_id);
            start_count += 1;
        }
    }
    assert!((10..20).contains(&start_count), "{start_count} starts");
    assert_contains(fleet.get_service("s0").unprotected_reason, "SIGKILL");
    assert_eq!(fleet.get_holder("s0"), holder);
}

#[test]
fn holder_that_cannot_replicate_gets_no_replica_and_shows_why() {
    let mut fleet = Fleet::with_service();
    fleet.apply(set_replicas(1)).unwrap();
    fleet.tick_for(1_000);
    assert_contains(fleet.get_service("s0").unprotected_reason, "an SDK of release 0.3.0");
    fleet.replica_refusal = Some("it has no snapshot".to_owned());
    fleet.run_for(1_000);
    assert_contains(fleet.get_service("s0").replica_refusal, "it has no snapshot");
    assert_eq!(fleet.list_instances().len(), 1);
}

#[test]
fn invalid_replica_settings_are_refused() {
    let mut fleet = Fleet::with_service();
    assert_contains(fleet.apply(set_replicas(2)).err().map(|it| it.message), "replicas is 2");
    let external = ServiceSpec { command: Vec::new(), ..build_replicated_spec(1) };
    let error = fleet.apply(Command::CreateService(external)).err();
    assert_contains(error.map(|it| it.message), "replicas need a command");
}

#[test]
fn open_query_survives_a_leader_change() {
    let mut fleet = create_fleet();
    let (holder_id, replica) = get_pair(&fleet, "s0");
    request_drop(&mut fleet, holder_id, replica);
    answer_query(&mut fleet, replica.instance_id);
    fleet.replace_leader();
    fleet.tick_for(1_050);
    assert_eq!(fleet.get_holder("s0").instance_id, replica.instance_id);
}

#[test]
fn step_back_of_the_clock_delays_neither_a_promotion_nor_a_rebuild() {
    let mut fleet = create_fleet();
    fleet.now_ms += 3_600_000;
    fleet.report_exit(get_pair(&fleet, "s0").1.instance_id);
    run_until_protected(&mut fleet);
    let (holder_id, replica) = get_pair(&fleet, "s0");
    request_drop(&mut fleet, holder_id, replica);
    fleet.now_ms -= 1_800_000;
    answer_query(&mut fleet, replica.instance_id);
    fleet.tick_for(1_100);
    assert_eq!(fleet.get_holder("s0").instance_id, replica.instance_id);
    assert!(run_until_protected(&mut fleet) <= 3_000);
}

/// Creates a protected service on `h0`, among hosts that share two addresses.
fn create_full_fleet(host_count: usize) -> Fleet {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    for index in 0..host_count {
        fleet.register_host(&format!("h{index}"), "10.0.0.1:1-2").unwrap();
    }
    create_services(&mut fleet, 1, Some("h0"));
    run_until_protected(&mut fleet);
    fleet
}

#[test]
fn replica_gives_the_last_address_to_a_move_of_its_service() {
    let mut fleet = create_full_fleet(2);
    let pinned = MoveRequest { to: Some("h0".to_owned()), ..build_move("s0") };
    for request in [build_move("s0"), build_readdress("s0"), pinned] {
        assert_eq!(fleet.run_move(request).outcome, Some(MoveOutcome::Completed));
        assert!(run_until_protected(&mut fleet) <= 3_000);
    }
}

#[test]
fn rebuild_reclaims_the_last_address_from_a_dead_host() {
    let mut fleet = create_full_fleet(3);
    let (_, replica) = get_pair(&fleet, "s0");
    fleet.silence_nodes(&["h0"]);
    promote_replica(&mut fleet, replica);
    assert!(run_until_protected(&mut fleet) <= 4_000);
}

#[test]
fn queued_move_does_not_drop_the_replica_of_a_holder_that_may_be_dead() {
    for has_leader_failed in [true, false] {
        let mut fleet = create_fleet();
        let (_, replica) = get_pair(&fleet, "s0");
        fleet.request_move(build_move("s0"));
        fleet.silence_nodes(&["h0"]);
        match has_leader_failed {
            true => fleet.replace_leader(),
            false => fleet
                .report(replica.instance_id, InstanceReport::HolderLost { epoch: replica.epoch }),
        }
        fleet.tick_for(500);
        promote_replica(&mut fleet, replica);
        run_until_protected(&mut fleet);
        assert_eq!((fleet.get_service("s0").failover_count, fleet.count_takeovers()), (1, 0));
    }
}

#[test]
fn promotion_after_silence_is_no_takeover_if_the_replica_exits_before_the_commit() {
    let mut fleet = create_fleet();
    let (holder_id, replica) = get_pair(&fleet, "s0");
    // The silent gateway could not confirm a fence, which a promotion does not need.
    fleet.silence_nodes(&["h0", "g1"]);
    fleet.run_for(5_000);
    let promotion = (0..100).find_map(|_| {
        fleet.send_heartbeats();
        fleet.scheduler.plan(&fleet.map, fleet.now_ms).pop()
    });
    assert_contains(promotion.as_ref().map(|it| format!("{it:?}")), "was silent for 3000 ms");
    fleet.report_exit(replica.instance_id);
    fleet.apply(promotion.unwrap()).unwrap();
    fleet.silence_nodes(&[]);
    run_until_protected(&mut fleet);
    assert_eq!((fleet.get_holder("s0").instance_id, fleet.count_takeovers()), (holder_id, 0));
}

#[test]
fn url_stays_pending_while_a_gateway_can_reach_a_deposed_holder() {
    for (silent_nodes, expected_pending_count) in [(&["h0"][..], 0), (&["h0", "g0"], 1)] {
        let mut fleet = create_fleet();
        let (_, replica) = get_pair(&fleet, "s0");
        fleet.silence_nodes(silent_nodes);
        promote_replica(&mut fleet, replica);
        run_until_protected(&mut fleet);
        fleet.apply(Command::CreateService(build_spec("new", "tcp://192.0.2.1:1"))).unwrap();
        let (holder_id, replica) = get_pair(&fleet, "s0");
        let version = fleet.get_instance_view(holder_id).refusals.version;
        for instance_id in [holder_id, replica.instance_id] {
            fleet.report(instance_id, InstanceReport::RefusalsApplied { version });
        }
        fleet.run_for(2_000);
        assert_eq!(fleet.get_service("new").pending_listen.len(), expected_pending_count);
    }
}

#[test]
fn kills_of_the_holder_discard_the_replica_only_in_a_fast_series() {
    for reason in [
        "the process ended with signal: 9 (SIGKILL)",
        "the process exited while the agent was not running",
    ] {
        for (gap_ms, expected_takeover_count) in [(2_000, 0), (0, 1)] {
            let mut fleet = create_fleet();
            for _ in 0..11 {
                assert_eq!(fleet.count_takeovers(), 0, "{reason}");
                let Instance { instance_id, host, .. } = fleet.get_holder("s0");
                fleet.report_as_agent(
                    &host,
                    AgentReport::Exited { instance_id, reason: reason.into(), cause: None },
                );
                run_until_protected(&mut fleet);
                fleet.run_for(gap_ms);
            }
            assert_eq!(fleet.count_takeovers(), expected_takeover_count, "{reason}");
        }
    }
}

#[test]
fn replica_that_is_promoted_on_an_evacuated_host_moves_away() {
    let mut fleet = create_fleet();
    let ((_, replica), host) = (get_pair(&fleet, "s0"), get_replica_host(&fleet, "s0"));
    let id = start_evacuation(&mut fleet, &host);
    assert_eq!(fleet.map.get_operation(id).unwrap().finished_at_ms, None);
    promote_replica(&mut fleet, replica);
    assert_eq!(fleet.map.get_operation(id).unwrap().finished_at_ms, None);
    run_until_protected(&mut fleet);
    assert!(fleet.list_instances().iter().all(|(name, _)| *name != host));
    let operation = fleet.map.get_operation(id).unwrap();
    assert!(operation.has_succeeded() && operation.completed_count == 1, "{operation:?}");
}

#[test]
fn evacuation_of_a_replica_ends_with_its_drop_or_a_cancellation() {
    for should_cancel in [false, true] {
        let mut fleet = create_fleet();
        let host = get_replica_host(&fleet, "s0");
        let id = start_evacuation(&mut fleet, &host);
        if should_cancel {
            fleet.apply(Command::CancelOperation(id)).unwrap();
        }
        assert_eq!(fleet.map.get_operation(id).unwrap().finished_at_ms.is_some(), should_cancel);
        fleet.run_for(2_000);
        let operation = fleet.map.get_operation(id).unwrap();
        assert!(operation.finished_at_ms.is_some());
        assert_eq!(
            [operation.total_count, operation.cancelled_count],
            [u32::from(should_cancel); 2]
        );
    }
}

#[test]
fn evacuation_releases_only_the_replicas_for_which_a_host_has_room() {
    let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
    create_services(&mut fleet, 3, Some("h0"));
    run_until_protected(&mut fleet);
    let registration =
        HostRegistration { max_instances: Some(2), ..build_registration("10.2.0.0/16:7000") };
    fleet.apply(Command::RegisterHost { name: "h2".to_owned(), registration }).unwrap();
    let id = start_evacuation(&mut fleet, "h1");
    fleet.run_for(SchedulerConfig::default().queue_timeout_ms + 1_000);
    let operation = fleet.map.get_operation(id).unwrap();
    assert!(operation.finished_at_ms.is_some() && operation.failed_count == 1, "{operation:?}");
    assert_contains(Some(operation.failures[0].reason.clone()), "max_instances");
    assert_eq!(fleet.get_status().unprotected_service_count, 0);
    let mut hosts = ["s0", "s1", "s2"].map(|name| get_replica_host(&fleet, name));
    hosts.sort();
    assert_eq!(hosts, ["h1", "h2", "h2"]);
}

#[test]
fn queued_move_leaves_the_slot_for_which_an_evacuation_has_released_a_replica() {
    for has_own_move in [false, true] {
        let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
        create_services(&mut fleet, 1, Some("h0"));
        let spec = build_spec("plain", "tcp://0.0.0.0:9");
        let spec = ServiceSpec { host: Some("h0".to_owned()), ..spec };
        fleet.apply(Command::CreateService(spec)).unwrap();
        run_until_protected(&mut fleet);
        let registration =
            HostRegistration { max_instances: Some(1), ..build_registration("10.2.0.0/16:7000") };
        fleet.apply(Command::RegisterHost { name: "h2".to_owned(), registration }).unwrap();
        start_evacuation(&mut fleet, "h1");
        // No instance takes a step, so the holder has not yet answered the release.
        fleet.tick_for(200);
        let (holder_id, _) = get_pair(&fleet, "s0");
        assert!(fleet.get_instance_view(holder_id).replica_query.is_some());
        fleet.request_move(build_move("plain"));
        if has_own_move {
            fleet.request_move(build_move("s0"));
        }
        fleet.tick_for(200);
        fleet.run_for(5_000);
        assert_eq!(fleet.get_status().unprotected_service_count, 0, "{has_own_move}");
        assert_eq!(fleet.get_holder("plain").host, "h0");
    }
}

#[test]
fn evacuation_of_a_replica_ends_if_its_holder_never_answers() {
    for (force, timeout_ms) in [(true, 10_000), (false, 60_000)] {
        let mut fleet = create_fleet();
        let (holder_id, replica) = get_pair(&fleet, "s0");
        fleet.report(holder_id, InstanceReport::MoveProtection { can_checkpoint: true });
        let host = get_replica_host(&fleet, "s0");
        let request = splice_api::EvacuateRequest { force, ..Default::default() };
        let id = fleet.start_operation(Command::Evacuate { host, request }).operation_id.unwrap();
        fleet.tick_for(timeout_ms - 500);
        assert_eq!(fleet.map.get_operation(id).unwrap().finished_at_ms, None);
        fleet.tick_for(1_000);
        let operation = fleet.map.get_operation(id).unwrap();
        assert!(operation.finished_at_ms.is_some(), "{operation:?}");
        assert_eq!(operation.has_succeeded(), force, "{operation:?}");
        assert_eq!(fleet.get_holder("s0").instance_id, holder_id);
        let is_kept = fleet.get_instance_view(holder_id).replica == Some(replica);
        assert_eq!(is_kept, !force);
        if !force {
            assert_contains(Some(operation.failures[0].reason.clone()), "does not answer");
        }
    }
}

#[test]
fn forced_evacuation_keeps_the_replica_of_a_hung_holder_or_an_old_library() {
    for is_hung in [true, false] {
        let mut fleet = create_fleet();
        let (holder_id, replica) = get_pair(&fleet, "s0");
        if is_hung {
            fleet.report(holder_id, InstanceReport::MoveProtection { can_checkpoint: true });
            let heartbeat = splice_api::InstanceHeartbeat {
                unresponsive_ms: Some(20_000),
                ..Default::default()
            };
            fleet.scheduler.record_instance_heartbeat(holder_id, heartbeat, fleet.now_ms);
            fleet.tick_for(300);
            assert!(fleet.get_service("s0").is_hung);
        }
        let host = get_replica_host(&fleet, "s0");
        let request = splice_api::EvacuateRequest { force: true, ..Default::default() };
        let id = fleet.start_operation(Command::Evacuate { host, request }).operation_id.unwrap();
        fleet.tick_for(10_500);
        assert_eq!(fleet.get_instance_view(holder_id).replica, Some(replica), "{is_hung}");
        let operation = fleet.map.get_operation(id).unwrap();
        assert!(operation.finished_at_ms.is_some() && operation.failed_count == 1, "{operation:?}");
    }
}

#[test]
fn forced_evacuation_waits_for_the_health_check_of_an_unresponsive_holder() {
    let mut fleet = create_fleet();
    let (holder_id, replica) = get_pair(&fleet, "s0");
    fleet.report(holder_id, InstanceReport::MoveProtection { can_checkpoint: true });
    let host = get_replica_host(&fleet, "s0");
    let request = splice_api::EvacuateRequest { force: true, ..Default::default() };
    let id = fleet.start_operation(Command::Evacuate { host, request }).operation_id.unwrap();
    for unresponsive_ms in (0..=11_000).step_by(1_000) {
        fleet.tick_for(1_000);
        let unresponsive_ms = Some(unresponsive_ms);
        let heartbeat = splice_api::InstanceHeartbeat { unresponsive_ms, ..Default::default() };
        fleet.scheduler.record_instance_heartbeat(holder_id, heartbeat, fleet.now_ms);
    }
    assert_eq!(fleet.get_instance_view(holder_id).replica, Some(replica));
    assert_eq!(fleet.map.get_operation(id).unwrap().failed_count, 1);
}

fn start_evacuation(fleet: &mut Fleet, host: &str) -> splice_api::OperationId {
    let command = Command::Evacuate { host: host.to_owned(), request: Default::default() };
    fleet.start_operation(command).operation_id.unwrap()
}

#[test]
fn program_that_failed_to_restore_the_state_is_no_replica() {
    let mut fleet = Fleet::with_hosts(3, SchedulerConfig::default());
    fleet.program_digest = Some(1);
    fleet.create_services(1, None);
    fleet.program_digest = Some(2);
    let holder_id = fleet.get_holder("s0").instance_id;
    fleet.paused_instances.insert(holder_id);
    fleet.request_move(build_move("s0"));
    fleet.run_for(500);
    let epoch = fleet.get_instance_view(holder_id).route.unwrap().pending.unwrap().target.epoch;
    let reason = "the target cannot restore the checkpoint: KeyError".to_owned();
    fleet.report(
        holder_id,
        InstanceReport::Aborted {
            details: AbortDetails::default(),
            epoch,
            reason,
            is_retryable: false,
            is_service_fault: true,
            stall_us: None,
        },
    );
    fleet.paused_instances.clear();
    fleet.apply(set_replicas(1)).unwrap();
    fleet.run_for(5_000);
    assert_contains(fleet.get_service("s0").unprotected_reason, "its program has failed");
    fleet.program_digest = Some(1);
    run_until_protected(&mut fleet);
}

#[test]
fn deferral_by_the_control_thread_of_a_replica_keeps_both_instances() {
    let mut fleet = create_fleet();
    let (holder_id, replica) = get_pair(&fleet, "s0");
    fleet.report(replica.instance_id, InstanceReport::HolderLost { epoch: replica.epoch });
    let query = fleet.get_instance_view(holder_id).replica_query.unwrap();
    let deferral = InstanceReport::ReplicaQueryDeferred { query, is_isolated: false };
    acknowledge_query(&mut fleet, replica.instance_id);
    fleet.report(replica.instance_id, deferral);
    acknowledge_query(&mut fleet, holder_id);
    assert_eq!(fleet.get_instance_view(holder_id).replica_query, None);
    assert_eq!(get_pair(&fleet, "s0"), (holder_id, replica));
}

#[test]
fn deferred_query_promotes_only_if_the_holder_is_unheard_and_not_busy() {
    for (heard, unresponsive_ms) in [(&["s0"][..], 0), (&[], 2_000), (&[], 0)] {
        let mut fleet = create_fleet();
        let (holder_id, replica) = get_pair(&fleet, "s0");
        fleet.report_reachability("g0", heard, &[]);
        fleet.report(replica.instance_id, InstanceReport::HolderLost { epoch: replica.epoch });
        let query = fleet.get_instance_view(holder_id).replica_query.unwrap();
        fleet.report(holder_id, InstanceReport::ReplicaQueryDeferred { query, is_isolated: false });
        answer_query(&mut fleet, replica.instance_id);
        fleet.tick_for(2_900);
        assert_eq!(get_pair(&fleet, "s0"), (holder_id, replica));
        let heartbeat =
            InstanceHeartbeat { unresponsive_ms: Some(unresponsive_ms), ..Default::default() };
        fleet.scheduler.record_instance_heartbeat(holder_id, heartbeat, fleet.now_ms);
        fleet.tick_for(200);
        let is_promoted = fleet.get_holder("s0").instance_id == replica.instance_id;
        assert_eq!(is_promoted, heard.is_empty() && unresponsive_ms == 0);
        assert_eq!(fleet.get_instance_view(holder_id).replica_query, None);
    }
}

#[test]
fn deferred_query_waits_for_a_slow_restore_until_a_gateway_hears_the_holder() {
    for is_heard in [false, true] {
        let mut fleet = create_fleet();
        let (holder_id, replica) = get_pair(&fleet, "s0");
        fleet.report(replica.instance_id, InstanceReport::HolderLost { epoch: replica.epoch });
        let query = fleet.get_instance_view(holder_id).replica_query.unwrap();
        fleet.report(holder_id, InstanceReport::ReplicaQueryDeferred { query, is_isolated: true });
        fleet.tick_for(40_000);
        assert_eq!(fleet.get_instance_view(holder_id).replica_query, Some(query));
        match is_heard {
            true => fleet.report_reachability("g0", &["s0"], &[]),
            false => answer_query(&mut fleet, replica.instance_id),
        }
        fleet.tick_for(200);
        assert_eq!(fleet.get_holder("s0").instance_id == holder_id, is_heard);
        assert_eq!(fleet.get_instance_view(holder_id).replica_query, None);
    }
}

#[test]
fn move_of_a_finished_service_keeps_its_replica() {
    for is_admitted in [false, true] {
        let mut fleet = create_fleet();
        let (holder_id, replica) = get_pair(&fleet, "s0");
        fleet.report(holder_id, InstanceReport::MoveProtection { can_checkpoint: false });
        if is_admitted {
            fleet.request_move(build_move("s0"));
            fleet.tick();
        }
        fleet.report(holder_id, InstanceReport::Finished);
        if !is_admitted {
            fleet.request_move(build_move("s0"));
        }
        fleet.run_for(5_000);
        assert_eq!(get_pair(&fleet, "s0"), (holder_id, replica));
        assert_eq!(fleet.get_status().moves, []);
    }
}

#[test]
fn burst_of_failovers_defers_a_launch_for_at_most_two_seconds() {
    for (failover_count, expected_delays_ms) in [(255, 0..1_000), (256, 1_500..3_000)] {
        let mut fleet = Fleet::with_hosts(12, SchedulerConfig::default());
        create_services(&mut fleet, failover_count, None);
        run_until_protected(&mut fleet);
        for index in 0..failover_count {
            let (_, Placement { instance_id, epoch, .. }) = get_pair(&fleet, &format!("s{index}"));
            fleet.report(instance_id, InstanceReport::HolderLost { epoch });
        }
        fleet.apply(Command::CreateService(build_replicated_spec(failover_count))).unwrap();
        let (start_ms, instance_count) = (fleet.now_ms, fleet.list_instances().len());
        while fleet.list_instances().len() == instance_count && fleet.now_ms < start_ms + 5_000 {
            fleet.tick();
        }
        let delay_ms = fleet.now_ms - start_ms;
        assert!(expected_delays_ms.contains(&delay_ms), "{failover_count}: {delay_ms} ms");
    }
}
