//! The stopped processes and threads that the target builds an image into.
//!
//! Each process starts as a fresh `execve` of a stub that never runs, and whose memory is removed.

use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::{ptrace, signal};
use nix::unistd::Pid;
use syscalls::Sysno;

use super::batch::{Batch, CONTROL_ADDRESS, Tracee, words};
use super::files::{FileId, FileResolver};
use super::last_pid::write_last_pid;
use super::memory::restore::LayoutRestorer;
use super::process::{INIT_PID, Process};
use super::process_state::{PROTECTION_KEYS, push_memory_bounds};
use super::seccomp::monitor::Monitor;
use super::sys::ptrace::{deliver_signal, get_registers, set_signal_mask};
use super::tracer::{Stop, Tracer};
use super::transfer_socket::TransferSocket;
use super::tree::{Lineage, TreeUpdate};
use crate::Cause;

const THREAD_FLAGS: i32 = libc::CLONE_VM
    | libc::CLONE_FS
    | libc::CLONE_FILES
    | libc::CLONE_SIGHAND
    | libc::CLONE_THREAD
    | libc::CLONE_SYSVSEM;
/// The pid of a killed orphan is free only after init has reaped it.
const REAP_TIMEOUT: Duration = Duration::from_secs(1);

pub struct SkeletonProcess {
    pub tracee: Tracee,
    pub transfer: TransferSocket,
    pub layout: LayoutRestorer,
    /// The host's id of each thread, by its id in the program's namespace.
    pub threads: BTreeMap<i32, i32>,
}

/// The kernel kills the processes when the tracer's thread ends.
pub struct Skeleton {
    pub tracer: Tracer,
    pub processes: BTreeMap<i32, SkeletonProcess>,
    /// Also has the zombies.
    members: BTreeMap<i32, (Lineage, Arc<Process>)>,
    root: Arc<Process>,
    /// The processes that get a `SIGCONT` when they resume.
    pub continued_pids: Vec<i32>,
    /// The resource limits that the target's host gives a program.
    pub host_limits: [[u64; 2]; 16],
    /// `/proc/self/exe` of the root before it was replaced.
    stub_path: std::path::PathBuf,
}

/// One batch for the leader of each process.
pub struct Batches(BTreeMap<i32, Batch>);

impl Batches {
    pub fn get(&mut self, pid: i32) -> Result<&mut Batch> {
        self.0.get_mut(&pid).with_context(|| format!("process {pid} is undefined"))
    }
}

impl Skeleton {
    /// `root` has been seized with [`TRACE_OPTIONS`], and is about to call `execve`.
    pub fn create(root: Arc<Process>) -> Result<Self> {
        let mut tracer = Tracer::default();
        wait_for_exec(&mut tracer, root.host_pid)?;
        let stub_path = root.read_link("exe")?;
        let process = prepare_process(&mut tracer, root.clone())?;
        let mut batch = Batch::new(root.host_pid);
        let limits = batch.reserve::<[[u64; 2]; 16]>();
        for resource in 0..16 {
            batch.push(Sysno::getrlimit, [resource, limits.address + 16 * resource]);
        }
        let host_limits = batch.run(&mut tracer, &process.tracee)?.load(limits);
        let mut batch = Batch::new(root.host_pid);
        for resource in [libc::RLIMIT_NOFILE, libc::RLIMIT_MEMLOCK, libc::RLIMIT_NPROC] {
            let limit = batch.store(&[host_limits[resource as usize][1]; 2]);
            batch.push(Sysno::setrlimit, words![resource, limit]);
        }
        batch.run(&mut tracer, &process.tracee)?;
        let processes = BTreeMap::from([(root.pid, process)]);
        Ok(Self {
            tracer,
            processes,
            members: BTreeMap::new(),
            root,
            continued_pids: Vec::new(),
            host_limits,
            stub_path,
        })
    }

    pub fn get_max_fd_count(&self) -> RawFd {
        self.host_limits[libc::RLIMIT_NOFILE as usize][1].try_into().unwrap_or(RawFd::MAX)
    }

    pub fn get_process(&self, pid: i32) -> Result<&Process> {
        Ok(&self.members.get(&pid).with_context(|| format!("process {pid} is undefined"))?.1)
    }

    /// Translates the id of a process or a thread.
    pub fn get_host_id(&self, id: i32) -> Result<i32> {
        let thread = self.processes.values().find_map(|process| process.threads.get(&id));
        thread.map_or_else(|| Ok(self.get_process(id)?.host_pid), |host_tid| Ok(*host_tid))
    }

