//! Copies a service's keyed parts to the target in rounds, while clients are served.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

use rustc_hash::FxHashSet;

use super::{
    Result,
    copy_estimate::CopyEstimate,
    queue_probe::QueueProbe,
    record::{Kind, RecordWriter},
    relayed_parts::RelayedParts,
    rounds::Rounds,
    source::read_service_state,
};
use crate::Service;

/// One turn of the event loop copies about this much, which bounds the delay that clients see.
pub(crate) const SLICE_BYTES: usize = 128 * 1024;

/// Bounds a slice whose parts are slow to serialize.
const SLICE_DURATION: Duration = Duration::from_micros(300);

/// The same while all output waits for the copy, so that only keepalives need a turn.
const GATED_SLICE_DURATION: Duration = Duration::from_millis(20);

/// A slice takes the parts that are due this soon, which saves wake-ups on both hosts.
const PACING_QUANTUM: Duration = Duration::from_millis(5);

/// The lowest rate of the first round, so that a small state is not held up.
const MIN_BYTES_PER_SECOND: f64 = (4 << 20) as f64;

/// A checkpoint's estimated size. Below the round trip, slow start is cheaper than a warm-up.
const WARM_UP_BYTES_PER_STREAM: usize = 128;
const MAX_WARM_UP_BYTES: usize = 1 << 20;
const MIN_WARM_UP_ROUND_TRIP: Duration = Duration::from_millis(1);

/// The source's progress in copying parts ahead.
///
/// A round copies the parts that were dirty when it began and ends with the target's `Synced`
/// answer, so the pause never waits behind parts that are still in flight.
pub(crate) struct PartCopier {
    /// The keys whose current value the target lacks, oldest first.
    dirty_queue: VecDeque<u64>,
    dirty_keys: FxHashSet<u64>,
    rounds: Rounds,
    /// The rounds of [`Context::copy_part`](crate::Context::copy_part), which come first.
    pub(crate) external_rounds: Rounds,
    /// The start of a slice of `external_rounds`, and `external_part_count` at that time.
    external_slice_start: Option<(Instant, u64)>,
    pub(super) external_part_count: u64,
    /// The receiver's parts from a move, until its first checkpoint.
    pub(super) relayed_parts: Option<RelayedParts>,
    pub(super) estimate: CopyEstimate,
    phase: RoundPhase,
    part_buffer: Vec<u8>,
    rate_limiter: RateLimiter,
    queue_probe: QueueProbe,
    /// Zero once the warm-up has begun.
    warm_up_bytes: usize,
    min_round_trip: Duration,
}

/// Spreads a round over time, so that it fills no queue that clients' traffic shares.
struct RateLimiter {
    /// A part gets the shorter of the two times that these give.
    interval_per_part: Duration,
    bytes_per_second: f64,
    /// When the next part is due. `None` until the round's first part.
    due_time: Option<Instant>,
    /// Whether the current round has had to wait.
    has_delayed: bool,
}

impl RateLimiter {
    fn record_part(&mut self, part_bytes: usize, now: Instant) {
        let interval = Duration::from_secs_f64(part_bytes as f64 / self.bytes_per_second);
        *self.due_time.get_or_insert(now) += interval.min(self.interval_per_part);
    }

