//! The target's thread: applies records to a skeleton, resumes it, and then supervises it.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;

use syscalls::Sysno;

use super::batch::{Batch, words};
use super::clocks::FinalClocks;
use super::descriptors::restore::{DescriptorRestorer, RestoreContext};
use super::files::{DirectoryTarget, FileResolver};
use super::host::{CPU_FEATURES, CpuLayout, HostIdentity};
use super::identities::{TableBuilder, install_translation};
use super::memory::pages::write_pages;
use super::memory::raw_clock::{MIN_SHIFT_NS, read_skew_ns, shift_raw_clock};
use super::memory::robust_lists::HiddenRobustLists;
use super::memory::vdso::VdsoRedirection;
use super::process_state::{ProcessState, raise_oom_score};
use super::program::ProgramState;
use super::records::{FORMAT_VERSION, FinalState, PREVIOUS_FORMAT_VERSION, Record, RecordReader};
use super::refusals::{convert_error, explain_error};
use super::skeleton::Skeleton;
use super::sys::ptrace::get_extended_state;
use super::threads::interrupted::find_interrupted_connect;
use super::threads::state::ThreadState;
use crate::events::EventSender;
use crate::target::TargetCommand;
use crate::{Cause, ClockOffsets, HostView, Program, ProgramOptions, TargetEvent};

const SKELETON_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) fn run_target(
    options: ProgramOptions,
    commands: mpsc::Receiver<TargetCommand>,
    backlog_bytes: &AtomicUsize,
    events: &EventSender<TargetEvent>,
) {
    let mut input = RecordInput {
        commands,
        reader: RecordReader::default(),
        backlog_bytes,
        events,
        applied_bytes: 0,
    };
    // The source stays paused until it has the error, so the error precedes the skeleton's teardown.
    let (mut restorer, mut remainder) = (None, None);
    let result = Restorer::start(options, &mut input).and_then(|started| {
        let root = started.program.get_launch()?.root.clone();
        restorer
            .insert(started)
            .apply_records(&mut input)
            .map_err(|error| explain_error(error, &root))
    });
    let result = result.and_then(|()| {
        input.report_progress();
        input.wait_for_activation(&restorer.as_ref().expect("it has staged").skeleton)?;
        let mut restorer = restorer.take().expect("it has staged");
        restorer.descriptors.socket_files.commit();
        restorer.robust_lists.reveal_lists();
        let monitor = restorer.program.monitor.clone();
        remainder = Some((restorer.program, restorer.files.temporary));
        restorer.skeleton.resume_all(&monitor)
    });
    events.send(result.map_or_else(
        |error| TargetEvent::Failed(convert_error(error)),
        |()| TargetEvent::Activated,
    ));
    // After the release, these files are the service's even if the program could not resume.
    let Some((program, temporary)) = remainder else { return };
    let (supervisor, monitor) = (program.supervisor.clone(), program.monitor.clone());
    drop(program);
    temporary.commit();
    supervisor.serve_tracees(&monitor);
}

struct RecordInput<'a> {
    commands: mpsc::Receiver<TargetCommand>,
    reader: RecordReader,
    backlog_bytes: &'a AtomicUsize,
    events: &'a EventSender<TargetEvent>,
    /// The length of the fragment that was received last, which is still in the backlog.
    applied_bytes: usize,
}

