//! Creates the test services.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use splice_api::{Gateway, ReplicaState, path};
use splice_init::topology::Role;
use tokio::time::{Instant, sleep};

use crate::{
    cluster::{START_TIMEOUT, build_spec, create_service, wait_for_start},
    progress::create_progress_bar,
    scenario::Scenario,
    schedule::{DrawPurpose, shuffle_indices},
    workload::ServiceRuntime,
};

const MAX_CONCURRENT_CREATIONS: usize = 64;
const MAX_START_FAILURES: u32 = 2;

/// Spreads the services evenly over the hosts, and waits until every gateway serves them.
pub async fn create_services(scenario: &Scenario, coordinator_address: SocketAddr) -> Result<()> {
    let service_count = scenario.plan.services.len();
    let bar = &create_progress_bar("Starting services", service_count);
    let order = shuffle_indices(service_count, scenario.spec.seed, DrawPurpose::Placement);
    let hosts = scenario.list_node_names(Role::Agent).into_iter().cycle();
    stream::iter(order.into_iter().zip(hosts))
        .map(Ok)
        .try_for_each_concurrent(MAX_CONCURRENT_CREATIONS, |(index, host)| async move {
            let (service, client) = (&scenario.plan.services[index], &scenario.client);
            let command = build_command(scenario, index, coordinator_address)?;
            let mut spec = build_spec(&service.name, &service.list_listen_urls(), command)?;
            if scenario.binaries.without_namespaces {
                spec.environment.insert("SPLICE_NAMESPACES".into(), "off".into());
            }
            (spec.host, spec.replicas) = (Some(host), scenario.get_group(index).replicas);
            wait_for_start(client, create_service(client, &spec).await?, MAX_START_FAILURES)
                .await?;
            bar.inc(1);
            anyhow::Ok(())
        })
        .await?;
    wait_for_replicas(scenario).await?;
    wait_for_gateways(scenario).await
}

fn build_command(
    scenario: &Scenario,
    index: usize,
    coordinator: SocketAddr,
) -> Result<Vec<String>> {
    let (coordinator, index_option) =
        (&format!("--coordinator={coordinator}"), &format!("--index={index}"));
    match scenario.get_group(index).runtime {
        ServiceRuntime::Sdk => {
            scenario.binaries.build_service_command(&["service", coordinator, index_option])
        }
        ServiceRuntime::Forward => {
            let arguments = ["plain-server", coordinator, index_option, "--port={port}"];
            scenario.binaries.build_forwarded_command(&arguments)
        }
    }
}

async fn wait_for_replicas(scenario: &Scenario) -> Result<()> {
    let deadline = Instant::now() + START_TIMEOUT;
    for index in (0..scenario.plan.services.len()).filter(|&it| scenario.get_group(it).replicas > 0)
    {
        loop {
            let service = scenario.read_service(index).await?;
            if service.replicas.iter().any(|replica| replica.state == ReplicaState::InSync) {
                break;
            }
            ensure!(Instant::now() < deadline, "no replica of {} is in sync", service.name);
            sleep(Duration::from_millis(50)).await;
        }
    }
    Ok(())
}

async fn wait_for_gateways(scenario: &Scenario) -> Result<()> {
    let deadline = Instant::now() + START_TIMEOUT;
    let is_ready = |gateway: &Gateway| {
        gateway.map_lag == 0
            && gateway.load.as_ref().is_some_and(|load| load.listen_errors.is_empty())
    };
    loop {
        let request = scenario.client.get(path::GATEWAYS).timeout(START_TIMEOUT);
        let gateways: Vec<Gateway> = request.send().await?;
        match gateways.iter().find(|gateway| !is_ready(gateway)) {
            None => return Ok(()),
            Some(_) if Instant::now() < deadline => sleep(Duration::from_millis(50)).await,
            Some(Gateway { name, map_lag, load, .. }) => {
                let error = load.as_ref().and_then(|load| load.listen_errors.first());
                bail!("{name} does not serve every service (map_lag {map_lag}, error {error:?})")
            }
        }
    }
}
