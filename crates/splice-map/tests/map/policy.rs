//! The reshuffle policy changes every address in every interval, or says why not.

use splice_api::*;
use splice_map::{Command, SchedulerConfig};

use crate::fleet::*;

/// Returns the longest time for which any service has kept an address.
fn measure_address_lifetime_ms(
    fleet: &mut Fleet,
    duration_ms: u64,
    step: impl Fn(&mut Fleet),
) -> u64 {
    let mut first_times_ms = std::collections::BTreeMap::new();
    let mut max_lifetime_ms = 0;
    for _ in 0..duration_ms / TICK_MS {
        step(fleet);
        for Service { name, epoch, .. } in fleet.map.list_services() {
            let first_time_ms = *first_times_ms.entry((name, epoch)).or_insert(fleet.now_ms);
            max_lifetime_ms = max_lifetime_ms.max(fleet.now_ms - first_time_ms);
        }
    }
    max_lifetime_ms
}

#[test]
fn no_address_outlasts_the_interval() {
    let mut fleet = Fleet::with_programs(60, None);
    fleet.set_policy(2_020);
    let lifetime_ms = measure_address_lifetime_ms(&mut fleet, 30_000, Fleet::step);
    assert!((1_900..2_400).contains(&lifetime_ms), "{lifetime_ms}");
    assert_eq!(fleet.get_status().problems, []);
}

#[test]
fn service_without_a_target_host_is_readdressed() {
    for cause in ["cordoned", "silent", "full"] {
        let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
        fleet.create_services(1, Some("h0"));
        let name = "h1".to_owned();
        match cause {
            "cordoned" => {
                drop(fleet.apply(Command::CordonHost { name, is_cordoned: true }).unwrap())
            }
            "silent" => fleet.silence_nodes(&["h1"]),
            _ => {
                let registration = HostRegistration {
                    max_instances: Some(0),
                    ..build_registration("10.1.0.0/16:7000")
                };
                fleet.apply(Command::RegisterHost { name, registration }).unwrap();
            }
        }
        fleet.run_for(4_000);
        fleet.set_policy(2_000);
        assert!(measure_address_lifetime_ms(&mut fleet, 10_000, Fleet::step) < 3_000, "{cause}");
    }
}

#[test]
fn service_whose_attempts_all_fail_is_readdressed() {
    let mut fleet = Fleet::with_service();
    let source = fleet.get_holder("s0").instance_id;
    fleet.set_policy(4_000);
    let lifetime_ms = measure_address_lifetime_ms(&mut fleet, 20_000, |fleet| {
        fleet.tick();
        if let Some(target) = fleet.get_service("s0").target.filter(|it| it.instance_id != source) {
            fleet.report(target.instance_id, InstanceReport::Ready { pid: 1 });
            let grant = fleet.get_instance_view(source).route.unwrap().pending.unwrap();
            fleet.report(source, build_abort(&grant, true));
        }
        fleet.step_instances();
    });
    assert!(lifetime_ms < 5_500, "{lifetime_ms}");
}

#[test]
fn service_that_keeps_its_address_is_a_problem() {
    let mut fleet = Fleet::with_hosts(1, SchedulerConfig::default());
    fleet.create_services(1, None);
    let holder = fleet.get_holder("s0").instance_id;
    fleet.silence_nodes(&["h0"]);
    fleet.set_policy(2_000);
    for _ in 0..300 {
        fleet.scheduler.record_instance_heartbeat(holder, Default::default(), fleet.now_ms);
        fleet.step();
    }
    assert_eq!(fleet.list_problem_subjects(ProblemKind::MovesBlocked), ["s0"]);
    fleet.silence_nodes(&[]);
    fleet.run_for(1_000);
    assert!(fleet.list_problem_subjects(ProblemKind::MovesBlocked).is_empty());
}

