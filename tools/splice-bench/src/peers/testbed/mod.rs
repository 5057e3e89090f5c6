//! Starts each proxy with its backends.

mod peer;
mod splice;

use std::{
    net::{IpAddr, SocketAddr},
    path::PathBuf,
};

pub use peer::{PeerProcess, PeerSetup};
pub use splice::SpliceCluster;

const FIRST_PUBLIC_PORT: u16 = 10_000;

/// A proxy that accepts clients.
pub struct RunningProxy {
    pub pid: u32,
    /// The public address of each service.
    pub addresses: Vec<SocketAddr>,
    /// Verifies the proxy's certificate.
    pub ca_file: PathBuf,
}

fn list_public_addresses(ip: IpAddr, service_count: usize) -> Vec<SocketAddr> {
    (FIRST_PUBLIC_PORT..).take(service_count).map(|port| SocketAddr::new(ip, port)).collect()
}
