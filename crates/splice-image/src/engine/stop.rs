//! Stops every thread of the program, and resumes them as if nothing had happened.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::{ptrace, signal};
use nix::unistd::Pid;

use super::batch::Tracee;
use super::memory::mappings::find_vdso;
use super::memory::ranges::Range;
use super::memory::robust_lists::HiddenRobustLists;
use super::process::{Fields, INIT_PID, Process, list_children};
use super::program::ProgramState;
use super::seccomp::monitor::Monitor;
use super::supervisor::Supervisor;
use super::sys::ptrace::{self as requests, Registers};
use super::threads::interrupted::{InterruptedCalls, abort_restartable_sequence};
use super::threads::sleep_time::SleepStart;
use super::tracer::{Stop, Tracer};
use crate::{Cause, ClockOffsets};

/// A thread does not stop during an uninterruptible call, such as `fsync`. The timeout starts again
/// with each thread that stops.
const STOP_TIMEOUT: Duration = Duration::from_millis(500);
/// After [`STOP_TIMEOUT`], the stops that have been reported are still read for this long.
const LATE_STOP_ALLOWANCE: Duration = Duration::from_millis(100);
/// The time for measuring sleeps, each of which waits for a certain CPU.
const MEASURING_TIMEOUT: Duration = Duration::from_millis(100);
/// The time for which a thread runs to leave the vDSO.
const VDSO_EXIT_DELAY: Duration = Duration::from_micros(20);
/// The selector of the 64-bit code segment.
const USER_CODE_SEGMENT: u64 = 0x33;

/// The values to resume with. A batch overwrites the thread's real registers, and its real mask
/// blocks every signal.
pub struct StoppedThread {
    pub host_tid: i32,
    pub registers: Registers,
    pub signal_mask: u64,
    /// A time at which it was already blocked in the interrupted call.
    pub sleep_start_ns: Option<i64>,
    /// The end of the timeout of a call that blocks on a socket, in the program's monotonic clock.
    pub socket_deadline_ns: Option<i64>,
}

pub struct StoppedProcess {
    pub process: Arc<Process>,
    /// The pid in the program's namespace: 0 for the root, and [`INIT_PID`] for an orphan.
    pub parent_pid: i32,
    pub status: Fields,
    /// Empty for a zombie.
    pub threads: Vec<StoppedThread>,
}

impl StoppedProcess {
    /// The `SIGSTOP` that ends a batch discards it, so it has to be sent again.
    pub fn had_pending_continuation(&self) -> bool {
        self.status.parse_radix("ShdPnd", 16).is_ok_and(|set| set >> (libc::SIGCONT - 1) & 1 != 0)
    }
}

/// Dropping it resumes the program.
pub struct StoppedTree {
    robust_lists: HiddenRobustLists,
    /// Parents precede their children.
    pub processes: Vec<StoppedProcess>,
    supervisor: Supervisor,
    monitor: Arc<Monitor>,
}

pub struct Stopper<'a> {
    pub program: &'a ProgramState,
    pub tracer: &'a mut Tracer,
    pub calls: &'a mut InterruptedCalls,
    pub clocks: ClockOffsets,
    /// It takes some microseconds per thread, before the threads of its process stop.
    pub should_measure_sleeps: bool,
}

