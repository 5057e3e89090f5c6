//! Runs a real Splice cluster with one gateway.

use std::{
    net::SocketAddr,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use splice_api::{Service, ServiceSpec, path};
use splice_init::{
    Purpose, create_operator_client, initialize_cluster,
    layout::DEVELOPMENT_CA_FILE,
    setting::Setting,
    topology::{NodeCounts, Role},
};
use splice_lab::{
    cleanup::ClusterGuard,
    local_cluster::LocalCluster,
    loopback::{DEFAULT_POOL_SIZE, LoopbackBlock},
    process::get_binary_path,
};

use super::{RunningProxy, list_public_addresses};
use crate::peers::cores::{Cores, run_on_cores};

const SERVICES_PER_HOST: usize = 250;
const CREATE_CONCURRENCY: usize = 32;
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// A cluster whose gateway runs on the proxy cores, and all else on the backend cores.
pub struct SpliceCluster {
    pub proxy: RunningProxy,
    _cluster: LocalCluster,
}

impl SpliceCluster {
    /// Starts the cluster with `service_count` services that listen on `scheme`.
    pub fn start(
        guard: ClusterGuard,
        block: &LoopbackBlock,
        service_count: usize,
        scheme: &str,
        cores: &Cores,
        settings: &[Setting],
    ) -> Result<Self> {
        let counts = NodeCounts {
            gateways: 1,
            hosts: service_count.div_ceil(SERVICES_PER_HOST),
            control_nodes: 1,
        };
        let mut topology = block.create_topology(counts, DEFAULT_POOL_SIZE)?;
        let gateway = topology.nodes.iter_mut().find(|node| node.role == Role::Gateway);
        let gateway = gateway.context("the topology has no gateway")?;
        gateway.config.insert("worker_count".into(), (cores.proxy.len() as i64).into());
        let addresses =
            list_public_addresses(gateway.public_ip.unwrap_or(gateway.ip), service_count);
        let gateway_name = gateway.name.clone();
        topology.apply_settings(settings)?;
        initialize_cluster(guard.directory(), &topology, Purpose::Test)?;
        let mut cluster =
            run_on_cores(&cores.backends, || LocalCluster::start(guard, &topology.nodes))?;
        // A process inherits its cores, so the gateway starts again from the proxy cores.
        cluster.kill_node(&gateway_name).context("the gateway did not start")?.wait()?;
        run_on_cores(&cores.proxy, || cluster.start_node(&gateway_name))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(cluster.wait_until_ready())?;
        runtime.block_on(create_services(cluster.directory(), scheme, &addresses))?;
        let gateway =
            cluster.list_running_nodes().into_iter().find(|node| node.name == gateway_name);
        let (pid, ca_file) = (
            gateway.context("the gateway exited")?.pid,
            cluster.directory().join(DEVELOPMENT_CA_FILE),
        );
        Ok(Self { proxy: RunningProxy { pid, addresses, ca_file }, _cluster: cluster })
    }
}

async fn create_services(directory: &Path, scheme: &str, addresses: &[SocketAddr]) -> Result<()> {
    let client = create_operator_client(directory)?;
    let create_service = async |address: &SocketAddr| {
        let spec = ServiceSpec {
            name: format!("service-{}", address.port()),
            listen: vec![format!("{scheme}://{address}").parse()?],
            command: [&get_binary_path()?, "bench", "peers", "--serve"].map(String::from).into(),
            ..ServiceSpec::default()
        };
        let deadline = Instant::now() + START_TIMEOUT;
        let mut service: Service = client.post(path::SERVICES).json(&spec).send().await?;
        while service.holder.is_none() {
            ensure!(
                Instant::now() < deadline,
                "{} did not start: {:?}",
                spec.name,
                service.last_failure
            );
            let request = client.get(path::fill_parameter(path::SERVICE, &spec.name));
            service = request.wait(Duration::from_secs(1)).send().await?;
        }
        Ok(())
    };
    stream::iter(addresses)
        .map(Ok)
        .try_for_each_concurrent(CREATE_CONCURRENCY, &create_service)
        .await
}
