//! Moves of holders that report their deadline, and the states that `--stop-instances` reads.

use splice_api::*;
use splice_map::SchedulerConfig;
use splice_proto::id::{Generation, InstanceId};

use crate::{fleet::*, shutdowns::create_replicated_service};

#[derive(Debug, Clone, Copy)]
enum Trigger {
    Shutdown,
    Sigterm,
}

const TRIGGERS: [Trigger; 2] = [Trigger::Shutdown, Trigger::Sigterm];

impl Fleet {
    /// Gives every holder on h0 its default deadline. Returns the time in which targets must start.
    fn start_departures(&mut self, trigger: Trigger) -> u64 {
        let remaining_ms = match trigger {
            Trigger::Shutdown => 585_000,
            Trigger::Sigterm => AGENT_TERMINATION_TIMEOUT.as_millis() as u64,
        };
        let holders = self.map.list_services().into_iter().filter_map(|service| service.holder);
        for Instance { instance_id, .. } in holders.filter(|holder| holder.host == "h0") {
            match trigger {
                Trigger::Shutdown => self.report_shutdown("h0", instance_id, remaining_ms),
                Trigger::Sigterm => {
                    self.report(instance_id, InstanceReport::TerminationStarted { remaining_ms })
                }
            }
        }
        // A shutdown has longer, which no case here needs.
        remaining_ms.min(100_000) - 1_000
    }

    fn report_shutdown(&mut self, host: &str, instance_id: InstanceId, remaining_ms: u64) {
        self.set_shutdown_state(host, true);
        self.report_as_agent(host, AgentReport::ShutdownStarted { instance_id, remaining_ms });
    }

    /// Returns the state of an instance of the first generation of s0.
    fn get_shutdown_state(&self, instance_id: InstanceId) -> ShutdownState {
        let service_id = self.get_service("s0").service_id;
        let query = ShutdownQuery { instance_id, service_id, generation: Generation(1) };
        self.map.get_shutdown_status(&[query]).states[0]
    }

    fn list_starting_ids(&self, host: Option<&str>) -> Vec<InstanceId> {
        (self.list_instances().into_iter())
            .filter(|(at, it)| it.pid.is_none() && host.is_none_or(|host| host == at))
            .map(|(_, it)| it.instance_id)
            .collect()
    }

    /// Runs while `hung_ids` never start, and every other instance needs `start_ms`.
    fn run_with_hung_targets(&mut self, duration_ms: u64, hung_ids: &[InstanceId], start_ms: u64) {
        let get_start_ms = |id| if hung_ids.contains(&id) { u64::MAX } else { start_ms };
        self.run_with_slow_starts(duration_ms, get_start_ms);
    }
}

#[test]
fn hung_target_is_replaced_in_time() {
    for start_ms in [0, 7_000, 12_000, 19_000, 29_000] {
        for (trigger, is_move_in_flight) in TRIGGERS.map(|it| [(it, false), (it, true)]).concat() {
            let mut fleet = Fleet::with_slow_holders(3, 1, start_ms);
            fleet.set_shutdown_state("h0", true);
            if is_move_in_flight {
                fleet.request_move(build_move("s0"));
                fleet.tick();
            }
            let duration_ms = fleet.start_departures(trigger);
            fleet.tick();
            fleet.run_with_hung_targets(duration_ms, &fleet.list_starting_ids(None), start_ms);
            assert_eq!(
                fleet.count_holders_on("h0"),
                0,
                "{trigger:?} {start_ms} {is_move_in_flight}"
            );
        }
    }
}

#[test]
fn hung_target_gets_a_spare_if_the_deadline_precedes_its_timeout() {
    for (host_count, service_count, start_ms) in
        [(3, 1, 0), (2, 1, 1_000), (3, 1, 9_000), (3, 8, 0)]
    {
        for remaining_ms in [25_000, 31_000] {
            let mut fleet = Fleet::with_slow_holders(host_count, service_count, start_ms);
            for holder in fleet.list_holders(|_| true) {
                fleet.report(
                    holder.instance_id,
                    InstanceReport::TerminationStarted { remaining_ms },
                );
            }
            fleet.tick();
            let host = fleet.get_service("s0").target.unwrap().host;
            let hung_ids = fleet.list_starting_ids(Some(&host));
            fleet.run_with_hung_targets(remaining_ms - 1_000, &hung_ids, start_ms);
            assert_eq!(fleet.count_holders_on("h0"), 0, "{host_count} {start_ms} {remaining_ms}");
        }
    }
}

