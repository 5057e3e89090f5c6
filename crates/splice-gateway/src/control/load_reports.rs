//! What control needs to steer clients: the gateway's profile, and each service's traffic.

use std::{mem, sync::LazyLock, time::Duration};

use splice_api::{GatewayLoadReport, GatewayProfile, ServiceTraffic, path};
use splice_client::ControlClient;
use tokio::time::{Instant, sleep};

use crate::config::Config;

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// The interval grows with the report, which bounds the leader's work for each gateway.
const INTERVAL_PER_SERVICE: Duration = Duration::from_millis(5);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

static BOOT_ID: LazyLock<Option<String>> = LazyLock::new(|| splice_node::read_boot_id().ok());

pub(super) fn build_profile(config: &Config, is_refusing_clients: bool) -> GatewayProfile {
    let Config { advertised_ips, public_ips, .. } = config;
    let ips = if advertised_ips.is_empty() { public_ips } else { advertised_ips };
    let current_ips = config.evacuation.as_ref().map(|options| options.list_public_ips(ips));
    // An evacuated gateway has no address at which a client could reach it.
    // Without `public_networks`, an empty `public_ips` still means every address.
    let can_lose_ips = config.evacuation.as_ref().is_some_and(|it| !it.public_networks.is_empty());
    let ips = current_ips.as_ref().unwrap_or(ips);
    let is_refusing_clients = is_refusing_clients || (can_lose_ips && ips.is_empty());
    GatewayProfile {
        public_ips: ips
            .iter()
            .map(|ip| ip.to_canonical())
            .filter(|ip| !ip.is_unspecified())
            .collect(),
        failure_domain: config.failure_domain.clone().or_else(|| BOOT_ID.clone()),
        is_refusing_clients,
        ..GatewayProfile::default()
    }
}

/// Never returns. A report that fails is dropped, since the next one replaces it.
pub(super) async fn send_load_reports(
    client: &ControlClient,
    take_traffic: impl Fn() -> Vec<ServiceTraffic>,
) {
    let (mut interval, mut sample_time) = (MIN_REPORT_INTERVAL, Instant::now());
    loop {
        sleep(interval).await;
        let services = take_traffic();
        // Control discards a report if the next one is much later than its interval suggests.
        interval = (INTERVAL_PER_SERVICE * services.len() as u32)
            .clamp(MIN_REPORT_INTERVAL, interval + REPORT_TIMEOUT);
        let interval_ms =
            mem::replace(&mut sample_time, Instant::now()).elapsed().as_millis() as u64;
        let request = client.post(path::GATEWAY_LOAD).timeout(REPORT_TIMEOUT);
        let request = request.json(&GatewayLoadReport { interval_ms, services });
        if let Err(error) = request.send::<()>().await {
            tracing::debug!(%error, "cannot send a load report");
        }
    }
}
