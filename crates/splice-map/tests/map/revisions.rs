//! Which build each kind of move starts, and how operations react to the loss of their targets.

use splice_api::*;
use splice_map::{Command, SchedulerConfig};

use crate::fleet::*;

impl Fleet {
    /// Creates services that run the command `server`, whose program has the digest 1.
    pub fn with_programs(service_count: usize, host: Option<&str>) -> Self {
        let mut fleet = Self::with_hosts(4, SchedulerConfig::default());
        fleet.program_digest = Some(1);
        fleet.create_services(service_count, host);
        fleet
    }

    pub fn set_command(&mut self, indexes: std::ops::Range<usize>, program: &str) {
        for index in indexes {
            let update =
                ServiceUpdate { command: Some(vec![program.into()]), ..Default::default() };
            self.apply(Command::UpdateService { name: format!("s{index}"), update }).unwrap();
        }
    }

    pub fn list_holders(&self, predicate: impl Fn(&AgentInstance) -> bool) -> Vec<AgentInstance> {
        let is_holder = |instance: &AgentInstance| {
            let holder = self.get_service(&instance.service_name).holder;
            holder.is_some_and(|holder| holder.instance_id == instance.instance_id)
        };
        let instances = self.list_instances().into_iter().map(|(_, instance)| instance);
        instances.filter(|instance| predicate(instance) && is_holder(instance)).collect()
    }

    pub fn count_holders(&self, program: &str) -> usize {
        self.list_holders(|instance| instance.command == [program]).len()
    }

    /// Runs for 1 s, and then kills each holder of a first generation that `is_faulty` matches.
    pub fn run_with_crashes(&mut self, is_faulty: impl Fn(&AgentInstance) -> bool) {
        self.run_for(1_000);
        for holder in self.list_holders(is_faulty) {
            if self.get_service(&holder.service_name).generation.0 == 1 {
                self.report_exit(holder.instance_id);
            }
        }
    }

    pub fn finish_operation(
        &mut self,
        id: OperationId,
        is_faulty: impl Fn(&AgentInstance) -> bool,
    ) -> Operation {
        for _ in 0..600 {
            let operation = self.map.get_operation(id).unwrap();
            if operation.finished_at_ms.is_some() {
                return operation;
            }
            self.run_with_crashes(&is_faulty);
        }
        panic!("operation {id} did not finish: {:#?}", self.get_status());
    }

    pub fn run_operation(
        &mut self,
        command: Command,
        is_faulty: impl Fn(&AgentInstance) -> bool,
    ) -> Operation {
        let id = self.start_operation(command).operation_id.unwrap();
        let operation = self.finish_operation(id, is_faulty);
        self.run_until_idle();
        operation
    }

    /// Lets the program 2 fail in an evacuation of `h0`, and leaves it installed. Its canary restarts
    /// while the program 1 is back.
    pub fn fail_replaced_program(&mut self) {
        self.program_digest = Some(2);
        let id = self.start_operation(build_evacuation()).operation_id.unwrap();
        assert!(!self.finish_operation(id, is_replaced).has_succeeded());
        self.program_digest = Some(1);
        self.run_until_idle();
        self.program_digest = Some(2);
    }

    pub fn set_policy(&mut self, interval_ms: u64) {
        let policy = Some(ReshufflePolicy { interval_ms, ..ReshufflePolicy::default() });
        self.apply(Command::SetPolicy(PolicyUpdate { policy, expected_version: None })).unwrap();
    }

    fn get_min_epoch(&self) -> u64 {
        self.map.list_services().iter().map(|service| service.epoch.0).min().unwrap()
    }
}

pub fn build_evacuation() -> Command {
    Command::Evacuate { host: "h0".to_owned(), request: EvacuateRequest::default() }
}

pub fn build_reshuffle() -> Command {
    Command::Reshuffle(ReshuffleRequest::default())
}

pub fn is_bad_build(instance: &AgentInstance) -> bool {
    instance.command == ["bad"]
}

pub fn is_replaced(instance: &AgentInstance) -> bool {
    instance.program_digest == Some(2)
}

