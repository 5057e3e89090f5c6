//! Network faults of one gateway: by packet filter in the namespace lab, and otherwise by relay.

use std::path::{Path, PathBuf};

use anyhow::Result;
use splice_api::AddressPool;
use splice_init::{
    override_config,
    topology::{NodeSpec, Role, create_port_pool},
};
use splice_lab::namespace::{InstalledFilter, PacketFilter, run_in_namespace};

use super::{
    relay::{Destination, Relay},
    shaping::Conditions,
};
use crate::{
    scenario::Scenario,
    schedule::{DrawPurpose, create_generator},
    workload::{Fault, FaultKind},
};

/// The paths from one gateway to the private network.
///
/// A relay adds latency, so it exists only if one of the workload's faults needs it.
pub struct GatewayNetwork {
    gateway_name: String,
    lab_directory: Option<PathBuf>,
    control_relay: Option<Relay>,
    link_relay: Option<Relay>,
    /// The address that the gateway dials instead of the instances.
    pub link_proxy: Option<AddressPool>,
}

/// A network fault that is in force.
pub struct NetworkFault<'a> {
    network: &'a GatewayNetwork,
    fault_index: usize,
    filter: Option<InstalledFilter>,
}

impl GatewayNetwork {
    /// Starts the relays for `gateway`, and points its configuration file at them.
    pub fn create(scenario: &Scenario, directory: &Path, gateway: &NodeSpec) -> Result<Self> {
        let mut network = Self {
            gateway_name: gateway.name.clone(),
            lab_directory: gateway.namespace.is_some().then(|| directory.to_owned()),
            control_relay: None,
            link_relay: None,
            link_proxy: None,
        };
        let topology = &scenario.topology;
        let node_index = topology.nodes.iter().take_while(|node| node.name != gateway.name).count();
        let mut generator = create_generator(scenario.spec.seed, DrawPurpose::Relay(node_index));
        let mut start_relay = |destinations| {
            let namespace = gateway.namespace.as_deref();
            run_in_namespace(namespace, || Relay::start(destinations, &mut generator))
        };
        let mut overrides = toml::Table::new();
        if network.needs_relay(scenario, Role::Control) {
            let destinations =
                topology.list_control_addresses().into_iter().map(Destination::Fixed);
            let (relay, addresses) = start_relay(destinations.collect())?;
            overrides.insert("control_addresses".to_owned(), toml::Value::try_from(addresses)?);
            network.control_relay = Some(relay);
        }
        if network.needs_relay(scenario, Role::Agent) {
            let pools = topology.nodes.iter().filter_map(|node| node.pool).collect();
            let (relay, addresses) = start_relay(vec![Destination::NamedInHeader(pools)])?;
            overrides.insert("link_proxy".to_owned(), addresses[0].to_string().into());
            network.link_relay = Some(relay);
            let (ip, port) = (addresses[0].ip(), addresses[0].port());
            network.link_proxy = Some(create_port_pool(ip, port, port)?);
        }
        override_config(directory, gateway, &overrides)?;
        Ok(network)
    }

    /// Applies `fault`, which must be of a network kind.
    pub async fn inject_fault(
        &self,
        fault_index: usize,
        fault: &Fault,
    ) -> Result<NetworkFault<'_>> {
        let peer_role = get_peer_role(fault.kind).expect("the caller passes a network fault");
        let (conditions, loss) = self.split_conditions(fault);
        let relay = if peer_role == Role::Control { &self.control_relay } else { &self.link_relay };
        match relay {
            Some(relay) if fault.kind == FaultKind::BackendCut => relay.reset_connections(),
            Some(relay) => relay.add_conditions(fault_index, conditions),
            None => {}
        }
        let mut network_fault = NetworkFault { network: self, fault_index, filter: None };
        if let Some(directory) = self.lab_directory.clone().filter(|_| loss > 0.0) {
            let (from, to) = (vec![self.gateway_name.clone()], vec![peer_role.to_string()]);
            let filter = PacketFilter { from, to, one_way: false, loss };
            let installation = tokio::task::spawn_blocking(move || filter.install(&directory));
            network_fault.filter = Some(installation.await??);
        }
        Ok(network_fault)
    }

    fn needs_relay(&self, scenario: &Scenario, peer_role: Role) -> bool {
        scenario.size().faults.iter().any(|fault| {
            let has_conditions = self.split_conditions(fault).0 != Conditions::default();
            get_peer_role(fault.kind) == Some(peer_role)
                && (has_conditions || fault.kind == FaultKind::BackendCut)
        })
    }

    /// Returns the conditions for the relay, and the share of packets for a filter to drop.
    fn split_conditions(&self, fault: &Fault) -> (Conditions, f64) {
        let conditions = Conditions::from_fault(fault);
        match (fault.kind, self.lab_directory.is_some()) {
            (FaultKind::ControlPartition, true) => (Conditions::default(), 1.0),
            (FaultKind::ControlPartition, false) => {
                (Conditions { is_partitioned: true, ..conditions }, 0.0)
            }
            (_, true) => (Conditions { loss: 0.0, ..conditions }, fault.loss),
            (_, false) => (conditions, 0.0),
        }
    }
}

impl NetworkFault<'_> {
    pub async fn remove(self) -> Result<()> {
        let Self { network, fault_index, filter } = self;
        for relay in network.control_relay.iter().chain(&network.link_relay) {
            relay.remove_conditions(fault_index);
        }
        if let Some((filter, directory)) = filter.zip(network.lab_directory.clone()) {
            tokio::task::spawn_blocking(move || filter.remove(&directory)).await??;
        }
        Ok(())
    }
}

/// Returns the role at the other end of the path that a network fault affects.
fn get_peer_role(kind: FaultKind) -> Option<Role> {
    match kind {
        FaultKind::MapDelay | FaultKind::ControlPartition => Some(Role::Control),
        FaultKind::BackendCut | FaultKind::LinkNoise => Some(Role::Agent),
        _ => None,
    }
}
