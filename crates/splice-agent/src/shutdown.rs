//! Has a host's instances move away before its machine shuts down.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};

use crate::{Config, directory::DataDirectory, discovery, process::Process};

/// Sends SIGTERM to each instance, at which a holder asks for its own move, and waits for the exits.
pub(crate) async fn stop_instances(config: &Config) -> Result<()> {
    let directory = DataDirectory::create(&config.data_directory)?;
    let instances = discovery::find_instances(&directory, &HashSet::new())?;
    let processes: Vec<_> = instances.into_values().flatten().collect();
    eprintln!("Waiting for {} instances to move or exit", processes.len());
    let handlers = list_signal_handlers()?;
    for process in &processes {
        // A wrapper script would die of the signal, and its exit would end the instance.
        match handlers.get(&process.record().group_id) {
            Some(pids) => pids.iter().for_each(|&pid| _ = kill_process(pid, Signal::TERM)),
            None => process.terminate_group(),
        }
    }
    join_all(processes.iter().map(Process::wait_for_exit)).await;
    Ok(())
}

/// Returns the processes that catch SIGTERM, by their process group.
fn list_signal_handlers() -> Result<HashMap<i32, Vec<Pid>>> {
    let mut handlers = HashMap::<_, Vec<_>>::new();
    for stat in procfs::process::all_processes()?.filter_map(|process| process.ok()?.stat().ok()) {
        if stat.sigcatch & 1 << (Signal::TERM.as_raw() - 1) != 0 {
            handlers.entry(stat.pgrp).or_default().extend(Pid::from_raw(stat.pid));
        }
    }
    Ok(handlers)
}