#[test]
fn automatic_moves_and_restarts_keep_the_running_revision() {
    let mut fleet = Fleet::with_programs(3, Some("h0"));
    fleet.set_command(0..3, "new");
    assert!(fleet.run_operation(build_evacuation(), is_bad_build).has_succeeded());
    fleet.report(fleet.get_holder("s0").instance_id, InstanceReport::MoveRequested);
    fleet.report_exit(fleet.get_holder("s1").instance_id);
    fleet.set_policy(1_000);
    fleet.run_for(3_000);
    assert!(fleet.get_min_epoch() >= 4);
    assert_eq!(fleet.count_holders("server"), 3);

    fleet.apply(Command::SetPolicy(PolicyUpdate::default())).unwrap();
    fleet.apply(Command::RestartService { name: "s1".to_owned() }).unwrap();
    fleet.run_move(build_move("s0"));
    let revisions =
        fleet.map.list_services().into_iter().map(|it| (it.revision, it.pending_revision));
    assert_eq!(revisions.collect::<Vec<_>>(), [(2, None), (2, None), (1, Some(2))]);
    assert_eq!(fleet.count_holders("new"), 2);
    fleet.set_command(2..3, "server");
    assert_eq!(fleet.get_service("s2").pending_revision, None);
}

#[test]
fn update_corrects_a_service_that_has_never_started() {
    let mut fleet = Fleet::with_programs(0, None);
    fleet.apply(Command::CreateService(build_spec("s0", "tcp://0.0.0.0:1"))).unwrap();
    fleet.tick();
    fleet.report_exit(fleet.get_service("s0").target.unwrap().instance_id);
    fleet.set_command(0..1, "new");
    fleet.run_until_idle();
    assert_eq!(fleet.count_holders("new"), 1);
}

#[test]
fn crash_returns_to_the_previous_revision_only_during_the_trial() {
    for (uptime_ms, expected_program) in [(5_000, "server"), (11_000, "new")] {
        let mut fleet = Fleet::with_programs(1, None);
        fleet.set_command(0..1, "new");
        fleet.run_move(build_move("s0"));
        fleet.run_for(uptime_ms);
        fleet.report_exit(fleet.get_holder("s0").instance_id);
        fleet.run_until_idle();
        assert_eq!(fleet.count_holders(expected_program), 1);
    }
}

#[test]
fn reshuffle_of_a_dying_revision_costs_only_the_canary() {
    let mut fleet = Fleet::with_programs(40, None);
    fleet.set_command(0..40, "bad");
    let operation = fleet.run_operation(build_reshuffle(), is_bad_build);
    assert_eq!((operation.lost_count, operation.cancelled_count), (1, 39));
    assert_contains(operation.halt_reason, "untried revision");
    assert_eq!((fleet.count_takeovers(), fleet.count_holders("server")), (1, 40));
}

#[test]
fn canary_whose_exit_overtakes_the_release_halts_its_operation() {
    let mut fleet = Fleet::with_programs(5, None);
    fleet.set_command(0..5, "bad");
    let id = fleet.start_operation(build_reshuffle()).operation_id.unwrap();
    fleet.tick();
    let canary = fleet.map.list_services().into_iter().find(|it| it.target.is_some()).unwrap();
    let (source, target) = (canary.holder.unwrap().instance_id, canary.target.unwrap().instance_id);
    fleet.report(target, InstanceReport::Ready { pid: 1 });
    let grant = fleet.get_instance_view(source).route.unwrap().pending.unwrap();
    fleet.report_exit(target);
    fleet.report(source, build_release(&grant, 0));
    assert_eq!(fleet.finish_operation(id, is_bad_build).cancelled_count, 4);
    assert_eq!(fleet.count_holders("server"), 5);
}

#[test]
fn evacuation_tests_a_replaced_program_on_a_canary() {
    let mut fleet = Fleet::with_programs(20, Some("h0"));
    fleet.fail_replaced_program();
    assert_eq!(fleet.count_takeovers(), 1);
    fleet.program_digest = Some(3);
    assert!(fleet.run_operation(build_evacuation(), is_replaced).has_succeeded());
    assert_eq!((fleet.count_takeovers(), fleet.get_status().hosts[0].service_count), (1, 0));
}

#[test]
fn policy_readdresses_a_replaced_program_until_a_reshuffle_deploys_it() {
    let mut fleet = Fleet::with_programs(6, None);
    fleet.program_digest = Some(2);
    fleet.set_policy(1_000);
    fleet.run_for(3_000);
    assert!(fleet.get_min_epoch() > 2);
    assert_eq!(fleet.list_holders(is_replaced), []);

    let id = fleet.start_operation(build_reshuffle()).operation_id.unwrap();
    assert!(fleet.finish_operation(id, is_bad_build).has_succeeded());
    assert_eq!(fleet.list_holders(is_replaced).len(), 6);
    let holder = fleet.get_holder("s0");
    fleet.run_for(3_000);
    assert_ne!(fleet.get_holder("s0").instance_id, holder.instance_id);
}

