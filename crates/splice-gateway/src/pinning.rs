//! Keeps each worker on a CPU of its own, for as long as nothing else competes for it.
//!
//! The kernel wakes a thread near its waker, and is slow to separate two busy workers that then
//! share a CPU. See `journal/latency-budget.md`.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// A worker is pinned again after this long without a wait for a CPU.
const RETRY_DELAY: Duration = Duration::from_secs(10);

pub(crate) struct Pinning {
    allowed_cpus: CpuSet,
    own_cpu: CpuSet,
    /// `None` while the thread is pinned.
    pin_time: Option<Instant>,
}

impl Pinning {
    /// Returns `None` unless the calling thread may use exactly one CPU for each worker.
    pub(crate) fn new(worker_index: usize, worker_count: usize) -> Option<Self> {
        let allowed_cpus = sched_getaffinity(None).ok()?;
        let mut own_cpu = CpuSet::new();
        own_cpu
            .set((0..CpuSet::MAX_CPU).filter(|&cpu| allowed_cpus.is_set(cpu)).nth(worker_index)?);
        let pinning = Self { allowed_cpus, own_cpu, pin_time: Some(Instant::now()) };
        (allowed_cpus.count() as usize == worker_count).then_some(pinning)
    }

    /// Changes the affinity of the calling thread. A failure costs only speed.
    pub(crate) fn update_affinity(&mut self, is_contended: bool, now: Instant) {
        if is_contended {
            if self.pin_time.replace(now + RETRY_DELAY).is_none() {
                let _ = sched_setaffinity(None, &self.allowed_cpus);
            }
        } else if self.pin_time.take_if(|time| *time <= now).is_some() {
            let _ = sched_setaffinity(None, &self.own_cpu);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn worker_is_pinned_only_on_a_cpu_of_its_own() {
        let count_cpus = || sched_getaffinity(None).unwrap().count() as usize;
        let cpu_count = count_cpus();
        assert!(
            Pinning::new(0, cpu_count + 1).is_none() && Pinning::new(0, cpu_count - 1).is_none()
        );
        let (mut pinning, start_time) = (Pinning::new(0, cpu_count).unwrap(), Instant::now());
        for (time_s, is_contended, expected_count) in
            [(0, false, 1), (1, true, cpu_count), (10, false, cpu_count), (11, false, 1)]
        {
            pinning.update_affinity(is_contended, start_time + Duration::from_secs(time_s));
            assert_eq!(count_cpus(), expected_count, "after {time_s} s");
        }
    }
}
