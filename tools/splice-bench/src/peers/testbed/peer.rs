//! Runs HAProxy, nginx or the quinn relay.

use std::{net::Ipv4Addr, path::Path};

use anyhow::Result;

use super::{RunningProxy, list_public_addresses};
use crate::{
    peers::{
        backend::SocketBackends,
        case::{Case, Population},
        cores::{Cores, run_on_cores},
    },
    proxy::{Certificates, Peer, PeerSettings, TestbedProcess},
};

/// What a peer's configuration depends on.
pub struct PeerSetup<'a> {
    pub case: Case,
    pub population: Population,
    pub cores: &'a Cores,
    /// The directory of a cluster guard, which stops the peer if this process is killed.
    pub directory: &'a Path,
    pub ip: Ipv4Addr,
    pub has_client_tls: bool,
    pub has_backend_tls: bool,
}

/// A peer and its backends. Dropping it stops them.
pub struct PeerProcess {
    pub proxy: RunningProxy,
    _process: TestbedProcess,
    _backends: SocketBackends,
}

impl PeerProcess {
    pub fn start(peer: Peer, setup: &PeerSetup) -> Result<Self> {
        let PeerSetup { directory, cores, has_client_tls, has_backend_tls, .. } = *setup;
        let certificates = Certificates::create(directory)?;
        // A backend requires a client certificate, as an instance does.
        let mut tls_config = certificates.build_server_config(true)?;
        tls_config.send_tls13_tickets = 1;
        let tls_config = has_backend_tls.then(|| tls_config.into());
        let Population { service_count, connection_count, .. } = setup.population;
        let backends = SocketBackends::start(service_count, tls_config, setup.ip, cores)?;
        let addresses = list_public_addresses(setup.ip.into(), service_count);
        let config = peer.generate_config(&PeerSettings {
            routes: std::iter::zip(addresses.clone(), backends.addresses.clone()).collect(),
            worker_count: cores.proxy.len(),
            connection_count,
            has_large_buffers: setup.case == Case::BulkThroughput,
            directory,
            has_client_tls,
            has_backend_tls,
        });
        let command = peer.prepare_command(&config, &directory.join("peer.conf"))?;
        let mut process =
            run_on_cores(&cores.proxy, || TestbedProcess::spawn(directory, &command))?;
        process.wait_for_listener(addresses[service_count - 1])?;
        let proxy = RunningProxy { pid: process.pid(), addresses, ca_file: certificates.ca_file };
        Ok(Self { proxy, _process: process, _backends: backends })
    }
}
