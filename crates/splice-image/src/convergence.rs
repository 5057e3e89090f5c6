//! Decides after each round of copying how to continue. It does no I/O.
//!
//! The pause is one more round, so the last round's duration predicts it. That includes the network,
//! the target and the scans. See `journal/image-convergence.md`.

use std::time::Duration;

/// The pause copies this much in less than a millisecond.
const SMALL_ROUND_BYTES: u64 = 512 << 10;
/// After this many rounds, the first one that permits the pause is the last.
const MAX_ROUND_COUNT: usize = 12;
/// The first round copies everything, and the second what changed during that long time.
const MIN_COMPARED_ROUND: usize = 4;
/// A smaller round says little about the link.
const MIN_MEASURED_BYTES: u64 = 16 << 20;
/// One thread compresses faster than this.
const MAX_COMPRESSED_BYTES_PER_S: f64 = 300e6;
const THROTTLE_FACTORS: [u32; 3] = [1, 4, 16];

/// How a round copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyMode {
    pub is_compressed: bool,
    /// The program runs for one part of the time in this many.
    pub throttle_factor: u32,
}

impl Default for CopyMode {
    fn default() -> Self {
        Self { is_compressed: false, throttle_factor: 1 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RoundSummary {
    /// The total length of the round's records, before compression.
    pub byte_count: u64,
    /// The throttle has ended, because the program's input waited too long.
    pub has_fallen_behind: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RoundDecision {
    Copy(CopyMode),
    Freeze,
    /// No mode brings the pause within its limit.
    Abort(Divergence),
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error(
    "the program changes its memory faster than it can be copied, {}: the last round took \
     {predicted_pause:.1?} for {} MB, and the pause may take {max_pause:?}, half of the freeze \
     timeout; raise --freeze-timeout-ms, or force the move, which pauses it for up to 30 s",
    if *.has_fallen_behind { "and falls behind its clients if throttled" } else { "even if throttled" },
    .byte_count / 1_000_000
)]
pub struct Divergence {
    predicted_pause: Duration,
    max_pause: Duration,
    byte_count: u64,
    has_fallen_behind: bool,
}

pub struct Convergence {
    max_pause: Duration,
    /// `None` until the round that only compares the hosts has ended.
    previous: Option<(u64, Duration)>,
    round_count: usize,
    /// The round in which the throttle's current factor first applied.
    throttle_start_round: usize,
    throttle_index: usize,
    /// `None` until a round was large enough to tell.
    is_link_slow: Option<bool>,
}

impl Convergence {
    pub fn new(max_pause: Duration) -> Self {
        Self {
            max_pause,
            previous: None,
            round_count: 0,
            throttle_start_round: 1,
            throttle_index: 0,
            is_link_slow: None,
        }
    }

    /// `duration` runs from the round's start until the target has applied it.
    pub fn handle_round(&mut self, summary: RoundSummary, duration: Duration) -> RoundDecision {
        let RoundSummary { byte_count, has_fallen_behind } = summary;
        let Some((previous_bytes, previous_duration)) =
            self.previous.replace((byte_count, duration))
        else {
            return RoundDecision::Copy(self.get_mode());
        };
        self.round_count += 1;
        if byte_count >= MIN_MEASURED_BYTES {
            let bytes_per_s = byte_count as f64 / duration.as_secs_f64();
            self.is_link_slow.get_or_insert(bytes_per_s < MAX_COMPRESSED_BYTES_PER_S);
        }
        // The time of a small round is not that of copying, so no other mode would shorten it.
        if self.round_count > 1 && byte_count < SMALL_ROUND_BYTES {
            return RoundDecision::Freeze;
        }
        if duration <= self.max_pause {
            // A much larger round is a burst, such as a garbage collection, and the next may be small.
            let is_steady = byte_count * 10 > previous_bytes * 9 && byte_count < previous_bytes * 2;
            let is_last = self.round_count >= MAX_ROUND_COUNT || has_fallen_behind;
            if is_last || is_steady && self.round_count >= MIN_COMPARED_ROUND {
                return RoundDecision::Freeze;
            }
        } else {
            // The first round of a factor copies what the program changed before it.
            let has_stalled = self.round_count > self.throttle_start_round
                && previous_duration > self.max_pause
                && duration * 4 > previous_duration * 3;
            if has_fallen_behind || has_stalled && self.throttle_index + 1 == THROTTLE_FACTORS.len()
            {
                let (predicted_pause, max_pause) = (duration, self.max_pause);
                let divergence =
                    Divergence { predicted_pause, max_pause, byte_count, has_fallen_behind };
                return RoundDecision::Abort(divergence);
            } else if has_stalled {
                self.throttle_index += 1;
                self.throttle_start_round = self.round_count + 1;
            }
        }
        RoundDecision::Copy(self.get_mode())
    }

    pub fn get_mode(&self) -> CopyMode {
        CopyMode {
            is_compressed: self.is_link_slow == Some(true),
            throttle_factor: THROTTLE_FACTORS[self.throttle_index],
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const MAX_PAUSE: Duration = Duration::from_millis(500);
    const GIGABIT: f64 = 120e6;

    /// A program that rewrites its heap at a fixed rate, behind a link of a fixed rate.
    #[derive(Clone, Copy, Debug)]
    struct Model {
        heap_bytes: f64,
        dirty_bytes_per_s: f64,
        link_bytes_per_s: f64,
        compression_ratio: f64,
    }

    impl Model {
        /// Returns the last decision, the last mode, the pause that would follow, and the round count.
        fn run_move(self) -> (RoundDecision, CopyMode, Duration, usize) {
            let (mut convergence, mut byte_count) = (Convergence::new(MAX_PAUSE), self.heap_bytes);
            let mut decision = convergence.handle_round(RoundSummary::default(), Duration::ZERO);
            for round_count in 0.. {
                let mode = convergence.get_mode();
                let ratio = if mode.is_compressed { self.compression_ratio } else { 1.0 };
                let duration = Duration::from_secs_f64(byte_count / ratio / self.link_bytes_per_s);
                if !matches!(decision, RoundDecision::Copy(_)) {
                    return (decision, mode, duration, round_count);
                }
                let summary = RoundSummary { byte_count: byte_count as u64, ..Default::default() };
                decision = convergence.handle_round(summary, duration);
                let run_time_s = duration.as_secs_f64() / f64::from(mode.throttle_factor);
                byte_count = self.heap_bytes.min(run_time_s * self.dirty_bytes_per_s);
            }
            unreachable!()
        }
    }

    #[test]
    fn mildest_mode_that_converges_is_used() {
        for (dirty_bytes_per_s, link_bytes_per_s, compression_ratio, expected) in [
            (200e6, 1e9, 1.0, Some((false, 1))),
            (200e6, GIGABIT, 4.0, Some((true, 1))),
            (200e6, GIGABIT, 1.0, Some((true, 4))),
            (1e9, GIGABIT, 1.0, Some((true, 16))),
            (3e9, GIGABIT, 1.0, None),
        ] {
            let model =
                Model { heap_bytes: 4e9, dirty_bytes_per_s, link_bytes_per_s, compression_ratio };
            let (decision, mode, ..) = model.run_move();
            let mode = (mode.is_compressed, mode.throttle_factor);
            assert_eq!((decision == RoundDecision::Freeze).then_some(mode), expected, "{model:?}");
        }
    }

    /// Returns the decisions for rounds of `mebibytes`, each of which takes 10 ms per MiB.
    fn list_decisions(mebibytes: &[u64], has_fallen_behind: bool) -> Vec<RoundDecision> {
        let mut convergence = Convergence::new(MAX_PAUSE);
        convergence.handle_round(RoundSummary::default(), Duration::ZERO);
        let decide = |size: &u64| {
            let summary = RoundSummary { byte_count: size << 20, has_fallen_behind };
            convergence.handle_round(summary, Duration::from_millis(size * 10))
        };
        mebibytes.iter().map(decide).collect()
    }

    fn count_rounds(mebibytes: &[u64]) -> Option<usize> {
        let decisions = list_decisions(mebibytes, false);
        decisions.iter().position(|it| *it == RoundDecision::Freeze).map(|index| index + 1)
    }

    #[test]
    fn copying_ends_when_rounds_are_small_or_stop_shrinking() {
        assert_eq!(count_rounds(&[0, 0, 0]), Some(2));
        assert_eq!(count_rounds(&[200, 50, 10, 2, 0]), Some(5));
        assert_eq!(count_rounds(&[200, 50, 50, 50, 50]), Some(4));
        assert_eq!(count_rounds(&[200, 50, 10, 90, 5, 5]), Some(6));
        assert_eq!(count_rounds(&[1, 9].repeat(10)), Some(MAX_ROUND_COUNT));
    }

    #[test]
    fn bursts_neither_throttle_nor_freeze() {
        let decisions = list_decisions(&[200, 10, 90, 10, 90, 10, 90], false);
        let expected = RoundDecision::Copy(CopyMode { is_compressed: true, throttle_factor: 1 });
        assert!(decisions.iter().all(|decision| *decision == expected));
    }

    #[test]
    fn program_that_falls_behind_is_frozen_or_left_alone() {
        assert_eq!(list_decisions(&[40], true), [RoundDecision::Freeze]);
        let [RoundDecision::Abort(cause)] = list_decisions(&[200], true)[..] else { panic!() };
        assert!(cause.to_string().contains("falls behind its clients"));
    }

    proptest! {
        #[test]
        fn copying_ends_and_never_pauses_for_too_long(
            heap_bytes in 1e6..64e9,
            dirty_bytes_per_s in 0.0..5e9,
            link_bytes_per_s in 10e6..5e9,
            compression_ratio in 1.0..10.0,
        ) {
            let model = Model { heap_bytes, dirty_bytes_per_s, link_bytes_per_s, compression_ratio };
            let (decision, _, pause, round_count) = model.run_move();
            prop_assert!(round_count < 50);
            // The rest of the freeze timeout covers a last round that grows.
            prop_assert!(decision != RoundDecision::Freeze || pause <= 2 * MAX_PAUSE);
        }
    }
}
