//! Spaces the turns of an event loop while its thread competes for a CPU, or on request.
//!
//! A loop that sleeps on a timer handles several messages per turn, and its senders neither pay for
//! waking it nor lose their CPU to it. See `journal/batching-under-load.md`.

use std::{
    fs::File,
    os::{fd::BorrowedFd, unix::fs::FileExt},
    thread,
    time::{Duration, Instant},
};

use crate::syscalls::wait_for_input;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The turn interval rises from zero to `BASE_INTERVAL` as the mean wait for a CPU crosses this range.
const MIN_WAIT_NS: f64 = 30_000.0;
const MAX_WAIT_NS: f64 = 55_000.0;
/// A higher maximum is approached with the square root of the wait, so only a loop that already
/// waits long for each turn uses it. See `journal/instance-cost.md`.
const BASE_INTERVAL: Duration = Duration::from_millis(3);
/// A longer run counts as several timeslices, so that rare preemptions do not look like contention.
const MAX_TIMESLICE_NS: u64 = 500_000;
/// The weight of a new sample in the moving average of the wait.
const SAMPLE_WEIGHT: f64 = 0.2;
/// With fewer events per interval, most sleeps would end without one.
const MIN_EVENTS_PER_INTERVAL: f64 = 0.5;

/// Paces the event loop of the thread that created it.
pub struct Pacer {
    /// `None` if pacing is off, or the kernel has no scheduler statistics.
    statistics_file: Option<File>,
    last_statistics: SchedulerStatistics,
    sample_start: Instant,
    event_count: usize,
    /// Turns without an event, which timers caused.
    timer_turn_count: usize,
    /// Both of these, in the last sample.
    wakeups_per_s: f64,
    requested_interval: Duration,
    estimator: IntervalEstimator,
    /// What the wait for a CPU calls for.
    interval: Duration,
    has_free_cpu: Option<bool>,
    suspension_end: Instant,
}

/// Totals since the start of a thread.
#[derive(Debug, Default, Clone, Copy)]
struct SchedulerStatistics {
    run_ns: u64,
    wait_ns: u64,
    timeslice_count: u64,
}

struct IntervalEstimator {
    max_interval: Duration,
    mean_wait_ns: f64,
}

impl Pacer {
    /// Returns a pacer that delays an event by at most `max_interval`.
    pub fn new(max_interval: Duration) -> Self {
        let file = File::open("/proc/thread-self/schedstat").ok();
        Self {
            statistics_file: file.filter(|_| !max_interval.is_zero()),
            last_statistics: SchedulerStatistics::default(),
            sample_start: Instant::now(),
            event_count: 0,
            timer_turn_count: 0,
            wakeups_per_s: 0.0,
            requested_interval: Duration::ZERO,
            estimator: IntervalEstimator { max_interval, mean_wait_ns: 0.0 },
            interval: Duration::ZERO,
            has_free_cpu: None,
            suspension_end: Instant::now(),
        }
    }

    /// Counts the events of the turn that began at `turn_start`.
    #[inline]
    pub fn record_turn(&mut self, turn_start: Instant, event_count: usize) {
        self.event_count += event_count;
        self.timer_turn_count += usize::from(event_count == 0);
        if turn_start >= self.sample_start + SAMPLE_INTERVAL {
            self.take_sample(turn_start);
        }
    }

    /// Paces the loop by `interval` even with a free CPU, within the maximum and if it is busy enough.
    #[inline]
    pub fn request_interval(&mut self, interval: Duration) {
        self.requested_interval = interval.min(self.estimator.max_interval);
    }

    /// Returns whether the thread has recently had to wait for a CPU.
    pub fn is_contended(&self) -> bool {
        !self.interval.is_zero()
    }

    /// Returns whether the thread gets a CPU at once, or `None` if the last sample did not measure
    /// that: the loop had too few events, pacing is off, or the kernel has no statistics.
    pub fn has_free_cpu(&self) -> Option<bool> {
        self.has_free_cpu
    }

    /// Ends pacing for one interval, in which a peer's answer is expected.
    #[inline]
    pub fn suspend(&mut self, now: Instant) {
        self.suspension_end = now + self.estimator.max_interval;
    }

