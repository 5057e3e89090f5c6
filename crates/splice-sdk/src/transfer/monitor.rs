//! Decides when a holder gives up on its replica.

use std::time::{Duration, Instant};

use super::{Result, TransferError, delay::PeakDelay, detector::FailureDetector};
use crate::{Context, instance::Driver};

/// Added to the timeout while no checkpoint is unacknowledged, so that no client waits.
const IDLE_MARGIN: Duration = Duration::from_secs(3);
/// Added to the timeout of the first checkpoint, which queues behind the parts.
const FIRST_CHECKPOINT_MARGIN: Duration = Duration::from_secs(1);
/// The timeout grows by 1 ms for this many unacknowledged bytes. The replica answers no probe while
/// it verifies and stores a record.
const STORED_BYTES_PER_MS: u64 = 100_000;
/// Added to the timeout while the replica answers probes. It allows three retransmissions of one
/// segment at an RTO of 200 ms.
const RETRANSMISSION_MARGIN: Duration = Duration::from_millis(1_500);
/// The pause after each probe of an unverified path grows by this much.
const VERIFICATION_BACKOFF: Duration = Duration::from_millis(10);
/// These take 3 s.
const MAX_VERIFICATION_PROBES: u32 = 24;

pub(crate) struct ReplicaMonitor {
    detector: FailureDetector,
    path_state: PathState,
    /// The replica has acknowledged a checkpoint.
    has_committed: bool,
    /// All output waits for the first checkpoint, as after a move.
    is_gated: bool,
    /// The size of the unacknowledged checkpoints. None of them is empty.
    unacknowledged_bytes: u64,
    /// How long the replica has answered probes while its connection made no progress.
    stall_duration: Duration,
}

/// A replica that probes cannot reach would depose an idle holder, so it must not be in sync.
#[derive(PartialEq, Eq)]
enum PathState {
    /// The replica may not have its `ProbePath` yet.
    Unopened,
    Verifying {
        probe_count: u32,
        next_probe_time: Instant,
    },
    Verified,
}

impl ReplicaMonitor {
    pub(super) fn new(is_gated: bool, now: Instant) -> Self {
        Self {
            detector: FailureDetector::new(if is_gated { now } else { now + IDLE_MARGIN }),
            is_gated,
            path_state: PathState::Unopened,
            has_committed: false,
            unacknowledged_bytes: 0,
            stall_duration: Duration::ZERO,
        }
    }

    pub(crate) fn is_in_sync(&self) -> bool {
        self.has_committed && self.path_state == PathState::Verified
    }

    pub(crate) fn is_probing(&self) -> bool {
        !self.detector.delay().is_zero()
    }

    pub(crate) fn is_silent(&self) -> bool {
        self.detector.is_expired()
    }

    /// Returns when a replica that is silent will have been so for `duration`.
    pub(crate) fn get_silence_end_time(&self, duration: Duration) -> Option<Instant> {
        self.is_silent().then(|| self.detector.get_silence_end_time(duration))
    }

    /// Returns why the replica must be dropped, if it must. It may still recover.
    pub(crate) fn describe_failure(&self, context: &Context) -> Option<String> {
        if self.is_silent() {
            return Some(format!("the replica was silent for {:.0?}", self.detector.delay()));
        }
        let (duration, timeout) =
            (self.stall_duration, context.peak_delay.get_timeout(context.now));
        (duration >= timeout + RETRANSMISSION_MARGIN)
            .then(|| format!("the replica answered only probes for {duration:.1?}"))
    }

    pub(super) fn next_deadline(&self, context: &Context) -> Instant {
        let deadline = self.detector.next_deadline(context.peak_delay.get_timeout(context.now));
        match self.path_state {
            PathState::Verifying { next_probe_time, .. } => deadline.min(next_probe_time),
            _ => deadline,
        }
    }

    pub(super) fn handle_checkpoint(&mut self, unacknowledged_bytes: u64, now: Instant) {
        if std::mem::replace(&mut self.unacknowledged_bytes, unacknowledged_bytes) == 0 {
            self.record_progress(now);
        }
    }

    /// Handles a record from the replica, after which `unacknowledged_bytes` remain.
    pub(super) fn handle_record(
        &mut self,
        has_committed: bool,
        unacknowledged_bytes: u64,
        peak_delay: &mut PeakDelay,
        now: Instant,
    ) {
        peak_delay.record_delay(self.detector.delay(), now);
        self.has_committed |= has_committed;
        self.unacknowledged_bytes = unacknowledged_bytes;
        self.record_progress(now);
        if self.path_state == PathState::Unopened {
            self.path_state = PathState::Verifying { probe_count: 0, next_probe_time: now };
        }
    }

    /// Handles the answer to a probe, and sends the probe that is due.
    pub(crate) fn exchange_probes(
        &mut self,
        context: &mut Context,
        driver: &mut impl Driver,
    ) -> Result {
        let (now, timeout) = (context.now, context.peak_delay.get_timeout(context.now));
        if let Some(answer_time) = driver.take_probe_answer() {
            self.path_state = PathState::Verified;
            if self.is_probing() {
                context.peak_delay.record_delay(self.detector.delay(), now);
                if self.unacknowledged_bytes > 0 || context.replica_writer.backlog_bytes() > 0 {
                    self.stall_duration += self.get_margin() + self.detector.delay();
                }
                self.detector = FailureDetector::new(answer_time + self.get_margin());
            }
        }
        if self.detector.poll_probe(now, timeout) {
            driver.send_probe();
        }
        if let PathState::Verifying { probe_count, next_probe_time } = &mut self.path_state
            && *next_probe_time <= now
        {
            if *probe_count == MAX_VERIFICATION_PROBES {
                return Err(TransferError::NoProbeAnswer);
            }
            *probe_count += 1;
            *next_probe_time = now + *probe_count * VERIFICATION_BACKOFF;
            driver.send_probe();
        }
        Ok(())
    }

    fn record_progress(&mut self, now: Instant) {
        self.detector = FailureDetector::new(now + self.get_margin());
        self.stall_duration = Duration::ZERO;
    }

    fn get_margin(&self) -> Duration {
        let storage_duration =
            Duration::from_millis(self.unacknowledged_bytes / STORED_BYTES_PER_MS);
        match (self.unacknowledged_bytes, self.has_committed) {
            (_, false) if self.is_gated => storage_duration,
            (0, _) => IDLE_MARGIN,
            (_, false) => FIRST_CHECKPOINT_MARGIN + storage_duration,
            (_, true) => storage_duration,
        }
    }
}

#[test]
fn first_probe_waits_for_the_storage_of_unacknowledged_bytes() {
    let (now, mut peak_delay) = (Instant::now(), PeakDelay::default());
    let get_margin_ms =
        |it: &ReplicaMonitor| (it.detector.next_deadline(Duration::ZERO) - now).as_millis();
    let mut monitor = ReplicaMonitor::new(false, now);
    monitor.handle_checkpoint(250_000_000, now);
    assert_eq!(get_margin_ms(&monitor), 3_500);
    for (unacknowledged_bytes, expected_ms) in [(250_000_000, 2_500), (4_096, 0), (0, 3_000)] {
        monitor.handle_record(true, unacknowledged_bytes, &mut peak_delay, now);
        assert_eq!(get_margin_ms(&monitor), expected_ms);
    }
    // Further checkpoints do not postpone the deadline of an unacknowledged one.
    for unacknowledged_bytes in [50_000_000, 100_000_000] {
        monitor.handle_checkpoint(unacknowledged_bytes, now);
        assert_eq!(get_margin_ms(&monitor), 500);
    }
}
