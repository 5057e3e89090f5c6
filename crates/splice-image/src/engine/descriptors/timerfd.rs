//! Timer descriptors, which keep running during the pause.

use std::os::fd::OwnedFd;
use std::time::Duration;

use anyhow::{Result, bail};
use rustix::time::{
    self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec,
};
use serde::{Deserialize, Serialize};

use crate::engine::process::Fields;
use crate::engine::sys::{join_time, read_clock_ns, split_time};
use crate::{Cause, ClockOffsets};

const MAX_READ_COUNT: usize = 100;
/// A due timer whose interrupt has not run yet reads like a disarmed one.
const INTERRUPT_LATENCY: Duration = Duration::from_micros(200);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct TimerFd {
    clock: i32,
    flags: u32,
    interval_ns: i64,
    /// The first expiry that the program has not read, on the program's `clock`. The kernel
    /// counts the later ones from it.
    deadline_ns: Option<i64>,
}

/// Returns the clock's ids, and what the program's clock is ahead of the engine's.
fn find_clock(clock: i32, offsets: ClockOffsets) -> Result<(TimerfdClockId, ClockId, i64)> {
    Ok(match clock {
        libc::CLOCK_REALTIME => (TimerfdClockId::Realtime, ClockId::Realtime, 0),
        libc::CLOCK_MONOTONIC => {
            (TimerfdClockId::Monotonic, ClockId::Monotonic, offsets.monotonic_ns)
        }
        libc::CLOCK_BOOTTIME => (TimerfdClockId::Boottime, ClockId::Boottime, offsets.boottime_ns),
        _ => bail!(Cause::Descriptor(format!("a timerfd on clock {clock}"))),
    })
}

/// A setting counts only if the number of ticks is equal before and after it is read.
pub fn scan_timer(
    timer: &OwnedFd,
    read_information: impl Fn() -> Result<Fields>,
    offsets: ClockOffsets,
) -> Result<TimerFd> {
    let mut has_waited = false;
    for _ in 0..MAX_READ_COUNT {
        let information = read_information()?;
        let (clock, ticks) = (information.parse("clockid")?, information.parse::<i64>("ticks")?);
        let (_, clock_id, offset_ns) = find_clock(clock, offsets)?;
        let setting = time::timerfd_gettime(timer)?;
        let now_ns = read_clock_ns(clock_id) + offset_ns;
        let [interval_ns, remaining_ns] = [setting.it_interval, setting.it_value]
            .map(|time| join_time([time.tv_sec, time.tv_nsec]));
        if remaining_ns == 0 && (ticks == 0 || interval_ns != 0) && !has_waited {
            std::thread::sleep(INTERRUPT_LATENCY);
            has_waited = true;
        } else if read_information()?.parse::<i64>("ticks")? == ticks {
            let deadline_ns = (remaining_ns != 0 || ticks != 0)
                .then(|| now_ns.saturating_add(remaining_ns) - ticks * interval_ns);
            let flags = information.parse_radix("settime flags", 8)? as u32;
            return Ok(TimerFd { clock, flags, interval_ns, deadline_ns });
        }
    }
    bail!("the timerfd changed during each of {MAX_READ_COUNT} reads")
}

impl TimerFd {
    pub fn create(&self, offsets: ClockOffsets) -> Result<OwnedFd> {
        let (timer_clock, _, offset_ns) = find_clock(self.clock, offsets)?;
        let timer = time::timerfd_create(timer_clock, TimerfdFlags::CLOEXEC)?;
        let value_ns =
            self.deadline_ns.map_or(0, |deadline_ns| deadline_ns.saturating_sub(offset_ns).max(1));
        let [it_interval, it_value] = [self.interval_ns, value_ns]
            .map(split_time)
            .map(|[tv_sec, tv_nsec]| Timespec { tv_sec, tv_nsec });
        let flags = TimerfdTimerFlags::from_bits_retain(self.flags) | TimerfdTimerFlags::ABSTIME;
        time::timerfd_settime(&timer, flags, &Itimerspec { it_interval, it_value })?;
        Ok(timer)
    }
}
