//! Has a host's instances move away before its machine shuts down.

use std::{
    collections::HashSet,
    fs::{self, File},
    io,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use splice_api::{CONTROL_THREAD_NAME, HEARTBEAT_INTERVAL};
use splice_proto::id::InstanceId;
use tokio::time::{sleep, timeout};

use crate::{
    Config,
    descendants::{ExitedInstance, is_descendant},
    directory::DataDirectory,
    discovery,
    process::{Process, iter_pids},
};

/// Control avoids the host for this long after `stop_instances` has begun, or until the agent restarts.
const POWER_OFF_PERIOD: Duration = Duration::from_secs(300);
const SCAN_INTERVAL: Duration = Duration::from_millis(250);

/// Sends SIGTERM to each instance, at which a holder asks for its own move, and waits for the exits.
pub(crate) async fn stop_instances(config: &Config) -> Result<()> {
    let directory = DataDirectory::create(&config.data_directory)?;
    let _marker = lock_marker(&directory)
        .inspect_err(|error| tracing::warn!(%error, "cannot keep new instances off this host"));
    // Control must know of every host that stops now before any of their holders asks for a move.
    sleep(2 * HEARTBEAT_INTERVAL).await;
    let mut signalled_ids = HashSet::new();
    loop {
        let instances = discovery::find_instances(&directory, &HashSet::new())?;
        let mut processes: Vec<_> =
            instances.iter().filter_map(|(id, it)| Some((*id, it.as_ref()?))).collect();
        if processes.is_empty() {
            return Ok(());
        }
        let exits = join_all(processes.iter().map(|&(_, process)| process.wait_for_exit()));
        processes.retain(|(id, _)| signalled_ids.insert(*id));
        if !processes.is_empty() {
            eprintln!("Waiting for {} instances to move or exit", processes.len());
            signal_instances(&directory, &processes)?;
        }
        if timeout(SCAN_INTERVAL, exits).await.is_ok() && processes.is_empty() {
            return Ok(());
        }
    }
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

fn signal_instances(directory: &DataDirectory, processes: &[(InstanceId, &Process)]) -> Result<()> {
    let sdk_pids: Vec<_> = iter_pids()?.filter(|&pid| has_sdk_thread(pid)).collect();
    for &(instance_id, process) in processes {
        let (directory, leader) = (directory.instance_path(instance_id), process.record().clone());
        let instance = [ExitedInstance { directory, leader }];
        // A wrapper would exit, which ends the instance, or forward a second signal, which does too.
        match sdk_pids.iter().find(|&&pid| is_descendant(pid, &instance)) {
            Some(&pid) => _ = Pid::from_raw(pid).map(|pid| kill_process(pid, Signal::TERM)),
            None => process.terminate_group(),
        }
    }
    Ok(())
}

/// Needs neither the agent nor control, which may have stopped already.
fn has_sdk_thread(pid: i32) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.any(|thread| {
        fs::read_to_string(thread.path().join("comm"))
            .is_ok_and(|name| name.trim_end() == CONTROL_THREAD_NAME)
    })
}
