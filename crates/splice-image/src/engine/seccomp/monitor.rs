//! Handles the ptrace stops of the running program, which must not notice its tracer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use nix::sys::ptrace;
use nix::unistd::Pid;
use parking_lot::Mutex;
use rustix::io::Errno;
use syscalls::Sysno;

use super::cross_mount::{is_linking_call, repeat_on_host};
use super::filter::AUDIT_ARCH_X86_64;
use super::host_links::{CopiedLinks, HostLinkCall};
use super::observations::Observations;
use super::writes::{CWD, CallDecoder, WRITE_FLAGS, is_writing_call, record_writing_call};
use crate::engine::descriptors::inotify::WatchedPaths;
use crate::engine::descriptors::support::get_socket_protocol;
use crate::engine::descriptors::udp_groups::{GroupScope, UdpGroups, read_bound_address};
use crate::engine::files::WriterTracker;
use crate::engine::identities::{IDENTITY_CALLS, IdentityTable, translate_result};
use crate::engine::program::Launch;
use crate::engine::start_times::StartTimeTranslator;
use crate::engine::sys::ptrace::{
    Registers, deliver_signal, get_registers, get_reported_call, listen_for_continuation,
    set_registers,
};
use crate::engine::threads::call_files::CallFiles;
use crate::engine::threads::continuation::{Continuations, is_signal_ignored};
use crate::engine::threads::interrupted::{
    InterruptedCall, is_interruption, repeat_interrupted_call,
};
use crate::engine::threads::remainder::is_transfer_call;
use crate::engine::tracer::Stop;

/// The socket options that change the BPF program of a `SO_REUSEPORT` group.
const SELECTOR_OPTIONS: [i32; 3] =
    [libc::SO_ATTACH_REUSEPORT_CBPF, libc::SO_ATTACH_REUSEPORT_EBPF, libc::SO_DETACH_REUSEPORT_BPF];

#[derive(Default)]
pub struct Monitor {
    pub launch: OnceLock<Launch>,
    pub observations: Mutex<Observations>,
    pub watched_paths: Mutex<WatchedPaths>,
    pub writers: WriterTracker,
    pub continuations: Mutex<Continuations>,
    pub call_files: Arc<CallFiles>,
    pub udp_groups: Arc<UdpGroups>,
    pub start_times: Mutex<StartTimeTranslator>,
    /// It is set before a restored program runs.
    pub identities: OnceLock<IdentityTable>,
    copied_links: Mutex<CopiedLinks>,
    /// The threads in a group stop, which `/proc` shows like any other ptrace stop.
    stopped_tids: Mutex<BTreeSet<i32>>,
    /// By thread, the last call that a signal has made the kernel restart under another number.
    signaled_calls: Mutex<BTreeMap<i32, InterruptedCall>>,
}

impl Monitor {
    /// Lets the thread `tid` continue as it would without a tracer.
    pub fn handle_stop(&self, tid: i32, stop: Stop) {
        self.stopped_tids.lock().remove(&tid);
        if matches!(stop, Stop::Event { event, .. } if event != libc::PTRACE_EVENT_STOP) {
            self.call_files.forget_call(tid);
        }
        // A request fails only if the thread has been killed.
        let _ = match stop {
            Stop::Exited => {
                self.remove_thread(tid);
                Ok(())
            }
            Stop::Signal(signal) => self.forward_signal(tid, signal),
            Stop::SystemCall => {
                let result = self.continuations.lock().handle_call_stop(tid);
                result.unwrap_or_else(|| self.finish_call(tid))
            }
            Stop::Event { event: libc::PTRACE_EVENT_SECCOMP, .. } => self.start_call(tid),
            Stop::Event { event: libc::PTRACE_EVENT_STOP, signal } => self.end_stop(tid, signal),
            // The caller takes the id of its leader, whose exit is not reported.
            Stop::Event { event: libc::PTRACE_EVENT_EXEC, .. } => {
                self.remove_thread(tid);
                deliver_signal(tid, 0)
            }
            Stop::Event { event: libc::PTRACE_EVENT_CLONE, .. } => {
                self.call_files.mark_threaded(tid);
                deliver_signal(tid, 0)
            }
            Stop::Event { .. } => deliver_signal(tid, 0),
        };
    }

    /// Resumes a thread that a move has stopped or restored, and that has `registers`.
    pub fn resume_thread(&self, tid: i32, registers: Registers) -> io::Result<()> {
        self.continuations.lock().watch_sleep(tid, &registers);
        self.continue_call(tid, registers)
    }

