//! The interval timers and POSIX timers of a process.

mod expiries;

use anyhow::{Context, Result, bail, ensure};
use rustix::time::ClockId;
use serde::{Deserialize, Serialize};
use syscalls::Sysno;

pub use self::expiries::PendingExpiries;
use super::batch::{Batch, BatchResults, words};
use super::process::{Fields, Process};
use super::sys::{
    PR_TIMER_CREATE_RESTORE_IDS, can_choose_timer_ids, join_time, read_clock_ns, split_time,
};
use crate::{Cause, ClockOffsets};

/// Before Linux 6.15, a timer gets its id only by creating all timers before it.
const MAX_SEQUENTIAL_TIMER_ID: i32 = 1 << 18;
/// The kernel's name for `CLOCK_THREAD_CPUTIME_ID`.
const OWN_THREAD_CLOCK: i32 = -2;

/// For a CPU clock, the remaining time does not decrease during the pause.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct TimerSetting {
    interval_ns: i64,
    /// 0 if the timer is disarmed, and negative if the signal of that expiry is pending.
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

struct TimerReading {
    interval_ns: i64,
    /// The next expiry in the program's monotonic clock, unless the timer is disarmed.
    deadline_ns: Option<i64>,
    remaining_ns: i64,
}

impl PosixTimer {
    /// A preemption makes a deadline appear later, so the earlier of two results counts.
    fn push_query(&self, batch: &mut Batch) -> impl FnOnce(&BatchResults) -> TimerReading + use<> {
        let outputs = [(); 2].map(|()| {
            let (setting, time) = (batch.reserve::<[i64; 4]>(), batch.reserve::<[i64; 2]>());
            batch.push(Sysno::timer_gettime, words![self.id, setting.address]);
            batch.push(Sysno::clock_gettime, words![libc::CLOCK_MONOTONIC, time.address]);
            (setting, time)
        });
        move |results| {
            let readings = outputs.map(|(setting, time)| {
                let TimerSetting { interval_ns, remaining_ns } =
                    TimerSetting::decode(results.load(setting), 1);
                let deadline_ns = join_time(results.load(time)).saturating_add(remaining_ns);
                let deadline_ns = (remaining_ns != 0).then_some(deadline_ns);
                TimerReading { interval_ns, deadline_ns, remaining_ns }
            });
            readings.into_iter().min_by_key(|it| it.deadline_ns).expect("there are two")
        }
    }

    /// `deadline_ns` is in the program's monotonic clock. If it has passed, the timer counts the
    /// expiries since then.
    fn push_deadline(
        &self,
        batch: &mut Batch,
        interval_ns: i64,
        deadline_ns: i64,
        clocks: ClockOffsets,
    ) {
        let remaining_ns = deadline_ns - clocks.read_now_ns();
        let add_remainder = |clock| Some(read_clock_ns(clock).saturating_add(remaining_ns));
        let absolute_ns = match self.clock {
            libc::CLOCK_MONOTONIC => Some(deadline_ns),
            libc::CLOCK_BOOTTIME => {
                add_remainder(ClockId::Boottime).map(|it| it.saturating_add(clocks.boottime_ns))
            }
            // An absolute timer of this clock follows its steps, unlike a relative one.
            libc::CLOCK_REALTIME if remaining_ns <= 0 => add_remainder(ClockId::Realtime),
            _ => None,
        };
        let flags = if absolute_ns.is_some() { libc::TIMER_ABSTIME } else { 0 };
        let value_ns = absolute_ns.unwrap_or(remaining_ns).max(1);
        let value = batch.store(&[interval_ns, value_ns].map(split_time));
        batch.push(Sysno::timer_settime, words![self.id, flags, value, 0]);
    }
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
    ) -> Result<impl FnOnce(&BatchResults, &PendingExpiries, i64) -> Self + use<>> {
        let interval_outputs = [0, 1, 2].map(|index| {
            let output = batch.reserve::<[i64; 4]>();
            batch.push(Sysno::getitimer, words![index, output.address]);
            output
        });
        let timers = list_posix_timers(process)?;
        let readers: Vec<_> = timers.iter().map(|timer| timer.push_query(batch)).collect();
        Ok(move |results: &BatchResults, expiries: &PendingExpiries, sample_time_ns| {
            let posix_timers = timers.into_iter().zip(readers).map(|(timer, read_timer)| {
                let TimerReading { interval_ns, deadline_ns, remaining_ns } = read_timer(results);
                let remaining_ns =
                    match expiries.deadlines_ns.get(&timer.id).copied().or(deadline_ns) {
                        _ if timer.clock < 0 => remaining_ns,
                        Some(deadline_ns) if deadline_ns == sample_time_ns => -1,
                        Some(deadline_ns) => deadline_ns - sample_time_ns,
                        None => 0,
                    };
                (timer, TimerSetting { interval_ns, remaining_ns })
            });
            let mut interval_timers =
                interval_outputs.map(|output| TimerSetting::decode(results.load(output), 1000));
            // An expired periodic timer reads as disarmed until its signal is dequeued.
            let real_timer = &mut interval_timers[libc::ITIMER_REAL as usize];
            if real_timer.remaining_ns == 0 {
                real_timer.remaining_ns = real_timer.interval_ns;
            }
            Self { sample_time_ns, interval_timers, posix_timers: posix_timers.collect() }
        })
    }

    /// The process must never have created a POSIX timer.
    pub fn push_restore(&self, batch: &mut Batch, clocks: ClockOffsets) -> Result<()> {
        let now_ns = clocks.read_now_ns();
        let get_elapsed_ns =
            |is_cpu_clock| if is_cpu_clock { 0 } else { (now_ns - self.sample_time_ns).max(0) };
        for (index, setting) in self.interval_timers.iter().enumerate() {
            let value = batch.store(&setting.encode(1000, get_elapsed_ns(index != 0)));
            batch.push(Sysno::setitimer, words![index, value, 0]);
        }
        let Some((last_timer, _)) = self.posix_timers.last() else { return Ok(()) };
        let is_sequential = !can_choose_timer_ids();
        ensure!(
            !is_sequential || last_timer.id < MAX_SEQUENTIAL_TIMER_ID,
            Cause::IncompatibleTarget(format!(
                "needs Linux 6.15 to create the POSIX timer {}",
                last_timer.id
            ))
        );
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
            if timer.clock < 0 || setting.remaining_ns == 0 {
                let value = batch.store(&setting.encode(1, 0));
                batch.push(Sysno::timer_settime, words![timer.id, 0, value, 0]);
            } else {
                let deadline_ns = self.sample_time_ns.saturating_add(setting.remaining_ns);
                timer.push_deadline(batch, setting.interval_ns, deadline_ns, clocks);
            }
            next_id = timer.id + 1;
        }
        if !is_sequential {
            batch.push(Sysno::prctl, words![PR_TIMER_CREATE_RESTORE_IDS, 0]);
        }
        Ok(())
    }
}