#[test]
fn service_that_is_selected_during_a_round_keeps_no_address_for_longer() {
    for is_created in [true, false] {
        let mut fleet = Fleet::with_programs(if is_created { 0 } else { 20 }, None);
        let labels = std::collections::BTreeMap::from([("tier".to_owned(), "match".to_owned())]);
        let set_labels = |fleet: &mut Fleet, index| {
            let update = ServiceUpdate { labels: Some(labels.clone()), ..Default::default() };
            fleet.apply(Command::UpdateService { name: format!("s{index}"), update }).unwrap();
        };
        let mut policy = ReshufflePolicy { interval_ms: 8_000, ..Default::default() };
        if !is_created {
            set_labels(&mut fleet, 0);
            policy.selection.labels = labels.clone();
        }
        let update = PolicyUpdate { policy: Some(policy), expected_version: None };
        fleet.apply(Command::SetPolicy(update)).unwrap();
        fleet.run_for(300);
        for index in 1..20 {
            let spec = build_spec(&format!("s{index}"), &format!("tcp://0.0.0.0:{index}"));
            match is_created {
                true => drop(fleet.apply(Command::CreateService(spec)).unwrap()),
                false => set_labels(&mut fleet, index),
            }
        }
        let lifetime_ms = measure_address_lifetime_ms(&mut fleet, 20_000, Fleet::step);
        assert!((7_800..8_400).contains(&lifetime_ms), "{lifetime_ms}");
        let round = fleet.map.list_operations().remove(0);
        assert!(round.has_succeeded() && round.completed_count > 10, "{round:?}");
        assert_eq!(fleet.get_status().problems, []);
    }
}

#[test]
fn policy_keeps_a_replica_while_no_other_instance_can_start() {
    let cases = [(MoveMode::Move, true), (MoveMode::Move, false), (MoveMode::Readdress, false)];
    for (host_count, (mode, is_hung)) in
        [2, 3].into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        let mut fleet = Fleet::with_hosts(host_count, SchedulerConfig::default());
        let spec = ServiceSpec { replicas: 1, ..build_spec("s0", "tcp://0.0.0.0:1") };
        fleet.apply(Command::CreateService(spec)).unwrap();
        fleet.run_for(1_000);
        let replica_id = fleet.get_service("s0").replicas[0].instance_id;
        for instance_id in [fleet.get_holder("s0").instance_id, replica_id] {
            fleet.report(instance_id, InstanceReport::MoveProtection { can_checkpoint: true });
        }
        let epoch = fleet.get_service("s0").epoch;
        let policy = ReshufflePolicy { interval_ms: 4_000, mode, ..Default::default() };
        let update = PolicyUpdate { policy: Some(policy), expected_version: None };
        fleet.apply(Command::SetPolicy(update)).unwrap();
        for _ in 0..400_000 / TICK_MS {
            fleet.tick();
            for (host, it) in fleet.list_instances() {
                if it.pid.is_some() || it.directive != Directive::Run {
                    fleet.step_instance(&host, &it);
                } else if !is_hung {
                    fleet.report_exit(it.instance_id);
                }
            }
        }
        let service = fleet.get_service("s0");
        let replica_ids: Vec<_> = service.replicas.iter().map(|it| it.instance_id).collect();
        assert!(replica_ids.contains(&replica_id), "{host_count} {mode:?} {is_hung}");
        assert!(service.epoch > epoch, "{host_count} {mode:?} {is_hung}");
    }
}

#[test]
fn new_service_does_not_reopen_a_cancelled_round() {
    let mut fleet = Fleet::with_programs(5, None);
    fleet.set_policy(600_000);
    fleet.run_for(300);
    let id = fleet.map.get_policy().operation_id.unwrap();
    fleet.apply(Command::CancelOperation(id)).unwrap();
    fleet.run_for(3_000);
    let cancelled = fleet.map.get_operation(id).unwrap();
    assert!(cancelled.finished_at_ms.is_some());
    for index in 5..10 {
        let spec = build_spec(&format!("s{index}"), &format!("tcp://0.0.0.0:{}", 100 + index));
        fleet.apply(Command::CreateService(spec)).unwrap();
    }
    fleet.run_for(1_000);
    assert_eq!(fleet.map.get_operation(id).unwrap(), cancelled);
}
