//! Evacuations between two gateways: the production commit, on a connection that delays and breaks.
//!
//! New clients stay, because no address moves.

use std::{collections::VecDeque, rc::Rc, sync::Arc, time::Duration};

use splice_gateway_core::{
    BudgetReservation, EvacuationSurvey, Service,
    evacuation::{BatchId, Decision, Reply, Source, SourceAction, Target, TargetAction},
};

use super::{
    Gateway,
    flow_batches::FlowBatch,
    flows::FlowExport,
    upgrade::{Export, export_tunnel},
};
use crate::{clients::SharedPeer, environment::Environment, world::World};

const STAGING_TIMEOUT: Duration = Duration::from_millis(400);
/// New clients keep arriving, so an evacuation ends after this many batches.
const MAX_BATCH_COUNT: usize = 6;

/// A gateway's part in the evacuation. It cannot be upgraded meanwhile.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Source,
    Target,
}

pub struct Evacuation {
    /// Of the source and the target, as are `start_counts`.
    indexes: [usize; 2],
    start_counts: [usize; 2],
    source: Source,
    /// The batch in progress, at the source.
    batch: Batch,
    /// Those of its UDP ports.
    players: Vec<usize>,
    target: Target<Batch>,
    requests: VecDeque<Request>,
    replies: VecDeque<Reply>,
    batch_count: usize,
}

enum Request {
    Batch(BatchId, Vec<Export>, Vec<FlowExport>),
    Decision(Decision),
}

/// Tunnels that belong to no worker.
#[derive(Default)]
struct Batch {
    tunnels: Vec<(Export, Arc<Service>, BudgetReservation)>,
    flows: FlowBatch,
}

impl World {
    /// Kills, pauses or cuts off either gateway of the evacuation in progress.
    pub fn inject_evacuation_fault(&mut self) {
        let Self { evacuation: Some(evacuation), gateways, environment, .. } = self else { return };
        let gateway = &mut gateways[evacuation.indexes[environment.draw_index(2)]];
        let (kind, until_ms) =
            (environment.draw_index(3), environment.now_ms + environment.draw_index(900) as u64);
        environment.print_trace("evacuation fault", (&gateway.name, kind, until_ms));
        match kind {
            0 => gateway.health.paused_until_ms = until_ms,
            1 => gateway.health.data_cut_until_ms = until_ms,
            _ => gateway.restart_process(environment),
        }
    }

    /// Starts an evacuation at random, or advances the one in progress.
    pub fn advance_evacuation(&mut self) {
        let Self { evacuation, gateways, environment, .. } = self;
        let Some(current) = evacuation else {
            return *evacuation = Evacuation::start(gateways, environment);
        };
        let [source, target] = gateways.get_disjoint_mut(current.indexes).expect("they differ");
        if !current.run_step(source, target, environment) {
            environment.print_trace(&source.name, "evacuation ended");
            (source.evacuation_role, target.evacuation_role, *evacuation) = (None, None, None);
        }
    }
}

impl Evacuation {
    fn start(gateways: &mut [Gateway], environment: &mut Environment) -> Option<Self> {
        let indexes = [(); 2].map(|()| environment.draw_index(gateways.len()));
        let [source, target] = gateways.get_disjoint_mut(indexes).ok()?;
        let get_version = |it: &Gateway| it.processes.last()?.watch.version;
        let is_possible = source.upgrade.is_none()
            && target.upgrade.is_none()
            && get_version(source).is_some()
            && get_version(target) >= get_version(source);
        if environment.is_draining || !is_possible || !environment.draw_bool(0.1) {
            return None;
        }
        environment.print_trace(&source.name, ("evacuation", &target.name));
        (source.evacuation_role, target.evacuation_role) = (Some(Role::Source), Some(Role::Target));
        let start_counts = [source.start_count, target.start_count];
        let (source, batch, target, requests, replies) = Default::default();
        Some(Self {
            indexes,
            start_counts,
            source,
            batch,
            target,
            requests,
            replies,
            players: Vec::new(),
            batch_count: 0,
        })
    }

