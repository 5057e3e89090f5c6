//! A sparse, mergeable histogram of durations.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::time::Micros;

/// The lateness of a message that never arrived.
pub const INFINITE: Micros = u32::MAX as Micros;
/// An infinite lateness as reports show it, since JSON has no infinity.
pub const INFINITE_MS: f64 = INFINITE as f64 / 1e3;
/// Values are rounded up to this many significant bits: by less than 0.8%.
const SIGNIFICANT_BITS: u32 = 8;

/// Weighted samples. Most histograms in a report have a few buckets, so they are not dense arrays.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct Histogram {
    sample_count: u64,
    weights: FxHashMap<u32, u64>,
}

/// A summary of durations. All values are 0 without samples.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub sample_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Percentiles {
    /// Returns the worse of two populations at each percentile.
    pub(crate) fn select_worse(self, other: Self) -> Self {
        Self {
            sample_count: self.sample_count + other.sample_count,
            p50_ms: self.p50_ms.max(other.p50_ms),
            p99_ms: self.p99_ms.max(other.p99_ms),
            p999_ms: self.p999_ms.max(other.p999_ms),
            max_ms: self.max_ms.max(other.max_ms),
        }
    }
}

impl Histogram {
    pub fn record(&mut self, value: Micros) {
        self.record_weighted(value, 1);
    }

    pub fn record_weighted(&mut self, value: Micros, weight: u64) {
        let dropped_bits = (u64::BITS - value.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        let bucket = value.min(INFINITE).next_multiple_of(1 << dropped_bits).min(INFINITE);
        self.sample_count += 1;
        *self.weights.entry(bucket as u32).or_default() += weight;
    }

    pub fn merge(&mut self, other: &Self) {
        self.sample_count += other.sample_count;
        for (&bucket, weight) in &other.weights {
            *self.weights.entry(bucket).or_default() += weight;
        }
    }

    /// Returns the upper bound in milliseconds and the weight of each bucket, in ascending order.
    pub fn list_buckets(&self) -> Vec<(f64, u64)> {
        let mut buckets: Vec<_> = self.weights.iter().collect();
        buckets.sort_unstable();
        buckets.into_iter().map(|(&bucket, &weight)| (f64::from(bucket) / 1e3, weight)).collect()
    }

    pub fn get_percentiles(&self) -> Percentiles {
        let buckets = self.list_buckets();
        let total_weight: u64 = self.weights.values().sum();
        let get_quantile = |per_mille: u64| {
            let mut cumulative_weight = 0;
            let bucket = buckets.iter().find(|(_, weight)| {
                cumulative_weight += weight;
                cumulative_weight * 1_000 >= total_weight * per_mille
            });
            bucket.map_or(0.0, |&(bound_ms, _)| bound_ms)
        };
        Percentiles {
            sample_count: self.sample_count,
            p50_ms: get_quantile(500),
            p99_ms: get_quantile(990),
            p999_ms: get_quantile(999),
            max_ms: get_quantile(1_000),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn percentiles_are_never_below_the_exact_ones(
            mut values in prop::collection::vec(0..10_000_000u64, 1..300),
        ) {
            let mut histogram = Histogram::default();
            values.iter().for_each(|&value| histogram.record(value));
            values.sort_unstable();
            let exact_ms = values[(values.len() * 99).div_ceil(100) - 1] as f64 / 1e3;
            let p99_ms = histogram.get_percentiles().p99_ms;
            prop_assert!((exact_ms..=exact_ms * 1.008).contains(&p99_ms));
        }
    }
}
