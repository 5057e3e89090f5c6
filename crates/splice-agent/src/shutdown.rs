//! Has a host's instances move away before its machine shuts down.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use rustix::{
    fs::{Mode, OFlags},
    process::{Pid, Signal, kill_process},
};
use splice_api::{
    CONTROL_THREAD_NAME, HEARTBEAT_INTERVAL, ONLY_COPY_FILE_PATH, TERMINATION_FILE_PATH,
};
use splice_proto::id::InstanceId;
use tokio::time::{sleep, timeout};

use crate::{
    Config,
    descendants::{ExitedInstance, is_descendant},
    directory::DataDirectory,
    discovery,
    inventory::load_assignment,
    process::{Process, iter_pids},
};

/// Control avoids the host for this long after `stop_instances` has ended, or until the agent restarts.
const POWER_OFF_PERIOD: Duration = Duration::from_secs(300);
const SCAN_INTERVAL: Duration = Duration::from_millis(250);
/// SIGTERM starts a holder's termination timeout, so no more get it than the default of control's
/// `max_moves_per_host` admits at once.
const MAX_TERMINATING_INSTANCES: usize = 8;
/// If no instance departs for this long, none can move, and all the others get SIGTERM too.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(22);
/// In the directory of an instance that has released its service, or is told to stop.
const DEPARTURE_FILE_NAME: &str = "departed";

/// An instance's open `ONLY_COPY_FILE_PATH`, which the agent removes after the exit.
struct OnlyCopyFile {
    service_name: String,
    file: File,
}

/// An instance whose SDK process has got SIGTERM.
struct Termination {
    /// It needs no move any more, but may redirect a silent gateway until its termination timeout.
    has_departed: bool,
}

struct Shutdown<'a> {
    directory: &'a DataDirectory,
    terminations: HashMap<InstanceId, Termination>,
    /// Of all instances, because a holder may die before it gets SIGTERM.
    only_copy_files: HashMap<InstanceId, OnlyCopyFile>,
    /// The instances that got SIGTERM before they had an SDK process. A wrapper may survive that.
    starting_ids: HashSet<InstanceId>,
    lost_services: Vec<String>,
    last_progress_time: Instant,
}

/// Sends SIGTERM to each instance, at which a holder asks for its own move, and waits for the exits.
/// Fails if a holder has exited with its service's state.
pub(crate) async fn stop_instances(config: &Config) -> Result<()> {
    splice_node::raise_descriptor_limit();
    let directory = DataDirectory::create(&config.data_directory)?;
    let marker = lock_marker(&directory)
        .inspect_err(|error| tracing::warn!(%error, "cannot keep new instances off this host"));
    let mut shutdown = Shutdown {
        directory: &directory,
        terminations: HashMap::new(),
        only_copy_files: HashMap::new(),
        starting_ids: HashSet::new(),
        lost_services: Vec::new(),
        last_progress_time: Instant::now(),
    };
    shutdown.scan_instances()?;
    // Control must know of every host that stops now before any of their holders asks for a move.
    sleep(2 * HEARTBEAT_INTERVAL).await;
    shutdown.last_progress_time = Instant::now();
    for scan_index in 0.. {
        let processes = shutdown.scan_instances()?;
        if processes.is_empty() {
            break;
        } else if scan_index == 0 {
            eprintln!("Waiting for {} instances to move or exit", processes.len());
        }
        shutdown.record_departures();
        shutdown.signal_instances(&processes)?;
        let _ =
            timeout(SCAN_INTERVAL, join_all(processes.values().map(Process::wait_for_exit))).await;
    }
    let _ = marker.and_then(|marker| marker.set_modified(SystemTime::now()));
    shutdown.lost_services.sort_unstable();
    ensure!(
        shutdown.lost_services.is_empty(),
        "these services did not move and, unless a replica took over, have lost their state and \
         connections: {}",
        shutdown.lost_services.join(", ")
    );
    Ok(())
}

