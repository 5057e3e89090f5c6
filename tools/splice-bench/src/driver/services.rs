//! Creates the test services.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use splice_api::{Gateway, ReplicaState, Service, ServiceSpec, path};
use splice_init::topology::Role;
use tokio::time::{Instant, sleep};

use crate::{
    progress::create_progress_bar,
    scenario::Scenario,
    schedule::{DrawPurpose, shuffle_indices},
};

const MAX_CONCURRENT_CREATIONS: usize = 64;
const CREATION_TIMEOUT: Duration = Duration::from_secs(90);
const MAX_START_FAILURES: u32 = 3;

/// Spreads the services evenly over the hosts, and waits until every gateway serves them.
pub async fn create_services(scenario: &Scenario, coordinator_address: SocketAddr) -> Result<()> {
    let service_count = scenario.plan.services.len();
    let bar = &create_progress_bar("Starting services", service_count);
    let order = shuffle_indices(service_count, scenario.spec.seed, DrawPurpose::Placement);
    let hosts = scenario.list_node_names(Role::Agent).into_iter().cycle();
    stream::iter(order.into_iter().zip(hosts))
        .map(Ok)
        .try_for_each_concurrent(MAX_CONCURRENT_CREATIONS, |(index, host)| async move {
            let spec = build_spec(scenario, index, host, coordinator_address)?;
            create_service(scenario, index, &spec)
                .await
                .with_context(|| format!("cannot create service {}", spec.name))?;
            bar.inc(1);
            anyhow::Ok(())
        })
        .await?;
    wait_for_replicas(scenario).await?;
    wait_for_gateways(scenario).await
}

fn build_spec(
    scenario: &Scenario,
    index: usize,
    host: String,
    coordinator_address: SocketAddr,
) -> Result<ServiceSpec> {
    let service = &scenario.plan.services[index];
    let listen = service.list_listen_urls().iter().map(|url| url.parse()).collect::<Result<_, _>>();
    Ok(ServiceSpec {
        name: service.name.clone(),
        listen: listen?,
        command: vec![
            scenario.binaries.get_service_binary()?,
            "bench".to_owned(),
            "service".to_owned(),
            format!("--coordinator={coordinator_address}"),
            format!("--index={index}"),
        ],
        host: Some(host),
        replicas: scenario.get_group(index).replicas,
        ..ServiceSpec::default()
    })
}

async fn create_service(scenario: &Scenario, index: usize, spec: &ServiceSpec) -> Result<()> {
    let client = scenario.client.with_timeout(CREATION_TIMEOUT);
    let deadline = Instant::now() + CREATION_TIMEOUT;
    let mut service: Service = client.post(path::SERVICES).json(spec).send().await?;
    while service.holder.is_none() {
        ensure!(
            service.failure_count < MAX_START_FAILURES && Instant::now() < deadline,
            "no instance became ready (last_failure: {:?}, waiting_for: {:?})",
            service.last_failure,
            service.waiting_for
        );
        let request = client.get(scenario.get_service_path(index)).wait(Duration::from_secs(1));
        service = request.send().await?;
    }
    Ok(())
}

async fn wait_for_replicas(scenario: &Scenario) -> Result<()> {
    let deadline = Instant::now() + CREATION_TIMEOUT;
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
    let deadline = Instant::now() + CREATION_TIMEOUT;
    let is_ready = |gateway: &Gateway| {
        gateway.map_lag == 0
            && gateway.load.as_ref().is_some_and(|load| load.listen_errors.is_empty())
    };
    loop {
        let request = scenario.client.get(path::GATEWAYS).timeout(CREATION_TIMEOUT);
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
