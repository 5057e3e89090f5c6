//! Finds out for how long a thread has been blocked, which no interface of a sleep reports.
//!
//! `/proc/TID/sched` has the time at which the thread last ran, on a clock of that CPU. The clock
//! omits interrupts and stolen time, so the result is a lower bound, and no sleep ends early.

use anyhow::{Context, Result};

use super::blocked::BlockedCall;
use super::interrupted::has_relative_timeout;
use crate::ClockOffsets;
use crate::engine::process::Fields;
use crate::engine::sys::scheduling::{AffinityMask, get_affinity, set_affinity};

const PROCESSOR_FIELD: usize = 39;
const SWITCH_COUNT_KEY: &str = "nr_voluntary_switches";
/// A shorter time is not worth the risk that the thread wakes and sleeps again before its stop.
const MIN_SLEEP_NS: i64 = 20_000_000;

pub struct SleepStart {
    /// In the program's monotonic clock.
    time_ns: i64,
    switch_count: u64,
}

impl SleepStart {
    /// Returns `None` unless the running thread is blocked in a call with a relative timeout.
    pub fn measure(host_tid: i32, clocks: ClockOffsets) -> Result<Option<Self>> {
        let read_file = |name| Fields::read(format!("/proc/{host_tid}/task/{host_tid}/{name}"));
        let call = BlockedCall::read(host_tid);
        if !call.is_some_and(|it| has_relative_timeout(it.number, &it.arguments)) {
            return Ok(None);
        }
        let (statistics, stat) = (read_file("sched")?, read_file("stat")?.split_stat());
        let now_on_cpu_ns =
            read_cpu_clock_ns(*stat.get(PROCESSOR_FIELD).context("stat is too short")? as usize)?;
        let sleep_ns = now_on_cpu_ns - parse_last_run_ns(&statistics)?;
        // The same call must still block it, or the statistics may be those of another.
        let is_valid = sleep_ns >= MIN_SLEEP_NS && BlockedCall::read(host_tid) == call;
        let switch_count = statistics.parse(SWITCH_COUNT_KEY)?;
        Ok(is_valid.then(|| Self { time_ns: clocks.read_now_ns() - sleep_ns, switch_count }))
    }

    /// Returns the start if the thread's stop is the only time that it has blocked since.
    pub fn confirm(&self, host_tid: i32) -> Option<i64> {
        let statistics = Fields::read(format!("/proc/{host_tid}/task/{host_tid}/sched")).ok()?;
        (statistics.parse::<u64>(SWITCH_COUNT_KEY).ok()? == self.switch_count + 1)
            .then_some(self.time_ns)
    }
}

/// The calling thread runs on `cpu` for a moment.
fn read_cpu_clock_ns(cpu: usize) -> Result<i64> {
    let (original, mut single) = (get_affinity(0)?, AffinityMask::default());
    *single.get_mut(cpu / 64).context("the CPU's number is too high")? = 1 << (cpu % 64);
    set_affinity(0, single)?;
    let statistics = Fields::read("/proc/thread-self/sched".into());
    set_affinity(0, original)?;
    parse_last_run_ns(&statistics?)
}

/// The field is in milliseconds with 6 decimals. A migration sets it to 0.
fn parse_last_run_ns(statistics: &Fields) -> Result<i64> {
    let time_ns: i64 = statistics.get("se.exec_start")?.replace('.', "").parse()?;
    (time_ns > 0).then_some(time_ns).context("the thread is migrating")
}
