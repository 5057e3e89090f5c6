//! The move of a holder that got SIGTERM, and evacuations, beside other work.

use std::collections::BTreeMap;

use splice_api::*;
use splice_map::{Command, Decision, Relocation, SchedulerConfig};
use splice_proto::id::InstanceId;

use crate::{fleet::*, revisions::*, rollouts::*};

/// The `termination_timeout` of a holder that reports none, less the time for a handover.
const TERMINATION_TIMEOUT_MS: u64 = 24_000;

impl Fleet {
    fn terminate_holder(&mut self, name: &str) {
        self.report(self.get_holder(name).instance_id, InstanceReport::MoveRequested);
    }

    /// Runs while the instances of the command `bad` never become ready.
    fn run_with_hung_starts(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.tick();
            for (host, instance) in self.list_instances() {
                if !is_bad_build(&instance) || instance.directive != Directive::Run {
                    self.step_instance(&host, &instance);
                }
            }
        }
    }

    /// Runs while each new instance needs the time that `get_start_ms` gives for its id.
    pub fn run_with_slow_starts(
        &mut self,
        duration_ms: u64,
        get_start_ms: impl Fn(InstanceId) -> u64,
    ) {
        let mut launch_times_ms = BTreeMap::new();
        for _ in 0..duration_ms / TICK_MS {
            self.tick();
            for (host, it) in self.list_instances() {
                let launch_time_ms = *launch_times_ms.entry(it.instance_id).or_insert(self.now_ms);
                let is_starting = it.pid.is_none() && it.directive == Directive::Run;
                if !is_starting || self.now_ms - launch_time_ms >= get_start_ms(it.instance_id) {
                    self.step_instance(&host, &it);
                }
            }
        }
    }

    /// Runs while the starts on each host share one resource, of which each needs `work_ms`.
    pub fn run_with_competing_starts(&mut self, duration_ms: u64, work_ms: u64) {
        let mut progress_ms = BTreeMap::<_, f64>::new();
        let is_starting = |it: &AgentInstance| it.pid.is_none() && it.directive == Directive::Run;
        for _ in 0..duration_ms / TICK_MS {
            self.tick();
            let instances = self.list_instances();
            for (host, it) in &instances {
                let count =
                    instances.iter().filter(|(at, it)| at == host && is_starting(it)).count();
                let done_ms = progress_ms.entry(it.instance_id).or_default();
                *done_ms += TICK_MS as f64 / count.max(1) as f64;
                if !is_starting(it) || *done_ms >= work_ms as f64 {
                    self.step_instance(host, it);
                }
            }
        }
    }

    /// Returns `host_count` hosts, and `count` holders on h0 that each started in `start_ms`.
    pub fn with_slow_holders(host_count: usize, count: usize, start_ms: u64) -> Self {
        let mut fleet = Self::with_hosts(host_count, SchedulerConfig::default());
        for index in 0..count {
            let spec = build_spec(&format!("s{index}"), &format!("tcp://0.0.0.0:{}", index + 1));
            let host = Some("h0".to_owned());
            fleet.apply(Command::CreateService(ServiceSpec { host, ..spec })).unwrap();
            fleet.run_with_slow_starts(start_ms + 500, |_| start_ms);
        }
        assert_eq!(fleet.count_holders_on("h0"), count);
        fleet
    }

    /// Returns two hosts, and `count` holders on h0 that each started in `start_ms` and got SIGTERM.
    fn with_terminating_holders(count: usize, start_ms: u64) -> Self {
        let mut fleet = Self::with_slow_holders(2, count, start_ms);
        (0..count).for_each(|index| fleet.terminate_holder(&format!("s{index}")));
        fleet
    }

    pub fn set_shutdown_state(&mut self, host: &str, is_stopping_instances: bool) {
        let load =
            AgentHeartbeat { is_stopping_instances, expects_power_off: true, ..Default::default() };
        self.host_loads.insert(host.to_owned(), load);
    }

    pub fn count_holders_on(&self, host: &str) -> usize {
        let holders = self.map.list_services().into_iter().filter_map(|service| service.holder);
        holders.filter(|holder| holder.host == host).count()
    }
}