impl RecordInput<'_> {
    fn receive_record(&mut self) -> Result<(Record, Bytes)> {
        loop {
            self.report_progress();
            let TargetCommand::Record(fragment) = self.commands.recv()? else {
                bail!("the image is incomplete")
            };
            self.applied_bytes = fragment.len();
            if let Some(record) = self.reader.add_fragment(fragment)? {
                return Ok(record);
            }
        }
    }

    /// No wait reports the death of a stopped process to its parent, as only its tracer can reap it.
    /// The caller must learn of it, so that it exits before the source releases.
    fn wait_for_activation(&self, skeleton: &Skeleton) -> Result<()> {
        loop {
            match self.commands.recv_timeout(SKELETON_POLL_INTERVAL) {
                Ok(TargetCommand::Activate) => return Ok(()),
                Ok(TargetCommand::Record(_)) => bail!("a record follows the last one"),
                Err(mpsc::RecvTimeoutError::Timeout) => skeleton.ensure_alive()?,
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn report_progress(&mut self) {
        self.backlog_bytes.fetch_sub(std::mem::take(&mut self.applied_bytes), Ordering::SeqCst);
        (self.events.waker)();
    }
}

struct Restorer {
    program: Arc<ProgramState>,
    skeleton: Skeleton,
    /// It is dropped before the directories in which it has created socket files.
    descriptors: DescriptorRestorer,
    files: FileResolver,
    directory: Option<DirectoryTarget>,
    identities: TableBuilder,
    clocks: ClockOffsets,
    xsave_length: usize,
    vdso: Option<VdsoRedirection>,
    robust_lists: HiddenRobustLists,
}

impl Restorer {
    fn start(options: ProgramOptions, input: &mut RecordInput) -> Result<Self> {
        let (Record::Version(version), _) = input.receive_record()? else {
            bail!("the image has no version")
        };
        ensure!(
            [PREVIOUS_FORMAT_VERSION, FORMAT_VERSION].contains(&version),
            Cause::IncompatibleTarget(format!("cannot read images of version {version}"))
        );
        let (Record::Header { root_pid, host, required_features, clocks }, payload) =
            input.receive_record()?
        else {
            bail!("the image has no header")
        };
        let (view, cpu_layout) = match payload.is_empty() {
            true => (HostView::default(), CpuLayout::read(u32::MAX)),
            false => postcard::from_bytes(&payload)?,
        };
        let cpu_count = cpu_layout.check_host()?;
        let clocks = ClockOffsets::continue_from(clocks);
        let program = ProgramState::launch_skeleton(
            options,
            host.cpu_features.clone(),
            cpu_count,
            view,
            |view, channel| {
                _ = input.events.send(TargetEvent::Spawn {
                    pid: root_pid,
                    view,
                    clock_offsets: clocks,
                    channel,
                })
            },
        )?;
        let launch = program.get_launch()?;
        let root = launch.root.clone();
        ensure!(root.pid == root_pid, "the skeleton has pid {}, not {root_pid}", root.pid);
        let mut skeleton = Skeleton::create(root.clone())?;
        raise_oom_score(&root)?;
        let tracee = &skeleton.split_mut(root_pid)?.1.tracee;
        let own_host = HostIdentity::read(tracee, CPU_FEATURES.clone(), launch.is_root_user)?;
        host.check_target(&own_host, &required_features)?;
        let directory = program.options.working_directory.as_ref();
        Ok(Self {
            directory: directory.map(|path| DirectoryTarget::open(&root, path)).transpose()?,
            files: FileResolver::new(launch),
            program: Arc::new(program),
            skeleton,
            descriptors: DescriptorRestorer::default(),
            identities: TableBuilder::default(),
            clocks: ClockOffsets::read(&root)?,
            xsave_length: get_extended_state(root.host_pid)?.len(),
            vdso: VdsoRedirection::plan(&host.vdso, &own_host.vdso)?,
            robust_lists: HiddenRobustLists::default(),
        })
    }

    /// Returns once the skeleton is ready to resume.
    fn apply_records(&mut self, input: &mut RecordInput) -> Result<()> {
        loop {
            let (record, payload) = input.receive_record()?;
            // A round of files ends before any other record, so the pause syncs only its own.
            if !matches!(record, Record::Directory(_) | Record::Temporary(_)) {
                self.directory.iter_mut().try_for_each(DirectoryTarget::sync_changes)?;
                self.files.temporary.sync_changes()?;
            }
            match record {
                Record::Version(_) | Record::Header { .. } => {
                    bail!("the image has a second header")
                }
                Record::File(reference) => {
                    self.files.add_file(reference, &self.program.file_hashes)?
                }
                Record::FileContent { id, offset } => {
                    self.files.write_content(id, offset, &payload)?
                }
                Record::Tree(update) => self.skeleton.apply_update(&update, &self.files)?,
                Record::Registrations { pid, registrations } => {
                    let (tracer, process) = self.skeleton.split_mut(pid)?;
                    registrations.apply(tracer, &process.tracee)?;
                }
                Record::Layout { pid, update } => {
                    let (tracer, process) = self.skeleton.split_mut(pid)?;
                    process.layout.apply_update(
                        tracer,
                        &process.tracee,
                        &process.transfer,
                        &self.files,
                        self.vdso.as_ref(),
                        &update,
                    )?;
                }
                Record::Pages { pid, ranges } => {
                    let process = self.skeleton.get_mut(pid)?;
                    write_pages(
                        &process.tracee,
                        &ranges,
                        &payload,
                        &mut process.layout.pending_pages,
                    )?
                }
                Record::Descriptors(update) => {
                    let start = Instant::now();
                    let context = RestoreContext {
                        program: &self.program,
                        files: &self.files,
                        events: input.events,
                        clocks: self.clocks,
                    };
                    self.descriptors.apply_update(&mut self.skeleton, &context, update)?;
                    tracing::debug!(duration = ?start.elapsed(), "restored descriptors");
                }
                Record::Directory(record) => {
                    let directory = self.directory.as_mut().ok_or_else(|| {
                        Cause::IncompatibleTarget("has no working directory".into())
                    })?;
                    directory.apply_record(record)?
                }
                Record::Temporary(record) => self.files.temporary.apply_record(record)?,
                Record::FileAttributes { id, attributes } => {
                    self.files.set_attributes(id, attributes)?
                }
                Record::CompareHosts => {
                    input
                        .events
                        .send(TargetEvent::Reply(postcard::to_vec(&self.files.differences)?));
                }
                Record::Identities(table) => self.identities.source_table = table,
                Record::UdpBindOrder(inodes) => self.descriptors.udp_bind_order = inodes,
                Record::StartTimes(times) => {
                    self.program.monitor.start_times.lock().restore(&mut self.skeleton, times)?
                }
                Record::PendingContinuations(pids) => self.skeleton.continued_pids = pids,
                Record::Final(state) => {
                    let clocks = (!payload.is_empty()).then(|| postcard::from_bytes(&payload));
                    return self.stage_image(state, clocks.transpose()?, input.events);
                }
            }
        }
    }

    fn stage_image(
        &mut self,
        state: FinalState,
        clocks: Option<FinalClocks>,
        events: &EventSender<TargetEvent>,
    ) -> Result<()> {
        let start = Instant::now();
        self.files.apply_attributes()?;
        state.system_v.restore(&mut self.skeleton, self.program.get_launch()?.root.pid)?;
        self.descriptors.socket_files.add_identities(&mut self.identities)?;
        self.directory.iter().for_each(|it| it.add_identities(&mut self.identities));
        let paths =
            self.files.temporary.publish_files(state.temporary_paths, &mut self.identities)?;
        self.program.get_launch()?.write_log.add_created_paths(paths.into_iter());
        self.descriptors.socket_files.publish_files()?;
        self.descriptors.restore_watches(&self.skeleton, &self.program, &self.files)?;
        self.descriptors.add_identities(&self.skeleton, &mut self.identities)?;
        let identities = self.identities.build();
        if identities.is_active() {
            install_translation(&mut self.skeleton, &identities)?;
            let _ = self.program.monitor.identities.set(identities);
        }
        let queues = self.descriptors.restore_connections(
            &self.skeleton,
            state.connections,
            &self.program.options.create_socket,
        )?;
        let mut batches = self.skeleton.start_batches();
        for lock in &state.locks {
            lock.push_restore(batches.get(lock.holder.0)?);
        }
        self.skeleton.run_batches(batches).map_err(|error| {
            let cause = error.root_cause();
            Cause::IncompatibleTarget(format!(
                "cannot lock a file that the source has locked: {cause}"
            ))
        })?;
        let mut shift_ns = clocks.map_or(0, |it| it.skew_ns.saturating_sub(read_skew_ns()));
        if shift_ns.saturating_abs() >= MIN_SHIFT_NS {
            for process in self.skeleton.processes.values() {
                shift_raw_clock(&mut self.skeleton.tracer, &process.tracee, shift_ns)?;
            }
            shift_ns = 0;
        }
        self.clocks.wait_until_after(state.clocks, shift_ns)?;
        ensure!(
            state.processes.len() == self.skeleton.processes.len(),
            "the image lacks the state of a process"
        );
        for (process, threads) in state.processes {
            self.restore_process(&process, threads)
                .with_context(|| format!("restore process {}", process.pid))?;
        }
        self.program.monitor.observations.lock().features = state.features;
        tracing::debug!(duration = ?start.elapsed(), "restored processes");
        self.skeleton.ensure_alive()?;
        // The source may release from now on. Only the agent can tell whether the copy is unused.
        self.directory.take().into_iter().for_each(DirectoryTarget::commit);
        events.send(TargetEvent::Staged { program: Program(self.program.clone()), queues });
        Ok(())
    }

    fn restore_process(
        &mut self,
        state: &ProcessState,
        mut threads: Vec<ThreadState>,
    ) -> Result<()> {
        let host_limits = self.skeleton.host_limits;
        let (tracer, process) = self.skeleton.split_mut(state.pid)?;
        let (tracee, host_pid) = (&process.tracee, process.tracee.process.host_pid);
        if let Some(address) = process.layout.pending_pages.keys().next() {
            bail!("cannot write the page {address:#x}");
        }
        ensure!(threads.len() == process.threads.len(), "the image lacks the state of a thread");
        let host_tids = threads.iter().map(|thread| {
            process.threads.get(&thread.tid).copied().context("a thread is undefined")
        });
        let host_tids = host_tids.collect::<Result<Vec<i32>>>()?;

        let mut batch = Batch::new(host_pid);
        batch.push(Sysno::close, words![process.transfer.get_fd()]);
        let inherited = &self.program.get_launch()?.settings;
        state.push_restore(&mut batch, &tracee.process, &host_limits, inherited, self.clocks)?;
        batch.run(tracer, tracee)?;
        let mut batch = Batch::new(host_tids.first().copied().unwrap_or(host_pid));
        for (thread, host_tid) in threads.iter().zip(&host_tids) {
            self.robust_lists.hide_list(*host_tid, thread.get_robust_list_address())?;
            thread.push_restore(&mut batch, state.pid, *host_tid)?;
        }
        batch.run(tracer, tracee)?;
        let mut batch = Batch::new(host_pid);
        state.push_dumpable(&mut batch);
        batch.run(tracer, tracee)?;

        if threads.len() > 1 {
            self.program.monitor.call_files.mark_threaded(host_pid);
        }
        let mut calls = self.program.interrupted_calls.lock();
        for (thread, host_tid) in threads.iter_mut().zip(&host_tids) {
            // The handshake ended during the stop. Another `connect` would fail with `EISCONN`.
            if find_interrupted_connect(&thread.registers)
                .is_some_and(|fd| self.descriptors.is_connected((state.pid, fd)))
            {
                thread.registers.rax = 0;
            }
            if let Some(deadline_ns) = thread.socket_deadline_ns {
                let deadline_ns = deadline_ns.saturating_sub(self.clocks.monotonic_ns);
                self.program.monitor.continuations.lock().set_deadline_ns(*host_tid, deadline_ns);
            }
            if let Some(deadline_ns) = thread.call_deadline_ns {
                calls.import_call(
                    tracer,
                    tracee,
                    *host_tid,
                    &mut thread.registers,
                    [self.clocks.read_now_ns(), deadline_ns],
                )?;
            }
        }
        tracee.unmap_control_area(tracer)?;
        threads.iter().zip(host_tids).try_for_each(|(thread, host_tid)| {
            thread.restore_registers(host_tid, self.xsave_length)
        })
    }
}