    pub fn get_mut(&mut self, pid: i32) -> Result<&mut SkeletonProcess> {
        Ok(self.split_mut(pid)?.1)
    }

    pub fn split_mut(&mut self, pid: i32) -> Result<(&mut Tracer, &mut SkeletonProcess)> {
        Ok((
            &mut self.tracer,
            self.processes.get_mut(&pid).with_context(|| format!("process {pid} is undefined"))?,
        ))
    }

    pub fn start_batches(&self) -> Batches {
        Batches(
            self.processes
                .iter()
                .map(|(pid, process)| (*pid, Batch::new(process.tracee.process.host_pid)))
                .collect(),
        )
    }

    pub fn run_batches(&mut self, batches: Batches) -> Result<()> {
        batches.0.into_iter().try_for_each(|(pid, batch)| {
            batch.run(&mut self.tracer, &self.processes[&pid].tracee).map(drop)
        })
    }

    pub fn apply_update(&mut self, update: &TreeUpdate, files: &FileResolver) -> Result<()> {
        // Ids that are given up come first, because a new process or thread may have the same.
        for pid in &update.removed_pids {
            self.remove_process(*pid)?;
        }
        for (pid, tids) in &update.threads {
            if let Some(process) = self.processes.get_mut(pid) {
                process.remove_other_threads(&mut self.tracer, tids)?;
            }
        }
        // The temporary parent of an orphan takes the next pid, which no process may need.
        if update.added.iter().any(|(lineage, _)| lineage.parent_pid == INIT_PID) {
            self.restore_last_pid(update)?;
        }
        for (lineage, executable) in &update.added {
            self.add_process(*lineage, *executable, files)
                .with_context(|| format!("create process {}", lineage.pid))?;
        }
        // A group's leader must exist first. Its members have just called `execve`, so only they
        // can move themselves.
        for (lineage, _) in
            update.added.iter().filter(|(lineage, _)| lineage.group_id != lineage.pid)
        {
            self.join_group(*lineage)?;
        }
        for (lineage, _) in &update.added {
            lineage.exit_status.map_or(Ok(()), |status| self.make_zombie(lineage.pid, status))?;
        }
        for (pid, tids) in &update.threads {
            let (tracer, process) = self.split_mut(*pid)?;
            let missing: Vec<i32> =
                tids.iter().copied().filter(|tid| !process.threads.contains_key(tid)).collect();
            let mut batch = Batch::new(process.tracee.process.host_pid);
            missing.iter().for_each(|tid| push_clone(&mut batch, THREAD_FLAGS, 0, Some(*tid)));
            process
                .threads
                .extend(missing.into_iter().zip(batch.run(tracer, &process.tracee)?.created_tids));
        }
        self.restore_last_pid(update)
    }

    fn restore_last_pid(&mut self, update: &TreeUpdate) -> Result<()> {
        let (tracer, root) = self.split_mut(self.root.pid)?;
        update.last_pid.map_or(Ok(()), |last_pid| write_last_pid(tracer, &root.tracee, last_pid))
    }

    fn remove_process(&mut self, pid: i32) -> Result<()> {
        let (lineage, process) =
            self.members.remove(&pid).with_context(|| format!("process {pid} is undefined"))?;
        if let Some(removed) = self.processes.remove(&pid) {
            process.kill();
            removed.threads.values().try_for_each(|tid| self.tracer.wait_for_exit(*tid))?;
        }
        if lineage.parent_pid != INIT_PID {
            return self.reap_child(lineage.parent_pid, pid);
        }
        let deadline = Instant::now() + REAP_TIMEOUT;
        while Path::new(&self.root.get_path(&format!("root/proc/{pid}"))).exists() {
            ensure!(
                Instant::now() < deadline,
                "init did not reap process {pid} within {REAP_TIMEOUT:?}"
            );
            std::thread::sleep(Duration::from_micros(50));
        }
        Ok(())
    }

    fn reap_child(&mut self, parent_pid: i32, pid: i32) -> Result<()> {
        let mut batches = self.start_batches();
        batches.get(parent_pid)?.push(Sysno::wait4, words![pid, 0, libc::WNOHANG, 0]);
        self.run_batches(batches)
    }

