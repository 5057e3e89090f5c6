//! Runs HAProxy, nginx or the quinn relay.

use anyhow::Result;
use splice_lab::namespace::run_in_namespace;

use super::{RunningProxy, Testbed};
use crate::{
    peers::{backend::SocketBackends, case::Case, cores::run_on_cores, population::Population},
    proxy::{Certificates, Peer, PeerSettings, TestbedProcess},
    workload::Protocol,
};

/// A peer and its backends. Dropping it stops them.
pub struct PeerProcess {
    pub proxy: RunningProxy,
    _process: TestbedProcess,
    _backends: SocketBackends,
}

impl PeerProcess {
    /// Starts `peer`, and its backends in the caller's namespace.
    pub fn start(peer: Peer, has_backend_tls: bool, testbed: &Testbed) -> Result<Self> {
        let Testbed { directory, cores, network, .. } = testbed;
        let certificates = Certificates::create(directory)?;
        // A backend requires a client certificate, as an instance does.
        let mut tls_config = certificates.build_server_config(true)?;
        tls_config.send_tls13_tickets = 1;
        // No peer encrypts datagrams.
        let is_udp = testbed.protocol == Protocol::Udp;
        let has_backend_tls = has_backend_tls && !is_udp;
        let tls_config = has_backend_tls.then(|| tls_config.into());
        let Population { service_count, connection_count, .. } = testbed.population;
        let backends = SocketBackends::start(
            service_count,
            tls_config,
            network.get_backend_ip(),
            is_udp,
            // A forwarded server never does, so both proxies pay for waking it.
            cores.can_busy_poll() && !testbed.is_forwarded,
            cores,
        )?;
        let addresses = network.list_public_addresses(service_count);
        let config = peer.generate_config(&PeerSettings {
            routes: std::iter::zip(addresses.clone(), backends.addresses.clone()).collect(),
            worker_count: cores.proxy.len(),
            connection_count,
            has_large_buffers: testbed.case == Case::BulkThroughput,
            directory,
            has_client_tls: testbed.protocol.is_encrypted(),
            has_backend_tls,
            is_udp,
        });
        let command = peer.prepare_command(&config, &directory.join("peer.conf"))?;
        let process = run_in_namespace(network.get_namespace(|path| &path.proxy), || {
            let mut process =
                run_on_cores(&cores.proxy, || TestbedProcess::spawn(directory, &command))?;
            process.wait_for_listener(addresses[service_count - 1]).map(|()| process)
        })?;
        let proxy = RunningProxy {
            pid: process.pid(),
            agent_pids: Vec::new(),
            addresses,
            backend_addresses: backends.addresses.clone(),
            ca_file: certificates.ca_file,
        };
        Ok(Self { proxy, _process: process, _backends: backends })
    }
}
