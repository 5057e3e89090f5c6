//! The scheduling attributes of another thread.

use std::io;

use super::check_result;

const IOPRIO_WHO_PROCESS: i32 = 1;

/// The first version of `struct sched_attr`: policy, flags, nice value, priority and time slice.
pub type SchedulingPolicy = [u64; 6];
/// A bit for each CPU.
pub type AffinityMask = [u64; 16];

pub fn get_policy(tid: i32) -> io::Result<SchedulingPolicy> {
    let mut policy = SchedulingPolicy::default();
    let length = size_of_val(&policy);
    // SAFETY: the kernel writes at most `length` bytes.
    check_result(unsafe { libc::syscall(libc::SYS_sched_getattr, tid, &raw mut policy, length, 0) })
        .map(|_| policy)
}

pub fn set_policy(tid: i32, mut policy: SchedulingPolicy) -> io::Result<()> {
    policy[0] = policy[0] >> 32 << 32 | size_of_val(&policy) as u64;
    // SAFETY: the first field, which was just set, is the length of `policy`.
    check_result(unsafe { libc::syscall(libc::SYS_sched_setattr, tid, &raw mut policy, 0) })
        .map(drop)
}

pub fn get_affinity(tid: i32) -> io::Result<AffinityMask> {
    let mut mask = AffinityMask::default();
    let length = size_of_val(&mask);
    // SAFETY: the kernel writes at most `length` bytes.
    check_result(unsafe { libc::syscall(libc::SYS_sched_getaffinity, tid, length, &raw mut mask) })
        .map(|_| mask)
}

pub fn set_affinity(tid: i32, mask: AffinityMask) -> io::Result<()> {
    let length = size_of_val(&mask);
    // SAFETY: the kernel reads at most `length` bytes.
    check_result(unsafe {
        libc::syscall(libc::SYS_sched_setaffinity, tid, length, &raw const mask)
    })
    .map(drop)
}

pub fn get_io_priority(tid: i32) -> io::Result<i64> {
    // SAFETY: the call takes no pointer.
    check_result(unsafe { libc::syscall(libc::SYS_ioprio_get, IOPRIO_WHO_PROCESS, tid) })
}

pub fn set_io_priority(tid: i32, priority: i64) -> io::Result<()> {
    // SAFETY: the call takes no pointer.
    check_result(unsafe { libc::syscall(libc::SYS_ioprio_set, IOPRIO_WHO_PROCESS, tid, priority) })
        .map(drop)
}

/// Returns the CPU time of all threads of `pid`. It fails for a thread that is no leader.
pub fn read_process_time(pid: i32) -> io::Result<[i64; 2]> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call writes one value of its pointer's type.
    match unsafe { libc::clock_getcpuclockid(pid, &raw mut clock) } {
        0 => check_result(unsafe { libc::clock_gettime(clock, &raw mut time) })?,
        errno => return Err(io::Error::from_raw_os_error(errno)),
    };
    Ok([time.tv_sec, time.tv_nsec])
}