#[test]
fn sigterm_and_evacuation_overtake_a_blocked_rollout() {
    for is_evacuation in [false, true] {
        let mut fleet = Fleet::with_programs(6, Some("h0"));
        fleet.set_command(0..6, "new");
        let id = fleet.start_operation(build_rollout()).operation_id.unwrap();
        fleet.run_for(1_000);
        match is_evacuation {
            true => drop(fleet.start_operation(build_evacuation())),
            false => (0..6).for_each(|index| fleet.terminate_holder(&format!("s{index}"))),
        }
        fleet.run_for(2_000);
        assert_eq!((fleet.count_holders_on("h0"), fleet.count_holders("new")), (0, 1));
        assert!(fleet.finish_operation(id, |_| false).has_succeeded());
        assert_eq!(fleet.count_holders("new"), 6);
    }
}

#[test]
fn hung_first_instances_delay_no_move() {
    let mut fleet = Fleet::with_programs(2, Some("h0"));
    for index in 0..80 {
        let spec = build_spec(&format!("m{index}"), &format!("tcp://0.0.0.0:{}", 100 + index));
        let command = vec!["bad".to_owned()];
        fleet.apply(Command::CreateService(ServiceSpec { command, ..spec })).unwrap();
    }
    fleet.run_with_hung_starts(500);
    fleet.terminate_holder("s0");
    fleet.start_operation(build_evacuation());
    fleet.run_with_hung_starts(4_000);
    assert_eq!(fleet.count_holders_on("h0"), 0);
    assert_eq!(fleet.list_instances().iter().filter(|(_, it)| is_bad_build(it)).count(), 32);
}

#[test]
fn hung_targets_do_not_outlast_a_terminating_holder() {
    for name in ["s0", "s8"] {
        let mut fleet = Fleet::with_programs(9, Some("h0"));
        fleet.set_command(0..8, "bad");
        for index in 0..8 {
            fleet.request_move(build_move(&format!("s{index}")));
        }
        fleet.run_with_hung_starts(500);
        fleet.terminate_holder(name);
        fleet.run_with_hung_starts(7_000);
        assert_ne!(fleet.get_holder(name).host, "h0");
    }
}

#[test]
fn no_budget_outlasts_a_terminating_holder() {
    for (host_count, state_bytes) in [(4, 0), (2, 0), (4, 600 << 20)] {
        let mut fleet = Fleet::with_hosts(host_count, SchedulerConfig::default());
        fleet.state_bytes = state_bytes;
        fleet.create_services(40, Some("h1"));
        for index in 0..40 {
            let to = Some("h0".to_owned());
            fleet.run_move(MoveRequest { to, ..build_move(&format!("s{index}")) });
        }
        (0..40).for_each(|index| fleet.terminate_holder(&format!("s{index}")));
        fleet.run_with_slow_starts(TERMINATION_TIMEOUT_MS, |_| 7_000);
        assert_eq!(fleet.count_holders_on("h0"), 0, "{host_count} hosts, {state_bytes} bytes");
    }
}

#[test]
fn terminating_holder_ends_no_move_of_another_service() {
    let mut fleet = Fleet::with_programs(9, Some("h0"));
    let ids: Vec<_> = (0..8).map(|it| fleet.request_move(build_move(&format!("s{it}")))).collect();
    fleet.tick();
    fleet.terminate_holder("s8");
    fleet.run_with_slow_starts(TERMINATION_TIMEOUT_MS, |_| 12_000);
    assert_eq!(fleet.count_holders_on("h0"), 0);
    assert!(ids.into_iter().all(|id| fleet.get_move(id).attempt_count == 1));
}

#[test]
fn slow_target_of_a_terminating_holder_is_kept() {
    for (first_start_ms, start_ms) in
        [(0, 17_000), (0, 20_000), (0, 23_000), (9_000, 11_000), (9_000, 23_000), (15_000, 23_000)]
    {
        let mut fleet = Fleet::with_hosts(3, SchedulerConfig::default());
        fleet.apply(Command::CreateService(build_spec("s0", "tcp://0.0.0.0:1"))).unwrap();
        fleet.run_with_slow_starts(first_start_ms + 500, |_| first_start_ms);
        let source_host = fleet.get_holder("s0").host;
        fleet.terminate_holder("s0");
        fleet.run_with_slow_starts(TERMINATION_TIMEOUT_MS, |_| start_ms);
        assert_eq!(fleet.count_holders_on(&source_host), 0, "{first_start_ms} {start_ms}");
        assert_eq!(fleet.list_instances().len(), 1);
    }
}

