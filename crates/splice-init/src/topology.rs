//! The nodes of a cluster and their addresses.

use std::{
    collections::HashSet,
    net::{IpAddr, SocketAddr},
};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splice_api::AddressPool;

use crate::setting::Setting;

/// The default port of the control API and of Raft.
pub const DEFAULT_CONTROL_PORT: u16 = 7400;
/// The ports of an agent's pool, on its own IP, if the topology names no pool.
const DEFAULT_POOL_PORTS: (u16, u16) = (8000, 8999);

/// The nodes of a cluster. This is the format of `splice init --topology`.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    #[serde(rename = "node")]
    pub nodes: Vec<NodeSpec>,
}

/// One control node, gateway or host agent.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSpec {
    pub name: String,
    pub role: Role,
    /// The node's address on the private network.
    pub ip: IpAddr,
    /// A control node's API port. Default 7400.
    pub port: Option<u16>,
    /// Default 7401 for a control node, 7402 for a gateway and 7403 for an agent.
    pub metrics_port: Option<u16>,
    /// What `0.0.0.0` in a listen URL means on this gateway. Default: all of its addresses.
    pub public_ip: Option<IpAddr>,
    /// An agent's private addresses. Default: ports 8000 to 8999 of `ip`.
    pub pool: Option<AddressPool>,
    /// The network namespace in which a cluster on one machine runs this node.
    pub namespace: Option<String>,
    /// The CPUs to which a cluster on one machine confines this node. If empty, it inherits them.
    #[serde(skip)]
    pub cores: Vec<usize>,
    /// Overrides keys of the generated configuration file.
    #[serde(default)]
    pub config: toml::Table,
}

/// The kind of a node. Its lower-case name is the subcommand that runs the node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[derive(strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    Control,
    Gateway,
    Agent,
}

/// The number of nodes in each role.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct NodeCounts {
    /// Number of gateways.
    #[arg(long, default_value_t = 2, value_name = "N")]
    pub gateways: usize,
    /// Number of hosts, each with one agent.
    #[arg(long, default_value_t = 3, value_name = "N")]
    pub hosts: usize,
    /// Number of control nodes.
    #[arg(long, default_value_t = 3, value_name = "N")]
    pub control_nodes: usize,
}

impl Topology {
    /// Builds a topology of `counts` nodes. `create_node` gets the role and the index in that role.
    pub fn generate(
        counts: NodeCounts,
        mut create_node: impl FnMut(Role, usize) -> NodeSpec,
    ) -> Self {
        let keys = counts
            .list_roles()
            .into_iter()
            .flat_map(|(role, count)| (0..count).map(move |index| (role, index)));
        Self { nodes: keys.map(|(role, index)| create_node(role, index)).collect() }
    }

    /// Returns the nodes that have `role`.
    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Returns the API address of each control node.
    pub fn list_control_addresses(&self) -> Vec<SocketAddr> {
        self.nodes.iter().filter_map(NodeSpec::control_address).collect()
    }

    /// Applies `settings` in order. It is an error if one of them selects no node.
    pub fn apply_settings(&mut self, settings: &[Setting]) -> Result<()> {
        settings.iter().try_for_each(|setting| setting.apply_to(&mut self.nodes))
    }

    /// Checks names, the fields of each role, and that no two nodes listen on one address.
    pub fn validate(&self) -> Result<()> {
        ensure!(!self.list_control_addresses().is_empty(), "the topology has no control node");
        let (mut names, mut addresses) = (HashSet::new(), HashSet::new());
        for node in &self.nodes {
            let name = &node.name;
            splice_api::validate_name("node", name)?;
            ensure!(names.insert(name), "node name {name:?} is used twice");
            for address in node.control_address().into_iter().chain([node.metrics_address()]) {
                ensure!(address.port() != 0, "node {name} has port 0");
                ensure!(addresses.insert(address), "address {address} of {name} is used twice");
            }
            for (field, is_set, role) in [
                ("port", node.port.is_some(), Role::Control),
                ("public_ip", node.public_ip.is_some(), Role::Gateway),
                ("pool", node.pool.is_some(), Role::Agent),
            ] {
                ensure!(!is_set || node.role == role, "{field} of {name} requires role {role}");
            }
        }
        Ok(())
    }
}

