//! Runs a real Splice cluster with one gateway.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use splice_init::{
    create_operator_client,
    layout::DEVELOPMENT_CA_FILE,
    topology::{NodeCounts, Role},
};
use splice_lab::{cleanup::ClusterGuard, local_cluster::LocalCluster};

use super::{RunningProxy, Testbed};
use crate::{
    binaries::Binaries,
    cluster::{ClusterArguments, build_spec, create_service, wait_for_start},
    peers::cores::run_on_cores,
    workload::Protocol,
};

const SERVICES_PER_HOST: usize = 250;
const CREATE_CONCURRENCY: usize = 32;

/// A cluster whose gateway runs on the proxy cores, and all else on the backend cores.
pub struct SpliceCluster {
    pub proxy: RunningProxy,
    _cluster: LocalCluster,
}

impl SpliceCluster {
    /// Starts the cluster and its services. The caller is in the namespace of the hosts.
    pub fn start(
        guard: ClusterGuard,
        testbed: &Testbed,
        ClusterArguments { overrides, binaries }: &ClusterArguments,
    ) -> Result<Self> {
        let (cores, service_count) = (testbed.cores, testbed.population.service_count);
        let counts = NodeCounts {
            gateways: 1,
            hosts: service_count.div_ceil(SERVICES_PER_HOST),
            control_nodes: 1,
        };
        let mut topology = testbed.network.create_topology(counts)?;
        let gateway = topology.nodes.iter_mut().find(|node| node.role == Role::Gateway);
        let gateway = gateway.context("the topology has no gateway")?;
        gateway.config.insert("worker_count".into(), (cores.proxy.len() as i64).into());
        if testbed.protocol == Protocol::Udp {
            // As nginx's `proxy_timeout`: some clients send nothing for a whole case. All of them
            // also have one source IP.
            let options = toml::toml! {
                idle_timeout_ms = 3_600_000
                new_flows_per_source_per_s = 100_000
            };
            gateway.config.insert("udp".into(), options.into());
        }
        let gateway_name = gateway.name.clone();
        topology.apply_settings(&overrides.settings)?;
        binaries.initialize_cluster(guard.directory(), &topology)?;
        let mut cluster = run_on_cores(&cores.backends, || {
            LocalCluster::start(guard, &topology.nodes, &binaries.get_node_binary()?)
        })?;
        // A process inherits its cores, so the gateway starts again from the proxy cores.
        cluster.kill_node(&gateway_name).context("the gateway did not start")?.wait()?;
        run_on_cores(&cores.proxy, || cluster.start_node(&gateway_name))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(cluster.wait_until_ready())?;
        let addresses = testbed.network.list_public_addresses(service_count);
        let backend_addresses = runtime.block_on(create_services(testbed, binaries, &addresses))?;
        let nodes = cluster.list_running_nodes();
        let list_pids =
            |role| nodes.iter().filter(move |node| node.role == role).map(|node| node.pid);
        let proxy = RunningProxy {
            pid: list_pids(Role::Gateway).next().context("the gateway exited")?,
            agent_pids: list_pids(Role::Agent).collect(),
            addresses,
            backend_addresses,
            ca_file: cluster.directory().join(DEVELOPMENT_CA_FILE),
        };
        Ok(Self { proxy, _cluster: cluster })
    }
}

/// Creates a service on each of `addresses`, and returns the addresses of the instances.
async fn create_services(
    testbed: &Testbed<'_>,
    binaries: &Binaries,
    addresses: &[SocketAddr],
) -> Result<Vec<SocketAddr>> {
    let (client, scheme) = (create_operator_client(testbed.directory)?, testbed.protocol.as_str());
    let start_service = async |index: usize, address: &SocketAddr| {
        let command = match testbed.is_forwarded {
            true => binaries.build_forwarded_command(&["peers", "--serve-port={port}"])?,
            false => binaries.build_service_command(&["peers", "--serve"])?,
        };
        let spec =
            build_spec(&format!("service-{index}"), &[format!("{scheme}://{address}")], command)?;
        let service =
            wait_for_start(&client, create_service(&client, &spec).await?, u32::MAX).await?;
        Ok(service.holder.context("the service has no holder")?.private_address)
    };
    stream::iter(addresses.iter().enumerate())
        .map(|(index, address)| start_service(index, address))
        .buffer_unordered(CREATE_CONCURRENCY)
        .try_collect()
        .await
}