#[test]
fn policy_readdresses_a_holder_that_refuses_moves() {
    let mut fleet = Fleet::with_service();
    let holder = fleet.get_holder("s0");
    fleet.report(holder.instance_id, InstanceReport::RefusesMoves { reason: String::new() });
    fleet.set_policy(1_000);
    fleet.run_for(2_000);
    assert_eq!(fleet.get_holder("s0").instance_id, holder.instance_id);
    assert_ne!(fleet.get_holder("s0").private_address, holder.private_address);
}

#[test]
fn tried_builds_move_unstaged_but_are_watched() {
    let mut fleet = Fleet::with_programs(500, None);
    let id = fleet.start_operation(build_reshuffle()).operation_id.unwrap();
    fleet.run_for(3_300);
    assert_eq!(fleet.map.get_operation(id).unwrap().completed_count, 500);
    let operation = fleet.finish_operation(id, |instance| instance.service_name == "s7");
    assert_eq!((operation.lost_count, &operation.halt_reason), (1, &None));
    assert!(!operation.has_succeeded());
}

#[test]
fn exits_of_tried_builds_halt_a_reshuffle_and_the_policy() {
    for is_policy in [false, true] {
        let mut fleet = Fleet::with_programs(30, None);
        let original = fleet.list_holders(|_| true);
        if is_policy {
            fleet.set_policy(60_000);
        } else {
            fleet.start_operation(Command::Reshuffle(ReshuffleRequest {
                spread_ms: 60_000,
                ..Default::default()
            }));
        }
        for _ in 0..130 {
            fleet.run_with_crashes(|new| {
                original.iter().all(|old| old.instance_id != new.instance_id)
            });
        }
        assert!((3..=5).contains(&fleet.count_takeovers()), "{} losses", fleet.count_takeovers());
        assert_eq!(fleet.map.get_policy().halt_reason.is_some(), is_policy);
        assert_eq!(fleet.get_min_epoch() > 1, is_policy);
    }
}

#[test]
fn expected_version_of_a_definition_outlasts_moves() {
    let mut fleet = Fleet::with_service();
    let (name, expected_version) = ("s0".to_owned(), Some(fleet.get_service("s0").version));
    fleet.run_move(build_readdress("s0"));
    fleet.run_move(build_move("s0"));
    let conditional_move =
        Command::RequestMove(MoveRequest { expected_version, ..build_move("s0") });
    assert_eq!(fleet.apply(conditional_move).unwrap_err().code, ErrorCode::VersionMismatch);
    let update = ServiceUpdate { expected_version, ..ServiceUpdate::default() };
    fleet.apply(Command::UpdateService { name: name.clone(), update }).unwrap();
    fleet.run_move(build_readdress("s0"));
    let deletion = Command::DeleteService { name, expected_version };
    assert_eq!(fleet.apply(deletion).unwrap_err().code, ErrorCode::VersionMismatch);
}

#[test]
fn text_from_an_instance_shows_no_value_of_any_revision() {
    let mut fleet = Fleet::with_hosts(2, Default::default());
    let build_definition = |password: &str| {
        let variables = [("URL", format!("db://game:{password}@db")), ("STEP", "restore".into())];
        let environment = variables.map(|(name, value)| (name.to_owned(), value)).into();
        let spec = ServiceSpec { environment, ..build_spec("s0", "tcp://0.0.0.0:1") };
        Command::ApplyServices(vec![spec])
    };
    fleet.apply(build_definition("old-horse")).unwrap();
    fleet.run_until_idle();
    fleet.apply(build_definition("new-staple")).unwrap();
    let (holder_id, grant) = fleet.grant_move();
    let text = "refused old-horse and new-staple";
    let mut abort = build_abort(&grant, false);
    if let InstanceReport::Aborted { reason, .. } = &mut abort {
        *reason = format!("{RESTORE_FAILURE_REASON}: {text}");
    }
    fleet.report(holder_id, abort);
    let expected = "refused ********* and **********";
    let reason = fleet.get_move(grant.move_id).reason;
    assert_eq!(reason, Some(format!("{RESTORE_FAILURE_REASON}: {expected}")));

    let heartbeat = InstanceHeartbeat { move_blocker: Some(text.into()), ..Default::default() };
    fleet.scheduler.record_instance_heartbeat(holder_id, heartbeat, fleet.now_ms);
    fleet.tick_for(200);
    assert_contains(Some(format!("{:?}", fleet.get_status().problems)), expected);
    fleet.report(holder_id, InstanceReport::RefusesMoves { reason: text.into() });
    let error = fleet.apply(Command::RequestMove(build_move("s0"))).unwrap_err();
    assert_contains(Some(error.message), expected);
    fleet.report(holder_id, InstanceReport::Stopped { reason: text.into(), cause: None });
    assert_contains(fleet.get_service("s0").last_failure, expected);
}
