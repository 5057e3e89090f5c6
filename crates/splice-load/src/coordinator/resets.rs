//! Decides which resets the script or an injected fault explains.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::telemetry::{FaultRecord, Reset, ResetCause};
use crate::workload::FaultKind;

/// Connections that closed otherwise than by their scripted ending.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResetCounts {
    /// No fault explains them. Sessions that did not finish within the drain count too.
    pub unexcused: u64,
    /// Caused by `destination_crash` or `backend_cut`.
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
) -> (ResetCounts, Vec<&'a Reset>) {
    let mut verdicts = BTreeMap::new();
    for reset in resets {
        let verdict = verdicts.entry(reset.label.id).or_insert(Verdict::Unexcused);
        *verdict = classify_reset(reset, faults).max(*verdict);
    }
    let count = |verdict| verdicts.values().filter(|&&other| other == verdict).count() as u64;
    let counts = ResetCounts {
        unexcused: count(Verdict::Unexcused),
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
    // A fault explains a reset only if the connection received nothing after the recovery limit.
    let faults = faults.iter().filter(|fault| {
        fault.affects_client(&reset.label) && fault.get_extended_interval().overlaps(reset.silence)
    });
    let verdicts = faults.map(|fault| match fault.scope.kind {
        GatewayCrash | GatewayPause | SourceCrash | SourcePause => Verdict::Excused,
        DestinationCrash | BackendCut => Verdict::HandoverFailed,
        ServiceReadStop if reset.cause == ResetCause::ClientOverflow => Verdict::Planned,
        _ => Verdict::Unexcused,
    });
    verdicts.max().unwrap_or(Verdict::Unexcused)
}