impl Stopper<'_> {
    /// It must run on the [`Supervisor`]'s thread, which also resumes a thread that stops too late.
    pub fn stop_tree(&mut self) -> Result<StoppedTree> {
        let root = self.program.get_launch()?.root.clone();
        ensure!(!root.has_exited(), "the program has exited");
        match self.should_measure_sleeps {
            true => self.program.monitor.call_files.sample_threads(),
            false => self.program.monitor.call_files.refresh_samples(),
        }
        let (supervisor, mut deadline) =
            (self.program.supervisor.clone(), Instant::now() + STOP_TIMEOUT);
        let measuring_deadline = Instant::now() + MEASURING_TIMEOUT;
        let monitor = self.program.monitor.clone();
        let mut tree = StoppedTree {
            robust_lists: HiddenRobustLists::default(),
            processes: Vec::new(),
            supervisor,
            monitor,
        };
        // A parent stops first, because after a `vfork` it cannot stop until its child has run.
        let mut queue = VecDeque::from([(root.clone(), 0)]);
        loop {
            while let Some((process, parent_pid)) = queue.pop_front() {
                self.stop_process(
                    &mut tree,
                    process,
                    parent_pid,
                    &mut deadline,
                    measuring_deadline,
                )?;
            }
            let mut missing: BTreeSet<i32> = root.list_ids("root/proc")?.into_iter().collect();
            missing.remove(&INIT_PID);
            missing.retain(|pid| tree.processes.iter().all(|stopped| stopped.process.pid != *pid));
            if missing.is_empty() {
                return Ok(tree);
            }
            ensure!(
                Instant::now() < deadline,
                "the processes {missing:?} did not stop within {STOP_TIMEOUT:?}"
            );
            let parents = tree
                .processes
                .iter()
                .map(|stopped| (stopped.process.host_pid, stopped.process.pid));
            for (host_pid, parent_pid) in parents.chain([(self.program.options.init_pid, INIT_PID)])
            {
                let children =
                    list_children(host_pid).into_iter().filter(|child| tree.find(*child).is_none());
                queue.extend(
                    children.filter_map(|child| {
                        Some((Arc::new(Process::open(child).ok()?), parent_pid))
                    }),
                );
            }
        }
    }

    fn stop_process(
        &mut self,
        tree: &mut StoppedTree,
        process: Arc<Process>,
        parent_pid: i32,
        deadline: &mut Instant,
        measuring_deadline: Instant,
    ) -> Result<()> {
        let status = Fields(String::new());
        tree.processes.push(StoppedProcess {
            process: process.clone(),
            parent_pid,
            status,
            threads: Vec::new(),
        });
        let stopped = tree.processes.last_mut().expect("it was just pushed");
        while !process.has_exited() {
            let mut tids = process.list_ids("task").unwrap_or_default();
            tids.retain(|tid| stopped.threads.binary_search_by_key(tid, |it| it.host_tid).is_err());
            if tids.is_empty() && !stopped.threads.is_empty() {
                stopped.status = process.read_fields("status")?;
                return self.prepare_threads(stopped);
            }
            ensure!(
                Instant::now() < *deadline,
                "{} threads could not be traced within {STOP_TIMEOUT:?}",
                tids.len()
            );
            // The threads that have stopped restart their calls, which must be recorded.
            self.stop_threads(stopped, tids, deadline, measuring_deadline)
                .inspect_err(|_| _ = self.prepare_threads(stopped))?;
        }
        // Its parent learns of the exit only after the tracer has.
        while let Ok(Some((tid, stop))) = self.tracer.wait_for_any(Instant::now()) {
            self.program.monitor.handle_stop(tid, stop);
            ensure!(Instant::now() < *deadline, "the program did not stop within {STOP_TIMEOUT:?}");
        }
        // A zombie stays until its parent waits. Init, or a parent that ignores SIGCHLD, reaps at once.
        match process.read_fields("status") {
            Ok(status) if parent_pid > INIT_PID && status.get("State")?.starts_with('Z') => {
                stopped.status = status
            }
            _ => drop(tree.processes.pop()),
        }
        ensure!(parent_pid != 0, "the program has exited");
        Ok(())
    }

    fn stop_threads(
        &mut self,
        stopped: &mut StoppedProcess,
        tids: Vec<i32>,
        deadline: &mut Instant,
        measuring_deadline: Instant,
    ) -> Result<()> {
        let is_early = || Instant::now() < measuring_deadline;
        let measured = tids.iter().filter(|_| self.should_measure_sleeps && is_early());
        let sleeps: BTreeMap<i32, SleepStart> = measured
            .filter_map(|tid| Some((*tid, SleepStart::measure(*tid, self.clocks).ok()??)))
            .collect();
        // A thread that has exited is absent from a later listing.
        let mut running: BTreeSet<i32> =
            tids.into_iter().filter(|tid| ptrace::interrupt(Pid::from_raw(*tid)).is_ok()).collect();
        if running.is_empty() {
            std::thread::yield_now();
        }
        let mut vdso_range = None;
        while let Some(host_tid) = self.wait_for_interrupt(stopped, &mut running, *deadline)? {
            let continuations = &self.program.monitor.continuations;
            continuations.lock().restore_registers(host_tid)?;
            let registers = requests::get_registers(host_tid)?;
            let result = is_in_vdso(&stopped.process, &mut vdso_range, &registers);
            if result.as_ref().is_ok_and(|is_inside| !is_inside) {
                let signal_mask = requests::get_signal_mask(host_tid)?;
                let sleep_start_ns =
                    sleeps.get(&host_tid).and_then(|sleep| sleep.confirm(host_tid));
                let socket_deadline_ns = (continuations.lock().get_deadline_ns(host_tid))
                    .map(|time_ns| time_ns.saturating_add(self.clocks.monotonic_ns));
                stopped.threads.push(StoppedThread {
                    host_tid,
                    registers,
                    signal_mask,
                    sleep_start_ns,
                    socket_deadline_ns,
                });
                requests::set_signal_mask(host_tid, u64::MAX)?;
                running.remove(&host_tid);
                *deadline = Instant::now() + STOP_TIMEOUT;
                continue;
            }
            ptrace::cont(Pid::from_raw(host_tid), None)?;
            result?;
            std::thread::sleep(VDSO_EXIT_DELAY);
            // It fails if the thread has exited, which the wait reports.
            let _ = ptrace::interrupt(Pid::from_raw(host_tid));
        }
        // The later steps then do not depend on the order in which the threads have stopped.
        stopped.threads.sort_by_key(|thread| thread.host_tid);
        Ok(())
    }

    /// Returns the next of the interrupted threads `running` that stops, and removes those that
    /// exit. All other stops are handled as usual, because a `vfork` waits for another process.
    fn wait_for_interrupt(
        &mut self,
        stopped: &mut StoppedProcess,
        running: &mut BTreeSet<i32>,
        deadline: Instant,
    ) -> Result<Option<i32>> {
        while let Some(&first_tid) = running.first() {
            let is_late = Instant::now() > deadline + LATE_STOP_ALLOWANCE;
            let next = match self.tracer.poll_thread(first_tid) {
                Some(stop) => Some((first_tid, stop)),
                None if is_late => None,
                None => self.tracer.wait_for_any(deadline)?,
            };
            let (tid, stop) = next.with_context(|| {
                let count = running.len();
                format!(
                    "{count} threads, such as {first_tid}, did not stop within {STOP_TIMEOUT:?}"
                )
            })?;
            match stop {
                // Whichever thread has called `execve` is now the only one, and has the leader's id.
                Stop::Event { event: libc::PTRACE_EVENT_EXEC, .. }
                    if tid == stopped.process.host_pid =>
                {
                    stopped.threads.clear();
                    running.clear();
                }
                _ if !running.contains(&tid) => {}
                Stop::Event { event: libc::PTRACE_EVENT_STOP, signal: libc::SIGTRAP } => {
                    return Ok(Some(tid));
                }
                Stop::Event { event: libc::PTRACE_EVENT_STOP, .. } => {
                    self.program.monitor.handle_stop(tid, stop);
                    bail!(Cause::Attribute("is stopped by a signal".into()));
                }
                Stop::Exited => drop(running.remove(&tid)),
                // Any stop ends a pending interrupt.
                _ => drop(ptrace::interrupt(Pid::from_raw(tid))),
            }
            self.program.monitor.handle_stop(tid, stop);
        }
        Ok(None)
    }

    fn end_unsafe_transfers(&self, stopped: &mut StoppedProcess) {
        let monitor = &self.program.monitor;
        let continuations = monitor.continuations.lock();
        for StoppedThread { host_tid, registers, .. } in &mut stopped.threads {
            continuations.end_unsafe_transfer(*host_tid, registers, &monitor.call_files);
        }
    }

    fn prepare_threads(&mut self, stopped: &mut StoppedProcess) -> Result<()> {
        // No other thread can close a descriptor any more.
        self.end_unsafe_transfers(stopped);
        let tracee = Tracee::open(stopped.process.clone())?;
        for thread in &mut stopped.threads {
            ensure!(
                thread.registers.cs == USER_CODE_SEGMENT,
                Cause::Attribute("runs 32-bit code".into())
            );
            abort_restartable_sequence(&tracee, thread)?;
            let signaled_call = self.program.monitor.take_signaled_call(thread.host_tid);
            let is_same_sleep =
                self.program.monitor.continuations.lock().is_sleeping(thread.host_tid);
            self.calls.observe_thread(
                &tracee,
                thread,
                signaled_call,
                is_same_sleep,
                self.clocks.read_now_ns(),
            );
        }
        Ok(())
    }
}

