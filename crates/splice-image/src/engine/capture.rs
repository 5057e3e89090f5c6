//! The source's thread: rounds of copying, the freeze, and the release or the thaw.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};

use super::batch::Tracee;
use super::clocks::FinalClocks;
use super::descriptors::DescriptionId;
use super::descriptors::detached::UnheldConnections;
use super::descriptors::epoll::EpollReader;
use super::descriptors::scan::{RelayedSockets, Scanner, get_fd_limit, read_close_on_exec_flags};
use super::descriptors::table::Table;
use super::descriptors::table::snapshot::Snapshot;
use super::files::{DirectorySource, FileCatalog};
use super::host::{CPU_FEATURES, CpuLayout, HostDifferences, HostIdentity};
use super::memory::raw_clock::read_skew_ns;
use super::parallel::run_both;
use super::process_state::capture_states;
use super::program::ProgramState;
use super::records::{FORMAT_VERSION, FinalState, PREVIOUS_FORMAT_VERSION, Record, RecordWriter};
use super::refusals::{RefusalList, convert_error, explain_error};
use super::start_times::list_readers;
use super::stop::{StoppedTree, Stopper};
use super::survey::{add_observed_refusals, check_process, list_processes};
use super::system_v::SystemVState;
use super::threads::interrupted::InterruptedCalls;
use super::throttle::Throttle;
use super::tracer::Tracer;
use super::tracked::TrackedTree;
use crate::events::EventSender;
use crate::source::SourceCommand;
use crate::{Cause, ClockOffsets, ImageError, RoundSummary, SourceEvent};

/// A round stops the program to update the skeleton's processes and descriptors, unless it has
/// done so within this time.
const MIN_STOP_INTERVAL: Duration = Duration::from_millis(20);
/// After a long stop, the program also runs for this multiple of it, to catch up with its clients.
const RUN_TIME_FACTOR: u32 = 3;
/// A cause is often brief, such as the netlink socket of a name lookup. The program runs for each
/// of these times before another attempt.
const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_millis(1), Duration::from_millis(4), Duration::from_millis(15)];
/// The teardown of a large process would compete with a target on the same host.
const TEARDOWN_DELAY: Duration = Duration::from_millis(20);

/// Returns `Ok` after a release. Otherwise the program runs, and the error is `None` after a thaw.
pub(crate) fn run_source(
    program: &ProgramState,
    commands: mpsc::Receiver<SourceCommand>,
    events: &EventSender<SourceEvent>,
) -> Result<(), Option<ImageError>> {
    let mut calls = program.interrupted_calls.lock();
    let writer = RecordWriter::new(events);
    let files = FileCatalog::new(&writer, program).map_err(convert_error)?;
    let clocks = program
        .get_launch()
        .and_then(|launch| ClockOffsets::read(&launch.root))
        .map_err(convert_error)?;
    let mut capture = Capture {
        program,
        events,
        writer: &writer,
        files: &files,
        calls: &mut calls,
        clocks,
        tracer: Tracer::default(),
        tracked: TrackedTree::default(),
        table: Table::default(),
        epoll_reader: EpollReader::default(),
        throttle: Throttle::default(),
        start_time_readers: list_readers(&list_processes(program)),
        last_stop: None,
        stop_interval: MIN_STOP_INTERVAL,
        has_failed_stop: false,
    };
    let result = capture.handle_commands(&commands);
    program.monitor.writers.reset();
    match result {
        Ok(Some(tree)) => {
            files.temporary.lock().remove_files();
            std::thread::sleep(TEARDOWN_DELAY);
            tree.kill();
            Ok(())
        }
        result => {
            if let Err(error) = capture.run_as_tracer(Capture::remove_control_areas) {
                tracing::debug!("the control areas remain until the next move: {error:#}");
            }
            let root = &program.get_launch().map_err(convert_error)?.root;
            // A main thread that has ended alone looks the same, and the survey names that.
            let has_causes = || root.is_exiting() && !program.list_refusals().is_empty();
            Err(result.err().map(|error| {
                convert_error(if has_causes() { error } else { explain_error(error, root) })
            }))
        }
    }
}

