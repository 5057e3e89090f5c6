//! The source's view of the processes that the target has.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use super::batch::Tracee;
use super::files::{FileCatalog, View, is_deleted};
use super::last_pid::read_last_pid;
use super::memory::layout::LayoutUpdate;
use super::memory::mappings::parse_mappings;
use super::memory::pages::send_pages;
use super::memory::ranges::Range;
use super::memory::tracker::MemoryTracker;
use super::parallel::map_in_parallel;
use super::process_state::Registrations;
use super::records::{Record, RecordWriter};
use super::refusals::RefusalList;
use super::stop::{StoppedProcess, StoppedTree};
use super::tracer::Tracer;
use super::tree::{Lineage, TreeUpdate};
use parking_lot::Mutex;

/// The cursors into `smaps` of all processes together. Each takes one of the sidecar's descriptors.
const MAX_CURSOR_COUNT: usize = 14;

/// A process that is not a zombie.
pub struct TrackedProcess {
    pub tracee: Tracee,
    memory: Mutex<MemoryTracker>,
    /// The content of `maps` at the last stop.
    maps: Vec<u8>,
    registrations: Mutex<Registrations>,
    /// The result of [`TrackedTree::scan_ahead`].
    unsent_changes: Mutex<Option<(LayoutUpdate, Vec<Range>)>>,
}

#[derive(Default)]
pub struct TrackedTree {
    /// The lineage and the host's pid of each process, parents first.
    members: Vec<(Lineage, i32)>,
    pub processes: BTreeMap<i32, TrackedProcess>,
    /// The id in the program's namespace of each thread, by the host's.
    tids: BTreeMap<i32, i32>,
}

impl TrackedTree {
    /// Starts tracking the new processes of `tree`, and returns the target's changes.
    pub fn synchronize(
        &mut self,
        tracer: &mut Tracer,
        tree: &StoppedTree,
        files: &FileCatalog,
    ) -> Result<TreeUpdate> {
        let current = tree
            .processes
            .iter()
            .map(|stopped| Ok((Lineage::read(stopped)?, stopped.process.host_pid)));
        let current = current.collect::<Result<Vec<_>>>()?;
        let mut update = TreeUpdate::default();
        for member @ (lineage, _) in &self.members {
            let has_same_memory = self
                .processes
                .get(&lineage.pid)
                .is_none_or(|process| process.tracee.has_control_area());
            if !current.contains(member)
                || !has_same_memory
                || update.removed_pids.contains(&lineage.parent_pid)
            {
                ensure!(
                    lineage.parent_pid != 0,
                    "the program executed another file or changed its group during the move"
                );
                update.removed_pids.insert(0, lineage.pid);
                self.processes.remove(&lineage.pid);
            }
        }
        self.members.retain(|(lineage, _)| !update.removed_pids.contains(&lineage.pid));
        for (stopped, member @ (lineage, _)) in tree.processes.iter().zip(&current) {
            if !self.members.contains(member) {
                let executable = lineage
                    .exit_status
                    .is_none()
                    .then(|| files.add_executable(&stopped.process))
                    .transpose()?;
                if executable.is_some() {
                    self.processes.insert(lineage.pid, TrackedProcess::start(tracer, stopped)?);
                }
                update.added.push((*lineage, executable));
                self.members.push(*member);
            }
        }
        for stopped in tree.list_live() {
            update.threads.push((stopped.process.pid, self.translate_tids(stopped)?));
        }
        let root = tree.processes.first().context("the tree is empty")?;
        update.last_pid = read_last_pid(tracer, self.get_tracee(root)?)?;
        self.examine_deleted_files(tracer, files)?;
        Ok(update)
    }

    /// Finds out how the rounds can read each mapped file that has no name.
    fn examine_deleted_files(&mut self, tracer: &mut Tracer, files: &FileCatalog) -> Result<()> {
        let processes = Vec::from_iter(self.processes.values().map(|it| &it.tracee.process));
        let texts = map_in_parallel(&processes, |process| process.read_file("maps"));
        for (process, text) in self.processes.values_mut().zip(texts) {
            process.maps = text?;
        }
        let (mut views, mut has_new_private_mapping) = (Vec::new(), false);
        for TrackedProcess { tracee, memory, maps, .. } in self.processes.values() {
            for entry in parse_mappings(maps)?.into_iter().filter(|it| is_deleted(it.path)) {
                has_new_private_mapping |=
                    !entry.is_shared() && !memory.lock().is_tracked(entry.range.0);
                views.push(View { tracee, entry });
            }
        }
        files.examine_deleted_files(tracer, views, has_new_private_mapping)
    }

