//! Keyed one-shot timers.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use rustc_hash::FxHashMap;
use splice_proto::change_map::ChangeMap;

/// Longer delays are shortened to this, so that deadline arithmetic cannot overflow.
pub(crate) const MAX_DELAY: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// Timer keys with their remaining delays, in expiry order. Hosts share no clock, so a checkpoint
/// carries no deadlines.
pub(crate) type TimerSnapshot = Vec<(u64, Duration)>;

#[derive(Default)]
pub(crate) struct Timers {
    deadlines: ChangeMap<u64, Instant>,
    queue: BTreeSet<(Instant, u64)>,
}

impl Timers {
    pub(crate) fn set(&mut self, key: u64, now: Instant, delay: Duration) {
        let deadline = now + delay.min(MAX_DELAY);
        if let Some(previous_deadline) = self.deadlines.insert(key, deadline) {
            self.queue.remove(&(previous_deadline, key));
        }
        self.queue.insert((deadline, key));
    }

    /// Sets the timers that [`Self::take_changes`] has returned, in their order.
    pub(crate) fn apply_changes(&mut self, timers: &[(u64, Duration)], now: Instant) {
        for (deadline, key) in compute_deadlines(timers, now) {
            self.set(key, deadline, Duration::ZERO);
        }
    }

    pub(crate) fn cancel(&mut self, key: u64) {
        if let Some(deadline) = self.deadlines.remove(&key) {
            self.queue.remove(&(deadline, key));
        }
    }

    pub(crate) fn next_deadline(&self) -> Option<Instant> {
        self.queue.first().map(|&(deadline, _)| deadline)
    }

    /// Removes the first timer whose deadline is before `now`. A timer that was set at `now` is
    /// not expired, so one that sets itself again with no delay cannot starve the event loop.
    pub(crate) fn pop_expired(&mut self, now: Instant) -> Option<u64> {
        let &(_, key) = self.queue.first().filter(|&&(deadline, _)| deadline < now)?;
        self.queue.pop_first();
        self.deadlines.remove(&key);
        Some(key)
    }

    pub(crate) fn snapshot(&self, now: Instant) -> TimerSnapshot {
        self.queue.iter().map(|&(deadline, key)| (key, deadline.duration_since(now))).collect()
    }

    pub(crate) fn has_changes(&self) -> bool {
        self.deadlines.has_changes()
    }

    /// Returns the timers that were set since the last call, and the keys of those that are gone.
    pub(crate) fn take_changes(&mut self, now: Instant) -> (TimerSnapshot, Vec<u64>) {
        let (mut entries, mut removed_keys) = (Vec::new(), Vec::new());
        for key in self.deadlines.take_changed_keys() {
            match self.deadlines.get(&key) {
                Some(&deadline) => entries.push((deadline, key)),
                None => removed_keys.push(key),
            }
        }
        entries.sort_unstable();
        let timers = entries.iter().map(|&(deadline, key)| (key, deadline.duration_since(now)));
        (timers.collect(), removed_keys)
    }

    pub(crate) fn stop_tracking(&mut self) {
        self.deadlines.stop_tracking();
    }

    pub(crate) fn restore(snapshot: TimerSnapshot, now: Instant) -> Self {
        let entries = compute_deadlines(&snapshot, now);
        Self {
            deadlines: entries
                .clone()
                .map(|(deadline, key)| (key, deadline))
                .collect::<FxHashMap<_, _>>()
                .into(),
            queue: entries.collect(),
        }
    }
}

/// Every overdue timer has the delay zero, so a deadline grows by 1 ns where that keeps the order.
fn compute_deadlines(
    timers: &[(u64, Duration)],
    now: Instant,
) -> impl Iterator<Item = (Instant, u64)> + Clone {
    timers.iter().scan((now, 0), move |previous, &(key, delay)| {
        if !delay.is_zero() {
            return Some((now + delay.min(MAX_DELAY), key));
        }
        *previous = (previous.0 + Duration::from_nanos((key < previous.1).into()), key);
        Some(*previous)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn drain_expired(timers: &mut Timers, now: Instant) -> Vec<u64> {
        std::iter::from_fn(|| timers.pop_expired(now)).collect()
    }

    #[test]
    fn set_replaces_and_cancel_removes_a_timer() {
        let (mut timers, now) = (Timers::default(), Instant::now());
        for key in 1..=3 {
            timers.set(key, now, SECOND);
        }
        timers.set(1, now, 3 * SECOND);
        timers.cancel(2);
        assert_eq!(drain_expired(&mut timers, now + 2 * SECOND), [3]);
        assert_eq!(drain_expired(&mut timers, now + 9 * SECOND), [1]);
    }

    #[test]
    fn zero_delay_expires_on_the_next_turn() {
        let (mut timers, now) = (Timers::default(), Instant::now());
        timers.set(1, now, Duration::ZERO);
        assert_eq!(timers.pop_expired(now), None);
        assert_eq!(timers.pop_expired(now + Duration::from_nanos(1)), Some(1));
    }

    #[test]
    fn overdue_timers_keep_their_order_in_a_move_and_on_a_replica() {
        let (mut timers, now) = (Timers::default(), Instant::now());
        let expected_keys = [7, 2, 9, 1];
        for (key, delay_s) in expected_keys.into_iter().zip(1..) {
            timers.set(key, now, delay_s * SECOND);
        }
        let now = now + 9 * SECOND;
        let mut replica = Timers::default();
        replica.apply_changes(&timers.take_changes(now).0, now);
        for snapshot in [timers.snapshot(now), replica.snapshot(now + SECOND)] {
            let mut restored = Timers::restore(snapshot, now);
            assert_eq!(drain_expired(&mut restored, now + SECOND), expected_keys);
        }
    }

    #[test]
    fn restore_keeps_the_remaining_delay_on_another_clock() {
        let (mut timers, now) = (Timers::default(), Instant::now());
        timers.set(1, now, 5 * SECOND);
        timers.set(2, now, Duration::MAX);
        let target_now = now + 1000 * SECOND;
        let restored = Timers::restore(timers.snapshot(now + 2 * SECOND), target_now);
        assert_eq!(restored.next_deadline(), Some(target_now + 3 * SECOND));
    }
}
