//! The kernel state that the threads of a process share, apart from memory and descriptors.

use std::ffi::OsString;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use syscalls::Sysno;

use super::batch::{Batch, BatchResults, Tracee, words};
use super::memory::ranges::PAGE_SIZE;
use super::process::Process;
use super::program::Launch;
use super::stop::StoppedProcess;
use super::sys::ptrace::{SignalInfo, peek_signals};
use super::threads::interrupted::InterruptedCalls;
use super::threads::state::ThreadState;
use super::timers::{PendingExpiries, Timers};
use super::tracer::Tracer;
use crate::{Cause, ClockOffsets};

#[rustfmt::skip]
const RESOURCE_NAMES: [&str; 16] = [
    "CPU", "FSIZE", "DATA", "STACK", "CORE", "RSS", "NPROC", "NOFILE", "MEMLOCK", "AS", "LOCKS",
    "SIGPENDING", "MSGQUEUE", "NICE", "RTPRIO", "RTTIME",
];
/// The kernel or systemd derives these hard limits from the size of the host's memory.
const MEMORY_DEPENDENT_RESOURCES: [&str; 3] = ["NPROC", "MEMLOCK", "SIGPENDING"];
const SETTING_FILES: [(&str, &str); 2] = [("oom_score_adj", ""), ("coredump_filter", "0x")];
pub const PROTECTION_KEYS: std::ops::Range<u64> = 1..16;
const MEMBARRIER_CMD_GET_REGISTRATIONS: u64 = 1 << 9;
const ARCH_GET_XCOMP_PERM: u64 = 0x1022;
const ARCH_REQ_XCOMP_PERM: u64 = 0x1023;
const XFEATURE_XTILEDATA: u64 = 18;
/// The fields of proc_pid_stat(5) for `struct prctl_mm_map`. The current break, at index 5, is
/// not among them.
const MEMORY_BOUND_FIELDS: [usize; 11] = [26, 27, 45, 46, 47, 47, 28, 48, 49, 50, 51];
const MAX_SIGNAL_READ_COUNT: usize = 20;

/// The content of each of [`SETTING_FILES`], which a process inherits from its host.
pub struct InheritedSettings([String; 2]);

impl InheritedSettings {
    pub fn read(process: &Process) -> Result<Self> {
        let [first, second] = SETTING_FILES.map(|(name, _)| process.read_fields(name));
        Ok(Self([first?.0, second?.0]))
    }
}

/// Makes a skeleton and its children the first victims if the target runs out of memory.
pub fn raise_oom_score(process: &Process) -> Result<()> {
    // With `CAP_SYS_RESOURCE`, the final value becomes the lowest that the program may set.
    std::fs::write(process.get_path(SETTING_FILES[0].0), "1000").context("raise oom_score_adj")
}

/// Registrations cannot be undone, and wait for an RCU grace period. So the target makes them
/// before the pause.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Registrations {
    membarrier_commands: u64,
    has_amx_permission: bool,
}

impl Registrations {
    pub fn read(tracer: &mut Tracer, tracee: &Tracee) -> Result<Self> {
        let mut batch = Batch::new(tracee.process.host_pid);
        let features = batch.reserve::<u64>();
        batch.push_fallible(Sysno::arch_prctl, [ARCH_GET_XCOMP_PERM, features.address]);
        let membarrier_call =
            batch.push_fallible(Sysno::membarrier, [MEMBARRIER_CMD_GET_REGISTRATIONS]);
        let results = batch.run(tracer, tracee)?;
        Ok(Self {
            membarrier_commands: results.get(membarrier_call).max(0) as u64,
            has_amx_permission: results.load(features) >> XFEATURE_XTILEDATA & 1 == 1,
        })
    }

    pub fn apply(&self, tracer: &mut Tracer, tracee: &Tracee) -> Result<()> {
        let mut batch = Batch::new(tracee.process.host_pid);
        for command in
            (0..32).map(|bit| 1 << bit).filter(|command| self.membarrier_commands & command != 0)
        {
            batch.push(Sysno::membarrier, [command]);
        }
        if self.has_amx_permission {
            batch.push(Sysno::arch_prctl, [ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA]);
        }
        batch.run(tracer, tracee).map(drop)
    }
}

#[derive(Serialize, Deserialize)]
pub struct ProcessState {
    pub pid: i32,
    signal_actions: Vec<[u64; 4]>,
    pending_signals: Vec<SignalInfo>,
    timers: Timers,
    resource_limits: [[u64; 2]; RESOURCE_NAMES.len()],
    memory_bounds: [u64; 11],
    auxiliary_vector: Vec<u8>,
    protection_keys: Vec<u64>,
    working_directory: OsString,
    umask: u64,
    is_dumpable: bool,
    is_subreaper: bool,
    /// The result of `PR_GET_THP_DISABLE`: bit 0 disables, and the other bits are its flags.
    huge_page_mode: u64,
    /// Those of [`SETTING_FILES`] that differ from the host's.
    settings: [Option<String>; 2],
}