impl NodeSpec {
    /// Creates the node at `index` of `role`, with a generated name and default ports.
    pub fn new(role: Role, index: usize, ip: impl Into<IpAddr>) -> Self {
        let prefix = if role == Role::Agent { "host".to_owned() } else { role.to_string() };
        Self {
            name: format!("{prefix}-{}", index + 1),
            role,
            ip: ip.into(),
            port: None,
            metrics_port: None,
            public_ip: None,
            pool: None,
            namespace: None,
            cores: Vec::new(),
            config: toml::Table::new(),
        }
    }

    /// Returns the API address, if this is a control node.
    pub fn control_address(&self) -> Option<SocketAddr> {
        let port = self.port.unwrap_or(DEFAULT_CONTROL_PORT);
        (self.role == Role::Control).then_some(SocketAddr::new(self.ip, port))
    }

    /// Returns the address of the metrics, health and readiness endpoints.
    pub fn metrics_address(&self) -> SocketAddr {
        let default_port = DEFAULT_CONTROL_PORT + 1 + self.role as u16;
        SocketAddr::new(self.ip, self.metrics_port.unwrap_or(default_port))
    }

    /// Returns `pool` or its default.
    pub fn get_pool(&self) -> Result<AddressPool> {
        let (first_port, last_port) = DEFAULT_POOL_PORTS;
        self.pool.map_or_else(|| create_port_pool(self.ip, first_port, last_port), Ok)
    }
}

impl NodeCounts {
    /// Checks that each count is from 1 to `max_count`.
    pub fn validate(self, max_count: usize) -> Result<()> {
        for (role, count) in self.list_roles() {
            ensure!(
                (1..=max_count).contains(&count),
                "the number of {role} nodes is {count}, expected 1 to {max_count}"
            );
        }
        Ok(())
    }

    fn list_roles(self) -> [(Role, usize); 3] {
        [
            (Role::Control, self.control_nodes),
            (Role::Gateway, self.gateways),
            (Role::Agent, self.hosts),
        ]
    }
}

/// Returns the pool of the ports `first_port` to `last_port` on `ip`.
pub fn create_port_pool(ip: IpAddr, first_port: u16, last_port: u16) -> Result<AddressPool> {
    Ok(format!("{}-{last_port}", SocketAddr::new(ip, first_port)).parse()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONTROL_NODE: &str = "{ name = 'a', role = 'control', ip = '127.0.0.1' }";

    #[test]
    fn invalid_topologies_are_rejected_with_the_reason() {
        for (second_node, expected_error) in [
            ("name = 'a', role = 'agent'", "\"a\" is used twice"),
            ("name = 'b', role = 'control'", "127.0.0.1:7400 of b is used twice"),
            ("name = '../b', role = 'agent'", "node name \"../b\""),
            ("name = 'b', role = 'agent', port = 1", "port of b requires role control"),
        ] {
            let text = format!("node = [{CONTROL_NODE}, {{ {second_node}, ip = '127.0.0.1' }}]");
            let error = toml::from_str::<Topology>(&text).unwrap().validate().unwrap_err();
            assert!(error.to_string().contains(expected_error), "{error}");
        }
    }

    #[test]
    fn one_machine_can_run_every_role_on_default_ports() {
        let counts = NodeCounts { gateways: 1, hosts: 1, control_nodes: 1 };
        let create_node = |role, index| NodeSpec::new(role, index, [127, 0, 0, 1]);
        Topology::generate(counts, create_node).validate().unwrap();
    }
}
