//! Answers seccomp notifications, and records what the calls mean for a move.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use syscalls::Sysno;

use super::filter::AUDIT_ARCH_X86_64;
use super::rules::{self, get_operation_index};
use super::writes::{is_writing_call, record_writing_call};
use crate::engine::descriptors::options::{OCCASIONAL_OPTIONS, OptionName};
use crate::engine::descriptors::support::get_socket_protocol;
use crate::engine::files::WriteLog;
use crate::engine::sys::seccomp;
use crate::{Cause, Refusal};

/// Bounds the memory that a program can make the monitor use.
const MAX_REFUSALS: usize = 64;

/// The optional state that the program has used, and that a scan therefore has to read.
/// It travels with the image.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UsedFeatures {
    pub socket_options: BTreeSet<OptionName>,
    /// Whether it has set a receiver of `SIGIO` or `SIGURG`.
    pub has_signal_owners: bool,
}

#[derive(Default)]
pub struct Observations {
    pub features: UsedFeatures,
    /// Calls whose effect may last, and may be inherited.
    pub refusals: BTreeSet<Refusal>,
    /// The inodes of sockets with an option that cannot move. Closing one ends its refusal.
    pub socket_refusals: BTreeMap<u64, Cause>,
}

/// Returns when all processes have exited, or the peer of `stop_signal` is closed.
pub fn answer_notifications(
    listener: &OwnedFd,
    stop_signal: &impl AsFd,
    observations: &Mutex<Observations>,
    write_log: &WriteLog,
) {
    let _ = seccomp::enable_synchronous_wakeups(listener);
    loop {
        let mut requests =
            [PollFd::new(listener, PollFlags::IN), PollFd::new(stop_signal, PollFlags::IN)];
        match poll(&mut requests, None) {
            Ok(_) if requests[0].revents().contains(PollFlags::IN) => {}
            Err(Errno::INTR) => continue,
            _ => return,
        }
        // Both requests fail if a signal has interrupted the call meanwhile.
        if let Ok(notification) = seccomp::receive_notification(listener) {
            let libc::seccomp_notif { pid, data, .. } = notification;
            match Sysno::new(data.nr as usize) {
                Some(call) if data.arch == AUDIT_ARCH_X86_64 && is_writing_call(call) => {
                    record_writing_call(write_log, pid, call, data.args)
                }
                _ => observations.lock().record_call(pid, &data),
            }
            let _ = seccomp::continue_call(listener, notification.id);
        }
    }
}

impl Observations {
    fn record_call(&mut self, tid: u32, data: &libc::seccomp_data) {
        let [_, second, third, ..] = data.args.map(|argument| argument as i32);
        let description = match Sysno::new(data.nr as usize) {
            _ if data.arch != AUDIT_ARCH_X86_64 => "a 32-bit system call".into(),
            Some(Sysno::setsockopt) => {
                return self.record_option(tid, data.args[0], (second, third));
            }
            Some(Sysno::ioctl) => return self.features.has_signal_owners = true,
            Some(Sysno::fcntl)
                if [libc::F_SETOWN, rules::F_SETOWN_EX, rules::F_SETSIG].contains(&second) =>
            {
                return self.features.has_signal_owners = true;
            }
            Some(call) => match get_operation_index(call) {
                Some(index) => format!("{call} with {:#x}", data.args[index] as u32),
                None => call.to_string(),
            },
            None => format!("system call {}", data.nr),
        };
        self.add_refusal(tid, Cause::SystemCall(description));
    }

    fn record_option(&mut self, tid: u32, fd: u64, option: OptionName) {
        if OCCASIONAL_OPTIONS.contains(&option) {
            self.features.socket_options.insert(option);
            return;
        }
        let (level, name) = option;
        let cause = Cause::SystemCall(format!("setsockopt with level {level} and option {name}"));
        let path = format!("/proc/{tid}/fd/{fd}");
        // An accepted TCP socket inherits its listener's options, so the inode does not bound them.
        match (get_socket_protocol(&path), std::fs::metadata(&path)) {
            (Some(protocol), Ok(metadata)) if !protocol.starts_with("TCP") => {
                if self.socket_refusals.len() >= MAX_REFUSALS {
                    return self.add_refusal(tid, cause);
                }
                self.socket_refusals.insert(metadata.ino(), cause);
            }
            _ => self.add_refusal(tid, cause),
        }
    }

    fn add_refusal(&mut self, tid: u32, cause: Cause) {
        if self.refusals.len() < MAX_REFUSALS {
            let name = std::fs::read_to_string(format!("/proc/{tid}/comm")).ok();
            let process_name = name.map(|name| name.trim_end().to_owned());
            self.refusals.insert(Refusal { process_name, cause });
        }
    }
}