    /// Returns whether the evacuation continues.
    fn run_step(
        &mut self,
        source: &mut Gateway,
        target: &mut Gateway,
        environment: &mut Environment,
    ) -> bool {
        let now_ms = environment.now_ms;
        let healths = [source.health, target.health];
        let [is_source_running, is_target_running] = healths.map(|it| it.paused_until_ms <= now_ms);
        let is_connected = healths.iter().all(|it| it.data_cut_until_ms <= now_ms);
        let has_target_restarted = target.start_count != self.start_counts[1];
        if has_target_restarted || environment.draw_bool(0.03) {
            self.requests.clear();
            self.replies.clear();
        }
        if has_target_restarted {
            self.target = Target::default();
        } else if is_target_running && is_connected {
            while let Some(request) = self.requests.pop_front_if(|_| environment.draw_bool(0.7)) {
                self.apply_request(request, source, target, environment);
            }
        }
        if source.start_count != self.start_counts[0] {
            environment.count_event(
                self.name_phase(["restarts of an idle source", "restarts of a source in a batch"]),
            );
            // Its new `Hello` replaces the earlier connection, and its decisions are lost.
            (self.source, self.batch, self.target, self.requests, self.replies) =
                Default::default();
            self.players.clear();
            self.start_counts[0] = source.start_count;
        }
        if !(self.source.is_idle() || is_source_running && is_target_running && is_connected) {
            environment.count_event("steps of a batch with a paused or cut off gateway");
        }
        if !is_source_running {
            return true;
        }
        while let Some(reply) =
            self.replies.pop_front_if(|_| is_connected && environment.draw_bool(0.7))
        {
            let action = self.source.handle_reply(reply, environment.now());
            self.apply_action(action, source, target, environment);
        }
        let action = self.source.handle_timeout(environment.now());
        if has_target_restarted
            && (self.source.is_idle() || matches!(action, Some(SourceAction::Resend(_))))
        {
            environment.count_event(
                self.name_phase([
                    "restarts of an idle target",
                    "restarts of a target after a commit",
                ]),
            );
            self.apply_action(action, source, target, environment);
            self.iter_peers().for_each(|peer| source.clients.lose_peer(peer, environment));
            return false;
        }
        self.apply_action(action, source, target, environment);
        if !self.source.is_idle() || has_target_restarted {
            return true;
        }
        if self.batch_count < MAX_BATCH_COUNT && !environment.is_draining {
            self.offer_batch(source, environment);
            for (_, service, _) in &self.batch.tunnels {
                source.clients.share_closed_connections(
                    service.id,
                    &mut target.clients,
                    environment,
                );
            }
            return true;
        }
        let is_finished = is_connected && is_target_running && !target.has_pending_reassignments();
        if is_finished {
            environment.count_event("evacuations");
        }
        !is_finished
    }

