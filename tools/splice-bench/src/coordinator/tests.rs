//! The measurement definitions, from raw samples to the report.

use super::{aggregate::Aggregate, *};
use crate::{
    plan::Plan,
    session::{ClientLabel, Header, Kind, Side, Violation},
    telemetry::{
        Attributor, CoordinatorLink, INFINITE_MS, Percentiles, Recorder, Reset, ResetCause,
        wire::Role,
    },
    test_support::{create_label, create_spec},
    time::{Interval, MILLISECOND, Micros, SECOND},
    workload::{FaultKind, Protocol},
};

const SERVICE: Role = Role::Service { service: 0, pid: 1 };

fn create_move_spec() -> RunSpec {
    create_spec("protocols = { tcp = 1 }", "moves = [{ at_s = 9, select = 'all' }]")
}

/// A run in which service 0 moves from 10 s to 12 s, and pauses from 11 s to 11.01 s.
struct Scenario {
    aggregate: Aggregate,
    directives: Vec<Directive>,
    client: Recorder,
    service: Recorder,
}

impl Scenario {
    fn new() -> Self {
        let mut aggregate = Aggregate::new(&create_move_spec());
        let window = aggregate.begin_move(0, 0, 10 * SECOND);
        let pause = Interval { start: 11 * SECOND, end: 11_010 * MILLISECOND };
        let directives = vec![
            Directive::Move(window),
            Directive::Pause { service: 0, interval: pause },
            Directive::Move(aggregate.end_move(window.id, 12 * SECOND)),
        ];
        Self { aggregate, directives, client: Recorder::default(), service: Recorder::default() }
    }

    /// Adds a fault on gateway 0 from 10 s to 11.5 s.
    fn with_fault(mut self, kind: FaultKind) -> Self {
        let scope = FaultScope {
            kind,
            gateways: vec![0],
            services: Vec::new(),
            share: 0.0,
            pids: Vec::new(),
        };
        let id = self.aggregate.begin_fault(scope, 10 * SECOND).id;
        self.directives.push(Directive::Fault(self.aggregate.end_fault(id, 11_500 * MILLISECOND)));
        self
    }

    fn build_report(mut self) -> TrafficReport {
        let spec = create_move_spec();
        for (role, side, recorder) in
            [(Role::Client, Side::Client, self.client), (SERVICE, Side::Service, self.service)]
        {
            let mut attributor = Attributor::new(&spec, &Plan::new(&spec), side);
            self.directives.iter().for_each(|it| attributor.handle_directive(it.clone()));
            attributor.handle_observations(recorder);
            for horizon in [11 * SECOND, 13 * SECOND, Micros::MAX] {
                self.aggregate.handle_report(&role, attributor.take_report(horizon), 0);
            }
        }
        self.aggregate.build_report()
    }
}

fn record_message(recorder: &mut Recorder, label: ClientLabel, due_ms: u64, lateness_ms: u64) {
    let header = Header::new(Kind::Data, label.service, due_ms * MILLISECOND);
    recorder.record_lateness(label, &header, (due_ms + lateness_ms) * MILLISECOND);
}

fn record_reset(recorder: &mut Recorder, id: u64, last_input_s: u64, cause: ResetCause) {
    let silence = Interval { start: last_input_s * SECOND, end: (last_input_s + 1) * SECOND };
    recorder.events.resets.push(Reset {
        reader_dial_time: None,
        label: create_label(id),
        lost_since: Some(silence.start),
        silence,
        cause,
    });
}

fn create_probe(id: u64, service: u16) -> ClientLabel {
    ClientLabel { is_probe: true, service, protocol: Protocol::Quic, ..create_label(id) }
}

/// Returns the sample count, and the maximum in whole milliseconds.
fn summarize(percentiles: Percentiles) -> (u64, u64) {
    (percentiles.sample_count, percentiles.max_ms as u64)
}

