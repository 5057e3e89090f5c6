//! One timer per client, set in constant time.
//!
//! Almost every packet moves its connection's deadline between 25 ms ahead (acknowledgement, loss)
//! and many seconds ahead (keepalive). Near deadlines go into a timing wheel. Distant ones are only
//! written to an array, which is scanned twice per turn of the wheel.

use std::time::{Duration, Instant};

const TICK_US: u64 = 250;
const SLOT_COUNT: u64 = 4096;
const NEVER: u64 = u64::MAX;

/// Times in ticks since `Timers::origin`.
#[derive(Clone, Copy)]
struct Timer {
    deadline: u64,
    /// The wheel's valid entry for this timer. It is never later than a near `deadline`.
    slot_tick: u64,
}

pub(super) struct Timers {
    origin: Instant,
    timers: Vec<Timer>,
    /// The indexes due at each tick from `current_tick` on. Allocated by the first timer.
    slots: Vec<Vec<u32>>,
    current_tick: u64,
    /// No slot before this tick has an entry.
    first_used_tick: u64,
    next_scan_tick: u64,
}

impl Default for Timers {
    fn default() -> Self {
        let origin = Instant::now();
        Self {
            origin,
            timers: Vec::new(),
            slots: Vec::new(),
            current_tick: 0,
            first_used_tick: 0,
            next_scan_tick: 0,
        }
    }
}

impl Timers {
    /// Replaces the deadline of the timer `index`.
    pub(super) fn set_timer(&mut self, index: usize, deadline: Option<Instant>) {
        if index >= self.timers.len() {
            self.timers.resize(index + 1, Timer { deadline: NEVER, slot_tick: NEVER });
            self.slots.resize(SLOT_COUNT as usize, Vec::new());
        }
        self.timers[index].deadline = deadline.map_or(NEVER, |time| self.to_tick(time) + 1);
        self.insert_if_near(index);
    }

    pub(super) fn prefetch_timer(&self, index: usize) {
        self.timers.get(index).inspect(|&timer| splice_io::prefetch::prefetch_value(timer));
    }

    /// Clears a timer whose deadline has passed, and returns its index.
    pub(super) fn pop_expired(&mut self, now: Instant) -> Option<usize> {
        let now_tick = self.to_tick(now);
        if self.timers.is_empty() {
            self.current_tick = now_tick + 1;
        }
        while self.current_tick <= now_tick {
            if self.current_tick >= self.next_scan_tick {
                self.next_scan_tick = self.current_tick + SLOT_COUNT / 2;
                (0..self.timers.len()).for_each(|index| self.insert_if_near(index));
            }
            if let Some(index) = self.find_due_timer(self.current_tick) {
                self.timers[index] = Timer { deadline: NEVER, slot_tick: NEVER };
                return Some(index);
            }
            self.current_tick += 1;
        }
        self.skip_empty_slots();
        None
    }

    /// Returns a time at or before the tick of the earliest deadline.
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        (!self.timers.is_empty())
            .then(|| self.origin + Duration::from_micros(self.first_used_tick * TICK_US))
    }

    /// Finds the first slot with a deadline. Most loss timers are cancelled, and must not wake the worker.
    fn skip_empty_slots(&mut self) {
        let mut ticks = self.first_used_tick.max(self.current_tick)..self.next_scan_tick;
        self.first_used_tick =
            ticks.find(|&tick| self.find_due_timer(tick).is_some()).unwrap_or(self.next_scan_tick);
    }

    /// Returns a timer in the slot of `tick` that is due at `tick`. Moves postponed timers on.
    fn find_due_timer(&mut self, tick: u64) -> Option<usize> {
        let slot_index = (tick % SLOT_COUNT) as usize;
        while let Some(&index) = self.slots[slot_index].last() {
            let timer = &mut self.timers[index as usize];
            if timer.slot_tick == tick && timer.deadline <= tick {
                return Some(index as usize);
            }
            self.slots[slot_index].pop();
            if timer.slot_tick == tick {
                timer.slot_tick = NEVER;
                self.insert_if_near(index as usize);
            }
        }
        self.slots[slot_index] = Vec::new();
        None
    }

    fn insert_if_near(&mut self, index: usize) {
        let timer = &mut self.timers[index];
        let tick = timer.deadline.max(self.current_tick);
        if tick < timer.slot_tick && tick < self.current_tick + SLOT_COUNT {
            timer.slot_tick = tick;
            self.slots[(tick % SLOT_COUNT) as usize].push(index as u32);
            self.first_used_tick = self.first_used_tick.min(tick);
        }
    }

    fn to_tick(&self, time: Instant) -> u64 {
        time.saturating_duration_since(self.origin).as_micros() as u64 / TICK_US
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_delay() -> impl Strategy<Value = Duration> {
        prop_oneof![0..2000_u64, 0..3_000_000_u64].prop_map(Duration::from_micros)
    }

    #[test]
    fn postponed_timer_causes_no_wake_at_its_previous_deadline() {
        let mut timers = Timers::default();
        let [now, previous, postponed] =
            [0, 30, 200].map(|time_ms| timers.origin + Duration::from_millis(time_ms));
        timers.set_timer(0, Some(previous));
        timers.set_timer(0, Some(postponed));
        assert_eq!(timers.pop_expired(now), None);
        assert!(timers.get_deadline() >= Some(postponed));
    }

    proptest! {
        #[test]
        fn timer_fires_once_within_a_tick_of_its_last_deadline(
            steps in prop::collection::vec(
                (0..4_usize, prop::option::of(generate_delay()), generate_delay()),
                0..50,
            ),
        ) {
            let mut timers = Timers::default();
            let (mut now, mut expected) = (timers.origin, [None; 4]);
            for (index, delay, elapsed) in steps {
                expected[index] = delay.map(|delay| now + delay);
                timers.set_timer(index, expected[index]);
                now += elapsed;
                while let Some(index) = timers.pop_expired(now) {
                    prop_assert!(expected[index].take().is_some_and(|deadline| deadline <= now));
                }
                let wake_time = timers.get_deadline().unwrap();
                prop_assert!(wake_time > now);
                for deadline in expected.into_iter().flatten() {
                    prop_assert!(wake_time <= deadline + Duration::from_micros(TICK_US));
                }
            }
        }
    }
}
