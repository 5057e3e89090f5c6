//! What the reported system calls mean for a move.

use std::collections::{BTreeMap, BTreeSet};

use std::os::unix::fs::MetadataExt;

use serde::{Deserialize, Serialize};
use syscalls::Sysno;
use zerocopy::IntoBytes;

use super::filter::AUDIT_ARCH_X86_64;
use super::rules::{self, get_operation_index};

use crate::engine::descriptors::options::{OCCASIONAL_OPTIONS, OptionName};
use crate::engine::descriptors::support::get_socket_protocol;

use crate::engine::process::ThreadMemory;
use crate::{Cause, Refusal};

/// Bounds the memory that a program can make the monitor use.
const MAX_REFUSALS: usize = 64;
/// The kernel rejects a call with more.
const MAX_SEMAPHORE_OPERATION_COUNT: usize = 1 << 16;
const SEM_UNDO: u16 = 0x1000;

/// The optional state that the program has used, and that a scan therefore has to read.
/// It travels with the image.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UsedFeatures {
    pub socket_options: BTreeSet<OptionName>,
    /// Whether it has set a receiver of `SIGIO` or `SIGURG`.
    pub has_signal_owners: bool,
    /// Whether it has used `O_DIRECT`, with which a device writes to its memory.
    pub has_direct_io: bool,
}

#[derive(Default)]
pub struct Observations {
    pub features: UsedFeatures,
    /// Calls whose effect may last, and may be inherited.
    pub refusals: BTreeSet<Refusal>,
    /// The inodes of sockets with an option that cannot move. Closing one ends its refusal.
    pub socket_refusals: BTreeMap<u64, Cause>,
    /// Whether a process may have rights or mounts of its own, which the engine cannot act with.
    pub has_own_sandbox: bool,
    /// Whether a process may have installed a seccomp filter.
    pub has_own_filter: bool,
}

impl Observations {
    pub fn record_call(&mut self, tid: u32, data: &libc::seccomp_data) {
        let [_, second, third, ..] = data.args.map(|argument| argument as i32);
        let call = Sysno::new(data.nr as usize);
        self.has_own_sandbox |=
            matches!(call, Some(Sysno::landlock_restrict_self | Sysno::unshare | Sysno::clone));
        self.has_own_filter |= call == Some(Sysno::seccomp)
            || call == Some(Sysno::prctl) && data.args[0] as i32 == libc::PR_SET_SECCOMP;
        let description = match call {
            _ if data.arch != AUDIT_ARCH_X86_64 => "a 32-bit system call".into(),
            Some(Sysno::setsockopt) => {
                return self.record_option(tid, data.args[0], (second, third));
            }
            Some(Sysno::fcntl) if second == libc::F_SETFL => {
                return self.features.has_direct_io = true;
            }
            Some(Sysno::semop | Sysno::semtimedop) => {
                // Each `struct sembuf` ends in its flags.
                let mut operations =
                    vec![[0u16; 3]; (third as usize).min(MAX_SEMAPHORE_OPERATION_COUNT)];
                let _ = ThreadMemory(tid as i32).read(data.args[1], operations.as_mut_bytes());
                if operations.iter().all(|it| it[2] & SEM_UNDO == 0) {
                    return;
                }
                "semop with SEM_UNDO".into()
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

    pub fn record_open_flags(&mut self, tid: u32, call: Sysno, arguments: [u64; 6]) {
        let mut flags = 0;
        match call {
            Sysno::open => flags = arguments[1],
            Sysno::openat => flags = arguments[2],
            Sysno::openat2 => {
                drop(ThreadMemory(tid as i32).read(arguments[2], flags.as_mut_bytes()))
            }
            _ => {}
        }
        self.features.has_direct_io |= flags as i32 & libc::O_DIRECT != 0;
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
