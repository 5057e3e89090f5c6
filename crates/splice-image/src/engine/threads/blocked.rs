//! What `/proc` shows of the system call in which a thread is blocked.

use std::os::fd::RawFd;

use super::remainder::find_blocking_descriptor;
use crate::engine::process::Fields;
use crate::engine::sys::ptrace::Registers;

#[derive(Clone, Copy, PartialEq)]
pub struct BlockedCall {
    /// It is negative for a thread that is blocked outside a system call.
    pub number: i64,
    pub arguments: [u64; 6],
}

impl BlockedCall {
    /// Returns `None` if the thread `tid` is running or has exited.
    pub fn read(tid: i32) -> Option<Self> {
        let text = read_thread_file(tid, "syscall")?.0;
        let mut words = text.split_ascii_whitespace();
        let number = words.next()?.parse().ok()?;
        let arguments = [(); 6].map(|()| {
            u64::from_str_radix(words.next().map_or("", |word| &word[2..]), 16).unwrap_or(0)
        });
        Some(Self { number, arguments })
    }

    pub fn from_registers(registers: &Registers) -> Self {
        Self { number: registers.orig_rax, arguments: registers.get_arguments() }
    }

    /// Returns `None` unless the call is a transfer.
    pub fn get_descriptor(&self) -> Option<RawFd> {
        find_blocking_descriptor(self.number, &self.arguments)
    }

    pub fn is_accept(&self) -> bool {
        [libc::SYS_accept, libc::SYS_accept4].contains(&self.number)
    }

    /// Returns whether the call writes from the program's memory.
    pub fn is_buffer_output(&self) -> bool {
        [libc::SYS_write, libc::SYS_writev, libc::SYS_sendto, libc::SYS_sendmsg]
            .contains(&self.number)
    }

    /// Returns whether Linux lets the call wait for more after it has transferred a part.
    pub fn can_block_after_progress(&self) -> bool {
        let has_wait_flag = |index: usize| self.arguments[index] as i32 & libc::MSG_WAITALL != 0;
        match self.number {
            libc::SYS_recvfrom => has_wait_flag(3),
            libc::SYS_recvmsg => has_wait_flag(2),
            libc::SYS_read | libc::SYS_readv | libc::SYS_accept | libc::SYS_accept4 => false,
            _ => self.get_descriptor().is_some(),
        }
    }
}

/// How a thread is scheduled. It has not run between two equal values in an interruptible sleep.
#[derive(Clone, Copy, PartialEq)]
pub struct SleepState {
    pub is_interruptible: bool,
    /// The number of times that the thread has blocked or stopped.
    pub switch_count: u64,
}

impl SleepState {
    pub fn read(tid: i32) -> Option<Self> {
        let status = read_thread_file(tid, "status")?;
        Some(Self {
            is_interruptible: status.find("State")?.starts_with('S'),
            switch_count: status.parse("voluntary_ctxt_switches").ok()?,
        })
    }
}

/// Returns the host's ids of all threads in the process of `tid`.
pub fn list_threads(tid: i32) -> impl Iterator<Item = i32> {
    let entries = std::fs::read_dir(format!("/proc/{tid}/task")).into_iter().flatten();
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

fn read_thread_file(tid: i32, name: &str) -> Option<Fields> {
    Fields::read(format!("/proc/{tid}/task/{tid}/{name}")).ok()
}
