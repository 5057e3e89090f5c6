//! Has a host's instances move away before its machine shuts down.

use std::{collections::HashSet, fs};

use anyhow::Result;
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use splice_api::CONTROL_THREAD_NAME;

use crate::{
    Config,
    descendants::{ExitedInstance, is_descendant},
    directory::DataDirectory,
    discovery,
    process::iter_pids,
};

/// Sends SIGTERM to each instance, at which a holder asks for its own move, and waits for the exits.
pub(crate) async fn stop_instances(config: &Config) -> Result<()> {
    let directory = DataDirectory::create(&config.data_directory)?;
    let instances = discovery::find_instances(&directory, &HashSet::new())?;
    let processes: Vec<_> =
        instances.iter().filter_map(|(id, it)| Some((*id, it.as_ref()?))).collect();
    eprintln!("Waiting for {} instances to move or exit", processes.len());
    let sdk_pids: Vec<_> = iter_pids()?.filter(|&pid| has_sdk_thread(pid)).collect();
    for &(instance_id, process) in &processes {
        let (directory, leader) = (directory.instance_path(instance_id), process.record().clone());
        let instance = [ExitedInstance { directory, leader }];
        // A wrapper would exit, which ends the instance, or forward a second signal, which does too.
        match sdk_pids.iter().find(|&&pid| is_descendant(pid, &instance)) {
            Some(&pid) => _ = Pid::from_raw(pid).map(|pid| kill_process(pid, Signal::TERM)),
            None => process.terminate_group(),
        }
    }
    join_all(processes.iter().map(|(_, process)| process.wait_for_exit())).await;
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