    fn add_process(
        &mut self,
        lineage: Lineage,
        executable: Option<FileId>,
        files: &FileResolver,
    ) -> Result<()> {
        let Lineage { pid, session_id, group_id, .. } = lineage;
        if pid != self.root.pid {
            let process = self.spawn_process(lineage)?;
            self.processes.insert(pid, prepare_process(&mut self.tracer, process)?);
        }
        let (tracer, process) = self.split_mut(pid)?;
        let mut batch = Batch::new(process.tracee.process.host_pid);
        if session_id == pid {
            batch.push(Sysno::setsid, []);
        } else if group_id == pid {
            batch.push(Sysno::setpgid, [0, 0]);
        }
        if let Some(id) = executable {
            let file = files.open_for_mapping(id, false)?;
            let fd = process.transfer.pass_descriptors(tracer, &process.tracee, vec![file])?[0];
            // The call needs valid bounds. The real ones follow with the last record.
            let mut bounds = [CONTROL_ADDRESS + 1; 11];
            bounds[0] = CONTROL_ADDRESS;
            push_memory_bounds(&mut batch, &bounds, &[], fd);
            batch.push(Sysno::close, words![fd]);
        }
        batch.run(tracer, &process.tracee)?;
        let process = process.tracee.process.clone();
        self.members.insert(pid, (lineage, process));
        Ok(())
    }

    /// Returns the process, stopped after its `execve`. Until then it shares its creator's memory,
    /// which spares the copy of a large parent's page tables.
    fn spawn_process(&mut self, lineage: Lineage) -> Result<Arc<Process>> {
        let Lineage { pid, parent_pid, session_id, .. } = lineage;
        let find_member = |id: i32| {
            self.members.values().map(|member| member.0).find(|other| other.session_id == id)
        };
        let is_orphan = parent_pid == INIT_PID;
        let creator_pid = if is_orphan {
            find_member(session_id).map_or(self.root.pid, |other| other.pid)
        } else {
            parent_pid
        };
        let is_inherited = self
            .members
            .get(&creator_pid)
            .is_some_and(|creator| creator.0.session_id == session_id);
        let needs_session = !is_inherited && session_id != pid;
        if needs_session && (!is_orphan || session_id == 0) {
            bail!(Cause::Attribute("has a process in a session that its parent has left".into()));
        }
        let stub_path = self.stub_path.clone();
        let (tracer, creator) = self.split_mut(creator_pid)?;
        let tracee = &creator.tracee;
        let clone_process =
            |tracer: &mut Tracer, host_tid, pid, should_set_session| -> Result<i32> {
                let mut batch = Batch::new(host_tid);
                if should_set_session {
                    batch.push(Sysno::setsid, []);
                }
                push_clone(&mut batch, libc::CLONE_VM, libc::SIGCHLD, pid);
                batch.run(tracer, tracee)?.created_tids.pop().context("clone3 created no process")
            };
        // An orphan gets a temporary parent. That also stands for a session leader that has exited.
        let mut parent_host_pid = tracee.process.host_pid;
        if is_orphan {
            parent_host_pid =
                clone_process(tracer, parent_host_pid, needs_session.then_some(session_id), false)?;
        }
        let host_pid = clone_process(tracer, parent_host_pid, Some(pid), needs_session)?;
        let mut batch = Batch::new(host_pid);
        let (path, empty_list) = (batch.store_path(&stub_path), batch.store(&0u64));
        let arguments = batch.store(&[path, 0]);
        batch.push(Sysno::execve, [path, arguments, empty_list]);
        batch.start(tracee)?;
        wait_for_exec(tracer, host_pid)?;
        if is_orphan {
            let temporary = Process::open(parent_host_pid)?;
            temporary.kill();
            tracer.wait_for_exit(parent_host_pid)?;
            self.reap_child(creator_pid, temporary.pid)?;
        }
        Ok(Arc::new(Process::open(host_pid)?))
    }

    fn join_group(&mut self, lineage: Lineage) -> Result<()> {
        let (tracer, process) = self.split_mut(lineage.pid)?;
        let mut batch = Batch::new(process.tracee.process.host_pid);
        batch.push_fallible(Sysno::setpgid, words![0, lineage.group_id]);
        let call = batch.push(Sysno::getpgrp, []);
        let is_restored =
            batch.run(tracer, &process.tracee)?.get(call) == i64::from(lineage.group_id);
        ensure!(
            is_restored,
            Cause::Attribute("has a process in a group whose leader has exited".into())
        );
        Ok(())
    }