    fn name_phase(&self, [idle_name, busy_name]: [&'static str; 2]) -> &'static str {
        if self.source.is_idle() { idle_name } else { busy_name }
    }

    fn iter_peers(&self) -> impl Iterator<Item = &SharedPeer> {
        self.batch.tunnels.iter().flat_map(|(export, ..)| &export.peers)
    }

    fn offer_batch(&mut self, source: &mut Gateway, environment: &mut Environment) {
        let process = source.processes.last_mut().expect("a gateway has a process");
        let worker_index = environment.draw_index(process.workers.len());
        let worker = &mut process.workers[worker_index];
        worker.start_turn(environment);
        worker.close_aborted_clients(environment);
        worker.core.queue_pending_actions();
        worker.run_actions(environment);
        let selection = worker.core.select_batch(environment.draw_index(32), |_| true);
        worker.run_actions(environment);
        worker.core.take_batch(selection, |service, backend, keys| {
            let export = export_tunnel(backend, keys, worker_index, &worker.links, &worker.legs);
            keys.clients.iter().for_each(|key| _ = worker.legs.remove(key));
            let reservation =
                export.decode_backend().reserve_budget(&process.settings, environment.now());
            self.batch.tunnels.push((
                export,
                service.clone(),
                reservation.expect("the state is valid"),
            ));
            true
        });
        worker.run_actions(environment);
        if environment.options.has_udp {
            (self.batch.flows, self.players) = source.take_flow_batch(environment);
        }
        let is_empty = self.batch.tunnels.is_empty() && self.batch.flows.is_empty();
        self.batch_count += usize::from(!is_empty || environment.draw_bool(0.2));
        if !is_empty {
            let id = self.source.offer_batch(environment.now() + STAGING_TIMEOUT);
            environment.print_trace(&source.name, ("offer", id));
            let exports = self.batch.tunnels.iter().map(|it| it.0.clone()).collect();
            self.requests.push_back(Request::Batch(id, exports, self.batch.flows.list_exports()));
        }
    }

    fn apply_action(
        &mut self,
        action: Option<SourceAction>,
        source: &mut Gateway,
        target: &Gateway,
        environment: &mut Environment,
    ) {
        let Some(action) = action else { return };
        environment.print_trace(&source.name, action);
        match action {
            SourceAction::Commit(decision) | SourceAction::Resend(decision) => {
                self.requests.push_back(Request::Decision(decision));
            }
            SourceAction::Abort(decision) => {
                environment.count_event("aborted batches");
                self.requests.push_back(Request::Decision(decision));
                source.players.append(&mut self.players);
                source.import_batch(std::mem::take(&mut self.batch), target, environment);
            }
            SourceAction::Release => self.batch = Batch::default(),
            SourceAction::Fail => panic!("P11: a target that runs has lost a committed batch"),
        }
    }

    fn apply_request(
        &mut self,
        request: Request,
        source: &mut Gateway,
        target: &mut Gateway,
        environment: &mut Environment,
    ) {
        let reply = match request {
            Request::Batch(id, exports, flows) => self.target.start_staging(id).map(|_| {
                let process = target.processes.last().expect("a gateway has a process");
                let stage_tunnel = |export: Export| {
                    let backend = export.decode_backend();
                    let service = backend.find_service(&process.directory)?;
                    let reservation = backend.reserve_budget(&process.settings, environment.now());
                    Some((export, service, reservation.ok()?))
                };
                let tunnels: Option<_> = exports.into_iter().map(stage_tunnel).collect();
                let batch = tunnels
                    .zip(FlowBatch::stage(flows, process, environment))
                    .map(|(tunnels, flows)| Batch { tunnels, flows });
                let is_valid = BudgetReservation::check_budget(&process.settings).is_ok();
                self.target
                    .finish_staging(id, batch.filter(|_| is_valid && environment.draw_bool(0.9)))
            }),
            Request::Decision(decision) => match self.target.handle_decision(decision) {
                Some(TargetAction::Activate(batch, reply)) => {
                    environment.count_event("evacuated batches");
                    for _ in &self.players {
                        environment.count_event("evacuated players");
                    }
                    target.players.append(&mut self.players);
                    for peer in batch.tunnels.iter().flat_map(|(export, ..)| &export.peers) {
                        source.clients.pass_peer(peer, &mut target.clients);
                    }
                    target.import_batch(batch, source, environment);
                    Some(reply)
                }
                Some(TargetAction::Send(reply)) => Some(reply),
                Some(TargetAction::Discard(_)) | None => None,
            },
        };
        self.replies.extend(reply);
    }
}

impl Gateway {
    fn import_batch(&mut self, batch: Batch, other: &Gateway, environment: &mut Environment) {
        self.import_flow_batch(batch.flows, environment);
        for (export, service, reservation) in batch.tunnels {
            let workers =
                [&*self, other].into_iter().flat_map(|it| &it.processes).flat_map(|it| &it.workers);
            let is_served = (workers.flat_map(|worker| worker.legs.values()))
                .any(|leg| export.peers.iter().any(|peer| Rc::ptr_eq(peer, &leg.peer)));
            assert!(!is_served, "P11: a connection has two senders");
            drop(reservation);
            let process = self.processes.last_mut().expect("a gateway has a process");
            let peers = export.peers.clone();
            process.add_tunnel(export, &service, environment);
            // This gateway may have confirmed a fence while the tunnel belonged to no worker.
            let generation = service.get_route().map(|route| route.generation);
            for peer in peers.iter().map(|peer| peer.borrow()) {
                let opened = environment.checker.connections[peer.connection_index].generation;
                let is_fenced = opened.0 > 0 && Some(opened) < generation;
                assert!(peer.may_fail || !is_fenced, "P1: a fenced tunnel is imported");
            }
        }
    }

    fn has_pending_reassignments(&mut self) -> bool {
        let mut survey = EvacuationSurvey::default();
        let workers = self.processes.iter_mut().flat_map(|process| &mut process.workers);
        workers.for_each(|worker| worker.core.extend_survey(&mut survey));
        survey.pending_reassignment_count > 0
    }
}

#[test]
fn crash_of_a_target_may_reset_a_closed_connection_of_its_tunnel() {
    let options = crate::environment::Options { has_evacuations: true, ..Default::default() };
    crate::world::run_simulation(888, options);
}
