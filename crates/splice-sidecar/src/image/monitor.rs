//! Finds what a move would need, and the causes for which it would be refused, before it is tried.

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use splice_image::{HostRequirements, Program, Waker};

use crate::network::{DirectConnections, Peer};

/// A move waits this long for direct connections to end, so younger ones are no cause yet.
pub(super) const DIRECT_CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// The interval is at least this many times a scan's duration, which grows with the descriptors.
const SCAN_INTERVAL_FACTOR: u32 = 200;
const MAX_LISTED_PEER_COUNT: usize = 4;

/// Its thread ends when this is dropped.
pub(crate) struct RefusalMonitor {
    changes: mpsc::Receiver<Option<String>>,
    _stop_sender: mpsc::Sender<()>,
}

impl RefusalMonitor {
    /// At a limit of tasks it reports nothing, and only a move finds the causes.
    pub fn start(program: Program, direct: DirectConnections, wake: Waker) -> Self {
        let ((change_sender, changes), (_stop_sender, stop)) = (mpsc::channel(), mpsc::channel());
        let result = thread::Builder::new().name("refusal-monitor".into()).spawn(move || {
            let (mut reported_cause, mut interval) = (None, MIN_SCAN_INTERVAL / 10);
            report_requirements(&program);
            while stop.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                let start_time = Instant::now();
                report_requirements(&program);
                let cause = describe_causes(
                    &program,
                    direct.list_blocking_peers(DIRECT_CONNECTION_TIMEOUT),
                );
                interval = MIN_SCAN_INTERVAL.max(start_time.elapsed() * SCAN_INTERVAL_FACTOR);
                if cause != reported_cause && change_sender.send(cause.clone()).is_ok() {
                    reported_cause = cause;
                    wake();
                }
            }
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot start the thread that looks for causes of a refusal");
        }
        Self { changes, _stop_sender }
    }

    /// Returns the latest result, if it has changed since the previous call.
    pub fn poll_change(&self) -> Option<Option<String>> {
        self.changes.try_iter().last()
    }
}

fn report_requirements(program: &Program) {
    let HostRequirements { cpu_features, excluded_cpu_features, memory_bytes } =
        program.get_requirements();
    splice_sdk::set_host_requirements(splice_api::HostRequirements {
        cpu_features: cpu_features.iter().collect(),
        excluded_cpu_features: excluded_cpu_features.iter().collect(),
        memory_bytes,
    });
}

fn describe_causes(program: &Program, peers: Vec<Peer>) -> Option<String> {
    let refusals = program.list_refusals().into_iter().map(|refusal| refusal.to_string());
    let causes: Vec<_> = refusals.chain(describe_peers(&peers)).collect();
    (!causes.is_empty()).then(|| causes.join("; "))
}

pub(super) fn describe_peers(peers: &[Peer]) -> Option<String> {
    let mut names: Vec<_> = peers.iter().take(MAX_LISTED_PEER_COUNT).map(Peer::to_string).collect();
    if let count @ 1.. = peers.len() - names.len() {
        names.push(format!("{count} more"));
    }
    let names = Some(names.join(", ")).filter(|names| !names.is_empty())?;
    let remedy = peers.iter().find_map(|it| it.describe_remedy()).map(|it| format!("; {it}"));
    let remedy = remedy.unwrap_or_default();
    Some(format!(
        "the program has {names}, which cannot leave this host; a forced move resets it{remedy}"
    ))
}
