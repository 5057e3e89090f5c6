//! Judging a build by its clients' errors, on a canary that has clients.

use splice_api::*;

use crate::{fleet::*, revisions::*, rollouts::build_rollout};

impl Fleet {
    /// Runs for `duration_s`. Each second, `get_clients` gives the connections of each holder, and
    /// how many of them it resets.
    pub fn run_with_clients(
        &mut self,
        duration_s: u64,
        get_clients: impl Fn(&AgentInstance) -> (u64, u64),
    ) {
        for _ in 0..duration_s {
            let mut report = GatewayLoadReport { interval_ms: 1_000, services: Vec::new() };
            for holder in self.list_holders(|it| get_clients(it).0 > 0) {
                let (connection_count, reset_count) = get_clients(&holder);
                report.services.push(ServiceTraffic {
                    service_id: holder.service_id,
                    connection_count,
                    arrival_count: 0,
                    message_count: connection_count,
                    packet_count: 0,
                });
                let name = &holder.service_name;
                self.scheduler.record_resets(&self.map, name, reset_count, self.now_ms);
            }
            self.scheduler.record_gateway_load("g0", &report, self.now_ms);
            self.run_for(1_000);
        }
    }

    pub fn get_last_operation(&self, kind: OperationKind) -> Operation {
        self.map.list_operations().into_iter().rfind(|it| it.kind == kind).unwrap()
    }
}

#[test]
fn build_that_resets_clients_halts_on_a_canary_that_has_some() {
    for is_replaced_in_place in [false, true] {
        let mut fleet = Fleet::with_programs(30, None);
        let get_clients = |it: &AgentInstance| match it.service_name.ends_with('7') {
            true => (1, u64::from(is_bad_build(it) || is_replaced(it))),
            false => (0, 0),
        };
        fleet.run_with_clients(2, get_clients);
        match is_replaced_in_place {
            true => fleet.program_digest = Some(2),
            false => fleet.set_command(0..30, "bad"),
        }
        let plan = fleet.start_operation(build_rollout());
        fleet.run_with_clients(30, get_clients);
        let operation = fleet.map.get_operation(plan.operation_id.unwrap()).unwrap();
        assert_eq!((operation.completed_count, operation.lost_count), (1, 1), "{operation:?}");
        assert!(operation.failures[0].reason.contains("reset connections"));
        assert_eq!((fleet.count_takeovers(), fleet.count_holders("server")), (0, 30));
    }
}

#[test]
fn resets_at_the_usual_rate_halt_no_rollout() {
    for (new_reset_count, should_succeed) in [(3, true), (9, false)] {
        let mut fleet = Fleet::with_programs(6, None);
        let get_clients =
            |it: &AgentInstance| (10, if is_bad_build(it) { new_reset_count } else { 2 });
        fleet.run_with_clients(60, get_clients);
        fleet.set_command(0..6, "bad");
        fleet.start_operation(build_rollout());
        fleet.run_with_clients(120, get_clients);
        assert_eq!(
            fleet.get_last_operation(OperationKind::Rollout).has_succeeded(),
            should_succeed
        );
    }
}

#[test]
fn canary_without_clients_admits_only_one_service_that_has_gained_some() {
    let mut fleet = Fleet::with_programs(10, None);
    fleet.set_command(0..10, "bad");
    fleet.start_operation(build_rollout());
    fleet.run_for(1_000);
    let canary = fleet.list_holders(is_bad_build).remove(0).service_name;
    fleet.run_with_clients(15, |it| (u64::from(it.service_name != canary), 0));
    assert_eq!(fleet.count_holders("bad"), 2);
    fleet.run_with_clients(10, |it| (u64::from(it.service_name != canary), 0));
    assert_eq!(fleet.count_holders("bad"), 10);
}

#[test]
fn server_errors_halt_a_rollout() {
    let mut fleet = Fleet::with_programs(3, None);
    fleet.set_command(0..3, "bad");
    let id = fleet.start_operation(build_rollout()).operation_id.unwrap();
    fleet.run_for(2_000);
    let heartbeat = InstanceHeartbeat { failed_request_count: 5, ..Default::default() };
    let service_id = fleet.list_holders(is_bad_build)[0].service_id;
    fleet.scheduler.record_instance_errors(service_id, &heartbeat, fleet.now_ms);
    assert!(fleet.finish_operation(id, |_| false).failures[0].reason.contains("5 server errors"));
}

#[test]
fn resets_after_a_rollout_reverse_it_only_within_its_late_watch() {
    for (delay_ms, reset_s, expected) in
        [(60_000, 1, "bad"), (60_000, 15, "bad"), (60_000, 25, "server"), (601_000, 25, "bad")]
    {
        let mut fleet = Fleet::with_programs(6, None);
        fleet.set_command(0..6, "bad");
        assert!(fleet.run_operation(build_rollout(), |_| false).has_succeeded());
        fleet.replace_leader();
        fleet.run_for(delay_ms);
        fleet.run_with_clients(reset_s, |it| (1, u64::from(*it.service_name >= *"s4")));
        fleet.run_for(5_000);
        assert_eq!((fleet.count_holders(expected), fleet.count_takeovers()), (6, 0));
        let problems = fleet.list_problem_subjects(ProblemKind::OperationHalted);
        assert_eq!(problems.is_empty(), expected == "bad");
    }
}

#[test]
fn policy_halts_when_its_moves_of_a_tried_build_reset_clients() {
    let mut fleet = Fleet::with_programs(30, None);
    let original = fleet.list_holders(|_| true);
    let is_moved =
        |new: &AgentInstance| original.iter().all(|it| it.instance_id != new.instance_id);
    fleet.set_policy(300_000);
    fleet.run_with_clients(300, |it| (4, 4 * u64::from(is_moved(it))));
    assert!(fleet.map.get_policy().halt_reason.is_some());
    assert!((3..=5).contains(&fleet.list_holders(is_moved).len()));
}

#[test]
fn build_that_has_served_clients_is_reversed_only_by_lasting_resets_or_lost_clients() {
    for (reset_s, name_prefix, connection_count, expected) in
        [(15, "s", 4, "bad"), (50, "s3", 4, "bad"), (25, "s", 4, "server"), (1, "s", 0, "server")]
    {
        let mut fleet = Fleet::with_programs(6, None);
        fleet.run_with_clients(2, |_| (4, 0));
        fleet.set_command(0..6, "bad");
        fleet.start_operation(build_rollout());
        fleet.run_with_clients(90, |_| (4, 0));
        assert!(fleet.get_last_operation(OperationKind::Rollout).has_succeeded());
        fleet.run_with_clients(reset_s, |it| {
            (4, 4 * u64::from(it.service_name.starts_with(name_prefix)))
        });
        fleet.run_with_clients(70, |_| (connection_count, 0));
        assert_eq!(fleet.count_holders(expected), 6, "after {reset_s} s of resets");
    }
}

#[test]
fn resets_that_also_hit_unmoved_services_do_not_halt_the_policy() {
    let mut fleet = Fleet::with_programs(30, None);
    fleet.set_policy(120_000);
    for (duration_s, reset_count) in [(100, 0), (40, 4), (60, 0)] {
        fleet.run_with_clients(duration_s, |_| (4, reset_count));
    }
    assert_eq!(fleet.map.get_policy().halt_reason, None);
}
