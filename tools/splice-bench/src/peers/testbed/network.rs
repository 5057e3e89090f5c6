//! The network between the clients, the proxy and the backends.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::Path,
};

use anyhow::Result;
use serde::Serialize;
use splice_init::topology::{NodeCounts, Topology};
use splice_lab::{
    loopback::{DEFAULT_POOL_SIZE, LoopbackBlock},
    namespace::{ProxyPath, ReceiveCores},
};

use crate::peers::cores::Cores;

const FIRST_PUBLIC_PORT: u16 = 10_000;

/// The kind of a [`TestbedNetwork`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NetworkKind {
    /// A sender also pays for the receiver's network input.
    Loopback,
    /// Each side pays for its own network processing. Needs root.
    Veth,
}

/// The addresses and namespaces of one measurement.
pub enum TestbedNetwork {
    Loopback(LoopbackBlock),
    Veth(ProxyPath),
}

impl TestbedNetwork {
    /// Creates a network that the guard of `directory` removes.
    pub fn create(kind: NetworkKind, directory: &Path, cores: &Cores) -> Result<Self> {
        let Cores { proxy, devices, clients, backends } = cores;
        let cores = ReceiveCores { clients, proxy, hosts: backends, devices };
        match kind {
            NetworkKind::Loopback => LoopbackBlock::reserve_any().map(Self::Loopback),
            NetworkKind::Veth => ProxyPath::create(directory, &cores).map(Self::Veth),
        }
    }

    /// Returns the namespace that `select` chooses, or `None` on loopback.
    pub fn get_namespace(&self, select: fn(&ProxyPath) -> &str) -> Option<&str> {
        match self {
            Self::Loopback(_) => None,
            Self::Veth(path) => Some(select(path)),
        }
    }

    pub fn get_backend_ip(&self) -> Ipv4Addr {
        match self {
            Self::Loopback(block) => block.auxiliary_ip(),
            Self::Veth(_) => ProxyPath::HOST_IP,
        }
    }

    /// Gives each service its own port on loopback, and its own IP on veth.
    pub fn list_public_addresses(&self, service_count: usize) -> Vec<SocketAddr> {
        let get_address = |index| match self {
            Self::Loopback(block) => {
                (block.auxiliary_ip(), FIRST_PUBLIC_PORT + index as u16).into()
            }
            Self::Veth(_) => SocketAddr::new(ProxyPath::get_public_ip(index), FIRST_PUBLIC_PORT),
        };
        (0..service_count).map(get_address).collect()
    }

    pub fn create_topology(&self, counts: NodeCounts) -> Result<Topology> {
        match self {
            Self::Loopback(block) => block.create_topology(counts, DEFAULT_POOL_SIZE),
            Self::Veth(path) => path.create_topology(counts),
        }
    }
}