impl Shutdown<'_> {
    /// Returns the running instances, and records the exits since the last call.
    fn scan_instances(&mut self) -> Result<HashMap<InstanceId, Process>> {
        let instances = discovery::find_instances(self.directory, &HashSet::new())?;
        let processes: HashMap<_, _> = (instances.into_iter())
            .filter_map(|(id, process)| Some((id, process.filter(|it| !it.has_exited())?)))
            .collect();
        self.record_exits(&processes);
        processes.keys().for_each(|&id| self.open_only_copy_file(id));
        Ok(processes)
    }

    fn open_only_copy_file(&mut self, instance_id: InstanceId) {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let path = self.directory.instance_path(instance_id).join(ONLY_COPY_FILE_PATH);
        if !self.only_copy_files.contains_key(&instance_id)
            && let Ok(file) = rustix::fs::open(&path, flags, Mode::empty()).map(File::from)
        {
            let service_name = load_assignment(self.directory, instance_id)
                .map_or_else(|| format!("that of instance {instance_id}"), |it| it.service_name);
            self.only_copy_files.insert(instance_id, OnlyCopyFile { service_name, file });
        }
    }

    fn record_exits(&mut self, processes: &HashMap<InstanceId, Process>) {
        if self.terminations.extract_if(|id, _| !processes.contains_key(id)).count() > 0 {
            self.last_progress_time = Instant::now();
        }
        for (_, exited) in self.only_copy_files.extract_if(|id, _| !processes.contains_key(id)) {
            if exited.file.metadata().is_ok_and(|it| it.len() > 0) {
                self.lost_services.push(exited.service_name);
            }
        }
    }

    fn record_departures(&mut self) {
        for (&id, termination) in self.terminations.iter_mut().filter(|(_, it)| !it.has_departed) {
            if self.directory.instance_path(id).join(DEPARTURE_FILE_NAME).exists() {
                termination.has_departed = true;
                self.last_progress_time = Instant::now();
            }
        }
    }

    fn count_pending_terminations(&self) -> usize {
        self.terminations.values().filter(|it| !it.has_departed).count()
    }

    fn signal_instances(&mut self, processes: &HashMap<InstanceId, Process>) -> Result<()> {
        let is_stalled = self.last_progress_time.elapsed() >= PROGRESS_TIMEOUT;
        let max_count = if is_stalled { usize::MAX } else { MAX_TERMINATING_INSTANCES };
        if self.count_pending_terminations() >= max_count
            || self.terminations.len() >= processes.len()
        {
            return Ok(());
        }
        let sdk_pids: Vec<_> = iter_pids()?.filter(|&pid| has_sdk_thread(pid)).collect();
        for (&instance_id, process) in processes {
            if self.count_pending_terminations() >= max_count
                || self.terminations.contains_key(&instance_id)
            {
                continue;
            }
            let directory = self.directory.instance_path(instance_id);
            let instance = [ExitedInstance { directory, leader: process.record().clone() }];
            // A wrapper would exit, which ends the instance, or forward a second signal, which does too.
            match sdk_pids.iter().find(|&&pid| is_descendant(pid, &instance)) {
                Some(&pid) => self.terminate_sdk_process(instance_id, pid),
                None if self.starting_ids.insert(instance_id) => process.terminate_group(),
                None => {}
            }
        }
        Ok(())
    }

    fn terminate_sdk_process(&mut self, instance_id: InstanceId, pid: i32) {
        let directory = self.directory.instance_path(instance_id);
        self.open_only_copy_file(instance_id);
        // An interrupted run has sent the signal already, and a second one would end the holder.
        let creation = File::create_new(directory.join(TERMINATION_FILE_PATH));
        if !creation.is_err_and(|error| error.kind() == io::ErrorKind::AlreadyExists) {
            let _ = Pid::from_raw(pid).map(|pid| kill_process(pid, Signal::TERM));
        }
        self.terminations.insert(instance_id, Termination { has_departed: false });
    }
}

/// Tells `stop_instances` that the instance `instance_id` needs no move any more.
pub(crate) fn record_departure(directory: &DataDirectory, instance_id: InstanceId) {
    let _ = File::create(directory.instance_path(instance_id).join(DEPARTURE_FILE_NAME));
}

/// Returns whether `stop_instances` is running.
pub(crate) fn is_stopping_instances(directory: &DataDirectory) -> bool {
    File::open(directory.get_shutdown_marker_path())
        .is_ok_and(|marker| marker.try_lock_shared().is_err())
}

pub(crate) fn expects_power_off(directory: &DataDirectory) -> bool {
    let time = fs::metadata(directory.get_shutdown_marker_path()).and_then(|it| it.modified());
    time.is_ok_and(|time| time.elapsed().unwrap_or_else(|it| it.duration()) < POWER_OFF_PERIOD)
}

/// Ends the effect of a finished `stop_instances`.
pub(crate) fn remove_marker(directory: &DataDirectory) {
    if !is_stopping_instances(directory) {
        let _ = fs::remove_file(directory.get_shutdown_marker_path());
    }
}

fn lock_marker(directory: &DataDirectory) -> io::Result<File> {
    let marker = File::create(directory.get_shutdown_marker_path())?;
    marker.lock()?;
    marker.set_modified(SystemTime::now())?;
    Ok(marker)
}

/// Needs neither the agent nor control, which may have stopped already.
fn has_sdk_thread(pid: i32) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.any(|thread| {
        fs::read_to_string(thread.path().join("comm"))
            .is_ok_and(|name| name.trim_end() == CONTROL_THREAD_NAME)
    })
}