    /// Call it after UDP sockets with `SO_REUSEPORT` have been bound. `address` is theirs, if it is
    /// only one socket.
    pub fn add_udp_group_members(&self, address: Option<SocketAddr>) -> anyhow::Result<()> {
        self.get_group_scope().map_or(Ok(()), |scope| self.udp_groups.add_members(scope, address))
    }

    fn get_group_scope(&self) -> Option<GroupScope> {
        let launch = self.launch.get()?;
        let options = launch.write_log.get_options().clone();
        Some(GroupScope { options, root_host_pid: launch.root.host_pid })
    }

    fn continue_call(&self, tid: i32, registers: Registers) -> io::Result<()> {
        // The program's own filter could forbid the calls that complete a transfer.
        if self.observations.lock().has_own_filter {
            return self.continuations.lock().end_call(tid, 0);
        }
        self.continuations.lock().resume_thread(tid, registers)
    }

    /// Resumes a thread that has stopped without a signal for the program.
    fn check_and_resume(&self, tid: i32, mut registers: Registers) -> io::Result<()> {
        if self.continuations.lock().end_unsafe_transfer(tid, &mut registers, &self.call_files) {
            set_registers(tid, registers)?;
        }
        self.continue_call(tid, registers)
    }

    pub fn is_stopped_by_signal(&self, host_pid: i32) -> bool {
        self.stopped_tids.lock().contains(&host_pid)
    }

    pub fn take_signaled_call(&self, tid: i32) -> Option<InterruptedCall> {
        self.signaled_calls.lock().remove(&tid)
    }

    fn remove_thread(&self, tid: i32) {
        self.take_signaled_call(tid);
        self.continuations.lock().remove_thread(tid);
        self.continuations.lock().observed_tids.remove(&tid);
        self.call_files.remove_thread(tid);
    }

    /// Returns the program's registers at a stop in the kernel's signal handling. A call that has
    /// failed with `EINTR` then restarts, unless a handler runs.
    fn prepare_restart(&self, tid: i32) -> io::Result<Registers> {
        self.continuations.lock().restore_registers(tid)?;
        let mut registers = get_registers(tid)?;
        let call = InterruptedCall::from_registers(&registers);
        self.signaled_calls.lock().extend(call.map(|call| (tid, call)));
        if repeat_interrupted_call(&mut registers) {
            set_registers(tid, registers)?;
        }
        Ok(registers)
    }

    /// The kernel discards no signal of a traced thread, so an ignored one interrupts calls too.
    fn forward_signal(&self, tid: i32, signal: i32) -> io::Result<()> {
        let registers = self.prepare_restart(tid)?;
        let may_continue = registers.rax > 0 || is_interruption(registers.rax);
        let is_sleeping = self.continuations.lock().is_sleeping(tid);
        let may_continue = may_continue && is_transfer_call(registers.orig_rax) || is_sleeping;
        if may_continue && is_signal_ignored(tid, signal) {
            return self.check_and_resume(tid, registers);
        }
        self.call_files.forget_call(tid);
        self.continuations.lock().end_call(tid, signal)
    }

    /// `signal` is `SIGTRAP` unless this is a group stop.
    fn end_stop(&self, tid: i32, signal: i32) -> io::Result<()> {
        let registers = self.prepare_restart(tid)?;
        if signal == libc::SIGTRAP {
            return self.check_and_resume(tid, registers);
        }
        self.stopped_tids.lock().insert(tid);
        listen_for_continuation(tid)
    }

