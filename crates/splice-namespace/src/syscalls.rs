//! The calls of this crate that need `unsafe`.
#![allow(unsafe_code)]

use std::{
    io,
    os::{
        fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd},
        unix::process::CommandExt,
    },
    process::Command,
};

use nix::sys::signal::{SigHandler, Signal, signal};
use rustix::{process::Pid, thread::UnshareFlags};

use crate::ExecHook;

/// `struct clone_args` of clone3(2).
#[repr(C)]
#[derive(Default)]
struct CloneArguments {
    flags: u64,
    pidfd: u64,
    child_tid: u64,
    parent_tid: u64,
    exit_signal: u64,
    stack: u64,
    stack_size: u64,
    tls: u64,
    set_tid: u64,
    set_tid_size: u64,
}

/// Has the process of `command` inherit `descriptor`, and returns its number there, which is at
/// least `min_number`.
pub fn pass_descriptor(
    command: &mut Command,
    descriptor: OwnedFd,
    min_number: RawFd,
) -> io::Result<RawFd> {
    let descriptor = rustix::io::fcntl_dupfd_cloexec(descriptor, min_number)?;
    let number = descriptor.as_raw_fd();
    let inherit = move || Ok(rustix::io::fcntl_setfd(&descriptor, rustix::io::FdFlags::empty())?);
    // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
    unsafe { command.pre_exec(inherit) };
    Ok(number)
}

/// Returns a duplicate of the inherited descriptor `number`, which no later child inherits.
pub fn take_inherited_descriptor(number: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: neither call closes a descriptor, and both fail for an invalid number.
    let duplicate = unsafe {
        libc::fcntl(number, libc::F_SETFD, libc::FD_CLOEXEC);
        libc::fcntl(number, libc::F_DUPFD_CLOEXEC, 0)
    };
    check_result(duplicate.into())?;
    // SAFETY: the descriptor is new.
    Ok(unsafe { OwnedFd::from_raw_fd(duplicate) })
}

/// Like `fork`, with the `CLONE_` constants `flags`. Returns `None` in the new process, which has
/// `pid` in its namespace. Only the helpers call it, which have one thread.
pub(crate) fn fork_process(flags: i32, pid: Option<i32>) -> io::Result<Option<(Pid, OwnedFd)>> {
    let mut pidfd: RawFd = -1;
    let arguments = CloneArguments {
        flags: (flags | libc::CLONE_PIDFD).cast_unsigned().into(),
        pidfd: &raw mut pidfd as u64,
        // A sibling inherits the exit signal.
        exit_signal: if flags & libc::CLONE_PARENT == 0 { libc::SIGCHLD as u64 } else { 0 },
        set_tid: pid.as_ref().map_or(0, |pid| std::ptr::from_ref(pid) as u64),
        set_tid_size: pid.is_some().into(),
        ..CloneArguments::default()
    };
    // SAFETY: the pointers outlive the call. No memory is shared, and no other thread holds a lock.
    let result = check_result(unsafe {
        libc::syscall(libc::SYS_clone3, &raw const arguments, size_of_val(&arguments))
    })?;
    // SAFETY: in the parent, the kernel has stored a new descriptor.
    Ok(Pid::from_raw(result as i32).map(|pid| (pid, unsafe { OwnedFd::from_raw_fd(pidfd) })))
}

pub(crate) fn unshare_namespaces(flags: UnshareFlags) -> io::Result<()> {
    // SAFETY: only `UnshareFlags::FILES` could invalidate a descriptor.
    Ok(unsafe { rustix::thread::unshare_unsafe(flags - UnshareFlags::FILES) }?)
}

pub(crate) fn close_descriptors_at_exec() -> io::Result<()> {
    // SAFETY: with this flag the call closes nothing.
    check_result(unsafe {
        libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC)
    })
    .map(drop)
}

pub(crate) fn reap_children_automatically() -> io::Result<()> {
    // SAFETY: this installs no handler.
    Ok(unsafe { signal(Signal::SIGCHLD, SigHandler::SigIgn) }.map(drop)?)
}

pub(crate) fn attach_exec_hook(command: &mut Command, hook: ExecHook, descriptor: OwnedFd) {
    // SAFETY: `command` is executed without a fork, in a process with one thread.
    unsafe { command.pre_exec(move || hook(descriptor.as_fd())) };
}

/// Exits without the handlers of `exit`, which a forked process shares with its parent.
pub(crate) fn exit_process(code: i32) -> ! {
    // SAFETY: the call has no precondition.
    unsafe { libc::_exit(code) }
}

fn check_result(result: libc::c_long) -> io::Result<libc::c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
