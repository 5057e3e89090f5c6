//! The program's monotonic and boot clocks, which continue across a move.
//!
//! An image stores every deadline in these clocks, so the pause counts as elapsed time.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::time::ClockId;
use serde::{Deserialize, Serialize};

use super::process::{Fields, Process};
use super::sys::{join_time, read_clock_ns};
use crate::ClockOffsets;

/// The header's time in transit is estimated from the hosts' wall clocks. This bounds the jump
/// that a wrong wall clock causes.
const MAX_TRANSIT_NS: i64 = 100_000_000;
const MAX_LAG_NS: i64 = 500_000_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ClockSample {
    monotonic_ns: i64,
    boottime_ns: i64,
    realtime_ns: i64,
}

/// The payload of an image's last record. Release 0.5.0 sends none, and ignores it.
#[derive(Serialize, Deserialize)]
pub struct FinalClocks {
    /// That of the source's raw clock.
    #[serde(with = "postcard::fixint::le")]
    pub skew_ns: i64,
}

impl ClockOffsets {
    pub(super) fn read(process: &Process) -> Result<Self> {
        let own = parse_offsets(&Fields::read("/proc/self/timens_offsets".into())?)?;
        let other = parse_offsets(&process.read_fields("timens_offsets")?)?;
        Ok(Self { monotonic_ns: other[0] - own[0], boottime_ns: other[1] - own[1] })
    }

    /// Returns the offsets that continue the clocks of `sample`, which has just arrived.
    pub(super) fn continue_from(sample: ClockSample) -> Self {
        let own = Self::default().take_sample();
        let transit_ns = (own.realtime_ns - sample.realtime_ns).clamp(0, MAX_TRANSIT_NS);
        Self {
            monotonic_ns: sample.monotonic_ns + transit_ns - own.monotonic_ns,
            boottime_ns: sample.boottime_ns + transit_ns - own.boottime_ns,
        }
    }

    /// Returns the program's monotonic clock.
    pub(super) fn read_now_ns(&self) -> i64 {
        read_clock_ns(ClockId::Monotonic) + self.monotonic_ns
    }

    pub(super) fn take_sample(&self) -> ClockSample {
        ClockSample {
            monotonic_ns: self.read_now_ns(),
            boottime_ns: read_clock_ns(ClockId::Boottime) + self.boottime_ns,
            realtime_ns: read_clock_ns(ClockId::Realtime),
        }
    }

    /// Waits until the clocks have passed `sample`, so that the program never sees them go back.
    /// The raw clock would otherwise be `raw_lag_ns` further behind.
    pub(super) fn wait_until_after(&self, sample: ClockSample, raw_lag_ns: i64) -> Result<()> {
        let own = self.take_sample();
        let lag_ns = (sample.monotonic_ns + raw_lag_ns.max(0) - own.monotonic_ns)
            .max(sample.boottime_ns - own.boottime_ns);
        ensure!(
            lag_ns < MAX_LAG_NS,
            "the target's monotonic clock is {lag_ns} ns behind the source's"
        );
        std::thread::sleep(Duration::from_nanos(lag_ns.max(0) as u64));
        Ok(())
    }
}

fn parse_offsets(text: &Fields) -> Result<[i64; 2]> {
    let numbers: Vec<i64> =
        text.0.split_ascii_whitespace().filter_map(|word| word.parse().ok()).collect();
    let offsets: Vec<i64> = numbers.as_chunks().0.iter().copied().map(join_time).collect();
    offsets.first_chunk().copied().context("timens_offsets is invalid")
}
