//! The expiries of POSIX timers whose signals are pending.
//!
//! Only taking a signal shows how many expiries it stands for, and whether the kernel would still
//! deliver it. So the source takes it, and arms the timer at its first undelivered expiry, which
//! queues an equal signal again. The target arms its timer in the same way.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use syscalls::Sysno;

use super::{PosixTimer, TimerReading, list_posix_timers};
use crate::ClockOffsets;
use crate::engine::batch::{Batch, BatchResults, Call, Output, Tracee, words};
use crate::engine::sys::ptrace::SignalInfo;
use crate::engine::tracer::Tracer;

/// A timer can expire again during a measurement, which is then repeated.
const MAX_MEASUREMENT_COUNT: usize = 20;
/// The clocks on which a timer can be armed in the past.
const CLOCKS: [i32; 3] = [libc::CLOCK_MONOTONIC, libc::CLOCK_BOOTTIME, libc::CLOCK_REALTIME];

#[derive(Default)]
pub struct PendingExpiries {
    /// The first undelivered expiry of each timer, in the program's monotonic clock.
    pub(super) deadlines_ns: BTreeMap<i32, i64>,
    /// The timers whose signals have been examined.
    examined_ids: BTreeSet<i32>,
}

fn get_timer_id(signal: &SignalInfo) -> Option<i32> {
    (signal[2] as i32 == libc::SI_TIMER).then_some(signal[4] as i32)
}

impl PendingExpiries {
    /// Whether the target's timer will queue `signal` itself.
    pub fn includes_signal(&self, signal: &SignalInfo) -> bool {
        get_timer_id(signal).is_some_and(|id| self.deadlines_ns.contains_key(&id))
    }

    /// `queues` has the signals of each of `host_tids`, the leader first, and then the process's.
    pub fn measure(
        &mut self,
        tracer: &mut Tracer,
        tracee: &Tracee,
        host_tids: &[i32],
        queues: &[Vec<SignalInfo>],
        clocks: ClockOffsets,
    ) -> Result<()> {
        for (index, signal) in
            (0..).zip(queues).flat_map(|(index, it)| it.iter().map(move |it| (index, it)))
        {
            if !get_timer_id(signal).is_some_and(|id| self.examined_ids.insert(id)) {
                continue;
            }
            let mut timers = list_posix_timers(&tracee.process)?;
            timers.retain(|timer| timer.signal as u32 == signal[0]);
            // A thread takes its own signals first, and then the process's.
            let thread_index = index % host_tids.len();
            let taken = queues[thread_index].iter().chain(&queues[host_tids.len()]);
            let ids = Vec::from_iter(taken.filter(|it| it[0] == signal[0]).map(get_timer_id));
            // Other senders' signals would lose their order, and a CPU clock starts anew.
            if ids.contains(&None) || timers.iter().any(|timer| !CLOCKS.contains(&timer.clock)) {
                continue;
            }
            self.examined_ids.extend(ids.iter().flatten());
            let host_tid = host_tids[thread_index];
            let (signals, readings) = take_signals(
                tracer,
                tracee,
                host_tid,
                signal[0],
                ids.len() + timers.len(),
                &timers,
            )?;

            let mut batch = Batch::new(tracee.process.host_pid);
            let mut copies = signals.clone();
            let mut rewound = Vec::new();
            for (timer, reading) in timers.iter().zip(readings) {
                let is_own = |signal: &SignalInfo| get_timer_id(signal) == Some(timer.id);
                let count: i64 =
                    signals.iter().filter(|it| is_own(it)).map(|it| 1 + i64::from(it[5])).sum();
                let deadline_ns = match (count, reading.interval_ns, reading.deadline_ns) {
                    (1.., 1.., Some(next_ns)) => next_ns - count * reading.interval_ns,
                    (1, 0, None) => clocks.read_now_ns(),
                    _ => continue,
                };
                copies.retain(|signal| !is_own(signal));
                rewound.push((deadline_ns, timer, reading.interval_ns));
            }
            rewound.sort_by_key(|entry| entry.0);
            for (deadline_ns, timer, interval_ns) in rewound {
                timer.push_deadline(&mut batch, interval_ns, deadline_ns, clocks);
                self.deadlines_ns.insert(timer.id, deadline_ns);
            }
            // An older kernel delivers the signal of a timer that was deleted or set again.
            for copy in copies {
                let (pid, info) = (tracee.process.pid, batch.store(&copy));
                let is_private = |it: &SignalInfo| it[..5] == copy[..5];
                if queues[thread_index].iter().any(is_private) && get_timer_id(&copy).is_some() {
                    let status = tracee.process.read_fields(&format!("task/{host_tid}/status"))?;
                    let tid = status.get_innermost_id("NSpid")?;
                    batch.push(Sysno::rt_tgsigqueueinfo, words![pid, tid, copy[0], info]);
                } else {
                    batch.push(Sysno::rt_sigqueueinfo, words![pid, copy[0], info]);
                }
            }
            batch.run(tracer, tracee)?;
        }
        Ok(())
    }
}

/// Takes up to `max_count` signals with the number `signal` at a time, until none is pending.
/// Returns them, and each timer's next expiry after them.
fn take_signals(
    tracer: &mut Tracer,
    tracee: &Tracee,
    host_tid: i32,
    signal: u32,
    max_count: usize,
    timers: &[PosixTimer],
) -> Result<(Vec<SignalInfo>, Vec<TimerReading>)> {
    let mut signals = Vec::new();
    for attempt in 1.. {
        let mut batch = Batch::new(host_tid);
        let (set, timeout) = (batch.store(&(1_u64 << (signal - 1))), batch.store(&[0_i64; 2]));
        let push_waits = |batch: &mut Batch, count| {
            let push_wait = |_| {
                let info = batch.reserve::<SignalInfo>();
                (batch.push_fallible(Sysno::rt_sigtimedwait, [set, info.address, timeout, 8]), info)
            };
            Vec::from_iter((0..count).map(push_wait))
        };
        let earlier = push_waits(&mut batch, max_count);
        let readers = Vec::from_iter(timers.iter().map(|timer| timer.push_query(&mut batch)));
        let later = push_waits(&mut batch, usize::from(attempt < MAX_MEASUREMENT_COUNT));
        let results = batch.run(tracer, tracee)?;
        signals.extend(list_taken(&results, &earlier));
        match list_taken(&results, &later).next() {
            Some(signal) => signals.push(signal),
            None => return Ok((signals, readers.into_iter().map(|it| it(&results)).collect())),
        }
    }
    unreachable!("the last attempt takes no later signal")
}

fn list_taken(
    results: &BatchResults,
    waits: &[(Call, Output<SignalInfo>)],
) -> impl Iterator<Item = SignalInfo> {
    waits.iter().filter(|wait| results.get(wait.0) > 0).map(|wait| results.load(wait.1))
}
