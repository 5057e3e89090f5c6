//! The interval timers and POSIX timers of a process.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use syscalls::Sysno;

use super::batch::{Batch, BatchResults, words};
use super::process::{Fields, Process};
use super::sys::{join_time, split_time};
use crate::Cause;

const PR_TIMER_CREATE_RESTORE_IDS: i32 = 77;
/// Before Linux 6.15, a timer gets its id only by creating all timers before it.
const MAX_SEQUENTIAL_TIMER_ID: i32 = 4096;
/// The kernel's name for `CLOCK_THREAD_CPUTIME_ID`.
const OWN_THREAD_CLOCK: i32 = -2;

/// For a CPU clock, the remaining time does not decrease during the pause.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct TimerSetting {
    interval_ns: i64,
    /// 0 if the timer is disarmed.
    remaining_ns: i64,
}

impl TimerSetting {
    /// `fields` is an `itimerspec`, or an `itimerval` with a `unit_ns` of 1,000.
    fn decode(fields: [i64; 4], unit_ns: i64) -> Self {
        let interval_ns = join_time([fields[0], fields[1] * unit_ns]);
        Self { interval_ns, remaining_ns: join_time([fields[2], fields[3] * unit_ns]) }
    }

    fn encode(self, unit_ns: i64, elapsed_ns: i64) -> [[i64; 2]; 2] {
        let remaining_ns =
            if self.remaining_ns == 0 { 0 } else { (self.remaining_ns - elapsed_ns).max(unit_ns) };
        [self.interval_ns, remaining_ns]
            .map(split_time)
            .map(|[seconds, rest]| [seconds, rest / unit_ns])
    }
}

#[derive(Serialize, Deserialize)]
pub struct PosixTimer {
    id: i32,
    clock: i32,
    value: u64,
    signal: i32,
    notification: i32,
    /// The receiver for `SIGEV_THREAD_ID`.
    tid: i32,
}

#[derive(Serialize, Deserialize)]
pub struct Timers {
    /// The program's monotonic clock after the settings were read.
    sample_time_ns: i64,
    interval_timers: [TimerSetting; 3],
    posix_timers: Vec<(PosixTimer, TimerSetting)>,
}

pub fn list_posix_timers(process: &Process) -> Result<Vec<PosixTimer>> {
    let text = process.read_fields("timers")?.0;
    let parse_entry = |entry: &str| parse_timer(process, &Fields(format!("ID:{entry}")));
    let mut timers =
        format!("\n{text}").split("\nID:").skip(1).map(parse_entry).collect::<Result<Vec<_>>>()?;
    timers.sort_by_key(|timer| timer.id);
    Ok(timers)
}

fn parse_timer(process: &Process, fields: &Fields) -> Result<PosixTimer> {
    let (signal, value) = fields.get("signal")?.split_once('/').context("invalid timer signal")?;
    let (kind, receiver) =
        fields.get("notify")?.split_once('/').context("invalid timer notification")?;
    let host_tid = receiver.strip_prefix("tid.");
    let notification = match kind {
        _ if host_tid.is_some() => libc::SIGEV_THREAD_ID,
        "none" => libc::SIGEV_NONE,
        _ => libc::SIGEV_SIGNAL,
    };
    let tid = match host_tid.map(|host_tid| process.read_fields(&format!("task/{host_tid}/status")))
    {
        None => 0,
        Some(Ok(status)) => status.get_innermost_id("NSpid")?,
        Some(Err(_)) => {
            bail!(Cause::Attribute("has a POSIX timer for a thread that has exited".into()))
        }
    };
    let clock = fields.parse("ClockID")?;
    // `/proc` does not say which thread created the timer.
    ensure!(
        clock != OWN_THREAD_CLOCK,
        Cause::Attribute("has a POSIX timer on a thread's CPU clock".into())
    );
    let value = u64::from_str_radix(value, 16)?;
    Ok(PosixTimer {
        id: fields.parse("ID")?,
        clock,
        value,
        signal: signal.parse()?,
        notification,
        tid,
    })
}

impl Timers {
    /// Appends the queries to `batch`. The returned function takes their results and the time.
    pub fn push_queries(
        batch: &mut Batch,
        process: &Process,
    ) -> Result<impl FnOnce(&BatchResults, i64) -> Self + use<>> {
        let mut push_query = |call, id: i32| {
            let output = batch.reserve::<[i64; 4]>();
            batch.push(call, words![id, output.address]);
            output
        };
        let interval_outputs = [0, 1, 2].map(|index| push_query(Sysno::getitimer, index));
        let timers = list_posix_timers(process)?;
        let outputs: Vec<_> =
            timers.iter().map(|timer| push_query(Sysno::timer_gettime, timer.id)).collect();
        Ok(move |results: &BatchResults, sample_time_ns| {
            let settings =
                outputs.into_iter().map(|output| TimerSetting::decode(results.load(output), 1));
            let mut interval_timers =
                interval_outputs.map(|output| TimerSetting::decode(results.load(output), 1000));
            // An expired periodic timer reads as disarmed until its signal is dequeued.
            let real_timer = &mut interval_timers[libc::ITIMER_REAL as usize];
            if real_timer.remaining_ns == 0 {
                real_timer.remaining_ns = real_timer.interval_ns;
            }
            Self {
                sample_time_ns,
                interval_timers,
                posix_timers: timers.into_iter().zip(settings).collect(),
            }
        })
    }

    /// The process must never have created a POSIX timer.
    pub fn push_restore(&self, batch: &mut Batch, now_ns: i64) {
        let get_elapsed_ns =
            |is_cpu_clock| if is_cpu_clock { 0 } else { (now_ns - self.sample_time_ns).max(0) };
        for (index, setting) in self.interval_timers.iter().enumerate() {
            let value = batch.store(&setting.encode(1000, get_elapsed_ns(index != 0)));
            batch.push(Sysno::setitimer, words![index, value, 0]);
        }
        let Some((last_timer, _)) = self.posix_timers.last() else { return };
        let is_sequential = last_timer.id < MAX_SEQUENTIAL_TIMER_ID;
        if !is_sequential {
            batch.push(Sysno::prctl, words![PR_TIMER_CREATE_RESTORE_IDS, 1]);
        }
        let mut next_id = 0;
        for (timer, setting) in &self.posix_timers {
            let id_output = batch.store(&timer.id);
            for unused_id in (next_id..timer.id).take_while(|_| is_sequential) {
                batch.push(Sysno::timer_create, words![libc::CLOCK_MONOTONIC, 0, id_output]);
                batch.push(Sysno::timer_delete, words![unused_id]);
            }
            let signal_and_notification = timer.signal as u64 | (timer.notification as u64) << 32;
            let event = batch.store(&words![
                timer.value,
                signal_and_notification,
                timer.tid,
                0,
                0,
                0,
                0,
                0
            ]);
            batch.push(Sysno::timer_create, words![timer.clock, event, id_output]);
            let value = batch.store(&setting.encode(1, get_elapsed_ns(timer.clock < 0)));
            batch.push(Sysno::timer_settime, words![timer.id, 0, value, 0]);
            next_id = timer.id + 1;
        }
        if !is_sequential {
            batch.push(Sysno::prctl, words![PR_TIMER_CREATE_RESTORE_IDS, 0]);
        }
    }
}
