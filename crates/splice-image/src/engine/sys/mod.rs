//! The system calls that no dependency wraps. All `unsafe` code of the crate is in this module.
#![allow(unsafe_code)]

pub mod descriptor;
pub mod jobs;
pub mod memory;
pub mod ptrace;
pub mod raw_clock_stub;
pub mod scheduling;
pub mod seccomp;
pub mod stat_stub;

use std::io;

use rustix::time::{ClockId, clock_gettime};

pub const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

/// Converts a result of -1 to the error in `errno`.
fn check_result(result: impl Into<i64>) -> io::Result<i64> {
    match result.into() {
        -1 => Err(io::Error::last_os_error()),
        value => Ok(value),
    }
}

pub fn read_clock_ns(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    join_time([time.tv_sec, time.tv_nsec])
}

/// Converts the fields of a `struct timespec` to nanoseconds.
pub fn join_time([seconds, nanoseconds]: [i64; 2]) -> i64 {
    seconds.saturating_mul(NANOSECONDS_PER_SECOND).saturating_add(nanoseconds)
}

/// Converts nanoseconds to the fields of a `struct timespec`.
pub fn split_time(time_ns: i64) -> [i64; 2] {
    [time_ns.div_euclid(NANOSECONDS_PER_SECOND), time_ns.rem_euclid(NANOSECONDS_PER_SECOND)]
}

pub const PR_TIMER_CREATE_RESTORE_IDS: i32 = 77;

pub fn can_choose_timer_ids() -> bool {
    const GET_MODE: u64 = 2;
    // SAFETY: this operation takes no pointer.
    unsafe { libc::prctl(PR_TIMER_CREATE_RESTORE_IDS, GET_MODE, 0_u64, 0_u64, 0_u64) >= 0 }
}
