//! The UDP flows in a batch of an evacuation. The players of its ports are silent until it has ended.

use std::{collections::BTreeSet, sync::Arc};

use splice_gateway_core::{BudgetReservation, Service, udp::select_worker};

use super::{Gateway, flows::FlowExport, process::Process};
use crate::{
    environment::Environment,
    flows::{PUBLIC_IP, draw_port},
};

/// Whole ports, which belong to no worker.
#[derive(Default)]
pub(super) struct FlowBatch(Vec<(FlowExport, Option<Tunnel>)>);

type Tunnel = (Arc<Service>, BudgetReservation);

impl FlowBatch {
    /// Returns `None` if `process` refuses one of `exports`.
    pub(super) fn stage(
        exports: Vec<FlowExport>,
        process: &Process,
        environment: &Environment,
    ) -> Option<Self> {
        let stage_flows = |export: FlowExport| {
            let Some(backend) = export.decode_state().0 else { return Some((export, None)) };
            let reservation = backend.reserve_budget(&process.settings, environment.now()).ok()?;
            Some((export, Some((backend.find_service(&process.directory)?, reservation))))
        };
        exports.into_iter().map(stage_flows).collect::<Option<_>>().map(Self)
    }

    pub(super) fn list_exports(&self) -> Vec<FlowExport> {
        self.0.iter().map(|(export, _)| export.clone()).collect()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Gateway {
    /// Takes the flows of a random port, if they can move. Also returns its players.
    pub(super) fn take_flow_batch(
        &mut self,
        environment: &mut Environment,
    ) -> (FlowBatch, Vec<usize>) {
        let (port, now) = (draw_port(environment), environment.now());
        let process = self.processes.last_mut().expect("a gateway has a process");
        let index = select_worker(port, process.workers.len());
        let (worker, mut batch) = (&mut process.workers[index], FlowBatch::default());
        worker.start_turn(environment);
        worker.flows.close_ended_streams(&mut worker.core);
        worker.core.prepare_export();
        worker.run_actions(environment);
        let ports = worker.core.select_ports(&BTreeSet::from([port]), usize::MAX, |_| true);
        let selection = worker.core.select_flow_batch(&ports);
        worker.run_actions(environment);
        worker.core.take_batch(selection, |service, backend, keys| {
            let reservation = backend.reserve_budget(&process.settings, now);
            let tunnel = (service.clone(), reservation.expect("the state is valid"));
            let flows = keys.clients.iter().map(|&key| worker.flows.export_flow(key, now));
            batch.0.push((FlowExport::new(port, Some(backend), flows.collect()), Some(tunnel)));
            keys.clients.iter().for_each(|&key| worker.flows.release_flow(key));
            true
        });
        let ended_flows = worker.flows.take_ended_flows(&ports, &[PUBLIC_IP], now).into_values();
        batch.0.extend(ended_flows.map(|flows| (FlowExport::new(port, None, flows), None)));
        worker.run_actions(environment);
        let is_moving =
            |index: &mut usize| ports.contains(&environment.players[*index].public_port);
        (batch, self.players.extract_if(.., is_moving).collect())
    }

    pub(super) fn import_flow_batch(&mut self, batch: FlowBatch, environment: &mut Environment) {
        let process = self.processes.last_mut().expect("a gateway has a process");
        for (export, tunnel) in batch.0 {
            let service = tunnel.map(|(service, _reservation)| service);
            let index = select_worker(export.port, process.workers.len());
            process.import_flows(export, service.clone(), environment);
            let worker = &mut process.workers[index];
            service.inspect(|service| worker.core.refresh_imported_backends(service));
            worker.run_actions(environment);
            worker.flows.end_unlisted_flows(|_| true, &mut worker.core);
            worker.run_actions(environment);
        }
    }
}
