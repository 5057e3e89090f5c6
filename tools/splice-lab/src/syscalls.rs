//! The calls of this crate that need `unsafe`.
#![allow(unsafe_code)]

use std::{os::unix::process::CommandExt, process::Command};

/// Makes the process that `command` starts the leader of a new session.
pub fn request_new_session(command: &mut Command) -> &mut Command {
    // SAFETY: `setsid` is async-signal-safe, and the closure does not allocate.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) }
}
