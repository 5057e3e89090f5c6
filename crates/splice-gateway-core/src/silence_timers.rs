//! Measures how long holders have not answered while this gateway's network worked.
//!
//! Control restarts its own timers after an election, because the network may have returned together
//! with the quorum. These timers show that it did not. See `journal/loss-policy.md`.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use splice_proto::id::InstanceId;

/// A shorter silence may be the dial for a service's first client.
const MIN_INTERRUPTION: Duration = Duration::from_secs(1);
/// Unanswered heartbeats are 2.5 s apart. A longer gap means that the gateway was paused.
const MAX_SAMPLE_GAP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct SilenceTimers {
    /// When each silent holder was first sampled as silent.
    start_times: BTreeMap<InstanceId, Instant>,
    /// No timer counts the time before this.
    restart_time: Option<Instant>,
    sample_time: Option<Instant>,
}

impl SilenceTimers {
    /// Takes whether each dialled holder answers, and returns the milliseconds on the timer of each
    /// silent one. All timers restart if no holder answers, or if a silent one returns.
    pub(crate) fn record_samples(
        &mut self,
        samples: impl Iterator<Item = (InstanceId, bool)>,
        now: Instant,
    ) -> BTreeMap<InstanceId, u64> {
        let previous_start_times = std::mem::take(&mut self.start_times);
        let previous_time = self.sample_time.replace(now).unwrap_or(now);
        let (mut has_answer, mut has_return) = (false, false);
        for (instance_id, is_answering) in samples {
            let start_time = previous_start_times.get(&instance_id).copied().unwrap_or(now);
            if is_answering {
                has_answer = true;
                has_return |= start_time + MIN_INTERRUPTION <= previous_time;
            } else {
                self.start_times.insert(instance_id, start_time);
            }
        }
        if !has_answer || has_return || now > previous_time + MAX_SAMPLE_GAP {
            self.restart_time = Some(now);
            return BTreeMap::new();
        }
        let read_timer = |(&instance_id, &start_time): (_, &Instant)| {
            let start_time = self.restart_time.map_or(start_time, |time| time.max(start_time));
            (instance_id, (now - start_time).as_millis() as u64)
        };
        self.start_times.iter().map(read_timer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::get_start_time;

    /// Returns the timer of holder 0, which never answers, after each step. A step has its time in
    /// seconds, and whether each other holder answers.
    fn read_timers<const N: usize>(steps: [(u64, &[bool]); N]) -> [u64; N] {
        let (mut timers, start_time) = (SilenceTimers::default(), get_start_time());
        steps.map(|(time_s, answers)| {
            let samples = (0..).map(InstanceId).zip([false].iter().chain(answers).copied());
            let durations_ms =
                timers.record_samples(samples, start_time + Duration::from_secs(time_s));
            durations_ms.get(&InstanceId(0)).map_or(0, |duration_ms| duration_ms / 1000)
        })
    }

    #[test]
    fn timer_runs_only_while_another_holder_answers() {
        let steps = [(0, &[true][..]), (1, &[true]), (2, &[false]), (3, &[]), (4, &[true])];
        assert_eq!(read_timers(steps), [0, 1, 0, 0, 1]);
    }

    #[test]
    fn return_of_a_holder_restarts_the_timer_but_a_first_dial_does_not() {
        let (one_silent, all) = (&[true, false][..], &[true, true][..]);
        let steps =
            [(0, one_silent), (1, all), (2, one_silent), (3, one_silent), (4, all), (5, all)];
        assert_eq!(read_timers(steps), [0, 1, 2, 3, 0, 1]);
    }

    #[test]
    fn pause_of_the_gateway_restarts_the_timer() {
        assert_eq!(read_timers([0, 1, 9, 10].map(|time_s| (time_s, &[true][..]))), [0, 1, 0, 1]);
    }
}