    /// Sleeps until the next turn is due. Call it only when no work remains from this turn.
    #[inline]
    pub fn wait_for_next_turn(&self, turn_start: Instant) {
        if self.is_pacing(turn_start) {
            let end_time = turn_start + self.get_interval();
            thread::sleep(end_time.saturating_duration_since(Instant::now()));
        }
    }

    /// Like [`Self::wait_for_next_turn`], for a loop whose replies come from `descriptor`. Input on
    /// it ends the wait, so that a request and its reply wait for one interval together.
    ///
    /// Only a requested interval applies: the loop's own peer may be what competes for its CPU.
    #[inline]
    pub fn wait_for_next_turn_or_input(&self, turn_start: Instant, descriptor: BorrowedFd) {
        let interval = self.get_requested_interval();
        if !interval.is_zero() && turn_start >= self.suspension_end {
            let timeout = (turn_start + interval).saturating_duration_since(Instant::now());
            wait_for_input(descriptor, timeout);
        }
    }

    fn is_pacing(&self, now: Instant) -> bool {
        !self.get_interval().is_zero() && now >= self.suspension_end
    }

    fn get_interval(&self) -> Duration {
        self.interval.max(self.get_requested_interval())
    }

    fn get_requested_interval(&self) -> Duration {
        match can_fill_interval(self.wakeups_per_s, self.requested_interval) {
            true => self.requested_interval,
            false => Duration::ZERO,
        }
    }

    fn take_sample(&mut self, now: Instant) {
        let elapsed_s = (now - self.sample_start).as_secs_f64();
        let events_per_s = self.event_count as f64 / elapsed_s;
        self.wakeups_per_s =
            events_per_s + std::mem::take(&mut self.timer_turn_count) as f64 / elapsed_s;
        (self.sample_start, self.event_count, self.interval) = (now, 0, Duration::ZERO);
        self.has_free_cpu = None;
        if can_fill_interval(events_per_s, self.estimator.max_interval)
            && let Some(statistics) = self.statistics_file.as_ref().and_then(read_statistics)
        {
            let last = std::mem::replace(&mut self.last_statistics, statistics);
            let timeslice_count = (statistics.timeslice_count.saturating_sub(last.timeslice_count))
                .max(statistics.run_ns.saturating_sub(last.run_ns) / MAX_TIMESLICE_NS);
            let wait_ns = statistics.wait_ns.saturating_sub(last.wait_ns) / timeslice_count.max(1);
            self.interval = self.estimator.update_interval(wait_ns as f64, events_per_s);
            self.has_free_cpu = Some(self.estimator.mean_wait_ns <= MIN_WAIT_NS);
        }
    }
}

impl IntervalEstimator {
    fn update_interval(&mut self, wait_ns: f64, events_per_s: f64) -> Duration {
        // The limit keeps one long wait from pacing the loop for seconds.
        self.mean_wait_ns += SAMPLE_WEIGHT * (wait_ns.min(3.0 * MAX_WAIT_NS) - self.mean_wait_ns);
        let share = (self.mean_wait_ns - MIN_WAIT_NS) / (MAX_WAIT_NS - MIN_WAIT_NS);
        let factor = share.clamp(0.0, 1.0) * (self.mean_wait_ns / MAX_WAIT_NS).max(1.0).sqrt();
        let interval = self.max_interval.min(BASE_INTERVAL).mul_f64(factor).min(self.max_interval);
        if can_fill_interval(events_per_s, interval) { interval } else { Duration::ZERO }
    }
}

fn can_fill_interval(events_per_s: f64, interval: Duration) -> bool {
    events_per_s * interval.as_secs_f64() >= MIN_EVENTS_PER_INTERVAL
}

fn read_statistics(file: &File) -> Option<SchedulerStatistics> {
    let mut buffer = [0; 64];
    let text_len = file.read_at(&mut buffer, 0).ok()?;
    let mut fields = str::from_utf8(&buffer[..text_len]).ok()?.split_ascii_whitespace();
    let mut parse_field = || fields.next()?.parse().ok();
    Some(SchedulerStatistics {
        run_ns: parse_field()?,
        wait_ns: parse_field()?,
        timeslice_count: parse_field()?,
    })
}

#[cfg(test)]
mod tests {
    use std::{
        io::Write,
        os::{fd::AsFd, unix::net::UnixStream},
    };

    use super::*;

    const MAX_INTERVAL: Duration = Duration::from_millis(2);

