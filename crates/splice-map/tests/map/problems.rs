//! The list of problems in the status.

use splice_api::{ProblemKind::*, Severity::*, *};
use splice_map::{Command, SchedulerConfig};

use crate::fleet::*;

impl Fleet {
    pub fn list_problem_subjects(&self, kind: ProblemKind) -> Vec<String> {
        let problems = self.get_status().problems.into_iter();
        problems.filter(|it| it.kind == kind).map(|it| it.subject).collect()
    }

    fn list_problem_kinds(&self) -> Vec<ProblemKind> {
        self.get_status().problems.iter().map(|it| it.kind).collect()
    }
}

#[test]
fn faults_in_heartbeats_are_listed_until_they_end() {
    let mut fleet = Fleet::with_service();
    assert_eq!(fleet.list_problem_kinds(), []);
    let service_id = fleet.get_service("s0").service_id;
    let host_load = AgentHeartbeat {
        missing_address_count: 1,
        has_data_directory_failed: true,
        ..Default::default()
    };
    let gateway_load = GatewayHeartbeat {
        listen_errors: vec![ListenError { service_id, message: "address in use".into() }],
        silent_services: vec![service_id],
        ..Default::default()
    };
    fleet.host_loads.insert("h1".into(), host_load);
    fleet.gateway_loads.insert("g0".into(), gateway_load);
    fleet.tick();
    let expected = [MissingAddresses, DataDirectoryFailed, BindError, ServiceUnreachable];
    assert_eq!(fleet.list_problem_kinds(), expected);
    (fleet.host_loads, fleet.gateway_loads) = Default::default();
    fleet.tick();
    assert_eq!(fleet.list_problem_kinds(), []);
    fleet.replace_leader();
    assert_eq!(fleet.list_problem_kinds(), [NodeUnconfirmed; 5]);
    fleet.silence_nodes(&["g0", "g1", "h2"]);
    fleet.run_for(5_000);
    assert_eq!(
        fleet.list_problem_kinds(),
        [GatewaySilent, GatewaySilent, HostSilent, GroupWithoutGateway]
    );
}

#[test]
fn expired_gateway_is_listed_until_it_returns_or_is_removed() {
    for does_return in [false, true] {
        let config = SchedulerConfig { gateway_removal_timeout_ms: 9_000, ..Default::default() };
        let mut fleet = Fleet::with_hosts(1, config);
        fleet.silence_nodes(&["g1"]);
        fleet.run_for(30_000);
        // A registration discards the record of the expired incarnation.
        fleet.register_gateway("g2", 22);
        fleet.replace_leader();
        assert_eq!(fleet.get_status().gateways.len(), 2);
        assert_eq!(fleet.list_problem_subjects(GatewaySilent), ["g1"]);
        if does_return {
            fleet.register_gateway("g1", 11);
            assert!(fleet.list_problem_subjects(GatewaySilent).is_empty());
        }
        fleet.apply(Command::RemoveGateway { name: "g1".into() }).unwrap();
        fleet.tick();
        assert_eq!(fleet.list_problem_kinds(), []);
    }
}

#[test]
fn quorum_margin_counts_only_live_voters() {
    let fleet = Fleet::with_service();
    for (voter_count, live_count, margin, severity) in [
        (1, 1, 0, None),
        (3, 2, 0, Some(Critical)),
        (4, 3, 0, Some(Critical)),
        (5, 4, 1, Some(Warning)),
    ] {
        let members = (0..=voter_count).map(|index| Member {
            release: None,
            failure_domain: None,
            name: index.to_string(),
            member_id: index,
            address: ([127, 0, 0, 1], 1).into(),
            is_voter: index > 0,
            log_lag: None,
            is_live: index <= live_count,
        });
        let status =
            fleet.scheduler.get_status(&fleet.map, fleet.now_ms, String::new(), members.collect());
        let problem = status.problems.into_iter().find(|it| it.kind == QuorumMargin);
        assert_eq!((status.quorum_margin, problem.map(|it| it.severity)), (margin, severity));
    }
}

#[test]
fn drained_gateway_is_never_critical() {
    let mut fleet = Fleet::with_service();
    fleet
        .apply(Command::DrainGateway { name: "g1".into(), is_draining: true, close_over_ms: None })
        .unwrap();
    fleet.silence_nodes(&["g1"]);
    for (duration_ms, expected_gateway_count) in [(4_000, 2), (310_000, 1)] {
        fleet.run_for(duration_ms);
        let status = fleet.get_status();
        let severities: Vec<_> = status.problems.iter().map(|it| it.severity).collect();
        assert_eq!(severities, [Severity::Warning]);
        assert_eq!(status.gateways.len(), expected_gateway_count);
    }
}
