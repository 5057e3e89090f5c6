//! Completes the blocking calls that a ptrace stop has ended early.
//!
//! The thread makes further calls from the same `syscall` instruction, and runs none of its own code
//! in between. At every other stop it first gets its original registers back, with the count so far.
//! So a signal handler and an image see an ordinary short count.
//!
//! A stop leaves only the number of the call's descriptor, which another thread may have closed and
//! reused. So only a process's sole thread continues a partial transfer. In the others it ends with
//! its count, as after `SIGSTOP`. See `journal/image-blocking-calls.md`.

use std::io;

use nix::sys::ptrace;
use nix::unistd::Pid;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::time::ClockId;
use syscalls::Sysno;
use zerocopy::IntoBytes;

use super::interrupted::{ERESTARTNOHAND, INSTRUCTION_LENGTH, is_interruption};
use super::remainder::{
    Remainder, SocketWait, find_remainder, is_partial_transfer, may_have_remainder,
};
use crate::engine::batch::words;
use crate::engine::process::{Fields, Process, ThreadMemory};
use crate::engine::sys::ptrace::{Registers, deliver_signal, get_registers, set_registers};
use crate::engine::sys::read_clock_ns;

/// `struct pollfd`: the two halves of the descriptor, the events and the returned events.
type PollEntry = [u16; 4];

/// By the host's thread id.
#[derive(Default)]
pub struct Continuations {
    steps: FxHashMap<i32, Step>,
    /// When the socket's timeout ends, in the host's monotonic clock. It outlasts a step.
    deadlines_ns: FxHashMap<i32, i64>,
    /// The threads that have had a sibling, which may have exited since. It has every such leader.
    threaded_tids: FxHashSet<i32>,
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
        match may_have_remainder(&registers).then(|| read_host_pid(tid)).flatten() {
            Some(host_pid) => self.continue_call(tid, host_pid, registers),
            None => self.end_call(tid, 0),
        }
    }

    /// Resumes `tid` with the result that it has, and delivers `signal`.
    pub fn end_call(&mut self, tid: i32, signal: i32) -> io::Result<()> {
        self.steps.remove(&tid);
        self.deadlines_ns.remove(&tid);
        deliver_signal(tid, signal)
    }

    pub fn remove_thread(&mut self, tid: i32) {
        self.steps.remove(&tid);
        self.deadlines_ns.remove(&tid);
        self.threaded_tids.remove(&tid);
    }

    /// Records that `tid` has another thread in its process.
    pub fn mark_threaded(&mut self, tid: i32) {
        self.threaded_tids.insert(tid);
    }

    /// Clears the call's number if it may not continue, which the target of a move could not tell.
    pub fn end_unsafe_transfer(&self, tid: i32, registers: &mut Registers) {
        if is_partial_transfer(registers)
            && read_host_pid(tid).is_none_or(|host_pid| self.shares_descriptors(tid, host_pid))
        {
            registers.orig_rax = -1;
        }
    }

    fn shares_descriptors(&self, tid: i32, host_pid: i32) -> bool {
        tid != host_pid || self.has_shared_table || self.threaded_tids.contains(&tid)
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
        if is_partial_transfer(&registers) && self.shares_descriptors(tid, host_pid) {
            return self.return_final_result(tid, registers);
        }
        let process = Process::open(host_pid).ok();
        let Some(remainder) = process.and_then(|it| find_remainder(&it, tid, &registers)) else {
            return self.return_result(tid, registers);
        };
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
            _ if step.has_lost_socket() => self.return_interruption(tid, registers),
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
        if is_interruption(result) && step.has_lost_socket() {
            return self.return_interruption(tid, registers);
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

    /// Returns what Linux does after `SIGSTOP`: the count so far, or else `EINTR`.
    fn return_interruption(&mut self, tid: i32, mut registers: Registers) -> io::Result<()> {
        if registers.rax < 0 {
            registers.rax = -i64::from(libc::EINTR);
        }
        self.return_final_result(tid, registers)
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
    /// Returns whether another thread has closed or replaced the socket since the step's start.
    fn has_lost_socket(&self) -> bool {
        self.remainder.wait.is_some_and(|wait| {
            let file = Process::open(self.host_pid).and_then(|it| it.duplicate_descriptor(wait.fd));
            let status = file.ok().and_then(|file| rustix::fs::fstat(file).ok());
            status.is_none_or(|it| (it.st_dev, it.st_ino) != wait.socket_identity)
        })
    }

    fn get_entry_address(&self) -> u64 {
        self.registers.rsp.wrapping_sub(size_of::<PollEntry>() as u64)
    }

    fn restore_stack(&self, tid: i32) -> io::Result<()> {
        let write_content =
            |it: PollEntry| ThreadMemory(tid).write(self.get_entry_address(), it.as_bytes());
        self.stack_content.map_or(Ok(()), write_content)
    }
}

fn read_host_pid(tid: i32) -> Option<i32> {
    Fields::read(format!("/proc/{tid}/status")).ok()?.parse("Tgid").ok()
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