struct Capture<'a> {
    program: &'a ProgramState,
    events: &'a EventSender<SourceEvent>,
    writer: &'a RecordWriter<'a>,
    files: &'a FileCatalog<'a>,
    calls: &'a mut InterruptedCalls,
    clocks: ClockOffsets,
    tracer: Tracer,
    tracked: TrackedTree,
    /// The descriptors that the target has.
    table: Table,
    epoll_reader: EpollReader,
    throttle: Throttle,
    /// The host's pids of the processes that compare start times.
    start_time_readers: BTreeSet<i32>,
    last_stop: Option<Instant>,
    stop_interval: Duration,
    /// Another stop would take as long to fail.
    has_failed_stop: bool,
}

impl Capture<'_> {
    /// Returns the stopped program after a release, and `None` after a thaw.
    fn handle_commands(
        &mut self,
        commands: &mpsc::Receiver<SourceCommand>,
    ) -> Result<Option<StoppedTree>> {
        self.retry_refusals(|capture| match capture.program.list_refusals() {
            refusals if refusals.is_empty() => Ok(()),
            refusals => bail!(ImageError::Refused(refusals)),
        })?;
        self.send_header()?;
        self.end_round();
        let sockets = loop {
            match self.receive_throttled(commands)? {
                Ok(SourceCommand::Reply(reply)) => self.apply_reply(&reply)?,
                Ok(SourceCommand::StartRound(mode)) => {
                    self.writer.set_compression(mode.is_compressed);
                    self.throttle.factor = mode.throttle_factor;
                    self.copy_round()?;
                    self.end_round();
                }
                Ok(SourceCommand::Freeze(sockets)) => break sockets,
                Ok(SourceCommand::Release) => bail!("the release precedes the freeze"),
                Ok(SourceCommand::Thaw) | Err(_) => return Ok(None),
            }
        };
        let relayed = sockets.iter().map(|socket| (socket.key, socket.fd)).collect();
        let tree =
            self.retry_refusals(|capture| capture.run_as_tracer(|it| it.freeze_program(&relayed)))?;
        self.events.send(SourceEvent::Frozen);
        Ok(matches!(commands.recv(), Ok(SourceCommand::Release)).then_some(tree))
    }

    fn retry_refusals<T>(&mut self, mut attempt: impl FnMut(&mut Self) -> Result<T>) -> Result<T> {
        for delay in RETRY_DELAYS {
            match attempt(self) {
                Err(error)
                    if !self.has_failed_stop
                        && (error.is::<ImageError>() || error.is::<Cause>()) =>
                {
                    std::thread::sleep(delay)
                }
                result => return result,
            }
        }
        attempt(self)
    }

    /// Only the supervisor's thread can stop the program, or run a batch in it.
    fn run_as_tracer<T: Send>(&mut self, function: impl FnOnce(&mut Self) -> T + Send) -> T {
        let program = self.program;
        program.supervisor.run(|| function(self))
    }

    fn send_header(&mut self) -> Result<()> {
        let launch = self.program.get_launch()?;
        let host = HostIdentity::read(
            &Tracee::open(launch.root.clone())?,
            self.program.cpu_features.clone(),
            launch.is_root_user,
        )?;
        // Release 0.5.0 would ignore the view, and restore the program without its aliases.
        let view = self.program.get_host_view();
        let version =
            if view.has_private_directories { FORMAT_VERSION } else { PREVIOUS_FORMAT_VERSION };
        self.writer.send(&Record::Version(version))?;
        let header = Record::Header {
            root_pid: launch.root.pid,
            host,
            required_features: CPU_FEATURES.clone(),
            clocks: self.clocks.take_sample(),
        };
        let payload = postcard::to_vec(&(view, CpuLayout::read(self.program.cpu_count)))?;
        self.writer.send_with_payload(&header, payload.len(), |it| it.copy_from_slice(&payload))?;
        if let Some(table) = self.program.monitor.identities.get() {
            self.writer.send(&Record::Identities(table.clone()))?;
        }
        if let Some(path) = &self.program.options.working_directory {
            self.files.set_directory(DirectorySource::open(&launch.root, path)?);
        }
        self.send_files(None)?;
        self.files.add_host_files(&list_processes(self.program));
        self.writer.send(&Record::CompareHosts)
    }

    /// Copies a round of the files that move. `tree` is the program if it is stopped.
    ///
    /// The first content is read only after a stop, so that a quiet file is read once.
    fn send_files(&mut self, tree: Option<&StoppedTree>) -> Result<()> {
        let (files, writers) = (self.files, &self.program.monitor.writers);
        let Some(settle_time) = files.send_directories()?.filter(|_| !writers.is_active()) else {
            return Ok(());
        };
        if let Some(tree) = tree {
            writers.record_stop(tree)?;
        } else {
            std::thread::sleep(settle_time.saturating_duration_since(Instant::now()));
            // This stop does not update the skeleton.
            let last_stop = self.last_stop;
            self.retry_refusals(|capture| {
                capture.run_as_tracer(|it| writers.record_stop(&it.stop_program(true)?))
            })?;
            self.last_stop = last_stop;
        }
        files.send_directories().map(drop)
    }

    fn apply_reply(&mut self, reply: &[u8]) -> Result<()> {
        let differences: HostDifferences = postcard::from_bytes(reply)?;
        self.files.set_differences(differences, &list_processes(self.program));
        Ok(())
    }

    fn copy_round(&mut self) -> Result<()> {
        self.send_files(None)?;
        if self.last_stop.is_none() {
            self.files.add_large_files(&list_processes(self.program));
        }
        if self.last_stop.is_none_or(|time| time.elapsed() > self.stop_interval) {
            let (table, fd_limits) =
                self.retry_refusals(|it| it.run_as_tracer(Self::scan_skeleton))?;
            self.send_table(table, fd_limits)?;
        }
        // A device's write to a pinned page sets no mark. Each such transfer belongs to a blocked
        // thread, so after a stop all that began before the scan have ended.
        if self.program.monitor.observations.lock().features.has_direct_io {
            self.tracked.scan_ahead(self.files)?;
            self.run_as_tracer(|it| it.stop_program(false).map(drop))?;
        }
        let (tracked, files, writer) = (std::mem::take(&mut self.tracked), self.files, self.writer);
        let (sender, results) = mpsc::channel();
        let (_, result) = run_both(
            || { sender }.send(tracked.send_memory(files, writer, None)),
            || self.receive_throttled(&results),
        );
        self.tracked = tracked;
        result??
    }

    fn end_round(&self) {
        self.events.send(SourceEvent::RoundEnded(RoundSummary {
            byte_count: self.writer.take_byte_count(),
            has_fallen_behind: self.throttle.has_fallen_behind,
        }));
    }

    /// Throttles the program until `receiver` has a message, or has lost its sender.
    fn receive_throttled<T>(
        &mut self,
        receiver: &mpsc::Receiver<T>,
    ) -> Result<Result<T, RecvTimeoutError>> {
        let Self { program, ref mut tracer, ref mut calls, clocks, .. } = *self;
        let stopper = Stopper { program, tracer, calls, clocks, should_measure_sleeps: false };
        let result = self.throttle.run_until(stopper, &self.table, |timeout| {
            Some(receiver.recv_timeout(timeout))
                .filter(|result| !matches!(result, Err(RecvTimeoutError::Timeout)))
        });
        self.has_failed_stop |= result.is_err();
        result
    }

    fn stop_program(&mut self, should_measure_sleeps: bool) -> Result<StoppedTree> {
        let Self { program, ref mut tracer, ref mut calls, clocks, .. } = *self;
        let result = Stopper { program, tracer, calls, clocks, should_measure_sleeps }.stop_tree();
        (self.has_failed_stop, self.last_stop) = (result.is_err(), Some(Instant::now()));
        result
    }

    /// Stops the program, and sends the changes of its processes and threads.
    fn stop_and_send_tree(&mut self, is_final: bool) -> Result<StoppedTree> {
        let tree = self.stop_program(!is_final)?;
        let refusals = RefusalList::default();
        for stopped in &tree.processes {
            refusals.filter_result(
                &stopped.process,
                check_process(&stopped.process, &stopped.status, &refusals),
            )?;
        }
        refusals.check()?;
        if self.program.monitor.writers.is_active() {
            self.program.monitor.writers.record_stop(&tree)?;
        }
        if is_final {
            self.send_files(Some(&tree))?;
        }
        // A retry would find the tracked processes ahead of the target's, so this is no refusal.
        let result = self.tracked.synchronize(&mut self.tracer, &tree, self.files);
        let update = result.map_err(|error| anyhow::anyhow!("{error:#}"))?;
        if !update.removed_pids.is_empty() {
            self.send_table(self.table.exclude_processes(&update.removed_pids), Vec::new())?;
        }
        self.writer.send(&Record::Tree(update))?;
        Ok(tree)
    }

    /// Returns the previous table, so that the pause need not free it.
    fn send_table(&mut self, table: Table, fd_limits: Vec<(i32, i32)>) -> Result<Table> {
        let mut update = self.table.compare(&table);
        update.fd_limits = fd_limits;
        self.writer.send(&Record::Descriptors(update))?;
        Ok(std::mem::replace(&mut self.table, table))
    }

    /// Returns what the target builds ahead. Refusals wait for the freeze, as their causes may end.
    fn scan_skeleton(&mut self) -> Result<(Table, Vec<(i32, i32)>)> {
        let start = Instant::now();
        let tree = self.stop_and_send_tree(false)?;
        let (refusals, features) =
            (RefusalList::default(), self.program.monitor.observations.lock().features.clone());
        let scanner = Scanner {
            program: self.program,
            files: self.files,
            features: &features,
            refusals: &refusals,
            clocks: self.clocks,
            epoll_reader: &self.epoll_reader,
            sent_table: &self.table,
            relayed: None,
        };
        let (scanned, flags) = run_both(
            || scanner.scan_tree(&tree),
            || {
                self.tracked.register_mappings()?;
                read_flags(&mut self.tracer, &self.tracked, self.writer, &tree)
            },
        );
        let table = Snapshot::build(scanned?, &flags?, &refusals, false)?.table;
        let fd_limits = list_fd_limits(&tree)?;
        drop(tree);
        tracing::debug!(duration = ?start.elapsed(), "stopped the program to update the skeleton");
        self.last_stop = Some(Instant::now());
        self.stop_interval = MIN_STOP_INTERVAL.max(start.elapsed() * RUN_TIME_FACTOR);
        Ok((table, fd_limits))
    }

    /// Memory, descriptors and threads are read concurrently. After an error the program runs.
    fn freeze_program(&mut self, relayed: &RelayedSockets) -> Result<StoppedTree> {
        let start = Instant::now();
        let mut tree = self.stop_and_send_tree(true)?;
        let stop_time = start.elapsed();
        let (refusals, features) =
            (RefusalList::default(), self.program.monitor.observations.lock().features.clone());
        let Self { program, files, writer, clocks, ref tracked, ref calls, ref mut tracer, .. } =
            *self;
        let scanner = Scanner {
            program,
            files,
            features: &features,
            refusals: &refusals,
            clocks,
            epoll_reader: &self.epoll_reader,
            sent_table: &self.table,
            relayed: Some(relayed),
        };
        let capture_processes = |tracer: &mut Tracer| -> Result<_> {
            let flags = read_flags(tracer, tracked, writer, &tree)?;
            let mut states = Vec::new();
            for stopped in tree.list_live() {
                let result = capture_states(
                    tracer,
                    tracked.get_tracee(stopped)?,
                    stopped,
                    program.get_launch()?,
                    calls,
                    clocks,
                );
                states.extend(refusals.filter_result(&stopped.process, result)?);
            }
            Ok((flags, states, start.elapsed()))
        };
        let (memory_time, result) = run_both(
            || tracked.send_memory(files, writer, Some(&refusals)).map(|()| start.elapsed()),
            || -> Result<_> {
                let (scanned, captured) =
                    run_both(|| scanner.scan_tree(&tree), || capture_processes(tracer));
                let (flags, processes, threads_time) = captured?;
                let scan_time = start.elapsed();
                Ok((
                    Snapshot::build(scanned?, &flags, &refusals, true)?,
                    processes,
                    threads_time,
                    scan_time,
                ))
            },
        );
        let (memory_time, (snapshot, processes, threads_time, scan_time)) = (memory_time?, result?);
        let Snapshot { table, connections, listeners, relayed_keys, locks } = snapshot;
        let root = tracked.get_tracee(&tree.processes[0])?;
        let result = SystemVState::capture(tracer, root, &tree, program.get_launch()?.is_root_user);
        let system_v = refusals.filter_result(&root.process, result)?.unwrap_or_default();
        if let Err(cause) = files.check_hard_links() {
            refusals.add(cause.into());
        }
        add_observed_refusals(program, &refusals, |inode| {
            table.descriptions.contains_key(&DescriptionId::Socket(inode))
        });
        refusals.check()?;

        let unheld = relayed
            .iter()
            .filter(|(key, _)| !relayed_keys.contains(key))
            .map(|(key, fd)| (*key, *fd));
        let unheld = UnheldConnections::classify(
            unheld.collect(),
            &listeners,
            &program.options.create_socket,
        )?;
        let bind_order = table.list_udp_bind_order(program, &tree)?;
        if !bind_order.is_empty() {
            writer.send(&Record::UdpBindOrder(bind_order))?;
        }
        self.send_process_details(&tree)?;
        let _previous_table = self.send_table(table, list_fd_limits(&tree)?)?;
        let mut detached = Vec::new();
        let result = unheld.detach_all(&listeners, &mut detached);
        if !detached.is_empty() {
            self.events.send(SourceEvent::Detached(detached));
        }
        result.context("empty the connections that the program does not hold")?;
        tree.hide_robust_lists()?;
        let record = Record::Final(FinalState {
            processes,
            connections,
            locks,
            features,
            system_v,
            temporary_paths: files.temporary.lock().list_paths()?,
            clocks: clocks.take_sample(),
        });
        let payload = postcard::to_vec(&FinalClocks { skew_ns: read_skew_ns() })?;
        writer.send_with_payload(&record, payload.len(), |it| it.copy_from_slice(&payload))?;
        let (total_time, byte_count) = (start.elapsed(), writer.take_byte_count());
        tracing::debug!(
            ?stop_time,
            ?threads_time,
            ?scan_time,
            ?memory_time,
            ?total_time,
            byte_count,
            "froze the program"
        );
        Ok(tree)
    }

    fn send_process_details(&mut self, tree: &StoppedTree) -> Result<()> {
        let continued = tree.list_live().filter(|stopped| stopped.had_pending_continuation());
        let pids = Vec::from_iter(continued.map(|stopped| stopped.process.pid));
        if !pids.is_empty() {
            self.writer.send(&Record::PendingContinuations(pids))?;
        }
        let readers = &self.start_time_readers;
        let Some(reader) = tree.list_live().find(|it| readers.contains(&it.process.host_pid))
        else {
            return Ok(());
        };
        let (translator, reader) =
            (self.program.monitor.start_times.lock(), self.tracked.get_tracee(reader)?);
        let times = translator.capture(&mut self.tracer, reader, tree, readers)?;
        times.map_or(Ok(()), |times| self.writer.send(&Record::StartTimes(times)))
    }

    /// Ends the write tracking, and leaves the address spaces as they were before the move.
    fn remove_control_areas(&mut self) -> Result<()> {
        self.tracked = TrackedTree::default();
        if self.last_stop.is_none() || self.has_failed_stop {
            return Ok(());
        }
        for stopped in self.stop_program(false)?.list_live() {
            let tracee = Tracee::open(stopped.process.clone())?;
            if tracee.has_control_area() {
                tracee.unmap_control_area(&mut self.tracer)?;
            }
        }
        Ok(())
    }
}

/// Sends the registrations, and returns each process's `FD_CLOEXEC` flags.
fn read_flags(
    tracer: &mut Tracer,
    tracked: &TrackedTree,
    writer: &RecordWriter,
    tree: &StoppedTree,
) -> Result<BTreeMap<i32, Vec<bool>>> {
    tracked.send_registrations(tracer, writer)?;
    let read_process = |stopped| {
        read_close_on_exec_flags(tracer, tracked.get_tracee(stopped)?, stopped)
            .map(|flags| (stopped.process.pid, flags))
    };
    tree.list_live().map(read_process).collect()
}

fn list_fd_limits(tree: &StoppedTree) -> Result<Vec<(i32, i32)>> {
    tree.list_live().map(|stopped| Ok((stopped.process.pid, get_fd_limit(stopped)?))).collect()
}