#[test]
fn target_gets_no_spare_while_it_is_on_schedule_or_competes_with_others() {
    for (host_count, service_count, start_ms) in [(3, 1, 17_000), (2, 8, 0)] {
        let mut fleet = Fleet::with_slow_holders(host_count, service_count, start_ms);
        for holder in fleet.list_holders(|_| true) {
            let report = InstanceReport::TerminationStarted { remaining_ms: 25_000 };
            fleet.report(holder.instance_id, report);
        }
        fleet.tick_for(19_000);
        assert_eq!(fleet.list_starting_ids(None).len(), service_count);
    }
}

#[test]
fn holder_avoids_the_host_on_which_another_move_hung() {
    for trigger in TRIGGERS {
        let mut fleet = Fleet::with_service();
        let spec = build_spec("s1", "tcp://0.0.0.0:2");
        let spec = ServiceSpec { host: Some("h2".to_owned()), ..spec };
        fleet.apply(splice_map::Command::CreateService(spec)).unwrap();
        fleet.run_until_idle();
        fleet.request_move(MoveRequest { to: Some("h1".to_owned()), ..build_move("s0") });
        fleet.tick();
        fleet.start_departures(trigger);
        fleet.tick_for(32_000);
        assert_eq!(fleet.get_service("s0").target.unwrap().host, "h2");
    }
}

#[test]
fn host_on_which_every_start_hangs_loses_no_holder() {
    for (trigger, start_ms) in TRIGGERS.map(|it| [0, 3_000, 9_000].map(|ms| (it, ms))).concat() {
        let mut fleet = Fleet::with_slow_holders(3, 8, start_ms);
        let duration_ms = fleet.start_departures(trigger);
        fleet.tick();
        let hung_ids = fleet.list_starting_ids(Some("h1"));
        assert!(hung_ids.len() > 1);
        fleet.run_with_hung_targets(duration_ms, &hung_ids, start_ms);
        assert_eq!(fleet.count_holders_on("h2"), 8, "{trigger:?} {start_ms}");
    }
}

#[test]
fn hung_targets_that_fill_the_budget_are_replaced_in_time() {
    for (count, start_ms) in [(8, 0), (8, 1_000), (4, 2_000), (8, 19_000), (16, 7_000)] {
        for trigger in TRIGGERS {
            let mut fleet = Fleet::with_slow_holders(2, count, 0);
            let duration_ms = fleet.start_departures(trigger);
            fleet.tick();
            fleet.run_with_hung_targets(duration_ms, &fleet.list_starting_ids(None), start_ms);
            assert_eq!(fleet.count_holders_on("h1"), count, "{trigger:?} {start_ms}");
        }
    }
}

#[test]
fn starts_that_overload_their_host_all_finish() {
    for (count, work_ms) in [(24, 1_400), (16, 2_800), (60, 500)] {
        for trigger in TRIGGERS {
            let mut fleet = Fleet::with_slow_holders(2, count, 0);
            let duration_ms = fleet.start_departures(trigger);
            fleet.run_with_competing_starts(duration_ms, work_ms);
            assert_eq!(fleet.count_holders_on("h1"), count, "{trigger:?} {work_ms}");
        }
    }
}

#[test]
fn budgets_hold_until_the_reported_deadline_is_near() {
    let config = SchedulerConfig { start_timeout_ms: 60_000, ..Default::default() };
    // Three starts fit into the first deadline, one into the second, and none into the third.
    for (remaining_ms, expected_count) in [(200_000, 8), (100_000, 16), (50_000, 24)] {
        let mut fleet = Fleet::with_hosts(3, config.clone());
        fleet.create_services(24, Some("h0"));
        for holder in fleet.map.list_services().into_iter().filter_map(|it| it.holder) {
            fleet.report(holder.instance_id, InstanceReport::TerminationStarted { remaining_ms });
        }
        fleet.tick_for(5_000);
        assert_eq!(fleet.list_starting_ids(None).len(), expected_count);
    }
}

#[test]
fn shutdown_retries_a_refused_move_without_force_until_sigterm() {
    let mut fleet = Fleet::with_service();
    let source = fleet.get_holder("s0").instance_id;
    assert_eq!(fleet.get_shutdown_state(source), ShutdownState::Holding);
    fleet.start_departures(Trigger::Shutdown);
    for attempt_index in 0..12 {
        fleet.tick_for(5_100);
        let target = fleet.get_service("s0").target.unwrap().instance_id;
        assert_eq!(fleet.get_shutdown_state(target), ShutdownState::Replaceable);
        fleet.report(target, InstanceReport::Ready { pid: 1 });
        assert_eq!(
            [source, target].map(|it| fleet.get_shutdown_state(it)),
            [ShutdownState::Moving; 2]
        );
        let grant = fleet.get_instance_view(source).route.unwrap().pending.unwrap();
        assert!(!grant.force);
        fleet.report(source, build_abort(&grant, attempt_index % 2 == 0));
    }
    fleet.start_departures(Trigger::Sigterm);
    fleet.tick();
    assert!(fleet.get_service("s0").target.is_some());
    fleet.run_until_idle();
    assert_eq!(fleet.get_shutdown_state(source), ShutdownState::Retired);
}

