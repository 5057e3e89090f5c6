//! Completes the blocking calls that a ptrace stop has ended early.
//!
//! The thread makes further calls from the same `syscall` instruction, and runs none of its own code
//! in between. At every other stop it first gets its original registers back, with the count so far.
//! So a signal handler and an image see an ordinary short count.
//!
//! A stop leaves only the number of the call's descriptor, which another thread may have closed and
//! reused. Such a call ends instead, if [`call_files`](super::call_files) detects that.
//! See `journal/image-blocking-calls.md`.

use std::io;
use std::os::fd::RawFd;

use nix::sys::ptrace;
use nix::unistd::Pid;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::time::ClockId;
use syscalls::Sysno;
use zerocopy::IntoBytes;

use super::blocked::BlockedCall;
use super::call_files::{CallFiles, has_changed_file, read_file_identity, read_host_pid};
use super::interrupted::{
    ERESTART_RESTARTBLOCK, ERESTARTNOHAND, INSTRUCTION_LENGTH, is_interruption,
};
use super::remainder::{
    Remainder, SocketWait, find_remainder, is_partial_transfer, may_have_remainder,
};
use crate::engine::batch::words;
use crate::engine::identities::FileIdentity;
use crate::engine::process::{Fields, Process, ThreadMemory};
use crate::engine::sys::ptrace::{
    Registers, deliver_signal, get_registers, set_registers, step_to_next_call,
};
use crate::engine::sys::read_clock_ns;

/// `struct pollfd`: the two halves of the descriptor, the events and the returned events.
type PollEntry = [u16; 4];

/// By the host's thread id.
#[derive(Default)]
pub struct Continuations {
    steps: FxHashMap<i32, Step>,
    /// When the socket's timeout ends, in the host's monotonic clock. It outlasts a step.
    deadlines_ns: FxHashMap<i32, i64>,
    /// The descriptor of each continued call, and its file at the first interruption.
    files: FxHashMap<i32, (RawFd, FileIdentity)>,
    /// The threads in a sleep whose deadline a move has recorded. They stop when it returns, because
    /// the next one may have the same registers.
    sleeping_tids: FxHashSet<i32>,
    /// The threads that stop at each call for the monitor.
    pub observed_tids: FxHashSet<i32>,
    /// Whether any two processes have shared a descriptor table.
    pub has_shared_table: bool,
}

/// A call that a thread makes for the engine.
struct Step {
    /// The registers after the program's own call, with the result so far.
    registers: Registers,
    host_pid: i32,
    remainder: Remainder,
    /// If the step is the remainder's `poll`, what its entry has replaced below the stack pointer.
    stack_content: Option<PollEntry>,
    has_entered: bool,
}

impl Continuations {
    /// Resumes `tid` from a stop in the kernel's signal handling, at which it has `registers`.
    pub fn resume_thread(&mut self, tid: i32, registers: Registers) -> io::Result<()> {
        if self.is_sleeping(tid) {
            return step_to_next_call(tid, 0);
        }
        match may_have_remainder(&registers).then(|| read_host_pid(tid)).flatten() {
            Some(host_pid) => self.continue_call(tid, host_pid, registers),
            None => self.end_call(tid, 0),
        }
    }

    /// Resumes `tid` with the result that it has, and delivers `signal`.
    pub fn end_call(&mut self, tid: i32, signal: i32) -> io::Result<()> {
        self.remove_thread(tid);
        self.deliver_signal(tid, signal)
    }

    pub fn deliver_signal(&self, tid: i32, signal: i32) -> io::Result<()> {
        match self.observed_tids.contains(&tid) {
            true => step_to_next_call(tid, signal),
            false => deliver_signal(tid, signal),
        }
    }

    /// Call it before a move resumes `tid` with `registers`.
    pub fn watch_sleep(&mut self, tid: i32, registers: &Registers) {
        match registers.rax == ERESTART_RESTARTBLOCK && registers.orig_rax >= 0 {
            true => self.sleeping_tids.insert(tid),
            false => self.sleeping_tids.remove(&tid),
        };
    }

    /// Returns whether `tid` is still in the sleep with which a move has resumed it.
    pub fn is_sleeping(&self, tid: i32) -> bool {
        self.sleeping_tids.contains(&tid)
    }

    pub fn remove_thread(&mut self, tid: i32) {
        self.steps.remove(&tid);
        self.deadlines_ns.remove(&tid);
        self.files.remove(&tid);
        self.sleeping_tids.remove(&tid);
    }

    /// Ends the interrupted transfer in `registers` if its descriptor may refer to another file,
    /// which the target of a move could not tell. Returns whether `registers` have changed.
    pub fn end_unsafe_transfer(
        &self,
        tid: i32,
        registers: &mut Registers,
        call_files: &CallFiles,
    ) -> bool {
        let is_partial = is_partial_transfer(registers);
        let is_unsafe = match self.files.contains_key(&tid) {
            _ if !is_partial && !is_interruption(registers.rax) => false,
            _ if is_partial && self.has_shared_table => true,
            true => self.has_lost_file(tid),
            false => call_files.has_lost_file(tid, registers),
        };
        call_files.forget_call(tid);
        if is_unsafe {
            fail_transfer(registers);
        }
        is_unsafe
    }

