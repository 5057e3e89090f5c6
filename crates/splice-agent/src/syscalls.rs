//! The calls of this crate that need `unsafe`.
#![allow(unsafe_code)]

use std::{
    fs, io,
    os::{
        fd::{AsRawFd, OwnedFd, RawFd},
        unix::process::CommandExt,
    },
    process::Command,
};

use rustix::thread::{CapabilitySet, UnshareFlags};

use crate::programs::ProgramMount;

/// A second descriptor of the marker, above those that shell redirections use.
pub(crate) const MARKER_DESCRIPTOR: RawFd = 10;

/// Opens `marker` as standard input and as [`MARKER_DESCRIPTOR`] in the process of `command`.
pub(crate) fn attach_marker(command: &mut Command, marker: fs::File) {
    let duplicate_input = || {
        // SAFETY: this runs just before exec, which would close the agent's own descriptor anyway.
        let result = unsafe { nix::libc::dup2(nix::libc::STDIN_FILENO, MARKER_DESCRIPTOR) };
        if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
    };
    // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
    unsafe { command.stdin(marker).pre_exec(duplicate_input) };
}

/// Gives the process its own session, and none of the agent's ambient capabilities.
///
/// A new process group alone is not enough: when the agent exits, the kernel would send SIGHUP to
/// each orphaned group that has a stopped member.
pub(crate) fn detach_from_agent(command: &mut Command) -> &mut Command {
    let detach = || {
        // This fails only on a kernel that has no ambient capabilities.
        let _ = rustix::thread::clear_ambient_capability_set();
        Ok(rustix::process::setsid().map(drop)?)
    };
    // SAFETY: the closure makes only async-signal-safe system calls and does not allocate.
    unsafe { command.pre_exec(detach) }
}

/// Gives the process of `command` a mount namespace that contains `mount`.
pub(crate) fn enter_program_mount(command: &mut Command, mount: ProgramMount) {
    // SAFETY: the closure makes only async-signal-safe system calls and does not allocate.
    unsafe { command.pre_exec(move || mount.enter_namespace()) };
}

pub(crate) fn unshare_namespaces(flags: UnshareFlags) -> io::Result<()> {
    // SAFETY: the descriptor table stays shared.
    Ok(unsafe { rustix::thread::unshare_unsafe(flags - UnshareFlags::FILES) }?)
}

/// Confines the process to the Landlock `ruleset`.
pub(crate) fn enforce_ruleset(command: &mut Command, ruleset: OwnedFd) {
    let restrict = move || {
        // With either of these, root reads any process's environment, whatever its domain.
        for capability in [CapabilitySet::PERFMON, CapabilitySet::SYS_ADMIN] {
            let _ = rustix::thread::remove_capability_from_bounding_set(capability);
        }
        rustix::thread::set_no_new_privs(true)?;
        // SAFETY: the call takes a descriptor, which `ruleset` keeps open, and flags.
        let result = unsafe {
            nix::libc::syscall(nix::libc::SYS_landlock_restrict_self, ruleset.as_raw_fd(), 0)
        };
        if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
    };
    // SAFETY: the closure makes only async-signal-safe system calls and does not allocate.
    unsafe { command.pre_exec(restrict) };
}

/// Installs the seccomp `filter` in the process.
pub(crate) fn enforce_filter(command: &mut Command, filter: seccompiler::BpfProgram) {
    let install =
        move || seccompiler::apply_filter(&filter).map_err(|_| io::Error::last_os_error());
    // SAFETY: the closure makes only async-signal-safe system calls and does not allocate.
    unsafe { command.pre_exec(install) };
}