#[test]
fn move_of_an_interrupted_shutdown_ends_at_its_deadline() {
    for has_target_host in [false, true] {
        let mut fleet = Fleet::with_slow_holders(2, 1, 0);
        fleet.set_shutdown_state("h1", !has_target_host);
        let source = fleet.get_holder("s0").instance_id;
        fleet.report_shutdown("h0", source, 100_000);
        fleet.run_with_slow_starts(99_000, |_| u64::MAX);
        let expected = match has_target_host {
            true => ShutdownState::StartsFail,
            false => ShutdownState::Blocked { attempt_count: 0 },
        };
        assert_eq!(fleet.get_shutdown_state(source), expected);
        fleet.run_with_slow_starts(31_000, |_| u64::MAX);
        assert_eq!(fleet.get_shutdown_state(source), ShutdownState::Holding);
    }
}

#[test]
fn holder_that_waits_for_a_budget_is_not_blocked() {
    let mut fleet = Fleet::with_slow_holders(2, 9, 0);
    (1..9).for_each(|index| _ = fleet.request_move(build_move(&format!("s{index}"))));
    fleet.tick();
    let source = fleet.get_holder("s0").instance_id;
    fleet.report_shutdown("h0", source, 585_000);
    fleet.tick_for(20_000);
    assert_eq!(fleet.get_service("s0").target, None);
    assert_eq!(fleet.get_shutdown_state(source), ShutdownState::Moving);
}

#[test]
fn failover_is_retired_only_after_the_replica_has_activated() {
    for can_restore in [true, false] {
        let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
        let [holder_id, replica_id] = create_replicated_service(&mut fleet, true);
        fleet.report_exit(holder_id);
        assert_eq!(fleet.get_shutdown_state(holder_id), ShutdownState::Recovering);
        if !can_restore {
            fleet.report_exit(replica_id);
        }
        fleet.run_for(2_000);
        let expected = if can_restore { ShutdownState::Retired } else { ShutdownState::Lost };
        assert_eq!(fleet.get_shutdown_state(holder_id), expected);
    }
}

#[test]
fn replica_on_a_stopping_host_stays_until_its_holder_has_answered() {
    for is_holder_dead in [false, true] {
        let mut fleet = Fleet::with_hosts(3, SchedulerConfig::default());
        let [holder_id, replica_id] = create_replicated_service(&mut fleet, true);
        let host = fleet.get_service("s0").replicas[0].host.clone();
        assert_eq!(fleet.get_shutdown_state(replica_id), ShutdownState::Holding);
        fleet.report_shutdown(&host, replica_id, 585_000);
        fleet.tick_for(2_000);
        assert_eq!(fleet.get_shutdown_state(replica_id), ShutdownState::Moving);
        if is_holder_dead {
            fleet.report_exit(holder_id);
        }
        fleet.run_for(2_000);
        let expected = if is_holder_dead { ShutdownState::Holding } else { ShutdownState::Retired };
        assert_eq!(fleet.get_shutdown_state(replica_id), expected);
        assert_eq!(fleet.get_service("s0").generation, Generation(1));
    }
}

#[test]
fn reported_cause_overrides_the_text_of_an_exit() {
    for (cause, reason, expected_takeover_count) in
        [(ExitCause::Terminated, "panicked", 0), (ExitCause::Exited, "terminated", 1)]
    {
        let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
        let [crashed_id, holder_id] = create_replicated_service(&mut fleet, true);
        fleet.report_exit(crashed_id);
        fleet.run_for(2_000);
        let (reason, cause) = (reason.to_owned(), Some(cause));
        fleet.report(holder_id, InstanceReport::Stopped { reason, cause });
        assert_eq!(fleet.count_takeovers(), expected_takeover_count);
    }
}

#[test]
fn replica_on_the_only_other_host_is_promoted_for_a_hung_target_but_not_a_slow_one() {
    for (trigger, start_ms) in TRIGGERS.map(|it| [(it, 20_000), (it, u64::MAX)]).concat() {
        let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
        let spec = build_spec("s0", "tcp://0.0.0.0:1");
        let spec = ServiceSpec { replicas: 1, host: Some("h0".to_owned()), ..spec };
        fleet.apply(splice_map::Command::CreateService(spec)).unwrap();
        fleet.run_for(1_000);
        let replica_id = fleet.get_service("s0").replicas[0].instance_id;
        let duration_ms = fleet.start_departures(trigger);
        fleet.run_with_slow_starts(duration_ms, |_| start_ms);
        let holder = fleet.get_holder("s0");
        assert_eq!(holder.host, "h1");
        assert_eq!(holder.instance_id == replica_id, start_ms == u64::MAX, "{trigger:?}");
    }
}
