//! CPU affinity and the kernel's counters.

use std::{
    os::{fd::RawFd, unix::thread::JoinHandleExt},
    thread::{self, JoinHandle},
};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The index of `tcpi_segs_out` in `tcp_info`, in 32-bit words. `tcpi_segs_in` follows it.
const SEGMENTS_OUT_INDEX: usize = 34;

pub fn list_allowed_cpus() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap();
    (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect()
}

pub fn pin_thread(cpus: &[usize]) {
    let mut cpu_set = CpuSet::new();
    cpus.iter().for_each(|&cpu| cpu_set.set(cpu));
    sched_setaffinity(None, &cpu_set).unwrap();
}

pub fn spawn_thread(cpus: &[usize], body: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let cpus = cpus.to_vec();
    thread::spawn(move || {
        pin_thread(&cpus);
        body();
    })
}

/// Returns the user and system time of `thread`.
pub fn get_cpu_microseconds(thread: &JoinHandle<()>) -> f64 {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: the handle keeps the thread id valid, and both outputs outlive the calls.
    unsafe {
        assert_eq!(libc::pthread_getcpuclockid(thread.as_pthread_t(), &mut clock), 0);
        assert_eq!(libc::clock_gettime(clock, &mut time), 0);
    }
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// Returns the number of segments that `socket` has sent and received, pure ACKs included.
pub fn get_segment_count(socket: &RawFd) -> f64 {
    let mut info = [0u32; SEGMENTS_OUT_INDEX + 2];
    let (pointer, mut len) = (info.as_mut_ptr().cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `len` bytes to `info`.
    let status =
        unsafe { libc::getsockopt(*socket, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut len) };
    assert_eq!(status, 0, "TCP_INFO failed on descriptor {socket}");
    info[SEGMENTS_OUT_INDEX..].iter().copied().map(f64::from).sum()
}