    fn start_call(&self, tid: i32) -> io::Result<()> {
        let data = get_reported_call(tid)?;
        let call = Sysno::new(data.nr as usize).filter(|_| data.arch == AUDIT_ARCH_X86_64);
        // The filter allows a thread's usual flags, so this `clone` is of another kind.
        if call == Some(Sysno::clone) && data.args[0] & libc::CLONE_FILES as u64 != 0 {
            self.continuations.lock().has_shared_table = true;
            self.call_files.mark_continuation_disabled();
        }
        let open_arguments = match call {
            Some(Sysno::open) => Some((data.args[0], data.args[1] as i32)),
            Some(Sysno::openat) => Some((data.args[1], data.args[2] as i32)),
            _ => None,
        };
        // Only the filter for start times reports such a call.
        if let Some((path_address, flags)) = open_arguments
            && flags & (WRITE_FLAGS | libc::O_DIRECT) == 0
        {
            let mut continuations = self.continuations.lock();
            if self.start_times.lock().start_open(tid, path_address) {
                continuations.observed_tids.insert(tid);
            }
            return continuations.deliver_signal(tid, 0);
        }
        match (call, self.launch.get()) {
            (Some(call), _) if IDENTITY_CALLS.contains(&call) => {}
            (Some(Sysno::mmap), _) => self.writers.record_mapping(tid, data.args[4] as i32),
            (Some(Sysno::dup2 | Sysno::dup3), _) => {
                self.call_files.record_replacement(tid, data.args[0] as i32, data.args[1] as i32)
            }
            (Some(Sysno::inotify_add_watch), Some(launch)) => {
                let decoder = CallDecoder { log: &launch.write_log, host_tid: tid as u32 };
                let should_follow = data.args[2] as u32 & libc::IN_DONT_FOLLOW == 0;
                if let Ok(path) = decoder.resolve_path(CWD, data.args[1], should_follow) {
                    self.watched_paths.lock().add_path(launch.write_log.get_root(), path);
                }
            }
            (Some(call), Some(launch)) if is_writing_call(call) => {
                self.observations.lock().record_open_flags(tid as u32, call, data.args);
                let log = &launch.write_log;
                record_writing_call(log, tid as u32, call, data.args);
                self.copied_links.lock().record_call(log, tid as u32, call, data.args[0]);
                if let Some(call) = HostLinkCall::decode(log, tid as u32, call, data.args) {
                    return self.replace_call(tid, &call);
                }
            }
            _ => {
                self.observations.lock().record_call(tid as u32, &data);
                if self.observations.lock().has_own_filter {
                    self.call_files.mark_continuation_disabled();
                }
            }
        }
        if call == Some(Sysno::setsockopt)
            && data.args[1] as i32 == libc::SOL_SOCKET
            && SELECTOR_OPTIONS.contains(&(data.args[2] as i32))
            && self.may_join_udp_group(tid, data.args[0])
            && let Some(scope) = self.get_group_scope()
            && let Err(error) = self.udp_groups.detach_selectors(&scope)
        {
            tracing::warn!("cannot detach the BPF programs of UDP sockets: {error:#}");
        }
        if call.is_some_and(|call| is_linking_call(call) || IDENTITY_CALLS.contains(&call))
            || call == Some(Sysno::bind) && self.may_join_udp_group(tid, data.args[0])
        {
            return Ok(ptrace::syscall(Pid::from_raw(tid), None)?);
        }
        deliver_signal(tid, 0)
    }

    /// Makes `call` on the host, and lets the kernel skip the thread's own.
    fn replace_call(&self, tid: i32, call: &HostLinkCall) -> io::Result<()> {
        let mut registers = get_registers(tid)?;
        let has_own_sandbox = self.observations.lock().has_own_sandbox;
        let result = if has_own_sandbox {
            Err(Errno::PERM)
        } else {
            call.run_on_host(&self.copied_links.lock())
        };
        (registers.orig_rax, registers.rax) = (-1, encode_result(result));
        set_registers(tid, registers)?;
        deliver_signal(tid, 0)
    }

    fn may_join_udp_group(&self, tid: i32, fd: u64) -> bool {
        let option = (libc::SOL_SOCKET, libc::SO_REUSEPORT);
        self.observations.lock().features.socket_options.contains(&option)
            && get_socket_protocol(&format!("/proc/{tid}/fd/{fd}"))
                .is_some_and(|it| it.starts_with("UDP"))
    }

    /// Corrects the result of a call for which [`Self::start_call`] has requested a second stop.
    fn finish_call(&self, tid: i32) -> io::Result<()> {
        let mut registers = get_registers(tid)?;
        let (call, arguments) =
            (Sysno::new(registers.orig_rax as usize), registers.get_arguments());
        if let (Some(call), Some(table), Ok(result)) =
            (call, self.identities.get(), registers.rax.try_into())
            && IDENTITY_CALLS.contains(&call)
        {
            let _ = translate_result(table, tid, call, arguments, result);
        }
        if let (Some(call), Some(launch)) = (call, self.launch.get())
            && registers.rax == -i64::from(libc::EXDEV)
            && !self.observations.lock().has_own_sandbox
            && let Some(result) = repeat_on_host(&launch.write_log, tid as u32, call, arguments)
        {
            registers.rax = encode_result(result);
            set_registers(tid, registers)?;
        }
        if call == Some(Sysno::bind)
            && registers.rax == 0
            && let Err(error) =
                self.add_udp_group_members(read_bound_address(tid, arguments[0] as i32).ok())
        {
            tracing::warn!("cannot update the groups of UDP sockets: {error:#}");
        }
        let mut continuations = self.continuations.lock();
        if continuations.observed_tids.contains(&tid) {
            if !self.start_times.lock().handle_call_stop(tid, &mut registers) {
                continuations.observed_tids.remove(&tid);
            }
            set_registers(tid, registers)?;
        }
        continuations.deliver_signal(tid, 0)
    }
}

fn encode_result(result: Result<(), Errno>) -> i64 {
    result.map_or_else(|error| -i64::from(error.raw_os_error()), |()| 0)
}
