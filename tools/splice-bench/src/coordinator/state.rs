//! The coordinator's peers, and the directives that each has to know.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard},
};

use tokio::sync::mpsc::UnboundedSender;

use super::aggregate::Aggregate;
use crate::{
    plan::{Plan, RunSpec},
    telemetry::{
        FaultScope, read_boot_id, read_monotonic_clock,
        wire::{Assignment, Directive, Report, Role},
    },
    time::Micros,
    workload::{HandoverPhase, ServiceRuntime},
};

pub type PeerId = u64;

/// A running test-service process.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct InstanceProcess {
    pub service: usize,
    pub pid: u32,
    pub host: String,
}

/// A test service at the start of a watched phase. It continues when this is dropped, or after
/// 500 ms.
#[derive(Debug)]
pub struct Handover {
    pub instance: InstanceProcess,
    sender: UnboundedSender<Directive>,
}

impl Drop for Handover {
    fn drop(&mut self) {
        // The fault may have killed the instance.
        let _ = self.sender.send(Directive::Resume);
    }
}

#[derive(Clone)]
pub struct SharedState(Arc<Mutex<State>>);

impl SharedState {
    pub fn new(spec: &RunSpec) -> anyhow::Result<Self> {
        // Peers learn of faults by directives, and one of an earlier release knows fewer kinds.
        let mut peer_spec = spec.clone();
        peer_spec.size.faults.clear();
        let polling_services = ((0..).zip(Plan::new(spec).services))
            .filter(|(_, service)| {
                spec.size.groups[service.group].runtime == ServiceRuntime::Forward
            })
            .map(|(index, _)| index)
            .collect();
        Ok(Self(Arc::new(Mutex::new(State {
            aggregate: Aggregate::new(spec),
            spec_json: serde_json::to_string(&peer_spec)?,
            origin: None,
            peers: BTreeMap::new(),
            next_peer_id: 0,
            unassigned_process_indices: 0..spec.client_process_count,
            clients: Audience::default(),
            services: (0..spec.size.services).map(|_| Audience::default()).collect(),
            polling_services,
            watchers: Vec::new(),
        }))))
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics while it holds the coordinator's state")
    }
}

pub struct State {
    pub aggregate: Aggregate,
    spec_json: String,
    origin: Option<i64>,
    peers: BTreeMap<PeerId, Peer>,
    next_peer_id: PeerId,
    unassigned_process_indices: std::ops::Range<usize>,
    clients: Audience,
    services: Vec<Audience>,
    /// The services that connect for each report, and have not sent their final one.
    polling_services: BTreeSet<u16>,
    watchers: Vec<(HandoverPhase, UnboundedSender<Handover>)>,
}

struct Peer {
    role: Role,
    host: String,
    sender: UnboundedSender<Directive>,
}

/// Peers that get the same directives.
#[derive(Default)]
struct Audience {
    members: BTreeSet<PeerId>,
    /// Replayed to each new member.
    log: Vec<Directive>,
}

impl State {
    pub fn get_time(&self) -> Micros {
        self.origin.map_or(0, |origin| (read_monotonic_clock() - origin).max(0) as Micros)
    }

    pub fn has_all_clients(&self) -> bool {
        self.unassigned_process_indices.is_empty()
    }

    pub fn has_running_clients(&self) -> bool {
        !self.clients.members.is_empty()
    }

    pub fn has_running_peers(&self) -> bool {
        !self.peers.is_empty() || !self.polling_services.is_empty()
    }

    pub fn add_peer(
        &mut self,
        role: Role,
        sender: UnboundedSender<Directive>,
    ) -> Result<(PeerId, Assignment), String> {
        let process_index = match role {
            Role::Client => self.unassigned_process_indices.next(),
            Role::Service { .. } => Some(0),
        };
        let process_index = process_index.ok_or("every client process has registered already")?;
        let id = self.next_peer_id;
        let audience = self.get_audience(&role).ok_or("the service index is not in the plan")?;
        audience.members.insert(id);
        let directives = audience.log.clone();
        self.next_peer_id += 1;
        self.peers.insert(id, Peer { role, host: String::new(), sender });
        let spec_json = self.spec_json.clone();
        Ok((id, Assignment { spec_json, process_index, boot_id: read_boot_id(), directives }))
    }

