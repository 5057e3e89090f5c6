//! What every participant of a run derives from the workload, the seed and the topology.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use splice_api::{Service, path};
use splice_client::ControlClient;
use splice_init::{
    create_operator_client, layout,
    setting::Setting,
    topology::{NodeCounts, Role, Topology},
};

use crate::{
    binaries::Binaries,
    driver::Steering,
    fault::assign_zones,
    plan::{Plan, RunSpec},
    workload::{Group, Size, SizeName, Workload},
};

/// One run of a workload on one cluster.
pub struct Scenario {
    pub workload: Workload,
    pub spec: RunSpec,
    pub plan: Plan,
    pub topology: Topology,
    pub client: ControlClient,
    pub binaries: Binaries,
    pub steering: Steering,
}

impl Scenario {
    /// Describes a run on the cluster whose files are in `cluster_directory`.
    pub fn new(
        workload: &Workload,
        size_name: SizeName,
        seed: u64,
        topology: &Topology,
        cluster_directory: &Path,
    ) -> Result<Self> {
        let ca_file = cluster_directory.join(layout::DEVELOPMENT_CA_FILE);
        let ca_pem = fs::read_to_string(&ca_file)
            .with_context(|| format!("cannot read {}", ca_file.display()))?;
        let gateways = topology.list_nodes(Role::Gateway);
        let gateway_ips = gateways.map(|node| node.public_ip.unwrap_or(node.ip)).collect();
        let spec = RunSpec::new(workload, size_name, seed, gateway_ips, ca_pem)?;
        Ok(Self {
            workload: workload.clone(),
            plan: Plan::new(&spec),
            spec,
            topology: topology.clone(),
            binaries: Binaries::default(),
            steering: Steering::default(),
            client: create_operator_client(cluster_directory)?,
        })
    }

    pub fn size(&self) -> &Size {
        &self.spec.size
    }

    /// Returns the `at_s` of the end of the drain.
    pub fn get_end_s(&self) -> f64 {
        self.size().duration_s + self.size().drain_s
    }

    pub fn list_node_names(&self, role: Role) -> Vec<String> {
        self.topology.list_nodes(role).map(|node| node.name.clone()).collect()
    }

    /// Returns whether the service at `index` belongs to the group `group_name`.
    pub fn is_in_group(&self, index: usize, group_name: &str) -> bool {
        self.get_group(index).name == group_name
    }

    /// Returns the group of the service at `index`.
    pub fn get_group(&self, index: usize) -> &Group {
        &self.size().groups[self.plan.services[index].group]
    }

    /// Returns the API path of the service at `index`.
    pub fn get_service_path(&self, index: usize) -> String {
        path::fill_parameter(path::SERVICE, &self.plan.services[index].name)
    }

    /// Reads the service at `index`, waiting for a quorum if there is none.
    pub async fn read_service(&self, index: usize) -> Result<Service> {
        Ok(self.client.get(self.get_service_path(index)).send_until_served().await?)
    }
}

pub fn get_node_counts(size: &Size) -> NodeCounts {
    NodeCounts { gateways: size.gateways, hosts: size.hosts, control_nodes: size.control_nodes }
}

/// Returns the number of private addresses in the cluster, if the workload limits it.
pub fn get_address_count(size: &Size) -> Option<usize> {
    Some(size.instances.unwrap_or(size.services) + size.spare_addresses?)
}

/// Applies the workload's node settings, and then the user's `settings`.
pub fn configure_nodes(topology: &mut Topology, size: &Size, settings: &[Setting]) -> Result<()> {
    if let Some(buffer_mib) = size.gateway_buffer_mib {
        let overrides = toml::toml! { buffer_mib = (i64::try_from(buffer_mib)?) };
        topology.apply_settings(&[Setting::new(Role::Gateway, overrides)])?;
    }
    assign_zones(topology, size)?;
    topology.apply_settings(settings)
}
