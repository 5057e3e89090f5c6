//! Measures one case on one running proxy.

use std::{thread, time::Duration};

use anyhow::Result;
use serde::Serialize;

use crate::{
    peers::{
        case::Case,
        generator::{Generator, Load, Statistics},
        usage::{read_cpu_time, read_memory_bytes},
    },
    telemetry::Percentiles,
};

const P99_LIMIT_MS: f64 = 10.0;
/// Above this p99 scheduling lag the generator, not the proxy, may have set the limit.
const LAG_LIMIT_MS: f64 = 5.0;
/// Per core. Every proxy sustains it, so it also serves to compare latency and CPU time.
const REFERENCE_RATE: f64 = 40_000.0;
const MIN_RATE: f64 = 1000.0;
/// The search ends when the lowest failing rate is within this factor of the highest passing one.
const SEARCH_RESOLUTION: f64 = 1.05;
/// A rate fails only if it fails this many times, since one pause of the machine spoils a p99.
const ATTEMPT_COUNT: usize = 3;
const SETTLE_TIME: Duration = Duration::from_secs(1);

/// One measurement.
#[derive(Debug, Default, Clone, Serialize)]
pub struct Sample {
    /// In the unit of the case.
    pub value: f64,
    /// The proxy's share of its cores at `value`.
    pub cpu_share: Option<f64>,
    /// The generator was late in the step that set the limit, so the proxy may be faster.
    pub is_generator_limited: bool,
    /// Figures at 40,000 messages/s/core.
    pub reference: Option<Reference>,
}

/// Latency and cost at a moderate rate.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Reference {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub cpu_share: f64,
}

/// The clients of one proxy process.
pub struct Measurement {
    pub generator: Generator,
    pub pid: u32,
    pub core_count: usize,
    pub step_duration: Duration,
    /// Replaces the search with one step at this rate per core, for profiling.
    pub fixed_rate: Option<f64>,
}

impl Measurement {
    pub fn measure_case(&mut self, case: Case) -> Result<Sample> {
        thread::sleep(SETTLE_TIME / 4);
        let initial_bytes = read_memory_bytes(self.pid)?;
        let connection_count = self.verify_clients()?;
        let sample = match case {
            Case::RoomBroadcast => self.measure_capacity(Load::Broadcast)?,
            Case::GameTicks => self.measure_capacity(Load::Ticks)?,
            Case::HotEcho | Case::SparseEcho => self.measure_capacity(Load::Echo)?,
            Case::NewConnections => {
                self.measure_loop(Load::Reconnect, |step| step.completed_count as f64)?
            }
            // An echoed byte crosses the proxy twice.
            Case::BulkThroughput => {
                self.measure_loop(Load::Bulk, |step| (2 * 8 * step.completed_bytes) as f64 / 1e9)?
            }
            Case::IdleMemory => {
                thread::sleep(3 * SETTLE_TIME);
                let added_bytes = read_memory_bytes(self.pid)?.saturating_sub(initial_bytes);
                Sample { value: added_bytes as f64 / connection_count as f64, ..Sample::default() }
            }
        };
        self.verify_clients()?;
        Ok(sample)
    }

    /// Returns the number of clients.
    fn verify_clients(&mut self) -> Result<u64> {
        Ok(self
            .generator
            .run_step(Load::Verify, Duration::ZERO)?
            .latency
            .get_percentiles()
            .sample_count)
    }

    fn measure_loop(&mut self, load: Load, get_total: fn(&Statistics) -> f64) -> Result<Sample> {
        self.generator.run_step(load, self.step_duration / 2)?;
        let duration = 2 * self.step_duration;
        let (statistics, cpu_share) = self.run_timed_step(load, duration)?;
        let value = get_total(&statistics) / duration.as_secs_f64() / self.core_count as f64;
        Ok(Sample { value, cpu_share: Some(cpu_share), ..Sample::default() })
    }

    /// Finds the highest open-loop rate whose p99 latency is within the limit.
    fn measure_capacity(&mut self, create_load: fn(f64) -> Load) -> Result<Sample> {
        let (core_count, duration) = (self.core_count as f64, self.step_duration);
        let reference_load = create_load(self.fixed_rate.unwrap_or(REFERENCE_RATE) * core_count);
        self.generator.run_step(reference_load, duration / 2)?;
        let (statistics, cpu_share) = self.run_timed_step(reference_load, duration)?;
        let Percentiles { p50_ms, p99_ms, .. } = statistics.latency.get_percentiles();
        let mut sample = Sample {
            reference: Some(Reference { p50_ms, p99_ms, cpu_share }),
            ..Sample::default()
        };
        if let Some(value) = self.fixed_rate {
            return Ok(Sample { value, ..sample });
        }
        let value = search_capacity(2.0 * REFERENCE_RATE, |rate| {
            let mut was_always_late = true;
            for _ in 0..ATTEMPT_COUNT {
                let statistics =
                    self.generator.run_step(create_load(rate * core_count), duration)?;
                if !statistics.is_overloaded
                    && statistics.latency.get_percentiles().p99_ms <= P99_LIMIT_MS
                {
                    return Ok(true);
                }
                was_always_late &=
                    statistics.scheduling_lag.get_percentiles().p99_ms > LAG_LIMIT_MS;
            }
            sample.is_generator_limited = was_always_late;
            Ok(false)
        })?;
        Ok(Sample { value, ..sample })
    }

    /// Also returns the proxy's share of its cores.
    fn run_timed_step(&mut self, load: Load, duration: Duration) -> Result<(Statistics, f64)> {
        let initial_time = read_cpu_time(self.pid)?;
        let statistics = self.generator.run_step(load, duration)?;
        let cpu_time = read_cpu_time(self.pid)?.saturating_sub(initial_time);
        Ok((statistics, cpu_time.div_duration_f64(duration) / self.core_count as f64))
    }
}

/// Doubles or halves the rate until the outcome changes, then bisects. Returns 0 if nothing passes.
fn search_capacity(
    first_rate: f64,
    mut is_sustained: impl FnMut(f64) -> Result<bool>,
) -> Result<f64> {
    let (mut passing_rate, mut failing_rate, mut rate) = (0.0, f64::INFINITY, first_rate);
    while failing_rate > passing_rate * SEARCH_RESOLUTION && rate >= MIN_RATE {
        if is_sustained(rate)? {
            passing_rate = rate;
        } else {
            failing_rate = rate;
        }
        rate = (passing_rate * failing_rate).sqrt().clamp(rate / 2.0, rate * 2.0);
    }
    Ok(passing_rate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_never_reports_more_than_the_capacity() {
        for capacity in [3000.0, 79_000.0, 1_234_567.0] {
            let rate = search_capacity(80_000.0, |rate| Ok(rate <= capacity)).unwrap();
            assert!(
                rate <= capacity && capacity <= rate * SEARCH_RESOLUTION,
                "{rate} for {capacity}"
            );
        }
        assert_eq!(search_capacity(80_000.0, |_| Ok(false)).unwrap(), 0.0);
    }
}