    pub fn remove_peer(&mut self, id: PeerId) {
        if let Some(audience) = self.peers.remove(&id).and_then(|it| self.get_audience(&it.role)) {
            audience.members.remove(&id);
        }
    }

    pub fn set_host(&mut self, id: PeerId, host: String) {
        self.peers.entry(id).and_modify(|peer| peer.host = host);
    }

    pub fn handle_report(&mut self, id: PeerId, report: Report) {
        let Some(peer) = self.peers.get(&id) else { return };
        let role = peer.role.clone();
        if let Role::Service { service, .. } = role {
            if report.is_final {
                self.polling_services.remove(&service);
            }
            for &interval in report.events.iter().flat_map(|events| &events.pauses) {
                self.publish_directive(Directive::Pause { service, interval });
            }
        }
        self.aggregate.handle_report(&role, report, self.get_time());
    }

    pub fn list_instances_on(&self, hosts: &[String]) -> Vec<InstanceProcess> {
        let peers = self.peers.iter().filter(|(_, peer)| hosts.contains(&peer.host));
        peers.filter_map(|(&id, _)| self.describe_instance(id)).collect()
    }

    pub fn start_run(&mut self, origin: i64) {
        self.origin = Some(origin);
        self.publish_directive(Directive::Start { origin });
    }

    pub fn begin_move(&mut self, entry: usize, service: u16) -> usize {
        let window = self.aggregate.begin_move(entry, service, self.get_time());
        self.publish_directive(Directive::Move(window));
        window.id
    }

    pub fn end_move(&mut self, id: usize) {
        let window = self.aggregate.end_move(id, self.get_time());
        self.publish_directive(Directive::Move(window));
    }

    pub fn begin_fault(&mut self, scope: FaultScope) -> usize {
        let fault = self.aggregate.begin_fault(scope, self.get_time());
        let id = fault.id;
        self.publish_directive(Directive::Fault(fault));
        id
    }

    pub fn end_fault(&mut self, id: usize) {
        let fault = self.aggregate.end_fault(id, self.get_time());
        self.publish_directive(Directive::Fault(fault));
    }

    pub fn add_watcher(&mut self, phase: HandoverPhase, sender: UnboundedSender<Handover>) {
        self.watchers.push((phase, sender));
        self.publish_watched_phases();
    }

    pub fn publish_watched_phases(&mut self) {
        self.watchers.retain(|(_, sender)| !sender.is_closed());
        let phases = self.watchers.iter().map(|&(phase, _)| phase).collect();
        self.publish_directive(Directive::Watch(phases));
    }

    pub fn handle_handover(&mut self, id: PeerId, phase: HandoverPhase) {
        let Some(instance) = self.describe_instance(id) else { return };
        // Without a watcher, the handover is dropped and the instance resumes.
        let handover = Handover { instance, sender: self.peers[&id].sender.clone() };
        if let Some((_, watcher)) = self.watchers.iter().find(|(watched, _)| *watched == phase) {
            let _ = watcher.send(handover);
        }
    }

    /// Sends `directive` to all clients, and to the instances of the services that it concerns.
    pub fn publish_directive(&mut self, directive: Directive) {
        let service_indices: Vec<usize> = match &directive {
            Directive::Move(window) => vec![window.service.into()],
            Directive::Pause { service, .. } => vec![(*service).into()],
            Directive::Endpoints { .. } => Vec::new(),
            // The loss of a host is one fault for each of its services.
            Directive::Fault(fault) if fault.scope.gateways.is_empty() => {
                fault.scope.services.clone()
            }
            _ => (0..self.services.len()).collect(),
        };
        let publish = |audience: &mut Audience| {
            audience.log.push(directive.clone());
            for id in &audience.members {
                // The peer is being removed if its receiver is gone.
                let _ = self.peers[id].sender.send(directive.clone());
            }
        };
        service_indices.into_iter().for_each(|index| publish(&mut self.services[index]));
        publish(&mut self.clients);
    }

    fn get_audience(&mut self, role: &Role) -> Option<&mut Audience> {
        match *role {
            Role::Client => Some(&mut self.clients),
            Role::Service { service, .. } => self.services.get_mut(usize::from(service)),
        }
    }

    fn describe_instance(&self, id: PeerId) -> Option<InstanceProcess> {
        let peer = self.peers.get(&id)?;
        let Role::Service { service, pid } = peer.role else { return None };
        Some(InstanceProcess { service: service.into(), pid, host: peer.host.clone() })
    }
}
