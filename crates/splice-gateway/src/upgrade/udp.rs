//! A worker's UDP flows in an upgrade. They go to the successor's worker of their port.

use std::{sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use splice_gateway_core::{BackendKeys, BackendState, Service};
use splice_proto::id::ServiceId;

use super::{
    channel::Channel,
    messages::{FlowExport, TunnelExport},
};
use crate::{
    descriptors::{ExportedDescriptors, ImportedDescriptors},
    leg::Leg,
    worker::Worker,
};

impl Worker {
    /// Sends one tunnel of `port` with its links and flows.
    pub(super) fn export_flows(
        &self,
        port: u16,
        backend: BackendState,
        keys: &BackendKeys,
        channel: &Channel,
    ) -> Result<()> {
        let mut descriptors = ExportedDescriptors::default();
        let links = keys.links.iter().map(|&key| self.links.export_link(key, &mut descriptors));
        let tunnel = Some((backend, links.collect::<Result<_>>()?));
        let flows =
            keys.clients.iter().map(|&key| self.udp.flows.export_flow(key, self.core.now()));
        let state = postcard::to_vec(&FlowExport { tunnel, flows: flows.collect() })?;
        channel.send(&TunnelExport::UdpFlows { port, state }, &descriptors)
    }

    pub(super) fn export_ended_flows(&self, channel: &Channel) -> Result<()> {
        for (port, flows) in self.udp.flows.export_ended_flows(self.core.now()) {
            let state = postcard::to_vec(&FlowExport { tunnel: None, flows })?;
            channel
                .send(&TunnelExport::UdpFlows { port, state }, &ExportedDescriptors::default())?;
        }
        Ok(())
    }

    pub(crate) fn import_flows(
        &mut self,
        port: u16,
        find_service: impl FnOnce(ServiceId) -> Option<Arc<Service>>,
        state: &[u8],
        mut descriptors: ImportedDescriptors,
    ) -> Result<()> {
        let (FlowExport { tunnel, flows }, now) =
            (postcard::from_bytes_exact(state)?, Instant::now());
        self.core.start_turn(now);
        self.udp.flows.remove_superseded_flows(&flows, &mut self.core);
        let Some((mut backend, links)) = tunnel else {
            flows.into_iter().for_each(|flow| self.udp.flows.import_flow(flow, None, now));
            return Ok(());
        };
        let service = find_service(backend.service_id)
            .with_context(|| format!("the map has no service {}", backend.service_id))?;
        backend.udp_port = Some(port);
        let keys = self.core.import_backend(&service, backend, Leg::Udp)?;
        ensure!(
            (keys.links.len(), keys.clients.len()) == (links.len(), flows.len()),
            "a tunnel of service {} has other links or flows than its state names",
            service.name
        );
        for ((key, placement), state) in keys.links.into_iter().zip(links) {
            self.links.import_link(key, placement, state, &mut descriptors)?;
        }
        for ((key, stream), flow) in keys.clients.into_iter().zip(flows) {
            let client = (key, stream, service.inherit_lease(self.index));
            self.udp.flows.import_flow(flow, Some(client), now);
        }
        Ok(())
    }
}
