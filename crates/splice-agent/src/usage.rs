//! Reports each instance's CPU time, by which control places and rebalances services.

use std::{collections::HashMap, sync::Arc, time::Duration};

use nix::unistd::{Pid, getsid};
use splice_api::{AgentLoadReport, InstanceUsage, path};
use splice_client::ControlClient;
use splice_proto::id::InstanceId;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{directory::DataDirectory, host::Host, process::iter_pids};

const REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// Never returns. A report that fails is dropped, since the next one replaces it.
pub(crate) async fn send_load_reports(client: ControlClient, host: Arc<Host>) {
    let (mut previous, mut previous_time) = (HashMap::new(), Instant::now());
    loop {
        sleep(REPORT_INTERVAL).await;
        let directory = host.directory.clone();
        let current = spawn_blocking(move || read_cpu_ticks(&directory)).await.unwrap_or_default();
        let instances = current.iter().filter_map(|(&instance_id, ticks)| {
            let elapsed_ticks = ticks.saturating_sub(*previous.get(&instance_id)?);
            Some(InstanceUsage {
                instance_id,
                cpu_ms: elapsed_ticks * 1_000 / procfs::ticks_per_second(),
            })
        });
        let interval_ms = previous_time.elapsed().as_millis() as u64;
        let report = AgentLoadReport { interval_ms, instances: instances.collect() };
        (previous, previous_time) = (current, Instant::now());
        let request = client.post(path::AGENT_LOAD).json(&report).timeout(REPORT_INTERVAL);
        if !report.instances.is_empty()
            && let Err(error) = request.send::<()>().await
        {
            tracing::debug!(%error, "cannot send a load report");
        }
    }
}

/// Sums the CPU time of the processes in each instance's session, and of their exited children.
fn read_cpu_ticks(directory: &DataDirectory) -> HashMap<InstanceId, u64> {
    let read_session = |instance_id| Some((directory.load_record(instance_id)?.pid, instance_id));
    let sessions: HashMap<_, _> =
        directory.list_instances().into_iter().flatten().filter_map(read_session).collect();
    let read_process = |pid| {
        let instance_id = sessions.get(&getsid(Some(Pid::from_raw(pid))).ok()?.as_raw())?;
        let stat = procfs::process::Process::new(pid).ok()?.stat().ok()?;
        Some((
            *instance_id,
            (stat.utime + stat.stime).saturating_add_signed(stat.cutime + stat.cstime),
        ))
    };
    let mut totals = HashMap::new();
    for (instance_id, ticks) in iter_pids().into_iter().flatten().filter_map(read_process) {
        *totals.entry(instance_id).or_default() += ticks;
    }
    totals
}
