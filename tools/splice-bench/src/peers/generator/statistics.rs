//! What one step measured.

use std::time::Duration;

const BUCKET_WIDTH_NS: u64 = 10_000;
/// Longer times are recorded as 1 s.
const MAX_BUCKET_INDEX: usize = 100_000;

/// The result of one step.
#[derive(Debug, Default)]
pub struct Statistics {
    /// From the scheduled time of each request to the arrival of each of its responses.
    pub latency: Histogram,
    /// From the scheduled time of each request until the generator sent it.
    pub send_lag: Histogram,
    /// Responses that arrived before the end of the step.
    pub completed_count: u64,
    pub completed_bytes: u64,
    pub is_overloaded: bool,
}

/// Counts durations in buckets of equal width.
#[derive(Debug, Default)]
pub struct Histogram(Vec<u64>);

impl Statistics {
    pub(super) fn merge(&mut self, other: &Self) {
        self.latency.merge(&other.latency);
        self.send_lag.merge(&other.send_lag);
        self.completed_count += other.completed_count;
        self.completed_bytes += other.completed_bytes;
    }
}

impl Histogram {
    pub fn count_samples(&self) -> u64 {
        self.0.iter().sum()
    }

    /// Returns the upper bound of the bucket that holds `quantile`.
    pub fn get_quantile(&self, quantile: f64) -> Duration {
        let mut remaining = (self.count_samples() as f64 * quantile).ceil() as u64;
        let index = self.0.iter().position(|&count| {
            remaining = remaining.saturating_sub(count);
            remaining == 0
        });
        Duration::from_nanos(index.map_or(0, |index| index as u64 + 1) * BUCKET_WIDTH_NS)
    }

    pub(super) fn record_sample(&mut self, nanoseconds: u64) {
        self.add_count(((nanoseconds / BUCKET_WIDTH_NS) as usize).min(MAX_BUCKET_INDEX), 1);
    }

    fn merge(&mut self, other: &Self) {
        other.0.iter().enumerate().for_each(|(index, &count)| self.add_count(index, count));
    }

    fn add_count(&mut self, index: usize, count: u64) {
        self.0.resize(self.0.len().max(index + 1), 0);
        self.0[index] += count;
    }
}
