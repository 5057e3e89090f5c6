//! The host's liveness and load.

use std::{sync::Arc, time::Duration};

use procfs::{CpuInfo, Current, CurrentSI, KernelStats};
use splice_api::{AgentHeartbeat, HEARTBEAT_INTERVAL, path};
use splice_client::ControlClient;
use tokio::{sync::Notify, time::MissedTickBehavior};

use crate::{
    available_memory::read_available_bytes, host::Host, shutdown, usage::send_load_reports,
};

/// Long enough to try three nodes in turn.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(1200);
/// The first XSAVE state of AVX-512, and that of the protection keys.
const REGISTER_COMPONENTS: [u32; 2] = [5, 9];

/// Sends heartbeats and load reports, and repeats the last heartbeat for each of `requests`. It
/// never returns.
pub(crate) async fn send_heartbeats(client: ControlClient, host: Arc<Host>, requests: Arc<Notify>) {
    tokio::spawn(send_load_reports(client.clone(), host.clone()));
    let mut interval = tokio::time::interval(HEARTBEAT_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut previous = CpuTicks::default();
    let cpu_features = CpuInfo::current().ok().and_then(|it| Some(it.flags(0)?.iter().collect()));
    let lacks_image_support = splice_image::check_host_support().is_err();
    let register_offsets = REGISTER_COMPONENTS.map(splice_io::get_xsave_offset);
    let mut last_heartbeat = None;
    loop {
        tokio::select! {
            _ = interval.tick() => last_heartbeat = None,
            () = requests.notified() => {}
        }
        let heartbeat = *last_heartbeat.get_or_insert_with(|| {
            let current = CpuTicks::read().unwrap_or(previous);
            let cpu_percent =
                current.compute_busy_percent(std::mem::replace(&mut previous, current));
            AgentHeartbeat {
                cpu_percent,
                available_memory_bytes: read_available_bytes(),
                cpu_features,
                lacks_image_support,
                register_offsets,
                is_root_user: Some(rustix::process::geteuid().is_root()),
                missing_address_count: host.metrics.missing_addresses.get() as u32,
                has_data_directory_failed: host.metrics.data_directory_failed.get() != 0,
                release: Some(splice_api::Release::get_current()),
                is_stopping_instances: shutdown::is_stopping_instances(&host.directory),
                expects_power_off: shutdown::expects_power_off(&host.directory),
            }
        });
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
