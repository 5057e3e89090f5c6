//! Starts the clusters and services that the benchmarks measure.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use splice_api::{Service, ServiceSpec, path};
use splice_client::ControlClient;
use splice_init::{
    setting::{Setting, SettingArguments},
    topology::NodeCounts,
};
use splice_lab::{
    cleanup::ClusterGuard,
    local_cluster::LocalCluster,
    loopback::{DEFAULT_POOL_SIZE, LoopbackBlock},
};

use crate::binaries::Binaries;

pub const START_TIMEOUT: Duration = Duration::from_secs(90);

/// The options of every command that starts a cluster.
#[derive(Debug, clap::Args)]
pub struct ClusterArguments {
    #[command(flatten)]
    pub overrides: SettingArguments,
    #[command(flatten)]
    pub binaries: Binaries,
}

impl ClusterArguments {
    /// Starts a cluster on loopback addresses, and waits until it is ready. The user's settings
    /// override `defaults`.
    pub async fn start_cluster(
        &self,
        directory: &Path,
        counts: NodeCounts,
        defaults: &[Setting],
    ) -> Result<(LoopbackBlock, LocalCluster)> {
        let (guard, block) = (ClusterGuard::acquire(directory)?, LoopbackBlock::reserve_any()?);
        let mut topology = block.create_topology(counts, DEFAULT_POOL_SIZE)?;
        topology.apply_settings(&[defaults, &self.overrides.settings].concat())?;
        self.binaries.initialize_cluster(directory, &topology)?;
        let mut cluster =
            LocalCluster::start(guard, &topology.nodes, &self.binaries.get_node_binary()?)?;
        cluster.wait_until_ready().await.map(|()| (block, cluster))
    }
}

/// Returns the definition of a service in which every other field has its default.
pub fn build_spec(name: &str, urls: &[String], command: Vec<String>) -> Result<ServiceSpec> {
    let listen = urls.iter().map(|url| url.parse()).collect::<Result<_, _>>()?;
    Ok(ServiceSpec { name: name.to_owned(), listen, command, ..ServiceSpec::default() })
}

pub async fn create_service(client: &ControlClient, spec: &ServiceSpec) -> Result<Service> {
    let request = client.post(path::SERVICES).json(spec).timeout(START_TIMEOUT);
    request.send().await.with_context(|| format!("cannot create service {}", spec.name))
}

/// Waits until `service` has a holder and no pending URL. At most `max_failure_count` starts may fail.
pub async fn wait_for_start(
    client: &ControlClient,
    mut service: Service,
    max_failure_count: u32,
) -> Result<Service> {
    let deadline = Instant::now() + START_TIMEOUT;
    while service.holder.is_none() || !service.pending_listen.is_empty() {
        let Service { name, failure_count, last_failure, waiting_for, .. } = service;
        ensure!(
            failure_count <= max_failure_count && Instant::now() < deadline,
            "{name} did not start (last_failure: {last_failure:?}, waiting_for: {waiting_for:?})"
        );
        let request = client.get(path::fill_parameter(path::SERVICE, name)).timeout(START_TIMEOUT);
        service = request.wait(Duration::from_secs(1)).send().await?;
    }
    Ok(service)
}