#[test]
fn target_that_starts_as_slowly_as_its_holder_gets_no_spare() {
    let mut fleet = Fleet::with_hosts(3, SchedulerConfig::default());
    fleet.apply(Command::CreateService(build_spec("s0", "tcp://0.0.0.0:1"))).unwrap();
    fleet.run_with_slow_starts(17_500, |_| 17_000);
    fleet.terminate_holder("s0");
    fleet.tick_for(16_000);
    assert_eq!(fleet.list_instances().len(), 2);
}

#[test]
fn targets_that_compete_for_a_host_are_kept() {
    for (count, work_ms) in [(24, 900), (8, 2_500), (4, 5_500), (1, 20_000)] {
        let mut fleet = Fleet::with_terminating_holders(count, work_ms);
        fleet.run_with_competing_starts(TERMINATION_TIMEOUT_MS, work_ms);
        assert_eq!(fleet.count_holders_on("h0"), 0, "{count} {work_ms}");
    }
}

#[test]
fn slow_targets_that_do_not_compete_all_start_at_once() {
    let mut fleet = Fleet::with_terminating_holders(24, 1_000);
    fleet.run_with_slow_starts(TERMINATION_TIMEOUT_MS, |_| 20_000);
    assert_eq!(fleet.count_holders_on("h0"), 0, "holders missed the deadline");
}

#[test]
fn no_operation_moves_a_service_onto_a_stopped_host() {
    for command in [None, Some(build_reshuffle()), Some(build_evacuation())] {
        let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
        fleet.create_services(3, Some("h0"));
        fleet.set_shutdown_state("h1", false);
        let (has_policy, epoch) = (command.is_none(), fleet.get_service("s0").epoch);
        match command {
            Some(command) => drop(fleet.start_operation(command)),
            None => fleet.set_policy(2_000),
        }
        for _ in 0..100 {
            fleet.step();
            assert_eq!(fleet.count_holders_on("h1"), 0);
        }
        assert_eq!(fleet.get_service("s0").epoch > epoch, has_policy);
        fleet.host_loads.clear();
        assert!((0..100).any(|_| {
            fleet.step();
            fleet.count_holders_on("h1") > 0
        }));
    }
}

#[test]
fn address_policy_return_avoids_a_stopped_host() {
    let mut fleet = Fleet::with_service();
    fleet.run_move(build_move("s0"));
    fleet.set_shutdown_state("h0", false);
    let status = fleet.run_move(MoveRequest { address: AddressPolicy::Return, ..build_move("s0") });
    assert_eq!((status.outcome, fleet.count_holders_on("h0")), (Some(MoveOutcome::Completed), 0));
}

#[test]
fn move_from_before_a_shutdown_stays_off_its_host() {
    let mut fleet = Fleet::with_service();
    let request = MoveRequest { to: Some("h1".to_owned()), ..build_move("s0") };
    let move_id = fleet.request_move(request.clone());
    fleet.tick();
    fleet.set_shutdown_state("h1", true);
    fleet.run_for(1_000);
    fleet.set_shutdown_state("h1", false);
    fleet.run_until_idle();
    assert_contains(fleet.get_move(move_id).reason, "host h1 to restart its agent");
    assert_eq!(fleet.run_move(request).outcome, Some(MoveOutcome::Completed));
}

#[test]
fn retry_of_a_terminating_holder_is_forced() {
    let mut fleet = Fleet::with_service();
    let source = fleet.get_holder("s0").instance_id;
    fleet.terminate_holder("s0");
    for is_retry in [false, true] {
        fleet.tick_for(300);
        let target = fleet.get_service("s0").target.unwrap().instance_id;
        fleet.report(target, InstanceReport::Ready { pid: 1 });
        let grant = fleet.get_instance_view(source).route.unwrap().pending.unwrap();
        assert_eq!(grant.force, is_retry);
        fleet.report(source, build_abort(&grant, true));
    }
}

#[test]
fn stopping_host_gets_no_service_and_stopped_host_is_the_last_choice() {
    let mut fleet = Fleet::with_programs(6, Some("h0"));
    for (host, is_stopping_instances) in [("h0", true), ("h1", true), ("h2", false)] {
        fleet.set_shutdown_state(host, is_stopping_instances);
    }
    for expected_host in ["h3", "h2"] {
        (0..6).for_each(|index| fleet.terminate_holder(&format!("s{index}")));
        fleet.run_until_idle();
        assert_eq!(fleet.count_holders_on(expected_host), 6);
    }
}