#[test]
fn stall_is_the_worst_lateness_of_both_directions_in_the_window() {
    let mut scenario = Scenario::new();
    for (due_ms, lateness_ms) in [(9_999, 90), (10_500, 3), (11_109, 5), (14_001, 90)] {
        record_message(&mut scenario.client, create_label(1), due_ms, lateness_ms);
    }
    record_message(&mut scenario.service, create_label(1), 13_999, 7);
    // This connection has no message due in the pause or in the 100 ms after it.
    record_message(&mut scenario.client, create_label(2), 11_111, 80);
    record_message(&mut scenario.client, create_probe(3, 0), 10_100, 20);
    let entry = scenario.build_report().entries.remove(0);
    assert_eq!(summarize(entry.ordinary_stall), (1, 7));
    assert_eq!(summarize(entry.probe_stall), (1, 20));
    assert_eq!(entry.stall.p50_ms as u64, 20);
    assert_eq!(summarize(entry.stall_by_protocol[&Protocol::Tcp]), (1, 7));
}

#[test]
fn fault_reaches_only_the_services_that_it_can_affect() {
    let shared_state = super::state::SharedState::new(&create_move_spec()).unwrap();
    let mut state = shared_state.lock();
    for (gateways, services) in [(vec![], vec![1]), (vec![0], vec![])] {
        let kind = FaultKind::HostCrash;
        let id = state.begin_fault(FaultScope {
            kind,
            gateways,
            services,
            share: 0.0,
            pids: Vec::new(),
        });
        state.end_fault(id);
    }
    let roles = [Role::Client, SERVICE, Role::Service { service: 1, pid: 2 }];
    let directive_counts = roles.map(|role| {
        let sender = tokio::sync::mpsc::unbounded_channel().0;
        state.add_peer(role, sender).unwrap().1.directives.len()
    });
    assert_eq!(directive_counts, [4, 2, 4]);
}

#[test]
fn bystanders_are_probes_of_other_services_in_the_same_window() {
    let mut scenario = Scenario::new();
    for (due_ms, lateness_ms) in [(9_000, 90), (10_500, 6), (12_000, 4), (15_000, 90)] {
        record_message(&mut scenario.client, create_probe(1, 1), due_ms, lateness_ms);
        record_message(&mut scenario.client, create_probe(2, 0), due_ms, 50);
    }
    let report = scenario.build_report();
    assert_eq!(summarize(report.entries[0].bystander), (1, 6));
    assert_eq!(summarize(report.timeline[55].moving), (1, 50));
    assert!(render_timeline(&report, "storm").contains("moving services, p99"));
}

#[test]
fn paused_gateway_is_excluded_until_the_recovery_limit() {
    let mut scenario = Scenario::new().with_fault(FaultKind::GatewayPause);
    record_message(&mut scenario.client, create_label(1), 11_000, 2_000);
    record_message(&mut scenario.client, create_label(2), 11_000, 2_530);
    record_message(&mut scenario.client, ClientLabel { gateway: 1, ..create_label(3) }, 11_000, 9);
    let report = scenario.build_report();
    assert_eq!((summarize(report.entries[0].stall), report.late_recoveries), ((2, 30), 1));
}

#[test]
fn late_input_counts_unless_a_paused_holder_reads_it() {
    for (pid, expected_count) in [(std::process::id(), 1), (0, 2)] {
        let mut scenario = Scenario::new();
        let (kind, pids) = (FaultKind::HostPause, vec![pid]);
        let scope = FaultScope { kind, gateways: vec![0], services: Vec::new(), share: 0.0, pids };
        let id = scenario.aggregate.begin_fault(scope, 10 * SECOND).id;
        let record = scenario.aggregate.end_fault(id, 11_500 * MILLISECOND);
        scenario.directives.push(Directive::Fault(record));
        record_message(&mut scenario.client, create_label(1), 11_000, 4_000);
        record_message(&mut scenario.service, create_label(2), 11_000, 4_000);
        assert_eq!(scenario.build_report().late_recoveries, expected_count);
    }
}

