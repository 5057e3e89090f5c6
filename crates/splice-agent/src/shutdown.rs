//! Has a host's instances move away before its machine shuts down.

use std::collections::HashSet;

use anyhow::Result;
use futures_util::future::join_all;

use crate::{Config, directory::DataDirectory, discovery, process::Process};

/// Sends SIGTERM to each instance, at which a holder asks for its own move, and waits for the exits.
pub(crate) async fn stop_instances(config: &Config) -> Result<()> {
    let directory = DataDirectory::create(&config.data_directory)?;
    let instances = discovery::find_instances(&directory, &HashSet::new())?;
    let processes: Vec<_> = instances.into_values().flatten().collect();
    eprintln!("Waiting for {} instances to move or exit", processes.len());
    processes.iter().for_each(Process::terminate_group);
    join_all(processes.iter().map(Process::wait_for_exit)).await;
    Ok(())
}
