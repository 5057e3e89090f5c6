//! Counts what the core and the drivers observe, and logs closed connections.

mod events;

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use splice_api::Scheme;
use splice_gateway_core::{CloseReason, CloseRecord, LinkFailure, Observation};
use splice_proto::outbound::LegEnd;
use tokio::{sync::mpsc, time::sleep};

use self::events::PendingEvents;
use crate::metrics::Metrics;

const RATE_WINDOW: Duration = Duration::from_secs(1);
/// Resets that may wait for their log line, at about 250 bytes each.
const MAX_QUEUED_RESET_COUNT: usize = 1 << 17;
/// Their lines are written in batches that fit in the log's own queue.
const RESET_BATCH_COUNT: usize = 256;
const RESET_BATCH_INTERVAL: Duration = Duration::from_millis(10);

/// The metrics and the close log of one process.
pub(crate) struct Recorder {
    pub(crate) metrics: Metrics,
    pub(crate) events: PendingEvents,
    lines_per_window: u32,
    /// Start and line count of each reason's window. A flood of one reason hides no other.
    windows: Mutex<FxHashMap<&'static str, (Instant, u32)>>,
    resets: mpsc::Sender<CloseRecord>,
}

/// Logs every client that the cluster has reset. A takeover resets thousands at once, so a worker
/// only queues them.
pub(crate) struct ResetLog(mpsc::Receiver<CloseRecord>);

impl Recorder {
    pub(crate) fn new(metrics: Metrics, lines_per_window: u32) -> (Self, ResetLog) {
        // Prometheus sees no increase in a series whose first sample already counts the event.
        for reason in CloseReason::iter_all() {
            drop(metrics.closes.get_or_create(&[("reason", reason.as_str())]));
        }
        for failure in LinkFailure::ALL {
            drop(metrics.link_failures.get_or_create(&[("reason", failure.as_str())]));
        }
        let (resets, receiver) = mpsc::channel(MAX_QUEUED_RESET_COUNT);
        let (events, windows) = Default::default();
        (Self { metrics, events, lines_per_window, windows, resets }, ResetLog(receiver))
    }

    pub(crate) fn record_observation(&self, observation: Observation) {
        let Metrics { opens, link_failures, moves, stall_seconds, .. } = &self.metrics;
        match observation {
            Observation::ClientOpened(scheme) => {
                opens.get_or_create(&[("protocol", scheme.as_str())]).inc();
            }
            Observation::ClientClosed(record) => self.record_close(*record),
            Observation::LinkFailed(failure) => {
                link_failures.get_or_create(&[("reason", failure.as_str())]).inc();
            }
            Observation::Moved => _ = moves.inc(),
            Observation::Stalled(stall) => {
                stall_seconds.observe(stall.duration.as_secs_f64());
                self.events.record_stall(&stall);
            }
        }
    }

    pub(crate) fn record_close(&self, record: CloseRecord) {
        let reason = record.reason.as_str();
        self.metrics.closes.get_or_create(&[("reason", reason)]).inc();
        self.events.record_close(&record);
        if self.admit_line(reason, Instant::now()) {
            write_line(&record);
        } else if !record.reason.is_caused_by_cluster() || self.resets.try_send(record).is_err() {
            self.metrics.suppressed_close_logs.inc();
        }
    }

    /// Returns whether the close of an outbound connection may be logged, and counts it otherwise.
    pub(crate) fn admit_outbound_line(&self, end: LegEnd) -> bool {
        let is_caused_by_cluster = matches!(end, LegEnd::Fenced | LegEnd::InstanceLost);
        let window = if end == LegEnd::Finished { "outbound" } else { end.as_str() };
        let is_admitted = is_caused_by_cluster || self.admit_line(window, Instant::now());
        self.metrics.suppressed_close_logs.inc_by((!is_admitted).into());
        is_admitted
    }

    fn admit_line(&self, reason: &'static str, now: Instant) -> bool {
        let mut windows = self.windows.lock();
        let (start, line_count) = windows.entry(reason).or_insert((now, 0));
        if now >= *start + RATE_WINDOW {
            (*start, *line_count) = (now, 0);
        }
        *line_count += 1;
        *line_count <= self.lines_per_window
    }
}

impl ResetLog {
    /// Writes the lines as they are queued.
    pub(crate) async fn write_lines(&mut self) {
        let mut records = Vec::new();
        while self.0.recv_many(&mut records, RESET_BATCH_COUNT).await > 0 {
            records.drain(..).for_each(|record| write_line(&record));
            sleep(RESET_BATCH_INTERVAL).await;
        }
    }

    /// Writes the lines that are queued now.
    pub(crate) async fn flush(mut self) {
        self.0.close();
        self.write_lines().await;
    }
}

fn write_line(record: &CloseRecord) {
    tracing::info!(
        reason = record.reason.as_str(),
        client_address = %record.client_address,
        service = record.service.as_ref().map(|service| service.name.as_str()),
        protocol = record.scheme.map(Scheme::as_str),
        stream = record.service_stream_id,
        bytes_from_client = record.offsets.map(|offsets| offsets.sent),
        bytes_from_service = record.offsets.map(|offsets| offsets.received),
        duration_ms = record.duration.map(|duration| duration.as_millis() as u64),
        epoch = record.backend.epoch.map(|epoch| epoch.0),
        move_id = record.backend.move_id.map(|id| id.0),
        since_move_ms = record.backend.time_since_move.map(|time| time.as_millis() as u64),
        detail = record.detail,
        "connection closed",
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reason_has_its_own_rate_limit() {
        let ((recorder, _), now) = (Recorder::new(Metrics::default(), 2), Instant::now());
        assert_eq!((0..10).filter(|_| recorder.admit_line("finished", now)).count(), 2);
        assert!(recorder.admit_line("takeover", now));
        assert!(recorder.admit_line("finished", now + RATE_WINDOW));
    }
}
