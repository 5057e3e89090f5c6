//! Decides which resets the script or an injected fault explains.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    telemetry::{FaultRecord, Reset, ResetCause},
    time::{Interval, Micros, SECOND},
    workload::FaultKind,
};

/// No default timeout that closes a connection or replaces a holder is shorter.
const MIN_EXCUSING_PAUSE: Micros = 5 * SECOND;

/// Connections that closed otherwise than by their scripted ending.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResetCounts {
    /// No fault explains them. Sessions that did not finish within the drain count too.
    pub unexcused: u64,
    /// Those of `unexcused` whose client had not yet received a byte from its service.
    pub failed_dials: u64,
    /// Caused by `destination_crash` or `backend_cut`, on a service without a replica.
    pub handover_failed: u64,
    /// On a crashed or paused gateway or source.
    pub excused: u64,
    /// Idle timeouts, and queue overflows of slow, stuck or stopped readers.
    pub planned: u64,
}

/// The explanation of a reset, from the worst to the best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Unexcused,
    HandoverFailed,
    Excused,
    Planned,
}

/// Counts each connection once, under the best explanation that either end's report has.
/// Also returns the resets whose lost messages are infinitely late, in order of time.
pub fn classify_resets<'a>(
    resets: &'a [Reset],
    faults: &[FaultRecord],
    is_replicated: impl Fn(u16) -> bool,
) -> (ResetCounts, Vec<&'a Reset>) {
    let mut verdicts = BTreeMap::new();
    for reset in resets {
        let verdict = verdicts.entry(reset.label.id).or_insert(Verdict::Unexcused);
        *verdict = match classify_reset(reset, faults) {
            Verdict::HandoverFailed if is_replicated(reset.label.service) => *verdict,
            other => other.max(*verdict),
        };
    }
    let count = |verdict| verdicts.values().filter(|&&other| other == verdict).count() as u64;
    let failed_dials: BTreeSet<_> = (resets.iter())
        .filter(|reset| matches!(reset.cause, ResetCause::FailedDial(_)))
        .map(|reset| reset.label.id)
        .filter(|id| verdicts[id] == Verdict::Unexcused)
        .collect();
    let counts = ResetCounts {
        unexcused: count(Verdict::Unexcused),
        failed_dials: failed_dials.len() as u64,
        handover_failed: count(Verdict::HandoverFailed),
        excused: count(Verdict::Excused),
        planned: count(Verdict::Planned),
    };
    let mut failures: Vec<_> =
        resets.iter().filter(|reset| verdicts[&reset.label.id] < Verdict::Excused).collect();
    failures.sort_by_key(|reset| reset.silence.end);
    (counts, failures)
}

fn classify_reset(reset: &Reset, faults: &[FaultRecord]) -> Verdict {
    use FaultKind::*;
    if reset.cause == ResetCause::Planned {
        return Verdict::Planned;
    }
    let faults = faults.iter().filter(|fault| may_explain_reset(fault, reset));
    let verdicts = faults.map(|fault| match fault.scope.kind {
        GatewayCrash | SourceCrash => Verdict::Excused,
        GatewayPause | SourcePause if has_outlasted_timeout(fault, reset) => Verdict::Excused,
        DestinationCrash | BackendCut => Verdict::HandoverFailed,
        ServiceReadStop if reset.cause == ResetCause::ClientOverflow => Verdict::Planned,
        _ => Verdict::Unexcused,
    });
    verdicts.max().unwrap_or(Verdict::Unexcused)
}

/// Returns whether the client gave up during `pause`, or the cluster may count the node as lost.
fn has_outlasted_timeout(pause: &FaultRecord, reset: &Reset) -> bool {
    matches!(reset.cause, ResetCause::ClientOverflow | ResetCause::ReplyTimeout)
        || pause.interval.end - pause.interval.start >= MIN_EXCUSING_PAUSE
}

/// Returns whether the connection received nothing after the recovery limit of `fault`, or can only
/// have read buffered input since that crash.
fn may_explain_reset(fault: &FaultRecord, reset: &Reset) -> bool {
    let is_crash = matches!(fault.scope.kind, FaultKind::GatewayCrash | FaultKind::SourceCrash);
    let is_open_at_crash = (reset.reader_dial_time.filter(|_| is_crash))
        .is_some_and(|start| fault.interval.overlaps(Interval { start, ..reset.silence }));
    fault.affects_client(&reset.label)
        && (is_open_at_crash || fault.get_extended_interval().overlaps(reset.silence))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{session::ClientLabel, telemetry::FaultScope, time::SECOND, workload::Protocol};

    fn build_fault(kind: FaultKind, duration: Micros) -> FaultRecord {
        let scope = FaultScope {
            kind,
            gateways: vec![0],
            services: Vec::new(),
            share: 0.0,
            pids: Vec::new(),
        };
        FaultRecord { id: 0, scope, interval: Interval { start: SECOND, end: SECOND + duration } }
    }

    fn build_reset(time: Micros) -> Reset {
        let protocol = Protocol::Quic;
        Reset {
            label: ClientLabel { id: 0, service: 0, gateway: 0, protocol, is_probe: false },
            lost_since: None,
            silence: Interval { start: time, end: time },
            reader_dial_time: None,
            cause: ResetCause::Failure(String::new()),
        }
    }

    #[test]
    fn only_a_crash_during_its_session_excuses_a_slow_reader_with_later_input() {
        for (kind, reader_dial_time, expected) in [
            (FaultKind::GatewayCrash, Some(0), Verdict::Excused),
            (FaultKind::GatewayCrash, Some(3 * SECOND), Verdict::Unexcused),
            (FaultKind::GatewayCrash, None, Verdict::Unexcused),
            (FaultKind::GatewayPause, Some(0), Verdict::Unexcused),
        ] {
            let reset = Reset { reader_dial_time, ..build_reset(9 * SECOND) };
            assert_eq!(classify_reset(&reset, &[build_fault(kind, SECOND)]), expected);
        }
    }

    #[test]
    fn failed_handover_explains_no_reset_of_a_replicated_service() {
        let (resets, faults) =
            ([build_reset(SECOND)], [build_fault(FaultKind::BackendCut, SECOND)]);
        assert_eq!(classify_resets(&resets, &faults, |_| false).0.handover_failed, 1);
        assert_eq!(classify_resets(&resets, &faults, |_| true).0.unexcused, 1);
    }

    #[test]
    fn short_pause_excuses_only_a_client_that_gives_up() {
        for kind in [FaultKind::GatewayPause, FaultKind::SourcePause] {
            let mut reset = build_reset(2 * SECOND);
            let classify =
                |reset: &Reset, duration| classify_reset(reset, &[build_fault(kind, duration)]);
            assert_eq!(classify(&reset, 4 * SECOND), Verdict::Unexcused);
            assert_eq!(classify(&reset, MIN_EXCUSING_PAUSE), Verdict::Excused);
            reset.cause = ResetCause::ReplyTimeout;
            assert_eq!(classify(&reset, 4 * SECOND), Verdict::Excused);
        }
    }
}
