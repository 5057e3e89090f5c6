//! The steps of one move or readdress.

use splice_api::*;
use splice_map::Command;
use splice_proto::id::InstanceId;

use crate::fleet::*;

#[test]
fn move_finishes_only_when_the_source_has_exited() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    fleet.report(grant.target.instance_id, InstanceReport::Active { epoch: grant.target.epoch });
    assert_eq!(fleet.get_holder("s0").instance_id, grant.target.instance_id);
    assert_eq!(fleet.get_instance_view(source).directive, Directive::Retire);
    assert_contains(fleet.get_move(grant.move_id).waiting_for, "host h0 to exit");

    fleet.report(source, build_release(&grant, 7));
    fleet.report_exit(source);
    let status = fleet.get_move(grant.move_id);
    assert_eq!((status.phase, status.outcome), (MovePhase::Finished, Some(MoveOutcome::Completed)));
    assert!(status.is_source_freed);
    assert_eq!(status.statistics.unwrap().state_bytes, 7);
}

#[test]
fn move_finishes_without_a_lost_source_and_keeps_its_address_allocated() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    fleet.tick_for(10_000);
    fleet.report(source, build_release(&grant, 0));
    fleet.silence_nodes(&["h0"]);
    fleet.tick_for(5_500);
    assert_eq!(fleet.get_move(grant.move_id).phase, MovePhase::Retiring);

    fleet.tick_for(1_000);
    let status = fleet.get_move(grant.move_id);
    assert_eq!((status.phase, status.outcome), (MovePhase::Finished, Some(MoveOutcome::Completed)));
    assert!(!status.is_source_freed);
    let mut instances = fleet.list_instances().into_iter();
    let (_, instance) = instances.find(|(_, found)| found.instance_id == source).unwrap();
    assert_eq!((instance.directive, instance.addresses.len()), (Directive::Retire, 1));
}

#[test]
fn extended_redirect_keeps_one_of_the_last_addresses_until_a_launch_waits() {
    let mut fleet = Fleet::with_hosts(0, Default::default());
    for host in ["h0", "h1"] {
        fleet.register_host(host, "10.0.0.1-10.0.0.2:7000").unwrap();
    }
    fleet.create_services(1, None);
    let epoch = fleet
        .get_instance_view(fleet.get_holder("s0").instance_id)
        .route
        .unwrap()
        .holder
        .unwrap()
        .epoch;
    let (source, grant) = fleet.grant_move();
    fleet.silence_nodes(&["g0"]);
    fleet.report(source, build_release(&grant, 0));
    fleet.report(source, InstanceReport::RedirectExtended { epoch });
    fleet.tick_for(10_000);
    let is_extended =
        |fleet: &Fleet| fleet.list_instances().iter().any(|(_, it)| it.is_redirect_extended);
    assert!(is_extended(&fleet));
    fleet.request_move(build_move("s0"));
    fleet.tick();
    assert!(!is_extended(&fleet));
}

#[test]
fn move_waits_for_a_source_while_it_or_its_agent_is_heard() {
    for is_agent_silent in [false, true] {
        let mut fleet = Fleet::with_service();
        let (source, grant) = fleet.grant_move();
        fleet.report(source, build_release(&grant, 0));
        fleet.silence_nodes(if is_agent_silent { &["h0"] } else { &[] });
        for _ in 0..20 {
            if is_agent_silent {
                fleet.scheduler.record_instance_heartbeat(source, Default::default(), fleet.now_ms);
            }
            fleet.tick_for(1_000);
        }
        assert_eq!(fleet.get_move(grant.move_id).phase, MovePhase::Retiring);
    }
}

#[test]
fn source_redirects_until_every_live_gateway_has_the_new_route() {
    let mut fleet = Fleet::with_service();
    fleet.gateway_loads.insert("g1".to_owned(), GatewayHeartbeat::default());
    let (source, grant) = fleet.grant_move();
    fleet.report(source, build_release(&grant, 0));
    fleet.tick_for(5_000);
    assert!(fleet.get_instance_view(source).propagated_epoch < grant.target.epoch);
    fleet.silence_nodes(&["g1"]);
    fleet.tick_for(5_000);
    assert_eq!(fleet.get_instance_view(source).propagated_epoch, grant.target.epoch);
}