#[test]
fn upgrade_stall_covers_the_gateways_connections_and_excuses_no_reset() {
    let mut scenario = Scenario::new().with_fault(FaultKind::GatewayUpgrade);
    for (due_ms, lateness_ms) in [(9_999, 90), (10_100, 40), (10_200, 5), (13_501, 90)] {
        record_message(&mut scenario.client, create_label(1), due_ms, lateness_ms);
    }
    record_message(&mut scenario.client, ClientLabel { gateway: 1, ..create_label(2) }, 10_100, 90);
    record_reset(&mut scenario.client, 3, 10, ResetCause::Failure("reset".into()));
    let report = scenario.build_report();
    assert_eq!((summarize(report.upgrade_stall), report.resets.unexcused), ((1, 40), 1));
}

#[test]
fn link_noise_counts_towards_the_gate_but_not_the_goal() {
    let mut scenario = Scenario::new().with_fault(FaultKind::LinkNoise);
    record_message(&mut scenario.client, create_label(1), 11_000, 60);
    let entry = scenario.build_report().entries.remove(0);
    assert_eq!((summarize(entry.stall), summarize(entry.goal_stall)), ((1, 60), (0, 0)));
}

#[test]
fn resets_need_an_explanation_and_are_otherwise_infinitely_late() {
    let failure = ResetCause::Failure("connection reset".to_owned());
    let mut scenario = Scenario::new().with_fault(FaultKind::GatewayCrash);
    record_reset(&mut scenario.client, 1, 10, failure.clone());
    record_reset(&mut scenario.client, 2, 20, failure.clone());
    record_reset(&mut scenario.service, 2, 20, failure.clone());
    record_reset(&mut scenario.client, 3, 20, failure.clone());
    record_reset(&mut scenario.service, 3, 20, ResetCause::Planned);
    for (id, last_input_s) in [(4, 10), (5, 20)] {
        record_reset(&mut scenario.client, id, last_input_s, ResetCause::FailedDial(String::new()));
        record_reset(&mut scenario.service, id, last_input_s, failure.clone());
    }
    let report = scenario.build_report();
    assert_eq!(
        report.resets,
        ResetCounts { unexcused: 2, failed_dials: 1, handover_failed: 0, excused: 2, planned: 1 }
    );
    assert_eq!(report.entries[0].stall.sample_count, 0);

    let mut scenario = Scenario::new().with_fault(FaultKind::BackendCut);
    record_reset(&mut scenario.client, 1, 10, failure);
    let report = scenario.build_report();
    assert_eq!((report.resets.handover_failed, report.entries[0].stall.max_ms), (1, INFINITE_MS));
}

#[test]
fn input_after_the_successors_activation_is_misdelivered() {
    for (last_input_s, misdelivered_bytes) in [(11, 0), (12, 1)] {
        let mut scenario = Scenario::new();
        let mut source = Recorder::default();
        source.events.tenure = Some(Interval { start: 0, end: last_input_s * SECOND });
        let report =
            crate::telemetry::wire::Report { events: vec![source.events], ..Default::default() };
        scenario.aggregate.handle_report(&SERVICE, report, 0);
        scenario.service.events.tenure = Some(Interval { start: 11 * SECOND, end: 20 * SECOND });
        assert_eq!(scenario.build_report().misdelivered_bytes, misdelivered_bytes);
    }
}

#[tokio::test]
async fn violations_and_missing_clients_reach_the_report() {
    let mut spec = create_move_spec();
    spec.client_process_count = 2;
    let coordinator = Coordinator::bind(([127, 0, 0, 1], 0).into(), spec).unwrap();
    let connect =
        |role| CoordinatorLink::connect(coordinator.local_address(), role, Duration::from_secs(10));
    assert!(connect(Role::Service { service: 2, pid: 1 }).is_err());
    let mut recorder = Recorder::default();
    recorder.record_violation(Violation::Truncated, format_args!("client"));
    connect(Role::Client).unwrap().close(&mut recorder).unwrap();
    let report = coordinator.finish_run().await;
    assert_eq!(
        (report.is_exact(), report.diagnostics.len(), report.offered_share),
        (false, 1, 0.5)
    );
}
