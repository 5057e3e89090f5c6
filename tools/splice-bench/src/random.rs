//! Seeded draws. The generator is eight bytes of serializable state, so each session carries its
//! own through a move, and any word of a payload can be computed from its offset.

use std::{collections::BTreeMap, f64::consts::TAU};

use serde::{Deserialize, Serialize};

use crate::{
    time::{Interval, Micros, from_seconds},
    workload::Distribution,
};

const INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;
/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;

/// Returns word `index` of the SplitMix64 sequence that starts at `seed`.
pub fn get_word(seed: u64, index: u64) -> u64 {
    let mut word = seed.wrapping_add(index.wrapping_add(1).wrapping_mul(INCREMENT));
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// Derives an independent key from `key` and `labels`.
pub fn derive_key(key: u64, labels: &[u64]) -> u64 {
    labels.iter().fold(key, |key, &label| get_word(key, label))
}

/// Fills `output` with the sequence of `seed`, from word `first_index`.
pub fn fill_bytes(seed: u64, first_index: u64, output: &mut [u8]) {
    let (words, remainder) = output.as_chunks_mut::<8>();
    for (word, index) in words.iter_mut().zip(first_index..) {
        *word = get_word(seed, index).to_le_bytes();
    }
    let last_word = get_word(seed, first_index + words.len() as u64).to_le_bytes();
    remainder.copy_from_slice(&last_word[..remainder.len()]);
}

/// Returns the key of `shares` whose cumulative share contains `position`, from 0 to 1.
pub fn select_by_share<K: Copy>(shares: &BTreeMap<K, f64>, position: f64) -> Option<K> {
    let mut remainder = position * shares.values().sum::<f64>();
    let mut selected = None;
    for (&key, &share) in shares.iter().filter(|(_, share)| **share > 0.0) {
        if remainder >= 0.0 {
            selected = Some(key);
        }
        remainder -= share;
    }
    selected
}

/// Separates the keys that are derived from one seed.
#[derive(Debug, Clone, Copy)]
pub enum Domain {
    Plan,
    Client,
    Session,
    Room,
    RoomLifetime,
    Payload,
    SharedPayload,
    State,
    Peers,
}

/// A SplitMix64 generator.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Random(u64);

impl Random {
    pub fn new(seed: u64, domain: Domain, labels: &[u64]) -> Self {
        Self(derive_key(get_word(seed, domain as u64), labels))
    }

    pub fn draw_word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(INCREMENT);
        get_word(self.0, 0)
    }

    /// Draws uniformly from `[0, 1)`.
    pub fn draw_fraction(&mut self) -> f64 {
        (self.draw_word() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Draws uniformly from `0..bound`, or returns 0 if `bound` is 0.
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.draw_word()) * u128::from(bound)) >> 64) as u64
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.draw_fraction() < probability
    }

    pub fn draw_time(&mut self, interval: Interval) -> Micros {
        interval.start + self.draw_below(interval.end - interval.start)
    }

    /// Draws an exponentially distributed duration of at least one microsecond.
    pub fn draw_exponential(&mut self, mean_s: f64) -> Micros {
        from_seconds(mean_s * self.draw_standard_exponential()).max(1)
    }

    /// Draws from the exponential distribution with mean 1.
    pub fn draw_standard_exponential(&mut self) -> f64 {
        -(1.0 - self.draw_fraction()).ln()
    }

    pub fn draw_normal(&mut self) -> f64 {
        (-2.0 * (1.0 - self.draw_fraction()).ln()).sqrt() * (TAU * self.draw_fraction()).cos()
    }

    pub fn draw_value(&mut self, distribution: Distribution) -> f64 {
        match distribution {
            Distribution::Constant(value) => value,
            Distribution::Uniform { min, max } => min + (max - min) * self.draw_fraction(),
            Distribution::LogNormal { median, p99, max } => {
                let sigma = (p99 / median).ln() / NORMAL_P99;
                (median * (sigma * self.draw_normal()).exp()).min(max)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_normal_has_the_stated_median_p99_and_max() {
        let mut random = Random::new(1, Domain::Plan, &[]);
        let distribution = Distribution::LogNormal { median: 180.0, p99: 2_000.0, max: 4_000.0 };
        let mut values: Vec<f64> = (0..100_000).map(|_| random.draw_value(distribution)).collect();
        values.sort_by(f64::total_cmp);
        assert!((175.0..185.0).contains(&values[50_000]));
        assert!((1_900.0..2_100.0).contains(&values[99_000]));
        assert_eq!(values[99_999], 4_000.0);
    }
}