    fn estimate_interval(waits_ns: &[f64], events_per_s: f64) -> Duration {
        let mut estimator = IntervalEstimator { max_interval: MAX_INTERVAL, mean_wait_ns: 0.0 };
        let update = |_, &wait_ns| estimator.update_interval(wait_ns, events_per_s);
        waits_ns.iter().fold(Duration::ZERO, update)
    }

    #[test]
    fn pacing_needs_both_contention_and_events() {
        assert_eq!(estimate_interval(&[1e6; 5], 5000.0), MAX_INTERVAL);
        assert_eq!(estimate_interval(&[1e6; 5], 100.0), Duration::ZERO);
        assert_eq!(estimate_interval(&[5e3; 50], 1e6), Duration::ZERO);
    }

    #[test]
    fn only_long_waits_raise_the_interval_above_its_base() {
        let max_interval = Duration::from_millis(5);
        for (wait_ns, expected) in [(MAX_WAIT_NS, BASE_INTERVAL), (1e6, max_interval)] {
            let mut estimator = IntervalEstimator { max_interval, mean_wait_ns: wait_ns };
            assert_eq!(estimator.update_interval(wait_ns, 5000.0), expected);
        }
    }

    #[test]
    fn pacing_ends_within_a_second_of_the_contention() {
        let waits_ns = [[1e9; 10], [0.0; 10]].concat();
        assert_eq!(estimate_interval(&waits_ns, 5000.0), Duration::ZERO);
    }

    #[test]
    fn suspension_lasts_one_interval() {
        let (mut pacer, now) = (Pacer::new(MAX_INTERVAL), Instant::now());
        pacer.interval = MAX_INTERVAL;
        pacer.suspend(now);
        assert!(!pacer.is_pacing(now + MAX_INTERVAL / 2));
        assert!(pacer.is_pacing(now + MAX_INTERVAL));
    }

    #[test]
    fn requested_interval_needs_wakeups_and_respects_the_maximum() {
        for (turn_count, expected) in [(10, Duration::ZERO), (100, MAX_INTERVAL)] {
            let mut pacer = Pacer::new(MAX_INTERVAL);
            let start_time = pacer.sample_start;
            pacer.request_interval(10 * MAX_INTERVAL);
            (0..turn_count).for_each(|_| pacer.record_turn(start_time, 0));
            pacer.record_turn(start_time + SAMPLE_INTERVAL, 0);
            assert_eq!(pacer.get_interval(), expected);
        }
    }

    #[test]
    fn wait_for_input_lasts_only_for_a_requested_interval_without_input() {
        // A wait for this interval would exceed the timeout of the test.
        let endless_interval = Duration::from_secs(1_000_000);
        let (socket, mut peer) = UnixStream::pair().unwrap();
        let (mut pacer, turn_start) = (Pacer::new(endless_interval), Instant::now());
        (pacer.interval, pacer.wakeups_per_s) = (endless_interval, 1e6);
        pacer.wait_for_next_turn_or_input(turn_start, socket.as_fd());

        pacer.request_interval(10 * MAX_INTERVAL);
        pacer.wait_for_next_turn_or_input(turn_start, socket.as_fd());
        assert!(turn_start.elapsed() >= 10 * MAX_INTERVAL);

        pacer.request_interval(endless_interval);
        peer.write_all(b"reply").unwrap();
        pacer.wait_for_next_turn_or_input(turn_start, socket.as_fd());
    }

    #[test]
    fn free_cpu_is_unknown_without_events_or_statistics() {
        for (max_interval, event_count, is_known) in
            [(MAX_INTERVAL, 1000, true), (MAX_INTERVAL, 1, false), (Duration::ZERO, 1000, false)]
        {
            let mut pacer = Pacer::new(max_interval);
            pacer.record_turn(pacer.sample_start + SAMPLE_INTERVAL, event_count);
            assert_eq!(pacer.has_free_cpu().is_some(), is_known);
        }
    }

    #[test]
    fn statistics_count_each_wakeup() {
        let file = Pacer::new(MAX_INTERVAL).statistics_file.unwrap();
        let initial_count = read_statistics(&file).unwrap().timeslice_count;
        (0..10).for_each(|_| thread::sleep(MAX_INTERVAL));
        assert!(read_statistics(&file).unwrap().timeslice_count > initial_count);
        assert!(Pacer::new(Duration::ZERO).statistics_file.is_none());
    }
}