    /// Returns whether another thread has closed or replaced the descriptor of a continued call.
    fn has_lost_file(&self, tid: i32) -> bool {
        self.files.get(&tid).is_some_and(|(fd, identity)| has_changed_file(tid, *fd, *identity))
    }

    /// Undoes a step that has not begun. Call it first at each stop in the kernel's signal handling.
    pub fn restore_registers(&mut self, tid: i32) -> io::Result<()> {
        let Some(step) = self.steps.remove(&tid) else { return Ok(()) };
        step.restore_stack(tid)?;
        set_registers(tid, step.registers)
    }

    pub fn get_deadline_ns(&self, tid: i32) -> Option<i64> {
        self.deadlines_ns.get(&tid).copied()
    }

    pub fn set_deadline_ns(&mut self, tid: i32, deadline_ns: i64) {
        self.deadlines_ns.insert(tid, deadline_ns);
    }

    /// Handles the entry or the exit of a call. Returns `None` if that is not a step.
    pub fn handle_call_stop(&mut self, tid: i32) -> Option<io::Result<()>> {
        if self.is_sleeping(tid) {
            return Some(get_registers(tid).and_then(|registers| {
                match [ERESTART_RESTARTBLOCK, -i64::from(libc::ENOSYS)].contains(&registers.rax) {
                    true => step_to_next_call(tid, 0),
                    false => self.end_call(tid, 0),
                }
            }));
        }
        if !std::mem::replace(&mut self.steps.get_mut(&tid)?.has_entered, true) {
            return Some(ptrace::syscall(Pid::from_raw(tid), None).map_err(Into::into));
        }
        let step = self.steps.remove(&tid)?;
        Some(get_registers(tid).and_then(
            |Registers { rax: result, .. }| match step.stack_content {
                Some(_) => self.finish_wait(tid, step, result),
                None => self.finish_transfer(tid, step, result),
            },
        ))
    }

    fn continue_call(&mut self, tid: i32, host_pid: i32, registers: Registers) -> io::Result<()> {
        if self.has_lost_file(tid) {
            return self.return_file_loss(tid, registers);
        }
        let process = Process::open(host_pid).ok();
        let Some(remainder) = process.and_then(|it| find_remainder(&it, tid, &registers)) else {
            return self.return_result(tid, registers);
        };
        let fd = remainder.wait.map(|wait| wait.fd);
        if let Some(fd) = fd.or(BlockedCall::from_registers(&registers).get_descriptor())
            && let Ok(identity) = read_file_identity(tid, fd)
        {
            self.files.entry(tid).or_insert((fd, identity));
        }
        let mut step =
            Step { registers, host_pid, remainder, stack_content: None, has_entered: false };
        match remainder.wait.map(|wait| self.prepare_wait(tid, &mut step, wait)) {
            Some(Ok(arguments)) => self.start_step(tid, step, Sysno::poll, arguments),
            Some(Err(_)) => self.return_result(tid, registers),
            None => self.start_step(tid, step, remainder.call, remainder.arguments),
        }
    }

    /// Returns the arguments of the `poll`. The stack has room for a return address in every runtime.
    fn prepare_wait(
        &mut self,
        tid: i32,
        step: &mut Step,
        wait: SocketWait,
    ) -> io::Result<[u64; 6]> {
        let now_ns = read_clock_ns(ClockId::Monotonic);
        let timeout_ms = wait.timeout.map_or(-1, |timeout| {
            let timeout_ns = timeout.as_nanos().try_into().unwrap_or(i64::MAX);
            let deadline_ns =
                *self.deadlines_ns.entry(tid).or_insert(now_ns.saturating_add(timeout_ns));
            let remaining_ms = ((deadline_ns - now_ns).max(0) as u64).div_ceil(1_000_000);
            remaining_ms.try_into().unwrap_or(i32::MAX)
        });
        let (address, mut content) = (step.get_entry_address(), PollEntry::default());
        let entry: PollEntry = [wait.fd as u16, (wait.fd >> 16) as u16, wait.events as u16, 0];
        ThreadMemory(tid).read(address, content.as_mut_bytes())?;
        ThreadMemory(tid).write(address, entry.as_bytes())?;
        step.stack_content = Some(content);
        Ok(words![address, 1, timeout_ms, 0, 0, 0])
    }

    fn start_step(
        &mut self,
        tid: i32,
        step: Step,
        call: Sysno,
        arguments: [u64; 6],
    ) -> io::Result<()> {
        let mut registers = step.registers;
        registers.rip -= INSTRUCTION_LENGTH;
        (registers.rax, registers.orig_rax) = (call.id().into(), -1);
        registers.set_arguments(arguments);
        self.steps.insert(tid, Step { has_entered: false, ..step });
        set_registers(tid, registers)?;
        Ok(ptrace::syscall(Pid::from_raw(tid), None)?)
    }

