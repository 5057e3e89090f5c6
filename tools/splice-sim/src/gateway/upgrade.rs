//! An upgrade: the production state machines, on a channel that delays, and a successor that may fail.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use splice_gateway_core::{
    BackendKeys, BackendState, ClientKey, LinkKey, Service,
    http::Exchange,
    relay::{QuicRelayState, TcpRelay},
    upgrade::{
        Predecessor, PredecessorAction, PredecessorInput, Successor, SuccessorAction,
        SuccessorInput,
        format::{ExchangeState, RelayState, Reply},
    },
};

use super::{
    Gateway,
    flows::FlowExport,
    leg::{Leg, LegKey, QuicConnection, Transport},
    process::Process,
    worker::{Link, Worker},
};
use crate::{clients::SharedPeer, environment::Environment};

const TIMEOUT: Duration = Duration::from_millis(400);

type TunnelState =
    (BackendState, Vec<(Option<ExchangeState>, RelayState)>, Vec<Option<QuicRelayState>>);

pub(super) struct Upgrade {
    /// `None` once the offer is sent.
    separation_deadline: Option<Instant>,
    predecessor: Predecessor,
    predecessor_index: usize,
    /// The workers that were told to freeze, and have not done so.
    pending_workers: Vec<usize>,
    /// `None` once it has committed or exited.
    successor: Option<(Successor, Process)>,
    is_waiting_for_workers: bool,
    /// `None` stands for `End`.
    exports: VecDeque<Option<Export>>,
    /// The successor imports them before it handles `End`.
    flow_exports: Vec<FlowExport>,
    replies: VecDeque<Reply>,
    is_shut_down: bool,
    is_committed: bool,
}

/// One encoded [`TunnelState`] with its sockets.
#[derive(Clone)]
pub(super) struct Export {
    worker_index: usize,
    is_quic: bool,
    state: Vec<u8>,
    links: Vec<Link>,
    pub peers: Vec<SharedPeer>,
}

impl Export {
    pub fn decode_backend(&self) -> BackendState {
        postcard::take_from_bytes(&self.state).expect("the state decodes").0
    }
}

pub(super) fn export_tunnel(
    backend: BackendState,
    keys: &BackendKeys,
    worker_index: usize,
    links: &BTreeMap<LinkKey, Link>,
    legs: &BTreeMap<ClientKey, Leg>,
) -> Export {
    let (is_quic, legs) = (backend.is_quic, keys.clients.iter().map(|key| &legs[key]));
    let mut state: TunnelState = (backend, Vec::new(), Vec::new());
    for leg in legs.clone() {
        match &leg.transport {
            Transport::Tcp(relay, _) => state.1.push((
                relay.exchange.as_deref().map(Exchange::export_state),
                relay.export_state(),
            )),
            Transport::Quic(connection) => state.2.push(connection.export_state()),
        }
    }
    Export {
        is_quic,
        worker_index,
        state: postcard::to_vec(&state).expect("the state is serializable"),
        links: keys.links.iter().map(|key| links[key].clone()).collect(),
        peers: legs.map(|leg| leg.peer.clone()).collect(),
    }
}

impl Gateway {
    /// Starts a successor, unless the newest process would refuse it.
    pub fn start_upgrade(&mut self, environment: &mut Environment) {
        let predecessor_index = self.processes.len() - 1;
        let newest = self.processes.last_mut().expect("a gateway has a process");
        if self.upgrade.is_some()
            || self.evacuation_role.is_some()
            || newest.watch.version.is_none()
        {
            return;
        }
        environment.print_trace(&self.name, "upgrade");
        let mut process = Process::new(&self.name, newest.index + 1, self.boot_id, environment);
        process.upgrade_id = Some(process.index.into());
        process.apply_delta(
            newest.services.build_snapshot(),
            newest.directory.get_map_version(),
            self.incarnation,
        );
        for worker in &mut newest.workers {
            if worker.core.count_shared_links() > 0 {
                environment.count_event("upgrades of a worker with shared links");
            }
            worker.core.separate_links();
        }
        // A short timeout leaves links shared, or half separated, until the freeze.
        let timeout_ms = if environment.draw_bool(0.5) { 500 } else { environment.draw_index(30) };
        let timeout = Duration::from_millis(timeout_ms as u64);
        self.upgrade = Some(Upgrade {
            separation_deadline: Some(environment.now() + timeout),
            predecessor: Predecessor::new(
                newest.workers.len(),
                TIMEOUT,
                environment.now() + timeout,
            ),
            predecessor_index,
            pending_workers: Vec::new(),
            successor: Some((Successor::new(process.workers.len(), newest.workers.len()), process)),
            is_waiting_for_workers: true,
            exports: VecDeque::new(),
            flow_exports: Vec::new(),
            replies: VecDeque::new(),
            is_shut_down: false,
            is_committed: false,
        });
    }