fn list_signals() -> impl Iterator<Item = i32> {
    (1..=64).filter(|signal| ![libc::SIGKILL, libc::SIGSTOP].contains(signal))
}

pub fn capture_states(
    tracer: &mut Tracer,
    tracee: &Tracee,
    stopped: &StoppedProcess,
    launch: &Launch,
    calls: &InterruptedCalls,
    clocks: ClockOffsets,
) -> Result<(ProcessState, Vec<ThreadState>)> {
    let host_pid = tracee.process.host_pid;
    let mut batch = Batch::new(host_pid);
    let read_process = push_process_queries(&mut batch, stopped, launch)?;
    // The leader's calls come first, because each thread has one table.
    let mut threads: Vec<_> = stopped.threads.iter().collect();
    threads.sort_by_key(|thread| thread.host_tid != host_pid);
    let readers =
        threads.iter().map(|thread| ThreadState::push_queries(&mut batch, thread, launch, calls));
    let readers = readers.collect::<Result<Vec<_>>>()?;
    let results = batch.run(tracer, tracee)?;
    let mut states =
        readers.into_iter().map(|read_thread| read_thread(&results)).collect::<Result<Vec<_>>>()?;

    // Timers keep running. An expiry must be in the timer's setting or in a signal, not in both.
    let peek_all = || -> Result<Vec<Vec<SignalInfo>>> {
        let queues =
            threads.iter().map(|thread| (thread.host_tid, false)).chain([(host_pid, true)]);
        queues.map(|(tid, is_process_wide)| Ok(peek_signals(tid, is_process_wide)?)).collect()
    };
    let host_tids = Vec::from_iter(threads.iter().map(|thread| thread.host_tid));
    let (mut queues, mut expiries) = (peek_all()?, PendingExpiries::default());
    for _ in 0..MAX_SIGNAL_READ_COUNT {
        expiries.measure(tracer, tracee, &host_tids, &queues, clocks)?;
        let mut batch = Batch::new(host_pid);
        let read_timers = Timers::push_queries(&mut batch, &tracee.process)?;
        let timers = read_timers(&batch.run(tracer, tracee)?, &expiries, clocks.read_now_ns());
        let mut previous = std::mem::replace(&mut queues, peek_all()?);
        let mut current = queues.clone();
        for queue in previous.iter_mut().chain(&mut current) {
            queue.retain(|signal| !expiries.includes_signal(signal));
        }
        if previous == current {
            let mut queues = current;
            let process = read_process(&results, timers, queues.pop().unwrap_or_default());
            states.iter_mut().zip(queues).for_each(|(state, queue)| state.pending_signals = queue);
            return Ok((process, states));
        }
    }
    bail!("new signals arrived during each of {MAX_SIGNAL_READ_COUNT} reads")
}

fn push_process_queries(
    batch: &mut Batch,
    stopped: &StoppedProcess,
    launch: &Launch,
) -> Result<impl FnOnce(&BatchResults, Timers, Vec<SignalInfo>) -> ProcessState + use<>> {
    let process = &stopped.process;
    let (actions, limits, subreaper) =
        (batch.reserve::<[[u64; 4]; 65]>(), batch.reserve(), batch.reserve::<i32>());
    for signal in list_signals() {
        batch.push(Sysno::rt_sigaction, words![signal, 0, actions.address + 32 * signal as u64, 8]);
    }
    for resource in 0..RESOURCE_NAMES.len() as u64 {
        batch.push(Sysno::getrlimit, [resource, limits.address + 16 * resource]);
    }
    // On the unmapped page 0, an allocated key gives ENOMEM and a free key gives EINVAL.
    let key_calls: Vec<_> = PROTECTION_KEYS
        .map(|key| (key, batch.push_fallible(Sysno::pkey_mprotect, [0, PAGE_SIZE, 0, key])))
        .collect();
    batch.push(Sysno::prctl, words![libc::PR_GET_CHILD_SUBREAPER, subreaper.address]);
    let dumpable_call = batch.push(Sysno::prctl, words![libc::PR_GET_DUMPABLE]);
    let huge_page_call = batch.push(Sysno::prctl, words![libc::PR_GET_THP_DISABLE]);
    let break_call = batch.push(Sysno::brk, [0]);

    let stat = process.read_stat()?;
    ensure!(stat.len() > 51, "the stat file of process {} is too short", process.pid);
    let mut settings = InheritedSettings::read(process)?.0.map(Some);
    for (setting, inherited) in settings.iter_mut().zip(&launch.settings.0) {
        setting.take_if(|value| value == inherited);
    }
    let (pid, auxiliary_vector) = (process.pid, process.read_file("auxv")?);
    let options = launch.write_log.get_options();
    let working_directory = options.normalize_path(&process.read_link("cwd")?).into_owned().into();
    let umask = stopped.status.parse_radix("Umask", 8)?;
    Ok(move |results: &BatchResults, timers, pending_signals| {
        let mut memory_bounds = MEMORY_BOUND_FIELDS.map(|number| stat[number]);
        memory_bounds[5] = results.get(break_call) as u64;
        let actions = results.load(actions);
        let allocated_keys = key_calls
            .into_iter()
            .filter(|(_, call)| results.get(*call) == -i64::from(libc::ENOMEM));
        ProcessState {
            pid,
            signal_actions: list_signals().map(|signal| actions[signal as usize]).collect(),
            pending_signals,
            timers,
            resource_limits: results.load(limits),
            memory_bounds,
            auxiliary_vector,
            protection_keys: allocated_keys.map(|(key, _)| key).collect(),
            working_directory,
            umask,
            is_dumpable: results.get(dumpable_call) == 1,
            is_subreaper: results.load(subreaper) != 0,
            huge_page_mode: results.get(huge_page_call) as u64,
            settings,
        }
    })
}