#[test]
fn no_timeout_cancel_or_target_exit_clears_a_grant() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    fleet.report(grant.target.instance_id, build_abort(&grant, true));
    fleet.report(grant.target.instance_id, build_release(&grant, 0));
    fleet.tick_for(700_000);
    fleet.apply(Command::CancelMove(grant.move_id)).unwrap();
    fleet.report_exit(grant.target.instance_id);
    assert!(fleet.get_instance_view(source).route.unwrap().pending.unwrap().cancel_requested);
    fleet.report(source, build_abort(&grant, false));
    assert_eq!(fleet.get_move(grant.move_id).outcome, Some(MoveOutcome::Cancelled));
    assert_eq!(fleet.get_holder("s0").instance_id, source);
}

#[test]
fn release_overrides_a_concurrent_cancel() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    fleet.apply(Command::CancelMove(grant.move_id)).unwrap();
    fleet.report(source, build_release(&grant, 0));
    assert_eq!(fleet.get_move(grant.move_id).outcome, Some(MoveOutcome::Completed));
    assert_eq!(fleet.get_holder("s0").instance_id, grant.target.instance_id);
}

#[test]
fn abort_is_retried_on_another_host_with_a_new_epoch() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    let failed_host = fleet.get_service("s0").target.unwrap().host;
    fleet.report(source, build_abort(&grant, true));
    fleet.run_until_idle();
    let service = fleet.get_service("s0");
    assert!(service.epoch > grant.target.epoch);
    assert!(!["h0", &failed_host].contains(&&*service.holder.unwrap().host));
    assert_eq!(fleet.get_move(grant.move_id).attempt_count, 2);
}

#[test]
fn final_abort_keeps_the_holder_and_gives_the_reason() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    fleet.report(source, build_abort(&grant, false));
    let status = fleet.get_move(grant.move_id);
    assert_eq!(status.outcome, Some(MoveOutcome::Aborted));
    assert_contains(status.reason, "deadline");
    assert_eq!(fleet.get_instance_view(grant.target.instance_id).directive, Directive::Stop);
}

#[test]
fn target_that_never_starts_uses_up_the_attempts() {
    let mut fleet = Fleet::with_service();
    let move_id = fleet.request_move(build_move("s0"));
    fleet.tick_for(100_000);
    let status = fleet.get_move(move_id);
    assert_eq!((status.outcome, status.attempt_count), (Some(MoveOutcome::Aborted), 3));
    assert_contains(status.reason, "not ready");
}

#[test]
fn readdress_keeps_the_instance_and_frees_the_old_address() {
    let mut fleet = Fleet::with_service();
    let (before, free_count) =
        (fleet.get_holder("s0"), fleet.get_status().hosts[0].free_address_count);
    assert!(fleet.run_move(build_readdress("s0")).is_source_freed);
    let after = fleet.get_holder("s0");
    assert_eq!(after.instance_id, before.instance_id);
    assert_ne!(after.private_address, before.private_address);
    assert_eq!(fleet.get_status().hosts[0].free_address_count, free_count);
}

#[test]
fn repeated_request_of_the_holder_causes_one_move() {
    let mut fleet = Fleet::with_service();
    let source = fleet.get_holder("s0").instance_id;
    for _ in 0..10 {
        fleet.report(source, InstanceReport::MoveRequested);
        fleet.step();
    }
    assert_eq!(fleet.map.list_moves(&MoveQuery::default()).len(), 1);
    assert_ne!(fleet.get_holder("s0").host, "h0");
}

impl Fleet {
    /// Moves `s0` from `h0` to `h1` while the gateway is dead, and returns the redirecting source.
    fn extend_redirect(&mut self) -> InstanceId {
        self.create_services(1, Some("h0"));
        let view = self.get_instance_view(self.get_holder("s0").instance_id);
        let epoch = view.route.unwrap().holder.unwrap().epoch;
        let (source, grant) = self.grant_move();
        self.silence_nodes(&["g0"]);
        self.report(source, build_release(&grant, 0));
        self.report(source, InstanceReport::RedirectExtended { epoch });
        self.tick_for(10_000);
        assert!(self.has_extended_redirect());
        source
    }

    fn has_extended_redirect(&self) -> bool {
        self.list_instances().iter().any(|(_, it)| it.is_redirect_extended)
    }
}