    /// Passes a batch of QUIC tunnels from a replaced process to the newest one. Every other process
    /// keeps them, as one of release 0.4.0 does.
    pub(super) fn pass_quic_batch(&mut self, environment: &mut Environment) {
        let Some((newest, earlier)) = self.processes.split_last_mut() else { return };
        let version = newest.get_status().applied_version;
        let Some(process) = earlier.iter_mut().find(|it| it.index % 2 == 1) else { return };
        if self.upgrade.is_some()
            || process.directory.get_map_version() > version
            || !environment.draw_bool(0.3)
        {
            return;
        }
        let (worker_index, mut batch) = (environment.draw_index(process.workers.len()), Vec::new());
        let worker = &mut process.workers[worker_index];
        worker.start_turn(environment);
        worker.close_aborted_clients(environment);
        worker.core.queue_pending_actions();
        worker.run_actions(environment);
        let selection = worker.core.select_quic_batch(environment.draw_index(32));
        worker.run_actions(environment);
        worker.core.take_batch(selection, |service, backend, keys| {
            let Some(service) = newest.directory.get_service(service.id) else { return false };
            batch.push((
                export_tunnel(backend, keys, worker_index, &worker.links, &worker.legs),
                service,
            ));
            keys.clients.iter().for_each(|key| _ = worker.legs.remove(key));
            true
        });
        worker.run_actions(environment);
        for (export, service) in batch {
            newest.add_tunnel(export, &service, environment);
        }
    }

    pub(super) fn advance_upgrade(&mut self, environment: &mut Environment) {
        while let Some(upgrade) = self.upgrade.as_mut().filter(|_| environment.draw_bool(0.85)) {
            let previous = &mut self.processes[upgrade.predecessor_index];
            let is_separating = previous.workers.iter().any(|it| it.core.is_separating_links());
            upgrade
                .separation_deadline
                .take_if(|time| !is_separating || *time <= environment.now());
            if upgrade.separation_deadline.is_some() {
                break;
            }
            if let Some(process) = upgrade.advance_successor(environment) {
                for holder in previous.directory.list_followed_holders() {
                    process.directory.record_followed_holder(holder);
                }
                if environment.draw_bool(0.3) {
                    previous.control_cut_until_ms =
                        environment.now_ms + environment.draw_index(12_000) as u64;
                }
                self.predecessors.record_status(previous.index, previous.get_status());
                self.processes.push(process);
            } else if let Some(is_released) = upgrade.advance_predecessor(previous, environment) {
                assert_eq!(
                    is_released, upgrade.is_committed,
                    "P2: two processes disagree on an upgrade"
                );
                environment.print_trace(&self.name, ("upgrade ended", is_released));
                environment.count_event(if is_released { "upgrades" } else { "failed upgrades" });
                previous
                    .workers
                    .iter_mut()
                    .for_each(|worker| worker.end_freeze(is_released, environment));
                self.upgrade = None;
            }
        }
    }
}

impl Upgrade {
    /// Returns the successor once it has committed.
    fn advance_successor(&mut self, environment: &mut Environment) -> Option<Process> {
        if environment.draw_bool(0.01) {
            self.successor = None;
        }
        let (successor, process) =
            self.successor.as_mut().filter(|_| environment.draw_bool(0.6))?;
        let export = if self.is_waiting_for_workers { None } else { self.exports.pop_front()? };
        let input = match &export {
            None if self.is_waiting_for_workers => SuccessorInput::WorkersIdle,
            None => {
                self.flow_exports
                    .drain(..)
                    .for_each(|it| process.import_flows(it, None, environment));
                SuccessorInput::End
            }
            Some(it) => SuccessorInput::Tunnel {
                worker_index: it.worker_index,
                client_count: it.peers.len(),
            },
        };
        let action = successor.handle_input(input).expect("the predecessor follows the protocol");
        self.is_waiting_for_workers = action == SuccessorAction::WaitForWorkers;
        match action {
            SuccessorAction::Import(index) => {
                process.import_tunnel(index, export?, None, environment)
            }
            SuccessorAction::WaitForWorkers => {}
            _ if self.is_shut_down => self.successor = None,
            SuccessorAction::SendPrepared => self.replies.push_back(Reply::Prepared),
            SuccessorAction::SendCommit => {
                self.replies.push_back(Reply::Commit);
                self.is_committed = true;
                return self.successor.take().map(|(_, process)| process);
            }
        }
        None
    }

