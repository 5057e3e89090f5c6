//! The host's liveness and load.

use std::{sync::Arc, time::Duration};

use procfs::{CpuInfo, Current, CurrentSI, KernelStats, Meminfo};
use splice_api::{AgentHeartbeat, HEARTBEAT_INTERVAL, path};
use splice_client::ControlClient;
use tokio::time::MissedTickBehavior;

use crate::{host::Host, shutdown, usage::send_load_reports};

/// Long enough to try three nodes in turn.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(1200);

/// Sends heartbeats and load reports. It never returns.
pub(crate) async fn send_heartbeats(client: ControlClient, host: Arc<Host>) {
    tokio::spawn(send_load_reports(client.clone(), host.clone()));
    let mut interval = tokio::time::interval(HEARTBEAT_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut previous = CpuTicks::default();
    let cpu_features = CpuInfo::current().ok().and_then(|it| Some(it.flags(0)?.iter().collect()));
    loop {
        interval.tick().await;
        let current = CpuTicks::read().unwrap_or(previous);
        let heartbeat = AgentHeartbeat {
            cpu_percent: current.compute_busy_percent(previous),
            available_memory_bytes: Meminfo::current().ok().and_then(|info| info.mem_available),
            cpu_features,
            is_root_user: Some(rustix::process::geteuid().is_root()),
            missing_address_count: host.metrics.missing_addresses.get() as u32,
            has_data_directory_failed: host.metrics.data_directory_failed.get() != 0,
            release: Some(splice_api::Release::get_current()),
            is_stopping_instances: shutdown::is_stopping_instances(&host.directory),
            expects_power_off: shutdown::expects_power_off(&host.directory),
        };
        previous = current;
        let request =
            client.post(path::AGENT_HEARTBEAT).json(&heartbeat).timeout(HEARTBEAT_TIMEOUT);
        if let Err(error) = request.send_for_bytes().await {
            tracing::debug!(%error, "cannot send a heartbeat");
        }
    }
}

/// Totals over all cores since boot.
#[derive(Default, Clone, Copy)]
struct CpuTicks {
    busy: u64,
    idle: u64,
}

impl CpuTicks {
    fn read() -> Option<Self> {
        let time = KernelStats::current().ok()?.total;
        Some(Self {
            busy: time.user + time.nice + time.system + time.irq? + time.softirq? + time.steal?,
            idle: time.idle + time.iowait?,
        })
    }

    fn compute_busy_percent(self, previous: Self) -> u32 {
        let busy = self.busy.saturating_sub(previous.busy);
        let idle = self.idle.saturating_sub(previous.idle);
        (busy * 100 / (busy + idle).max(1)) as u32
    }
}
