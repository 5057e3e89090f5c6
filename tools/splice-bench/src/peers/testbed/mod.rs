//! Starts each proxy with its backends.

mod network;
mod peer;
mod splice;

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

pub use network::{NetworkKind, TestbedNetwork};
pub use peer::PeerProcess;
pub use splice::SpliceCluster;

use super::{case::Case, cores::Cores, population::Population};
use crate::workload::Protocol;

/// What the configuration of every proxy depends on.
pub struct Testbed<'a> {
    pub case: Case,
    pub population: Population,
    pub protocol: Protocol,
    /// Splice runs the plain server of the peers, under `sidecar --forward`.
    pub is_forwarded: bool,
    pub cores: &'a Cores,
    pub network: TestbedNetwork,
    /// The directory of a cluster guard, which stops the proxy if this process is killed.
    pub directory: &'a Path,
}

/// A proxy that accepts clients.
pub struct RunningProxy {
    pub pid: u32,
    /// The parents of the instances behind Splice.
    pub agent_pids: Vec<u32>,
    /// The public address of each service.
    pub addresses: Vec<SocketAddr>,
    pub backend_addresses: Vec<SocketAddr>,
    /// Verifies the proxy's certificate.
    pub ca_file: PathBuf,
}
