//! Measures one case on one running proxy.

use std::{thread, time::Duration};

use anyhow::Result;
use serde::Serialize;

use crate::{
    peers::{
        case::Case,
        traffic::{Load, Shards, Statistics},
        usage::UsageReader,
    },
    telemetry::Percentiles,
};

const P99_LIMIT_MS: f64 = 10.0;
/// Above this p99 scheduling lag the generator, not the proxy, may have set the limit.
const LAG_LIMIT_MS: f64 = 5.0;
/// Per core. Every proxy sustains it, so it also serves to compare latency and CPU time.
const REFERENCE_RATE: f64 = 40_000.0;
const FLEET_REFERENCE_RATE: f64 = 20_000.0;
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
    /// Figures at the reference rate, or at the fixed rate.
    pub reference: Option<StepFigures>,
    /// Figures at `value`, if that was searched for.
    pub capacity: Option<StepFigures>,
}

/// Latency and cost in one step.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct StepFigures {
    /// Per core, as counted.
    pub messages_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub scheduling_lag_p99_ms: f64,
    pub cpu_share: f64,
    /// Of the proxy's processes.
    pub cpu_us_per_message: f64,
    /// All that ran on the proxy's cores, interrupts and other programs included.
    pub core_us_per_message: f64,
    /// Of the SDK processes or sidecars behind Splice.
    pub instance_cpu_us_per_message: Option<f64>,
    pub link_packets_per_message: f64,
}

/// The clients of one proxy process.
pub struct Measurement {
    pub shards: Shards,
    pub usage: UsageReader,
    pub core_count: usize,
    pub step_duration: Duration,
    /// Replaces the search with one step at this rate per core, for profiling.
    pub fixed_rate: Option<f64>,
}

impl Measurement {
    pub fn measure_case(&mut self, case: Case) -> Result<Sample> {
        thread::sleep(SETTLE_TIME / 4);
        let initial_bytes = self.usage.read_memory_bytes()?;
        let connection_count = self.verify_clients()?;
        // A gateway limits the replies of a UDP flow until it has sent a datagram after one.
        self.verify_clients()?;
        let sample = match case {
            Case::RoomBroadcast => self.measure_capacity(case, Load::Broadcast)?,
            Case::GameTicks => self.measure_capacity(case, Load::Ticks)?,
            Case::FleetChatSpread | Case::FleetChatAffinity => {
                self.measure_capacity(case, Load::Chat)?
            }
            Case::FleetGameSpread | Case::FleetGameAffinity => {
                self.measure_capacity(case, Load::Game)?
            }
            Case::HotEcho | Case::SparseEcho | Case::FleetEchoSpread | Case::FleetEchoAffinity => {
                self.measure_capacity(case, Load::Echo)?
            }
            Case::NewConnections => {
                self.measure_loop(Load::Reconnect, |step| step.completed_count as f64)?
            }
            // An echoed byte crosses the proxy twice.
            Case::BulkThroughput => {
                self.measure_loop(Load::Bulk, |step| (2 * 8 * step.completed_bytes) as f64 / 1e9)?
            }
            Case::IdleMemory => {
                thread::sleep(3 * SETTLE_TIME);
                let added_bytes = self.usage.read_memory_bytes()?.saturating_sub(initial_bytes);
                Sample { value: added_bytes as f64 / connection_count as f64, ..Sample::default() }
            }
        };
        self.verify_clients()?;
        Ok(sample)
    }

    /// Returns the number of clients.
    fn verify_clients(&mut self) -> Result<u64> {
        Ok(self
            .shards
            .run_step(Load::Verify, Duration::ZERO)?
            .latency
            .get_percentiles()
            .sample_count)
    }

    fn measure_loop(&mut self, load: Load, get_total: fn(&Statistics) -> f64) -> Result<Sample> {
        self.shards.run_step(load, self.step_duration / 2)?;
        let duration = 2 * self.step_duration;
        let (statistics, StepFigures { cpu_share, .. }) = self.measure_step(load, duration)?;
        let value = get_total(&statistics) / duration.as_secs_f64() / self.core_count as f64;
        Ok(Sample { value, cpu_share: Some(cpu_share), ..Sample::default() })
    }

    /// Finds the highest open-loop rate whose p99 latency is within the limit.
    fn measure_capacity(&mut self, case: Case, create_load: fn(f64) -> Load) -> Result<Sample> {
        let (core_count, duration) = (self.core_count as f64, self.step_duration);
        let reference_rate =
            if case.has_fleet_shape() { FLEET_REFERENCE_RATE } else { REFERENCE_RATE };
        let reference_load = create_load(self.fixed_rate.unwrap_or(reference_rate) * core_count);
        self.shards.run_step(reference_load, duration / 2)?;
        let reference = Some(self.measure_step(reference_load, duration)?.1);
        let mut sample = Sample { reference, ..Sample::default() };
        if let Some(value) = self.fixed_rate {
            return Ok(Sample { value, ..sample });
        }
        let value = search_capacity(2.0 * reference_rate, |rate| {
            let mut was_always_late = true;
            for _ in 0..ATTEMPT_COUNT {
                let (statistics, figures) =
                    self.measure_step(create_load(rate * core_count), duration)?;
                if !statistics.is_overloaded && figures.p99_ms <= P99_LIMIT_MS {
                    sample.capacity = Some(figures);
                    return Ok(true);
                }
                was_always_late &= figures.scheduling_lag_p99_ms > LAG_LIMIT_MS;
            }
            sample.is_generator_limited = was_always_late;
            Ok(false)
        })?;
        Ok(Sample { value, ..sample })
    }

    fn measure_step(
        &mut self,
        load: Load,
        duration: Duration,
    ) -> Result<(Statistics, StepFigures)> {
        let (initial_packet_count, start) =
            (self.usage.count_link_packets()?, self.usage.read_cpu_times()?);
        let statistics = self.shards.run_step(load, duration)?;
        let (end, packet_count) = (self.usage.read_cpu_times()?, self.usage.count_link_packets()?);
        let message_count = statistics.message_count.max(1) as f64;
        let get_per_message =
            |start: u64, end: u64| end.saturating_sub(start) as f64 / message_count;
        let messages_per_s = message_count / duration.as_secs_f64() / self.core_count as f64;
        let cpu_us_per_message = get_per_message(start.proxy, end.proxy);
        let Percentiles { p50_ms, p99_ms, .. } = statistics.latency.get_percentiles();
        let figures = StepFigures {
            messages_per_s,
            p50_ms,
            p99_ms,
            scheduling_lag_p99_ms: statistics.scheduling_lag.get_percentiles().p99_ms,
            cpu_share: cpu_us_per_message * messages_per_s / 1e6,
            cpu_us_per_message,
            core_us_per_message: get_per_message(start.cores, end.cores),
            instance_cpu_us_per_message: (end.instances > 0)
                .then(|| get_per_message(start.instances, end.instances)),
            link_packets_per_message: get_per_message(initial_packet_count, packet_count),
        };
        Ok((statistics, figures))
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
