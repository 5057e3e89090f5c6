//! Keeps each busy worker on a CPU of its own, for as long as nothing else competes for it.
//!
//! The kernel wakes a thread near its waker, and is slow to separate two busy workers that then
//! share a CPU. See `journal/latency-budget.md`.

use std::time::{Duration, Instant};

use rustix::{
    process::{Pid, getpid},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// A worker is pinned again after this long without a wait for a CPU.
const RETRY_DELAY: Duration = Duration::from_secs(10);

pub(crate) struct Pinning {
    worker_index: usize,
    worker_count: usize,
    /// Never pinned, so its affinity follows changes of the process's CPUs.
    main_thread: Pid,
    /// The affinity that the worker was last given. `None` until it is first pinned.
    applied_cpus: Option<CpuSet>,
    retry_time: Instant,
}

impl Pinning {
    pub(crate) fn new(worker_index: usize, worker_count: usize) -> Self {
        let (main_thread, retry_time) = (getpid(), Instant::now());
        Self { worker_index, worker_count, main_thread, applied_cpus: None, retry_time }
    }

    /// Sets the affinity of the calling thread. It is pinned only while `has_free_cpu` is known, as
    /// it could not otherwise notice a competitor. A failure costs only speed.
    pub(crate) fn update_affinity(&mut self, has_free_cpu: Option<bool>, now: Instant) {
        if has_free_cpu == Some(false) {
            self.retry_time = now + RETRY_DELAY;
        }
        let Ok(allowed_cpus) = sched_getaffinity(Some(self.main_thread)) else { return };
        let own_cpu = (has_free_cpu.is_some() && self.retry_time <= now)
            .then(|| self.select_own_cpu(&allowed_cpus))
            .flatten();
        let cpus = own_cpu.or(self.applied_cpus.and(Some(allowed_cpus)));
        if std::mem::replace(&mut self.applied_cpus, cpus) != cpus {
            let _ = sched_setaffinity(None, &own_cpu.unwrap_or(allowed_cpus));
        }
    }

    /// Returns `None` unless `allowed_cpus` has exactly one CPU for each worker.
    fn select_own_cpu(&self, allowed_cpus: &CpuSet) -> Option<CpuSet> {
        let mut own_cpu = CpuSet::new();
        let mut cpus = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed_cpus.is_set(cpu));
        own_cpu.set(cpus.nth(self.worker_index)?);
        (allowed_cpus.count() as usize == self.worker_count).then_some(own_cpu)
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use rustix::thread::gettid;

    use super::*;

    fn count_cpus() -> usize {
        sched_getaffinity(None).unwrap().count() as usize
    }

    /// With `--test-threads=1`, a test runs on the main thread, whose affinity must not change.
    fn run_on_new_thread<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
        thread::spawn(task).join().unwrap()
    }

    #[test]
    fn worker_is_pinned_only_while_its_cpu_is_known_to_be_free() {
        run_on_new_thread(|| {
            let cpu_count = count_cpus();
            let (mut pinning, start_time) = (Pinning::new(0, cpu_count), Instant::now());
            for (time_s, has_free_cpu, expected_count) in [
                (0, None, cpu_count),
                (1, Some(true), 1),
                (2, None, cpu_count),
                (3, Some(true), 1),
                (4, Some(false), cpu_count),
                (13, Some(true), cpu_count),
                (14, Some(true), 1),
            ] {
                pinning.update_affinity(has_free_cpu, start_time + Duration::from_secs(time_s));
                assert_eq!(count_cpus(), expected_count, "after {time_s} s");
            }
        })
    }

    #[test]
    fn worker_follows_a_change_of_the_allowed_cpus() {
        run_on_new_thread(|| {
            let (cpu_count, main_thread) = (count_cpus(), gettid());
            let last_cpu = Pinning::new(cpu_count - 1, cpu_count)
                .select_own_cpu(&sched_getaffinity(None).unwrap())
                .unwrap();
            let run_worker = move || {
                let mut pinning = Pinning { main_thread, ..Pinning::new(0, cpu_count) };
                pinning.update_affinity(Some(true), Instant::now());
                sched_setaffinity(Some(main_thread), &last_cpu).unwrap();
                pinning.update_affinity(Some(true), Instant::now());
                sched_getaffinity(None).unwrap()
            };
            assert_eq!(run_on_new_thread(run_worker), last_cpu);
        })
    }
}