#[test]
fn extended_redirect_ends_only_if_a_waiting_replica_needs_its_memory() {
    for (available_bytes, is_kept) in [(1_000, true), (999, false)] {
        let mut fleet = Fleet::with_hosts(2, Default::default());
        fleet.extend_redirect();
        let load =
            AgentHeartbeat { available_memory_bytes: Some(available_bytes), ..Default::default() };
        fleet.host_loads.insert("h0".to_owned(), load);
        let holder_id = fleet.get_holder("s0").instance_id;
        let heartbeat = InstanceHeartbeat { state_bytes: Some(1_000), ..Default::default() };
        fleet.scheduler.record_instance_heartbeat(holder_id, heartbeat, fleet.now_ms);
        fleet.tick_for(500);
        assert!(fleet.has_extended_redirect());

        let update = ServiceUpdate { replicas: Some(1), ..Default::default() };
        fleet.apply(Command::UpdateService { name: "s0".to_owned(), update }).unwrap();
        fleet.report(holder_id, InstanceReport::ReplicaSupport { refusal: None });
        fleet.tick_for(500);
        assert_eq!(fleet.has_extended_redirect(), is_kept);
        assert_eq!(fleet.get_service("s0").replicas.len(), usize::from(is_kept));
    }
}

#[test]
fn extended_redirect_ends_for_a_terminating_holder() {
    let mut fleet = Fleet::with_hosts(2, Default::default());
    fleet.extend_redirect();
    fleet.report(fleet.get_holder("s0").instance_id, InstanceReport::MoveRequested);
    fleet.tick();
    assert!(!fleet.has_extended_redirect());
}

#[test]
fn extended_redirect_ends_if_a_target_on_its_host_exits_or_hangs() {
    for is_hung in [false, true] {
        let mut fleet = Fleet::with_hosts(2, Default::default());
        let source = fleet.extend_redirect();
        fleet.request_move(MoveRequest { max_attempts: Some(1), ..build_move("s0") });
        fleet.tick_for(1_000);
        assert!(fleet.has_extended_redirect());
        let mut instances = fleet.list_instances().into_iter();
        let (_, target) =
            instances.find(|(host, it)| host == "h0" && it.instance_id != source).unwrap();
        match is_hung {
            true => fleet.tick_for(5_000),
            false => fleet.report_exit(target.instance_id),
        }
        assert!(!fleet.has_extended_redirect());
    }
}

#[test]
fn extended_redirect_does_not_prevent_the_removal_of_its_host() {
    let mut fleet = Fleet::with_hosts(2, Default::default());
    fleet.extend_redirect();
    let build_removal = |host: &str| Command::RemoveHost { name: host.to_owned(), force: false };
    assert_eq!(fleet.apply(build_removal("h1")).unwrap_err().code, ErrorCode::Refused);
    fleet.apply(build_removal("h0")).unwrap();
}

#[test]
fn host_with_an_address_of_a_shared_pool_is_not_removed() {
    let mut fleet = Fleet::with_hosts(0, Default::default());
    for host in ["h0", "h1"] {
        fleet.register_host(host, "10.0.0.1-10.0.0.20:7000").unwrap();
    }
    fleet.extend_redirect();
    for host in ["h0", "h1"] {
        let removal = Command::RemoveHost { name: host.to_owned(), force: false };
        assert_eq!(fleet.apply(removal).unwrap_err().code, ErrorCode::Refused);
    }
}

#[test]
fn cordon_without_an_evacuation_ends_no_redirect() {
    let mut fleet = Fleet::with_hosts(0, Default::default());
    for host in ["h0", "h1"] {
        fleet.register_host(host, "10.0.0.1-10.0.0.20:7000").unwrap();
    }
    fleet.extend_redirect();
    fleet.apply(Command::CordonHost { name: "h0".to_owned(), is_cordoned: true }).unwrap();
    fleet.tick_for(1_000);
    assert!(fleet.has_extended_redirect());
}

#[test]
fn cordoned_host_keeps_no_address_of_a_shared_pool_for_a_redirect() {
    let mut fleet = Fleet::with_hosts(0, Default::default());
    for host in ["h0", "h1"] {
        fleet.register_host(host, "10.0.0.1-10.0.0.20:7000").unwrap();
    }
    fleet.extend_redirect();
    fleet.start_operation(crate::revisions::build_evacuation());
    fleet.tick();
    assert!(!fleet.has_extended_redirect());
}
