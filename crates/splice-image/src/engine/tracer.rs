//! The stops of traced threads. Only the thread that has seized them can wait for them.

use std::io::ErrorKind;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::ptrace::{self, Options};
use nix::unistd::Pid;
use rustc_hash::FxHashMap;
use syscalls::Sysno;

use super::crashes::{poll_tracee, wait_for_tracee};
use super::sys::ptrace::{get_registers, set_registers};

/// Threads die with the tracer. They never run with the engine's registers, or after a release.
pub const TRACE_OPTIONS: Options = Options::PTRACE_O_TRACESYSGOOD
    .union(Options::PTRACE_O_EXITKILL)
    .union(Options::PTRACE_O_TRACESECCOMP)
    .union(Options::PTRACE_O_TRACEEXEC)
    .union(Options::PTRACE_O_TRACECLONE)
    .union(Options::PTRACE_O_TRACEFORK)
    .union(Options::PTRACE_O_TRACEVFORK);
/// A wait with a deadline yields the CPU for this long, and then sleeps between attempts.
const SPIN_DURATION: Duration = Duration::from_micros(300);
const POLL_INTERVAL: Duration = Duration::from_micros(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Exited,
    /// The entry or the exit of a system call.
    SystemCall,
    /// The signal is about to be delivered.
    Signal(i32),
    Event {
        event: i32,
        signal: i32,
    },
}

#[derive(Default)]
pub struct Tracer {
    /// Stops that were reported while waiting for another thread. Waiting for one thread alone
    /// could block for good: a killed leader is reported only after its other threads are reaped.
    pending_stops: FxHashMap<i32, Stop>,
}

impl Tracer {
    /// Returns the next stop of any thread, or `None` after `deadline`.
    pub fn wait_for_any(&mut self, deadline: Instant) -> Result<Option<(i32, Stop)>> {
        let start = Instant::now();
        loop {
            match wait_for_tracee(false).context("wait for the program's threads")? {
                Some((tid, status)) => return Ok(Some((tid, decode_status(status)))),
                None if Instant::now() >= deadline => return Ok(None),
                None if start.elapsed() < SPIN_DURATION => std::thread::yield_now(),
                None => std::thread::sleep(POLL_INTERVAL),
            }
        }
    }

    /// Returns the next stop of `tid` if it comes soon. A wait for any thread visits all of them.
    pub fn poll_thread(&mut self, tid: i32) -> Option<Stop> {
        let start = Instant::now();
        loop {
            let stop = poll_tracee(tid).map(decode_status);
            if stop.is_some() || start.elapsed() > SPIN_DURATION {
                return stop;
            }
            std::thread::yield_now();
        }
    }

    /// All other threads must be stopped, or be running a batch.
    pub fn wait_for_stop(&mut self, tid: i32) -> Result<Stop> {
        if let Some(stop) = self.pending_stops.remove(&tid).or_else(|| self.poll_thread(tid)) {
            return Ok(stop);
        }
        loop {
            if let Some(stop) = self.pending_stops.remove(&tid) {
                return Ok(stop);
            }
            match wait_for_tracee(true) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => {
                    let stop = result.with_context(|| format!("wait for thread {tid}"))?;
                    self.pending_stops
                        .extend(stop.map(|(tid, status)| (tid, decode_status(status))));
                }
            }
        }
    }

    /// Waits until the killed thread `tid` has exited, and passes it to its parent.
    pub fn wait_for_exit(&mut self, tid: i32) -> Result<()> {
        while self.wait_for_stop(tid)? != Stop::Exited {}
        Ok(())
    }

    /// Resumes `tid` until it enters or leaves a system call.
    pub fn step_to_system_call(&mut self, tid: i32) -> Result<()> {
        loop {
            ptrace::syscall(Pid::from_raw(tid), None)?;
            match self.wait_for_stop(tid)? {
                Stop::SystemCall => return Ok(()),
                Stop::Event { .. } | Stop::Signal(libc::SIGSTOP) => {}
                stop => bail!("thread {tid} reported {stop:?} during an injected system call"),
            }
        }
    }

    /// Moves `tid` from the exit of a system call to a stop in the kernel's signal handling.
    /// Only from there does the kernel restart the interrupted call in restored registers.
    pub fn step_to_signal_handling(&mut self, tid: i32) -> Result<()> {
        ptrace::interrupt(Pid::from_raw(tid))?;
        ptrace::cont(Pid::from_raw(tid), None)?;
        let stop = self.wait_for_stop(tid)?;
        ensure!(
            matches!(stop, Stop::Event { .. }),
            "thread {tid} reported {stop:?} for an interrupt"
        );
        Ok(())
    }

    /// Runs `tid` to the entry of `call`, through the `syscall` instruction at `address`.
    /// This overwrites its registers, and its signals must be blocked.
    pub fn enter_call(
        &mut self,
        tid: i32,
        address: u64,
        call: Sysno,
        arguments: [u64; 6],
    ) -> Result<()> {
        let mut registers = get_registers(tid)?;
        (registers.rip, registers.rax, registers.orig_rax) = (address, call.id().into(), -1);
        registers.set_arguments(arguments);
        set_registers(tid, registers)?;
        self.step_to_system_call(tid)
    }

    /// Like [`Self::enter_call`], but completes the call, which must succeed.
    pub fn inject_call(
        &mut self,
        tid: i32,
        address: u64,
        call: Sysno,
        arguments: [u64; 6],
    ) -> Result<()> {
        self.enter_call(tid, address, call, arguments)?;
        self.step_to_system_call(tid)?;
        let result = get_registers(tid)?.rax;
        self.step_to_signal_handling(tid)?;
        check_call_result(call, result)
    }
}

pub fn check_call_result(call: Sysno, result: i64) -> Result<()> {
    match result {
        -4095..0 => Err(std::io::Error::from_raw_os_error(-result as i32))
            .with_context(|| format!("injected {call}")),
        _ => Ok(()),
    }
}

pub fn decode_status(status: i32) -> Stop {
    match (status >> 16, libc::WSTOPSIG(status)) {
        _ if !libc::WIFSTOPPED(status) => Stop::Exited,
        (0, signal) if signal == libc::SIGTRAP | 0x80 => Stop::SystemCall,
        (0, signal) => Stop::Signal(signal),
        (event, signal) => Stop::Event { event, signal },
    }
}
