//! The first half of `gateway_evacuate`. The gateways are killed afterwards.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use splice_api::{
    GatewayEvacuation, GatewayEvacuationRequest, GatewayEvacuationState as State,
    path::{self, fill_parameter},
};
use tokio::time::sleep;

use crate::scenario::Scenario;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const EVACUATION_TIMEOUT: Duration = Duration::from_secs(60);

/// Evacuates the gateways `names` one after another, to gateways that are not among them.
pub(super) async fn evacuate_gateways(scenario: &Scenario, names: &[String]) -> Result<()> {
    let request =
        GatewayEvacuationRequest { excluded_gateways: names.into(), ..Default::default() };
    for name in names {
        let (path, start_time) = (fill_parameter(path::GATEWAY_EVACUATION, name), Instant::now());
        let mut status: GatewayEvacuation =
            scenario.client.post(&path).json(&request).send().await?;
        while status.state == State::Running && start_time.elapsed() < EVACUATION_TIMEOUT {
            sleep(POLL_INTERVAL).await;
            status = scenario.client.get(&path).send().await?;
        }
        ensure!(status.state == State::Succeeded, "cannot evacuate {name}: {status:?}");
        let (count, duration) = (status.moved_connection_count, start_time.elapsed());
        eprintln!("Evacuated {count} connections of {name} to {} in {duration:.1?}", status.target);
    }
    Ok(())
}