    fn finish_wait(&mut self, tid: i32, step: Step, result: i64) -> io::Result<()> {
        let mut entry = PollEntry::default();
        let _ = ThreadMemory(tid).read(step.get_entry_address(), entry.as_mut_bytes());
        let _ = step.restore_stack(tid);
        let Step { registers, remainder, .. } = step;
        let is_output = entry[2] as i16 == libc::POLLOUT;
        let failure_events = libc::POLLERR | if is_output { libc::POLLHUP } else { 0 };
        match result {
            _ if self.has_lost_file(tid) => self.return_file_loss(tid, registers),
            0 if self.has_expired(tid) => self.return_timeout(tid, &step),
            _ if result == 0 || is_interruption(result) => {
                self.continue_call(tid, step.host_pid, registers)
            }
            _ if registers.rax > 0 && entry[3] as i16 & failure_events != 0 => {
                self.return_result(tid, registers)
            }
            _ => {
                let step = Step { stack_content: None, ..step };
                self.start_step(tid, step, remainder.call, remainder.arguments)
            }
        }
    }

    fn finish_transfer(&mut self, tid: i32, step: Step, result: i64) -> io::Result<()> {
        let Step { mut registers, remainder, host_pid, .. } = step;
        let is_spurious_wakeup =
            result == -i64::from(libc::EAGAIN) && remainder.wait.is_some() && registers.rax > 0;
        if is_interruption(result) && self.has_lost_file(tid) {
            return self.return_file_loss(tid, registers);
        }
        if is_interruption(result) || is_spurious_wakeup {
            return match self.has_expired(tid) {
                true => self.return_timeout(tid, &step),
                false => self.continue_call(tid, host_pid, registers),
            };
        }
        // A repeated peek that a signal has ended starts again at that signal's stop.
        let is_peek = remainder.is_repetition && registers.rax > 0;
        registers.rax =
            if remainder.is_repetition { result } else { registers.rax + result.max(0) };
        if result <= 0 {
            return self.return_final_result(tid, registers);
        }
        if is_peek {
            return self.return_result(tid, registers);
        }
        if remainder.wait.is_some_and(|wait| !wait.is_total_timeout) {
            self.deadlines_ns.remove(&tid);
        }
        self.continue_call(tid, host_pid, registers)
    }

    fn has_expired(&self, tid: i32) -> bool {
        self.get_deadline_ns(tid).is_some_and(|it| it <= read_clock_ns(ClockId::Monotonic))
    }

    fn return_timeout(&mut self, tid: i32, step: &Step) -> io::Result<()> {
        let mut registers = step.registers;
        if let Some(wait) = step.remainder.wait.filter(|_| registers.rax < 0) {
            registers.rax = -i64::from(wait.timeout_errno);
        }
        self.return_final_result(tid, registers)
    }

    fn return_file_loss(&mut self, tid: i32, mut registers: Registers) -> io::Result<()> {
        fail_transfer(&mut registers);
        self.return_result(tid, registers)
    }

    /// Clears the call's number, so that the stop of a pending signal finds no remainder. A failed
    /// step can raise `SIGPIPE` or `SIGXFSZ` itself, and would otherwise repeat without end.
    fn return_final_result(&mut self, tid: i32, mut registers: Registers) -> io::Result<()> {
        registers.orig_rax = -1;
        self.return_result(tid, registers)
    }

    fn return_result(&mut self, tid: i32, mut registers: Registers) -> io::Result<()> {
        // The kernel applies no restart at the exit of a step.
        if registers.rax == ERESTARTNOHAND {
            registers.rip -= INSTRUCTION_LENGTH;
            (registers.rax, registers.orig_rax) = (registers.orig_rax, -1);
        }
        set_registers(tid, registers)?;
        self.end_call(tid, 0)
    }
}

impl Step {
    fn get_entry_address(&self) -> u64 {
        self.registers.rsp.wrapping_sub(size_of::<PollEntry>() as u64)
    }

    fn restore_stack(&self, tid: i32) -> io::Result<()> {
        let write_content =
            |it: PollEntry| ThreadMemory(tid).write(self.get_entry_address(), it.as_bytes());
        self.stack_content.map_or(Ok(()), write_content)
    }
}

/// Ends a call whose descriptor is gone with its count so far, or else with `EBADF`. A program
/// would repeat a call that fails with `EINTR`.
fn fail_transfer(registers: &mut Registers) {
    if registers.rax < 0 {
        registers.rax = -i64::from(libc::EBADF);
    }
    registers.orig_rax = -1;
}

/// Returns whether the process of `tid` would discard `signal`, were it not traced.
pub fn is_signal_ignored(tid: i32, signal: i32) -> bool {
    let Ok(status) = Fields::read(format!("/proc/{tid}/status")) else { return false };
    let has_signal =
        |key| status.parse_radix(key, 16).is_ok_and(|set| set >> (signal - 1) & 1 != 0);
    let is_ignored_by_default =
        [libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH].contains(&signal);
    has_signal("SigIgn") || is_ignored_by_default && !has_signal("SigCgt")
}
