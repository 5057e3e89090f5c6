//! Continues the CPU time and the other counters of each process, which no system call sets.
//!
//! The monitor adds those of the earlier hosts to the results of `getrusage`, `times` and
//! `CLOCK_PROCESS_CPUTIME_ID`. Servers read a thread's clock too often for a stop each time.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use syscalls::Sysno;
use zerocopy::IntoBytes;

use super::batch::{Batch, Tracee, words};
use super::process::{Fields, Process, ThreadMemory};
use super::seccomp::filter::push_selective_filter;
use super::skeleton::Skeleton;
use super::sys::{join_time, split_time};
use super::tracer::Tracer;

pub const CPU_TIME_CALLS: [Sysno; 3] = [Sysno::getrusage, Sysno::times, Sysno::clock_gettime];
/// `USER_HZ` is 100.
const TICK_NS: i64 = 10_000_000;
/// The one field after the two times that is no sum.
const MAX_RSS_INDEX: usize = 4;

/// A `struct rusage`.
type Usage = [i64; 18];

/// Of a process itself, and of the children that it has waited for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ProcessUsage([Usage; 2]);

/// What each restored process has used on its earlier hosts, by the host's pid.
#[derive(Default)]
pub struct EarlierUsage(BTreeMap<i32, (Process, ProcessUsage)>);

/// Call it for the root of a new skeleton, from which the other processes inherit the filter.
pub fn report_cpu_time_calls(tracer: &mut Tracer, root: &Tracee) -> Result<()> {
    let mut batch = Batch::new(root.process.host_pid);
    let calls = [
        (Sysno::getrusage, Some(libc::RUSAGE_SELF)),
        (Sysno::getrusage, Some(libc::RUSAGE_CHILDREN)),
        (Sysno::clock_gettime, Some(libc::CLOCK_PROCESS_CPUTIME_ID)),
        (Sysno::times, None),
    ];
    push_selective_filter(&mut batch, &calls);
    batch.run(tracer, root).map(drop)
}

impl EarlierUsage {
    /// Returns the usage of a stopped process on all its hosts.
    pub fn capture(&self, tracer: &mut Tracer, tracee: &Tracee) -> Result<ProcessUsage> {
        let mut batch = Batch::new(tracee.process.host_pid);
        let outputs = [libc::RUSAGE_SELF, libc::RUSAGE_CHILDREN].map(|subject| {
            let output = batch.reserve::<Usage>();
            batch.push(Sysno::getrusage, words![subject, output.address]);
            output
        });
        let results = batch.run(tracer, tracee)?;
        let mut usages = outputs.map(|output| results.load(output));
        if let Some(earlier) = self.find_usage(tracee.process.host_pid) {
            usages
                .iter_mut()
                .zip(&earlier.0)
                .for_each(|(usage, earlier)| add_usage(usage, earlier));
        }
        Ok(ProcessUsage(usages))
    }

    pub fn restore(&mut self, skeleton: &Skeleton, usages: &[(i32, ProcessUsage)]) -> Result<()> {
        for &(pid, usage) in usages {
            let process = Process::open(skeleton.get_process(pid)?.host_pid)?;
            self.0.insert(process.host_pid, (process, usage));
        }
        Ok(())
    }

    fn find_usage(&self, host_pid: i32) -> Option<&ProcessUsage> {
        self.0.get(&host_pid).filter(|(process, _)| !process.has_exited()).map(|it| &it.1)
    }

    /// Corrects the result of one of [`CPU_TIME_CALLS`] that has succeeded.
    pub fn translate_result(&self, host_tid: i32, call: Sysno, arguments: [u64; 6]) -> Result<()> {
        let host_pid = Fields::read(format!("/proc/{host_tid}/status"))?.parse("Tgid")?;
        let Some(ProcessUsage([own, children])) = self.find_usage(host_pid) else { return Ok(()) };
        let memory = ThreadMemory(host_tid);
        let edit_words = |address, count, edit: &dyn Fn(&mut [i64])| {
            let mut words = vec![0; count];
            memory.read(address, words.as_mut_bytes())?;
            edit(&mut words);
            Ok(memory.write(address, words.as_bytes())?)
        };
        match (call, arguments[0] as i32) {
            (Sysno::getrusage, subject @ (libc::RUSAGE_SELF | libc::RUSAGE_CHILDREN)) => {
                let earlier = if subject == libc::RUSAGE_SELF { own } else { children };
                edit_words(arguments[1], earlier.len(), &|usage| add_usage(usage, earlier))
            }
            (Sysno::clock_gettime, libc::CLOCK_PROCESS_CPUTIME_ID) => {
                edit_words(arguments[1], 2, &|time| {
                    let earlier_ns: i64 = list_times_ns(own).iter().sum();
                    time.copy_from_slice(&split_time(join_time([time[0], time[1]]) + earlier_ns))
                })
            }
            (Sysno::times, _) if arguments[0] != 0 => edit_words(arguments[0], 4, &|ticks| {
                let earlier = list_times_ns(own).into_iter().chain(list_times_ns(children));
                ticks
                    .iter_mut()
                    .zip(earlier)
                    .for_each(|(ticks, time_ns)| *ticks += time_ns / TICK_NS)
            }),
            _ => Ok(()),
        }
    }
}

/// Returns the user and the system time.
fn list_times_ns(usage: &[i64]) -> [i64; 2] {
    [0, 2].map(|index| join_time([usage[index], usage[index + 1] * 1000]))
}

fn add_usage(usage: &mut [i64], earlier: &Usage) {
    let times_ns = list_times_ns(usage).into_iter().zip(list_times_ns(earlier));
    let max_rss = usage[MAX_RSS_INDEX].max(earlier[MAX_RSS_INDEX]);
    usage.iter_mut().zip(earlier).for_each(|(field, earlier)| *field += earlier);
    usage[MAX_RSS_INDEX] = max_rss;
    for (index, (time_ns, earlier_ns)) in times_ns.enumerate() {
        let [seconds, nanoseconds] = split_time(time_ns + earlier_ns);
        usage[2 * index..][..2].copy_from_slice(&[seconds, nanoseconds / 1000]);
    }
}