#[test]
fn evacuation_counts_a_lost_service_as_failed() {
    let mut fleet = Fleet::with_programs(3, Some("h0"));
    let id = fleet.start_operation(build_evacuation()).operation_id.unwrap();
    fleet.report_exit(fleet.get_holder("s1").instance_id);
    let operation = fleet.finish_operation(id, |_| false);
    assert_eq!((operation.completed_count, operation.failed_count), (2, 1));
}

#[test]
fn drain_outlasts_the_expiry_of_its_gateway() {
    for is_uncordoned in [false, true] {
        let mut fleet = Fleet::with_programs(0, None);
        let build_drain = |is_draining| Command::DrainGateway {
            name: "g0".to_owned(),
            is_draining,
            close_over_ms: None,
        };
        fleet.apply(build_drain(true)).unwrap();
        fleet.silence_nodes(&["g0"]);
        fleet.run_for(330_000);
        assert_eq!(fleet.get_status().gateways.len(), 1);
        if is_uncordoned {
            fleet.apply(build_drain(false)).unwrap();
        }
        fleet.register_gateway("g0", 0);
        let gateway = fleet.get_status().gateways.into_iter().find(|it| it.name == "g0");
        assert_eq!(gateway.unwrap().is_draining, !is_uncordoned);
    }
}

#[test]
fn policy_move_that_waits_for_the_replica_delays_no_sigterm_or_evacuation() {
    for (is_evacuation, is_hung) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
        let spec = ServiceSpec { replicas: 1, ..build_spec("s0", "tcp://0.0.0.0:1") };
        fleet.apply(Command::CreateService(spec)).unwrap();
        fleet.run_for(1_000);
        let (holder, replica_id) =
            (fleet.get_holder("s0"), fleet.get_service("s0").replicas[0].instance_id);
        for instance_id in [holder.instance_id, replica_id] {
            fleet.report(instance_id, InstanceReport::MoveProtection { can_checkpoint: true });
        }
        let policy = ReshufflePolicy { interval_ms: 10_000, ..Default::default() };
        let update = PolicyUpdate { policy: Some(policy), expected_version: None };
        fleet.apply(Command::SetPolicy(update)).unwrap();
        // The program runs only once on a host. Returns whether a start is blocked.
        let step = |fleet: &mut Fleet| {
            fleet.tick();
            let (instances, mut is_blocked) = (fleet.list_instances(), false);
            for (host, it) in &instances {
                let is_locked =
                    instances.iter().any(|(at, other)| at == host && other.pid.is_some());
                if it.pid.is_some() || it.directive != Directive::Run || !is_locked {
                    fleet.step_instance(host, it);
                    continue;
                }
                is_blocked |= *host != holder.host;
                if !is_hung && fleet.now_ms % 1_000 < TICK_MS {
                    fleet.report_exit(it.instance_id);
                }
            }
            is_blocked
        };
        assert!((0..30_000 / TICK_MS).any(|_| step(&mut fleet)));
        let operation_id = if is_evacuation {
            let (host, request) = (holder.host.clone(), EvacuateRequest::default());
            fleet.start_operation(Command::Evacuate { host, request }).operation_id
        } else {
            fleet.terminate_holder("s0");
            None
        };
        for _ in 0..10_000 / TICK_MS {
            step(&mut fleet);
        }
        assert_ne!(
            fleet.get_holder("s0").instance_id,
            holder.instance_id,
            "{is_evacuation} {is_hung}"
        );
        assert!(
            operation_id.is_none_or(|id| fleet.finish_operation(id, |_| false).has_succeeded())
        );
    }
}

/// Returns the ids of the holder and the replica of the new service s0.
pub fn create_replicated_service(
    fleet: &mut Fleet,
    supports_move_protection: bool,
) -> [InstanceId; 2] {
    let spec = ServiceSpec { replicas: 1, ..build_spec("s0", "tcp://0.0.0.0:1") };
    fleet.apply(Command::CreateService(spec)).unwrap();
    fleet.run_for(1_000);
    let ids = [fleet.get_holder("s0").instance_id, fleet.get_service("s0").replicas[0].instance_id];
    for instance_id in ids.into_iter().filter(|_| supports_move_protection) {
        fleet.report(instance_id, InstanceReport::MoveProtection { can_checkpoint: true });
    }
    ids
}