/// Appends a `PR_SET_MM_MAP`. An `executable_fd` of -1 keeps `/proc/PID/exe`.
pub fn push_memory_bounds(
    batch: &mut Batch,
    bounds: &[u64; 11],
    auxiliary_vector: &[u8],
    executable_fd: i32,
) {
    let tail = [
        batch.store(auxiliary_vector),
        auxiliary_vector.len() as u64 | (executable_fd as u64) << 32,
    ];
    let map = batch.store(&[&bounds[..], &tail].concat()[..]);
    batch.push(Sysno::prctl, words![libc::PR_SET_MM, libc::PR_SET_MM_MAP, map, 104]);
}

impl ProcessState {
    /// Appends the leader's calls that need the skeleton's credentials and its own limits.
    /// `host_limits` are the skeleton's.
    pub fn push_restore(
        &self,
        batch: &mut Batch,
        process: &Process,
        host_limits: &[[u64; 2]; 16],
        inherited: &InheritedSettings,
        clocks: ClockOffsets,
    ) -> Result<()> {
        // The skeleton has had another score.
        let score = self.settings[0].as_ref().unwrap_or(&inherited.0[0]);
        for (setting, (name, prefix)) in
            [Some(score), self.settings[1].as_ref()].into_iter().zip(SETTING_FILES)
        {
            if let Some(value) = setting {
                std::fs::write(process.get_path(name), format!("{prefix}{value}"))
                    .with_context(|| format!("restore {name}"))?;
            }
        }
        // Ignoring a signal discards it. Building the skeleton may have raised SIGCHLD or SIGIO.
        let ignore = batch.store(&words![libc::SIG_IGN, 0, 0, 0]);
        for (signal, action) in list_signals().zip(&self.signal_actions) {
            let action = batch.store(action);
            batch.push(Sysno::rt_sigaction, words![signal, ignore, 0, 8]);
            batch.push(Sysno::rt_sigaction, words![signal, action, 0, 8]);
        }
        for signal in &self.pending_signals {
            let info = batch.store(signal);
            batch.push(Sysno::rt_sigqueueinfo, words![self.pid, signal[0], info]);
        }
        self.timers.push_restore(batch, clocks)?;
        push_memory_bounds(batch, &self.memory_bounds, &self.auxiliary_vector, -1);
        for key in PROTECTION_KEYS.filter(|key| !self.protection_keys.contains(key)) {
            batch.push_fallible(Sysno::pkey_free, [key]);
        }
        let directory = batch.store_path(Path::new(&self.working_directory));
        batch.push(Sysno::chdir, [directory]);
        batch.push(Sysno::umask, [self.umask]);
        batch.push(Sysno::prctl, words![libc::PR_SET_CHILD_SUBREAPER, self.is_subreaper]);
        batch.push(
            Sysno::prctl,
            words![libc::PR_SET_THP_DISABLE, self.huge_page_mode & 1, self.huge_page_mode & !1],
        );
        for (resource, name) in RESOURCE_NAMES.into_iter().enumerate() {
            let ([soft, hard], [_, host_hard]) =
                (self.resource_limits[resource], host_limits[resource]);
            if soft > host_hard && !MEMORY_DEPENDENT_RESOURCES.contains(&name) {
                bail!(Cause::IncompatibleTarget(format!(
                    "limits RLIMIT_{name} to {host_hard}, and the program has {soft}"
                )));
            }
            let limit = batch.store(&[soft.min(host_hard), hard.min(host_hard)]);
            batch.push(Sysno::setrlimit, words![resource, limit]);
        }
        Ok(())
    }

    /// Appends the call that must follow the change of every thread's credentials.
    pub fn push_dumpable(&self, batch: &mut Batch) {
        batch.push(Sysno::prctl, words![libc::PR_SET_DUMPABLE, self.is_dumpable]);
    }
}