    /// Ends the process `pid` with the wait status `status`.
    fn make_zombie(&mut self, pid: i32, status: i32) -> Result<()> {
        let tracee = self
            .processes
            .remove(&pid)
            .with_context(|| format!("process {pid} is undefined"))?
            .tracee;
        let (host_pid, mut batch) = (tracee.process.host_pid, Batch::new(tracee.process.host_pid));
        if libc::WIFSIGNALED(status) {
            let (signal, default_action) = (libc::WTERMSIG(status), batch.store(&[0u64; 4]));
            let mask = batch.store(&!(1u64 << (signal - 1)));
            batch.push(Sysno::prctl, words![libc::PR_SET_DUMPABLE, 0]);
            batch.push(Sysno::rt_sigaction, words![signal, default_action, 0, 8]);
            batch.push(Sysno::rt_sigprocmask, words![libc::SIG_SETMASK, mask, 0, 8]);
            batch.push(Sysno::kill, words![pid, signal]);
        }
        batch.push(Sysno::exit_group, words![libc::WEXITSTATUS(status)]);
        batch.start(&tracee)?;
        loop {
            match self.tracer.wait_for_stop(host_pid)? {
                Stop::Exited => return Ok(()),
                Stop::Signal(signal) => deliver_signal(host_pid, signal)?,
                _ => deliver_signal(host_pid, 0)?,
            }
        }
    }

    /// Fails if a process has been killed, for example for lack of memory.
    pub fn ensure_alive(&self) -> Result<()> {
        for (pid, process) in &self.processes {
            // A killed thread leaves its stop at once, long before it has exited.
            let host_pid = Pid::from_raw(process.tracee.process.host_pid);
            ensure!(ptrace::getevent(host_pid).is_ok(), "process {pid} of the skeleton was killed");
        }
        Ok(())
    }

    /// Lets all threads run. The calling thread remains their tracer.
    pub fn resume_all(self, monitor: &Monitor) -> Result<()> {
        for pid in &self.continued_pids {
            let _ = signal::kill(Pid::from_raw(self.get_process(*pid)?.host_pid), signal::SIGCONT);
        }
        let tids = self.processes.values().flat_map(|process| process.threads.values());
        // The first threads may already have ended a later one, or killed its process.
        let results = tids
            .rev()
            .inspect(|tid| super::crashes::enable_exit_stop(**tid))
            .map(|tid| monitor.resume_thread(*tid, get_registers(*tid)?))
            .collect::<Vec<_>>();
        ensure!(results.iter().any(Result::is_ok), "the skeleton was killed before its activation");
        Ok(())
    }
}

impl SkeletonProcess {
    fn remove_other_threads(&mut self, tracer: &mut Tracer, tids: &[i32]) -> Result<()> {
        for (_, host_tid) in self.threads.extract_if(.., |tid, _| !tids.contains(tid)) {
            let mut batch = Batch::new(host_tid);
            batch.push(Sysno::exit, [0]);
            batch.start(&self.tracee)?;
            tracer.wait_for_exit(host_tid)?;
        }
        Ok(())
    }
}

fn push_clone(batch: &mut Batch, flags: i32, exit_signal: i32, id: Option<i32>) {
    let ids = id.map_or(0, |id| batch.store(&id));
    let arguments = words![flags, 0, 0, 0, exit_signal, 0, 0, 0, ids, id.is_some()];
    let address = batch.store(&arguments);
    batch.push(Sysno::clone3, words![address, size_of_val(&arguments)]);
}

/// Leaves the process stopped at the exit of its `execve`.
fn wait_for_exec(tracer: &mut Tracer, host_pid: i32) -> Result<()> {
    let mut stop = tracer.wait_for_stop(host_pid)?;
    while matches!(stop, Stop::Event { event: libc::PTRACE_EVENT_SECCOMP, .. }) {
        super::sys::ptrace::deliver_signal(host_pid, 0)?;
        stop = tracer.wait_for_stop(host_pid)?;
    }
    ensure!(
        matches!(stop, Stop::Event { event: libc::PTRACE_EVENT_EXEC, .. }),
        "the skeleton's execve failed: {stop:?}"
    );
    set_signal_mask(host_pid, u64::MAX)?;
    tracer.step_to_system_call(host_pid)
}

fn prepare_process(tracer: &mut Tracer, process: Arc<Process>) -> Result<SkeletonProcess> {
    let threads = BTreeMap::from([(process.pid, process.host_pid)]);
    let mut batch = Batch::new(process.host_pid);
    let tracee = Tracee::open(process)?;
    tracee.map_control_area(tracer)?;
    // Mappings need their protection keys. The last record frees the others.
    for _ in PROTECTION_KEYS {
        batch.push_fallible(Sysno::pkey_alloc, [0, 0]);
    }
    batch.run(tracer, &tracee)?;
    let layout = LayoutRestorer::clear_address_space(tracer, &tracee)?;
    Ok(SkeletonProcess {
        transfer: TransferSocket::create(tracer, &tracee)?,
        tracee,
        layout,
        threads,
    })
}