#[test]
fn terminating_holder_fails_over_if_no_instance_can_start() {
    for case in 0..8 {
        let [is_hung, has_third_host, supports_move_protection] = [1, 2, 4].map(|it| case & it > 0);
        let mut fleet = Fleet::with_hosts(2 + usize::from(has_third_host), Default::default());
        let [holder_id, replica_id] =
            create_replicated_service(&mut fleet, supports_move_protection);
        for _ in 0..TERMINATION_TIMEOUT_MS / TICK_MS {
            fleet.report(holder_id, InstanceReport::MoveRequested);
            fleet.tick();
            for (host, it) in fleet.list_instances() {
                if it.instance_id == holder_id && it.directive != Directive::Run {
                    continue;
                } else if it.pid.is_some() || it.directive != Directive::Run {
                    fleet.step_instance(&host, &it);
                } else if !is_hung {
                    fleet.report_exit(it.instance_id);
                }
            }
        }
        fleet.report_exit(holder_id);
        let holder = fleet.get_service("s0").holder;
        assert_eq!(holder.map(|it| it.instance_id), Some(replica_id), "case {case}");
    }
}

#[test]
fn evacuation_keeps_the_replica_of_a_terminating_holder_until_its_move_ends() {
    let mut fleet = Fleet::with_hosts(3, SchedulerConfig::default());
    let [_, replica_id] = create_replicated_service(&mut fleet, true);
    let host = fleet.get_service("s0").replicas[0].host.clone();
    let holder_id = fleet.get_holder("s0").instance_id;
    fleet.terminate_holder("s0");
    fleet.tick_for(2_000);
    let request = EvacuateRequest::default();
    fleet.start_operation(Command::Evacuate { host: host.clone(), request });
    assert_eq!(fleet.get_holder("s0").instance_id, holder_id);
    assert_eq!(fleet.get_service("s0").replicas[0].instance_id, replica_id);
    fleet.run_for(5_000);
    assert_ne!(fleet.get_holder("s0").instance_id, holder_id);
    assert!(fleet.get_service("s0").replicas.iter().all(|replica| replica.host != host));
    assert_eq!(fleet.count_holders_on(&host), 0);
    assert_eq!(fleet.get_service("s0").generation.0, 1);
}

#[test]
fn hung_target_beside_the_replica_of_a_terminating_holder_causes_no_promotion() {
    let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
    let [holder_id, replica_id] = create_replicated_service(&mut fleet, true);
    fleet.terminate_holder("s0");
    fleet.tick_for(1_000);
    fleet.register_host("h2", "10.2.0.0/16:7000").unwrap();
    fleet.tick_for(9_000);
    assert_eq!(fleet.get_holder("s0").instance_id, holder_id);
    assert_eq!(fleet.get_service("s0").replicas[0].instance_id, replica_id);
}

#[test]
fn rebalancing_keeps_a_replica_while_its_target_hangs() {
    let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
    let [_, replica_id] = create_replicated_service(&mut fleet, true);
    let Service { name: service, version, replicas, .. } = fleet.get_service("s0");
    let relocation = Relocation { service, version, host: replicas[0].host.clone() };
    fleet.apply(Command::Schedule(Decision::Rebalance(vec![relocation]))).unwrap();
    fleet.run_with_slow_starts(20_000, |_| u64::MAX);
    let service = fleet.get_service("s0");
    assert!(service.target.is_some());
    assert!(service.replicas.iter().any(|it| it.instance_id == replica_id));
}

#[test]
fn exit_at_the_termination_timeout_is_no_repeated_crash() {
    for has_queued_move in [true, false] {
        let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
        let [crashed_id, holder_id] = create_replicated_service(&mut fleet, true);
        fleet.report_exit(crashed_id);
        fleet.run_for(2_000);
        let replica_id = fleet.get_service("s0").replicas[0].instance_id;
        if has_queued_move {
            fleet.terminate_holder("s0");
            fleet.report_exit(holder_id);
        } else {
            fleet.report(
                holder_id,
                InstanceReport::Stopped { reason: "terminated".to_owned(), cause: None },
            );
        }
        assert_eq!(fleet.get_service("s0").holder.map(|it| it.instance_id), Some(replica_id));
    }
}

#[test]
fn shutdown_that_ends_a_starting_target_causes_no_quarantine() {
    let mut fleet = Fleet::with_service();
    let move_id = fleet.request_move(build_move("s0"));
    fleet.tick();
    let host = fleet.get_service("s0").target.unwrap().host;
    fleet.set_shutdown_state(&host, true);
    fleet.tick_for(500);
    fleet.run_until_idle();
    assert_eq!(fleet.get_move(move_id).outcome, Some(MoveOutcome::Completed));
    assert!(fleet.get_status().hosts.iter().all(|it| it.quarantine_reason.is_none()));
}
