//! Slow and stuck readers.

use crate::{
    random::Random,
    session::Script,
    time::{MILLISECOND, Micros, NEVER, from_seconds},
    workload::Profile,
};

/// A slow reader gets its allowance at about this interval.
const REFILL_INTERVAL_S: f64 = 0.1;

/// Limits how much a client reads. The drain lifts every limit.
#[derive(Debug)]
pub enum ReadLimiter {
    Unlimited,
    Slow { bytes_per_s: f64, allowance: usize, next_refill: Micros },
    Stuck { is_stuck: bool, next_change: Micros, has_one_stuck_stream: bool },
}

impl ReadLimiter {
    pub fn draw(profile: &Profile, now: Micros, random: &mut Random) -> Self {
        let Profile { slow, stuck, .. } = profile;
        let position = random.draw_fraction();
        if position < slow.share {
            let bytes_per_s = random.draw_value(slow.bytes_per_s);
            Self::Slow { bytes_per_s, allowance: 0, next_refill: 0 }
        } else if position < slow.share + stuck.share {
            // A random phase, so that clients do not stop together.
            let next_change =
                now + from_seconds(random.draw_value(stuck.gap_s) * random.draw_fraction());
            Self::Stuck { is_stuck: false, next_change, has_one_stuck_stream: stuck.one_stream }
        } else {
            Self::Unlimited
        }
    }

    pub fn advance(&mut self, script: &Script, now: Micros, random: &mut Random) {
        match self {
            _ if now >= script.phases.drain_start => *self = Self::Unlimited,
            Self::Slow { bytes_per_s, allowance, next_refill } if now >= *next_refill => {
                *allowance = ((*bytes_per_s * REFILL_INTERVAL_S) as usize).max(1);
                *next_refill = now + from_seconds(*allowance as f64 / *bytes_per_s);
            }
            Self::Stuck { is_stuck, next_change, .. } if now >= *next_change => {
                *is_stuck = !*is_stuck;
                let stuck = script.profile.stuck;
                let duration_s =
                    random.draw_value(if *is_stuck { stuck.for_s } else { stuck.gap_s });
                *next_change = now + from_seconds(duration_s).max(MILLISECOND);
            }
            _ => {}
        }
    }

    /// Returns how many bytes may be read from the first long-lived stream, or from any other input.
    pub fn get_allowance(&self, is_first_stream: bool) -> usize {
        match *self {
            Self::Slow { allowance, .. } => allowance,
            Self::Stuck { is_stuck: true, has_one_stuck_stream, .. }
                if is_first_stream || !has_one_stuck_stream =>
            {
                0
            }
            _ => usize::MAX,
        }
    }

    pub fn consume_allowance(&mut self, len: usize) {
        if let Self::Slow { allowance, .. } = self {
            *allowance = allowance.saturating_sub(len);
        }
    }

    /// Returns when [`Self::advance`] must next be called.
    pub fn get_deadline(&self, script: &Script) -> Micros {
        match *self {
            Self::Slow { allowance: 0, next_refill: deadline, .. }
            | Self::Stuck { next_change: deadline, .. } => deadline.min(script.phases.drain_start),
            _ => NEVER,
        }
    }
}
