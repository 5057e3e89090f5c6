//! A worker's tunnels of QUIC clients, in an upgrade or an evacuation.

use std::{sync::Arc, time::Instant};

use anyhow::{Result, ensure};
use splice_gateway_core::{BackendKeys, BackendState, Service};

use super::messages::QuicTunnelState;
use crate::{
    descriptors::{ExportedDescriptors, ImportedDescriptors},
    links::LinkDriver,
    quic::QuicDriver,
    worker::Worker,
};

/// Returns an encoded [`QuicTunnelState`] with the sockets of its links.
pub(crate) fn encode_quic_tunnel<'a>(
    backend: BackendState,
    keys: &BackendKeys,
    links: &'a LinkDriver,
    quic: &QuicDriver,
) -> Result<(Vec<u8>, ExportedDescriptors<'a>)> {
    let mut descriptors = ExportedDescriptors::default();
    let links = keys.links.iter().map(|&key| links.export_link(key, &mut descriptors));
    let (links, clients) = (links.collect::<Result<_>>()?, quic.export_clients(&keys.clients)?);
    Ok((postcard::to_vec(&QuicTunnelState { backend, links, clients })?, descriptors))
}

impl Worker {
    /// Call [`QuicDriver::start_imported_clients`] after the commit.
    pub(crate) fn import_quic_tunnel(
        &mut self,
        service: &Arc<Service>,
        state: &[u8],
        mut descriptors: ImportedDescriptors,
    ) -> Result<()> {
        let QuicTunnelState { backend, links, clients } = postcard::from_bytes_exact(state)?;
        self.core.start_turn(Instant::now());
        let keys = self.quic.import_tunnel(service, backend, clients, &mut self.core)?;
        ensure!(
            keys.links.len() == links.len(),
            "a tunnel of service {} has other links than its state names",
            service.name
        );
        service.inherit_tunnel(self.index);
        for ((key, placement), state) in keys.links.into_iter().zip(links) {
            self.links.import_link(key, placement, state, &mut descriptors)?;
        }
        Ok(())
    }
}