    /// Doubles the rate, and returns whether the round that ends was slowed down.
    fn end_round(&mut self) -> bool {
        self.interval_per_part /= 2;
        self.bytes_per_second *= 2.0;
        self.due_time = None;
        mem::take(&mut self.has_delayed)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RoundPhase {
    Copying,
    AwaitingSync { send_time: Instant },
    Synced,
}

impl PartCopier {
    /// The first round takes at most about `duration`, if the network allows. Queues pause the copy
    /// for at most `duration` in total.
    pub(crate) fn new(keys: Vec<u64>, duration: Duration, stream_count: usize) -> Self {
        let mut rounds = Rounds::default();
        rounds.start_round(keys.len() as u64);
        Self {
            rate_limiter: RateLimiter {
                interval_per_part: duration / keys.len().max(1).try_into().unwrap_or(u32::MAX),
                bytes_per_second: MIN_BYTES_PER_SECOND,
                due_time: None,
                has_delayed: false,
            },
            queue_probe: QueueProbe::new(duration),
            warm_up_bytes: (stream_count * WARM_UP_BYTES_PER_STREAM).min(MAX_WARM_UP_BYTES),
            min_round_trip: Duration::MAX,
            dirty_keys: keys.iter().copied().collect(),
            rounds,
            external_rounds: Rounds::default(),
            external_slice_start: None,
            external_part_count: 0,
            relayed_parts: None,
            estimate: CopyEstimate::default(),
            dirty_queue: keys.into(),
            phase: RoundPhase::Copying,
            part_buffer: Vec::new(),
        }
    }

    pub(crate) fn mark_dirty(&mut self, key: u64) {
        if self.dirty_keys.insert(key) {
            self.dirty_queue.push_back(key);
        }
    }

    pub(crate) fn is_dirty(&self, key: u64) -> bool {
        self.dirty_keys.contains(&key)
    }

    /// Returns whether now is the time to freeze: a round has just ended, and another one would
    /// leave about as much to copy.
    pub(crate) fn is_ready(&self) -> bool {
        self.rounds.has_converged() && self.phase == RoundPhase::Synced
    }

    /// Starts one more round behind padding of about the checkpoint's size, unless that is done or
    /// needless. Pacing leaves the TCP windows small, which would cost round trips in the pause.
    pub(crate) fn start_warm_up(&mut self, writer: &mut RecordWriter) -> bool {
        let padding_bytes = mem::take(&mut self.warm_up_bytes);
        let is_needed = padding_bytes > 0 && self.min_round_trip >= MIN_WARM_UP_ROUND_TRIP;
        if is_needed {
            writer.push(Kind::Padding, 0, &vec![0; padding_bytes]);
            self.start_round();
        }
        is_needed
    }

    /// Returns when [`copy_slice`](Self::copy_slice) will next write a record.
    pub(crate) fn next_slice_time(&self, now: Instant) -> Option<Instant> {
        match self.phase {
            RoundPhase::Copying if self.rounds.is_round_complete() => {
                (!self.queue_probe.is_unanswered()).then_some(now)
            }
            RoundPhase::Copying => Some(self.rate_limiter.due_time.unwrap_or(now))
                .max(self.queue_probe.get_pause_end_time(now)),
            RoundPhase::AwaitingSync { .. } => None,
            RoundPhase::Synced => (!self.dirty_queue.is_empty()).then_some(now),
        }
    }

    pub(crate) fn copy_slice(
        &mut self,
        service: &mut impl Service,
        writer: &mut RecordWriter,
        read_clock: impl Fn() -> Instant,
    ) -> Result {
        let now = read_clock();
        if self.next_slice_time(now).is_none_or(|time| time > now) {
            return Ok(());
        }
        if self.phase == RoundPhase::Synced {
            self.start_round();
        }
        let mut has_copied = false;
        while !self.rounds.is_round_complete() {
            let is_early = self.rate_limiter.due_time > Some(now + PACING_QUANTUM);
            self.rate_limiter.has_delayed |= is_early;
            if is_early
                || writer.backlog_bytes() >= SLICE_BYTES
                || read_clock() - now > SLICE_DURATION
            {
                break;
            }
            has_copied |= self.copy_next_part(service, writer)?;
            self.rate_limiter.record_part(self.part_buffer.len(), now);
            self.rounds.record_part();
        }
        if has_copied {
            self.estimate.record_slice(read_clock() - now);
        }
        if !self.rounds.is_round_complete() {
            self.queue_probe.send_if_due(writer, now);
        } else if !self.queue_probe.is_unanswered() {
            self.estimate.end_round();
            writer.push(Kind::Sync, 0, &[]);
            self.phase = RoundPhase::AwaitingSync { send_time: now };
        }
        Ok(())
    }

    /// Copies a slice of the first round without pacing or `Sync`, for which held output would wait
    /// too. Returns whether that round is complete.
    pub(super) fn copy_gated_slice(
        &mut self,
        service: &mut impl Service,
        writer: &mut RecordWriter,
        read_clock: impl Fn() -> Instant,
    ) -> Result<bool> {
        let deadline = read_clock() + GATED_SLICE_DURATION;
        while !self.rounds.is_round_complete() {
            if writer.backlog_bytes() >= SLICE_BYTES || read_clock() > deadline {
                return Ok(false);
            }
            self.copy_next_part(service, writer)?;
            self.rounds.record_part();
        }
        Ok(true)
    }

    /// Writes a part that the service has serialized on its own.
    pub(crate) fn copy_external_part(
        &mut self,
        key: u64,
        part: Option<&[u8]>,
        writer: &mut RecordWriter,
    ) {
        self.external_rounds.record_part();
        self.external_part_count += 1;
        push_part(writer, key, part, &mut self.relayed_parts);
    }

    pub(crate) fn start_external_slice(&mut self, now: Instant) {
        self.external_slice_start = Some((now, self.external_part_count));
    }

    /// Returns whether further slices would not shorten the pause.
    pub(crate) fn end_external_slice(&mut self, dirty_count: u64, now: Instant) -> bool {
        if let Some((start_time, part_count)) = self.external_slice_start.take()
            && part_count < self.external_part_count
        {
            self.estimate.record_slice(now - start_time);
        }
        if self.external_rounds.record_slice(dirty_count) {
            self.estimate.end_round();
        }
        self.external_rounds.has_converged()
    }

    /// Removes the relayed parts that the service no longer has. Call it once every part is copied.
    pub(super) fn remove_unused_relayed_parts(&mut self, writer: &mut RecordWriter) {
        let keys =
            self.relayed_parts.take().into_iter().flat_map(RelayedParts::into_uncompared_keys);
        keys.for_each(|key| writer.push(Kind::PartRemoved, key, &[]));
    }

    pub(crate) fn handle_synced(&mut self, now: Instant) {
        if self.queue_probe.is_unanswered() {
            // The schedule shifts, so that the copy does not catch up in a burst.
            let pause_duration = self.queue_probe.handle_answer(now);
            self.rate_limiter.due_time = self.rate_limiter.due_time.map(|it| it + pause_duration);
            return;
        }
        let RoundPhase::AwaitingSync { send_time } = self.phase else { return };
        self.min_round_trip = self.min_round_trip.min(now - send_time);
        self.phase = RoundPhase::Synced;
        self.rounds.end_round(self.dirty_queue.len() as u64, self.rate_limiter.end_round());
    }

    /// Copies the oldest dirty part, and returns `false` if there is none.
    pub(crate) fn copy_next_part(
        &mut self,
        service: &mut impl Service,
        writer: &mut RecordWriter,
    ) -> Result<bool> {
        let Some(key) = self.dirty_queue.pop_front() else { return Ok(false) };
        self.dirty_keys.remove(&key);
        self.part_buffer.clear();
        let exists = read_service_state(|| service.snapshot_part(key, &mut self.part_buffer))?;
        push_part(writer, key, exists.then_some(&self.part_buffer), &mut self.relayed_parts);
        Ok(true)
    }

    pub(crate) fn start_round(&mut self) {
        self.rounds.start_round(self.dirty_queue.len() as u64);
        self.phase = RoundPhase::Copying;
    }
}

/// Writes `part`, unless it is among `relayed_parts`.
fn push_part(
    writer: &mut RecordWriter,
    key: u64,
    part: Option<&[u8]>,
    relayed_parts: &mut Option<RelayedParts>,
) {
    if relayed_parts.as_mut().is_some_and(|parts| parts.compare_part(key, part)) {
        return;
    }
    match part {
        Some(payload) => writer.push(Kind::Part, key, payload),
        None => writer.push(Kind::PartRemoved, key, &[]),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::{Result, transfer::record::RecordReader};

    const PART_BYTES: usize = SLICE_BYTES / 3;

    #[derive(Default)]
    struct Store(BTreeMap<u64, u8>);

    impl Service for Store {
        fn snapshot(&mut self) -> Result<Vec<u8>> {
            Ok(Vec::new())
        }

        fn restore(&mut self, _: &[u8]) -> Result {
            Ok(())
        }

        fn snapshot_part(&mut self, key: u64, output: &mut Vec<u8>) -> Result<bool> {
            Ok(self.0.get(&key).map(|&value| output.resize(PART_BYTES, value)).is_some())
        }
    }

    struct Fixture {
        source: Store,
        target: Store,
        copier: PartCopier,
        writer: RecordWriter,
    }

    impl Fixture {
        fn new(duration: Duration) -> Self {
            Self {
                source: Store((0..10).map(|key| (key, 0)).collect()),
                target: Store::default(),
                copier: PartCopier::new((0..10).collect(), duration, 0),
                writer: RecordWriter::default(),
            }
        }

        fn write_part(&mut self, key: u64, value: Option<u8>) {
            self.source.0.remove(&key);
            self.source.0.extend(value.map(|value| (key, value)));
            self.copier.mark_dirty(key);
        }

        fn run_slice(&mut self) {
            self.copier.copy_slice(&mut self.source, &mut self.writer, Instant::now).unwrap();
            assert!(self.writer.backlog_bytes() < SLICE_BYTES + 2 * PART_BYTES);
            self.deliver_records();
        }

        fn deliver_records(&mut self) {
            let writer = std::mem::take(&mut self.writer);
            let (mut reader, mut input) = (RecordReader::default(), writer.peek_output());
            while let Some(record) = reader.read_record(&mut input).unwrap() {
                match record.kind {
                    Kind::Part => drop(self.target.0.insert(record.key, record.payload[0])),
                    Kind::PartRemoved => drop(self.target.0.remove(&record.key)),
                    _ => self.copier.handle_synced(Instant::now()),
                }
            }
        }
    }

    #[test]
    fn converges_although_every_part_stays_dirty() {
        let mut fixture = Fixture::new(Duration::ZERO);
        let has_converged = (0..100).any(|value| {
            (0..10).for_each(|key| fixture.write_part(key, Some(value)));
            fixture.run_slice();
            fixture.copier.is_ready()
        });
        assert!(has_converged);
    }

    #[test]
    fn pacing_slows_the_first_round_to_the_minimum_rate() {
        let (mut fixture, start_time) = (Fixture::new(Duration::MAX), Instant::now());
        while !fixture.copier.is_ready() {
            fixture.run_slice();
        }
        let expected = Duration::from_secs_f64(9.0 * PART_BYTES as f64 / MIN_BYTES_PER_SECOND);
        assert!(start_time.elapsed() >= expected - PACING_QUANTUM);
    }

    /// Copies 100 parts, paced over 1 s, on a path that carries `bytes_per_ms`. Returns the longest
    /// time that a record was queued, and the duration of the copy, both in milliseconds.
    fn simulate_bottleneck(bytes_per_ms: usize) -> (usize, usize) {
        let mut source = Store((0..100).map(|key| (key, 0)).collect());
        let mut copier = PartCopier::new((0..100).collect(), Duration::from_secs(1), 0);
        let (start_time, mut queued_bytes, mut answer_ms) = (Instant::now(), 0_usize, None);
        let mut max_delay_ms = 0;
        let duration_ms = (0..5000).find(|&elapsed_ms| {
            let now = start_time + Duration::from_millis(elapsed_ms as u64);
            if answer_ms.take_if(|time_ms| *time_ms <= elapsed_ms).is_some() {
                copier.handle_synced(now);
            }
            let mut writer = RecordWriter::default();
            copier.copy_slice(&mut source, &mut writer, || now).unwrap();
            queued_bytes = queued_bytes.saturating_sub(bytes_per_ms) + writer.backlog_bytes();
            max_delay_ms = max_delay_ms.max(queued_bytes / bytes_per_ms);
            let (mut reader, mut input) = (RecordReader::default(), writer.peek_output());
            while let Some(record) = reader.read_record(&mut input).unwrap() {
                if record.kind == Kind::Sync {
                    assert_eq!(answer_ms.replace(elapsed_ms + queued_bytes / bytes_per_ms), None);
                }
            }
            copier.is_ready()
        });
        (max_delay_ms, duration_ms.expect("the copy did not finish within 5 s"))
    }

    #[test]
    fn copy_pauses_while_a_queue_builds() {
        let (max_delay_ms, duration_ms) = simulate_bottleneck(3000);
        assert!(max_delay_ms < 60 && duration_ms < 1800, "{max_delay_ms} ms, {duration_ms} ms");
        assert!(simulate_bottleneck(100_000).1 <= 1000);
    }

    proptest! {
        #[test]
        fn target_equals_source_after_the_final_copy(
            turns in vec(vec((0..15_u64, any::<Option<u8>>()), 0..4), 0..20),
        ) {
            let mut fixture = Fixture::new(Duration::ZERO);
            for writes in turns {
                fixture.run_slice();
                writes.into_iter().for_each(|(key, value)| fixture.write_part(key, value));
            }
            let Fixture { copier, source, writer, .. } = &mut fixture;
            while copier.copy_next_part(source, writer).unwrap() {}
            fixture.deliver_records();
            prop_assert_eq!(fixture.target.0, fixture.source.0);
        }
    }
}
