//! A gateway's UDP flows: the production `FlowTable`, and its part in an upgrade.

use std::sync::Arc;

use splice_gateway_core::{
    Admission, BackendKeys, BackendState, Directory, Service,
    udp::{DropReason, FlowResources, FlowState, UdpOptions, select_worker},
};

use super::{
    Gateway,
    leg::LegKey,
    process::Process,
    worker::{Link, Worker},
};
use crate::{
    environment::Environment,
    flows::{IDLE_TIMEOUT_MS, draw_datagrams},
};

/// The flows of one port, with their tunnel unless they have ended.
#[derive(Clone)]
pub(super) struct FlowExport {
    pub port: u16,
    state: Vec<u8>,
    links: Vec<Link>,
}

pub(super) fn create_flow_resources(directory: Arc<Directory>) -> Arc<FlowResources> {
    let admission = Admission::default();
    admission.set_accepting(true);
    let options = UdpOptions {
        idle_timeout_ms: IDLE_TIMEOUT_MS,
        max_unconfirmed_flows: 6,
        ..UdpOptions::default()
    };
    FlowResources::new(options, directory, admission.into(), 1 << 24)
}

impl Gateway {
    pub(super) fn run_players(&mut self, environment: &mut Environment) {
        let workers = &mut self.processes.last_mut().expect("a gateway has a process").workers;
        if workers.iter().any(|worker| worker.is_frozen) {
            return;
        }
        for (path, data) in draw_datagrams(&mut self.players, environment) {
            let index = select_worker(path.public_address.port(), workers.len());
            let worker = &mut workers[index];
            worker.start_turn(environment);
            worker.flows.handle_datagram(path, &data, &mut worker.core);
            worker.run_actions(environment);
            let mut counts = worker.flows.take_drop_counts();
            if counts.any(|(reason, count)| reason == DropReason::FormerOwner && count > 0) {
                environment.count_event("datagrams of former players");
            }
        }
    }
}

impl Worker {
    pub(super) fn export_flows(&self, tunnel: (BackendState, BackendKeys)) -> FlowExport {
        let (backend, keys) = tunnel;
        let port = backend.udp_port.expect("the tunnel carries flows");
        let flows = keys.clients.iter().map(|&key| self.flows.export_flow(key, self.core.now()));
        let links = keys.links.iter().map(|key| self.links[key].clone()).collect();
        FlowExport { links, ..FlowExport::new(port, Some(backend), flows.collect()) }
    }

    pub(super) fn export_ended_flows(&self) -> impl Iterator<Item = FlowExport> {
        let ports = self.flows.export_ended_flows(self.core.now()).into_iter();
        ports.map(|(port, it)| FlowExport::new(port, None, it))
    }
}

impl Process {
    /// Without `service`, the directory must have that of the tunnel.
    pub(super) fn import_flows(
        &mut self,
        export: FlowExport,
        service: Option<Arc<Service>>,
        environment: &mut Environment,
    ) {
        let (backend, flows) = export.decode_state();
        let index = select_worker(export.port, self.workers.len());
        let (worker, now) = (&mut self.workers[index], environment.now());
        worker.start_turn(environment);
        worker.flows.remove_superseded_flows(&flows, &mut worker.core);
        let Some(mut backend) = backend else {
            return flows.into_iter().for_each(|flow| worker.flows.import_flow(flow, None, now));
        };
        backend.udp_port = Some(export.port);
        let service = service
            .or_else(|| self.directory.get_service(backend.service_id))
            .expect("the offer has it");
        let keys = worker.core.import_backend(&service, backend, LegKey::Flow);
        let keys = keys.expect("the state is valid");
        worker.links.extend(keys.links.into_iter().map(|(key, _)| key).zip(export.links));
        for ((key, stream), flow) in keys.clients.into_iter().zip(flows) {
            worker.flows.import_flow(flow, Some((key, stream, service.inherit_lease(index))), now);
            environment.count_event("imported flows");
        }
    }
}

impl FlowExport {
    /// Returns an export without links.
    pub(super) fn new(port: u16, backend: Option<BackendState>, flows: Vec<FlowState>) -> Self {
        let state = postcard::to_vec(&(backend, flows)).expect("the state is serializable");
        Self { port, state, links: Vec::new() }
    }

    pub(super) fn decode_state(&self) -> (Option<BackendState>, Vec<FlowState>) {
        postcard::from_bytes_exact(&self.state).expect("the state decodes")
    }
}