    /// Returns whether the predecessor releases its tunnels, once it has decided.
    fn advance_predecessor(
        &mut self,
        process: &mut Process,
        environment: &mut Environment,
    ) -> Option<bool> {
        // The timeout may pass just before a reply is sent.
        let is_overdue =
            environment.now() >= self.predecessor.deadline || environment.draw_bool(0.01);
        let input = if is_overdue && !self.is_shut_down {
            PredecessorInput::Timeout
        } else if let Some(index) = self.pending_workers.pop() {
            let exports =
                process.workers[index].export_tunnels(&mut self.flow_exports, environment);
            self.exports.extend(exports.into_iter().map(Some));
            PredecessorInput::WorkerExported
        } else if let Some(reply) = self.replies.pop_front() {
            PredecessorInput::Reply(reply)
        } else {
            (self.is_shut_down || self.successor.is_none()).then_some(PredecessorInput::Closed)?
        };
        match self.predecessor.handle_input(input, environment.now()) {
            Ok(PredecessorAction::FreezeWorkers) => {
                self.pending_workers.extend(0..process.workers.len())
            }
            Ok(PredecessorAction::WaitForWorker) => {}
            Ok(PredecessorAction::SendEnd) => self.exports.push_back(None),
            Ok(PredecessorAction::ShutDownChannel) => self.is_shut_down = true,
            Ok(PredecessorAction::Release) => return Some(true),
            Err(_) => return Some(false),
        }
        None
    }
}

impl Worker {
    fn export_tunnels(
        &mut self,
        flow_exports: &mut Vec<FlowExport>,
        environment: &mut Environment,
    ) -> Vec<Export> {
        self.start_turn(environment);
        if self.core.is_separating_links() {
            environment.count_event("exports during a separation of links");
        }
        self.core.prepare_export();
        self.run_actions(environment);
        self.flows.close_ended_streams(&mut self.core);
        self.is_frozen = true;
        let worker_index = self.core.worker_index();
        let (flows, others): (Vec<_>, Vec<_>) =
            self.core.export_backends().partition(|(backend, _)| backend.udp_port.is_some());
        flow_exports.extend(flows.into_iter().map(|tunnel| self.export_flows(tunnel)));
        flow_exports.extend(self.export_ended_flows());
        let exports = others.into_iter().map(|(backend, keys)| {
            export_tunnel(backend, &keys, worker_index, &self.links, &self.legs)
        });
        exports.collect()
    }

    /// Closes the QUIC clients that their service has aborted since they were last served.
    pub(super) fn close_aborted_clients(&mut self, environment: &mut Environment) {
        self.legs.retain(|&key, leg| match &leg.transport {
            Transport::Quic(it) if !it.is_exportable() => {
                leg.serve_client(key, &mut self.core, environment)
            }
            _ => true,
        });
    }

    fn end_freeze(&mut self, is_released: bool, environment: &mut Environment) {
        self.is_frozen = false;
        if is_released {
            let keys = self.core.release_backends();
            keys.links.iter().for_each(|key| _ = self.links.remove(key));
            keys.clients.iter().for_each(|key| _ = self.legs.remove(key));
            self.flows.release_flows();
            self.run_actions(environment);
        } else {
            self.core.resume_link_sharing();
        }
    }
}

impl Process {
    /// Imports a tunnel without links into a running worker.
    pub(super) fn add_tunnel(
        &mut self,
        export: Export,
        service: &Arc<Service>,
        environment: &mut Environment,
    ) {
        let index = service.assign_worker().worker_index;
        self.import_tunnel(index, export, Some(service.clone()), environment);
        self.workers[index].core.refresh_imported_backends(service);
        self.workers[index].run_actions(environment);
    }

    /// Without `service`, the map must have it.
    pub(super) fn import_tunnel(
        &mut self,
        worker_index: usize,
        export: Export,
        service: Option<Arc<Service>>,
        environment: &mut Environment,
    ) {
        let (mut backend, relays, quic_relays): TunnelState =
            postcard::from_bytes_exact(&export.state).expect("the state decodes");
        backend.is_quic = export.is_quic;
        let service = service.or_else(|| self.directory.get_service(backend.service_id));
        let service = service.expect("the offer has the service");
        let worker = &mut self.workers[worker_index];
        worker.start_turn(environment);
        let keys = worker
            .core
            .import_backend(&service, backend, LegKey::Client)
            .expect("the state is valid");
        service.inherit_tunnel(worker_index);
        worker.links.extend(keys.links.into_iter().map(|(key, _)| key).zip(export.links));
        let (mut relays, mut quic_relays) = (relays.into_iter(), quic_relays.into_iter());
        for ((key, stream), peer) in keys.clients.into_iter().zip(export.peers) {
            let transport = if export.is_quic {
                environment.count_event("imported QUIC clients");
                let relay = quic_relays.next().expect("each client has a state");
                Transport::Quic(QuicConnection::import_state(
                    relay,
                    (key, stream),
                    &mut worker.core,
                ))
            } else {
                let (exchange, relay) = relays.next().expect("each client has a state");
                let exchange = exchange
                    .map(|state| Exchange::import_state(state, &service, &self.http_budget));
                Transport::Tcp(TcpRelay::import_state(relay, stream, exchange), Vec::new())
            };
            peer.borrow_mut().has_event = true;
            worker
                .legs
                .insert(key, Leg { peer, lease: service.inherit_lease(worker_index), transport });
        }
    }
}