    /// If the host reuses an id during the move, the target finds the thread's state undefined.
    fn translate_tids(&mut self, stopped: &StoppedProcess) -> Result<Vec<i32>> {
        let host_tids = stopped.threads.iter().map(|thread| thread.host_tid);
        host_tids
            .map(|host_tid| match self.tids.get(&host_tid) {
                Some(tid) => Ok(*tid),
                None => {
                    let tid = stopped
                        .process
                        .read_fields(&format!("task/{host_tid}/status"))?
                        .get_innermost_id("NSpid")?;
                    Ok(*self.tids.entry(host_tid).or_insert(tid))
                }
            })
            .collect()
    }

    pub fn get_tracee(&self, stopped: &StoppedProcess) -> Result<&Tracee> {
        Ok(&self.processes.get(&stopped.process.pid).context("a process is not tracked")?.tracee)
    }

    /// The processes must be stopped.
    pub fn send_registrations(&self, tracer: &mut Tracer, writer: &RecordWriter) -> Result<()> {
        for (&pid, process) in &self.processes {
            let registrations = Registrations::read(tracer, &process.tracee)?;
            if std::mem::replace(&mut *process.registrations.lock(), registrations) != registrations
            {
                writer.send(&Record::Registrations { pid, registrations })?;
            }
        }
        Ok(())
    }

    /// The processes must be stopped.
    pub fn register_mappings(&self) -> Result<()> {
        self.processes
            .values()
            .try_for_each(|process| process.memory.lock().register_mappings(&process.maps))
    }

    fn get_max_cursor_count(&self) -> usize {
        MAX_CURSOR_COUNT / self.processes.len().max(2)
    }

    /// Finds the changes of the running program, which the next [`Self::send_memory`] then sends.
    pub fn scan_ahead(&self, files: &FileCatalog) -> Result<()> {
        for TrackedProcess { tracee, memory, unsent_changes, .. } in self.processes.values() {
            *unsent_changes.lock() =
                memory.lock().scan_running(tracee, files, self.get_max_cursor_count())?;
        }
        Ok(())
    }

    /// Sends the memory's changes. With `refusals`, the processes are stopped and the copy is exact.
    pub fn send_memory(
        &self,
        files: &FileCatalog,
        writer: &RecordWriter,
        refusals: Option<&RefusalList>,
    ) -> Result<()> {
        let processes = Vec::from_iter(self.processes.values());
        let changes = map_in_parallel(&processes, |process| {
            let TrackedProcess { tracee, memory, maps, unsent_changes, .. } = process;
            match refusals {
                Some(refusals) => {
                    memory.lock().scan_stopped(tracee, maps, files, refusals).map(Some)
                }
                None if let Some(changes) = unsent_changes.lock().take() => Ok(Some(changes)),
                None => memory.lock().scan_running(tracee, files, self.get_max_cursor_count()),
            }
        });
        // A file needs its length before the target locks a mapping of it, or writes to one.
        let is_complete =
            files.send_shared_memory(|pid| self.processes.get(&pid).map(|it| &it.tracee))?;
        ensure!(refusals.is_none() || is_complete, "a page of shared memory is unreadable");
        let mut copies = Vec::new();
        for (process, changes) in processes.into_iter().zip(changes) {
            let Some((update, dirty)) = changes? else { continue };
            writer.send(&Record::Layout { pid: process.tracee.process.pid, update })?;
            copies.push((process, dirty));
        }
        let results = map_in_parallel(&copies, |(process, dirty)| {
            let (mut memory, pid) = (process.memory.lock(), process.tracee.process.pid);
            memory.unreadable = send_pages(&process.tracee, dirty, writer)?;
            ensure!(
                refusals.is_none() || memory.unreadable.is_empty(),
                "the pages {:x?} of process {pid} are unreadable",
                memory.unreadable
            );
            Ok(())
        });
        results.into_iter().collect()
    }
}

impl TrackedProcess {
    fn start(tracer: &mut Tracer, stopped: &StoppedProcess) -> Result<Self> {
        let tracee = Tracee::open(stopped.process.clone())?;
        tracee.map_control_area(tracer)?;
        let memory = MemoryTracker::create(tracer, &tracee)?.into();
        Ok(Self {
            tracee,
            memory,
            maps: Vec::new(),
            registrations: Mutex::default(),
            unsent_changes: Mutex::default(),
        })
    }
}