/// The vDSO reads the host's clock and then the namespace's offset, so a thread that moved in
/// between would get a wrong time. In a system call, it has left the work to the kernel.
fn is_in_vdso(process: &Process, range: &mut Option<Range>, registers: &Registers) -> Result<bool> {
    if registers.orig_rax >= 0 {
        return Ok(false);
    }
    let (start, end) = match *range {
        Some(range) => range,
        None => *range.insert(find_vdso(process)?),
    };
    Ok((start..end).contains(&registers.rip))
}

impl StoppedTree {
    fn find(&self, host_pid: i32) -> Option<&StoppedProcess> {
        self.processes.iter().find(|stopped| stopped.process.host_pid == host_pid)
    }

    /// Returns the processes that are not zombies.
    pub fn list_live(&self) -> impl Iterator<Item = &StoppedProcess> {
        self.processes.iter().filter(|stopped| !stopped.threads.is_empty())
    }

    /// Lasts until the program resumes. Its memory must have been copied.
    pub fn hide_robust_lists(&mut self) -> Result<()> {
        self.processes.iter().flat_map(|stopped| &stopped.threads).try_for_each(|thread| {
            let [address, _] = requests::get_robust_list(thread.host_tid)?;
            self.robust_lists.hide_list(thread.host_tid, address)
        })
    }

    /// Kills the program without resuming it.
    pub fn kill(mut self) {
        self.processes.drain(..).for_each(|stopped| stopped.process.kill());
    }
}

impl Drop for StoppedTree {
    fn drop(&mut self) {
        if !self.processes.is_empty() {
            self.supervisor.run(|| self.resume_threads());
        }
    }
}

impl StoppedTree {
    fn resume_threads(&self) {
        self.robust_lists.reveal_lists();
        let threads = || self.processes.iter().flat_map(|stopped| &stopped.threads);
        for thread in threads() {
            let _ = requests::set_registers(thread.host_tid, thread.registers);
            let _ = requests::set_signal_mask(thread.host_tid, thread.signal_mask);
        }
        for stopped in self.list_live().filter(|stopped| stopped.had_pending_continuation()) {
            let _ = signal::kill(Pid::from_raw(stopped.process.host_pid), signal::SIGCONT);
        }
        for thread in threads() {
            // A killed thread cannot be resumed.
            if let Err(error) = self.monitor.resume_thread(thread.host_tid, thread.registers)
                && error.raw_os_error() != Some(libc::ESRCH)
            {
                tracing::warn!("cannot resume thread {}: {error}", thread.host_tid);
            }
        }
    }
}
