//! The move of a holder that got SIGTERM, and evacuations, beside other work.

use splice_api::*;
use splice_map::Command;

use crate::{fleet::*, revisions::*, rollouts::*};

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

    fn count_holders_on(&self, host: &str) -> usize {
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
        let load =
            AgentHeartbeat { is_stopping_instances, expects_power_off: true, ..Default::default() };
        fleet.host_loads.insert(host.to_owned(), load);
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
