//! One service's replicated record, and the transitions that involve no other service.

mod adoption;
mod departure;
mod deployments;
mod evacuations;
mod files;
mod forced_takeover;
mod images;
mod instance;
mod move_protection;
mod moves;
mod ownership;
mod recall;
mod redirects;
mod refusals;
mod replica;
mod reports;
mod revisions;
mod role;
mod spare_target;
mod takeover;
mod trial;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{Instance, MovePhase, ServiceSpec};
use splice_proto::{
    id::{Epoch, Generation, InstanceId, MapVersion, MoveId, ServiceId},
    route::Route,
};

pub(crate) use self::{
    departure::DepartureCause,
    deployments::RESTART_REASON,
    evacuations::PendingEvacuation,
    files::FileCopy,
    instance::{InstanceRecord, Location},
    moves::{DEFAULT_MAX_ATTEMPTS, MoveRecord, MoveSchedule, Position},
    ownership::{Loss, Ownership, PendingUrl},
    recall::Retention,
    refusals::MoveBlocker,
    replica::{MAX_SILENCE_TIMEOUT_MS, Replication},
    revisions::{Build, Deployment, MoveGoal, Revision, Revisions},
    role::InstanceRole,
    takeover::{ActivityQuery, Recovery},
    trial::{ATTRIBUTION_PERIOD_MS, Activation, Trial, TrialSubject},
};
pub use self::{ownership::OwnershipStep, replica::ReplicaStep, takeover::HolderFault};
use crate::{Since2, Since3, Since4, Stored, TokenHash, state::Cluster};

#[derive(Serialize, Deserialize)]
pub(crate) struct ServiceRecord {
    #[serde(with = "As::<Stored>")]
    pub spec: ServiceSpec,
    #[serde(with = "As::<Stored>")]
    pub route: Route,
    /// The version that last changed `spec` or `route`.
    pub version: MapVersion,
    /// The version that last changed what the service's instances see, the roster aside.
    pub view_version: MapVersion,
    /// The epoch of the current or last holder.
    pub holder_epoch: Epoch,
    /// The last holder epoch that every live gateway is known to have applied.
    pub propagated_epoch: Epoch,
    /// The highest epoch and generation that may have been issued.
    pub last_epoch: Epoch,
    pub last_generation: Generation,
    /// Every process that may exist. [`Self::get_role`] tells what each is for.
    pub instances: Vec<InstanceRecord>,
    /// The unfinished moves. At most one is starting or granted.
    pub moves: Vec<MoveRecord>,
    /// The source of the last completed move.
    #[serde(with = "As::<Option<Stored>>")]
    pub previous_holder: Option<Instance>,
    /// Bytes that the last move transferred.
    pub state_bytes: u64,
    /// The version since which no agent vouches for the holder.
    pub suspected_version: Option<MapVersion>,
    pub recovery: Recovery,
    /// The expiry time of each token.
    pub join_tokens: BTreeMap<TokenHash, u64>,
    /// The record of a deleted service stays until its instances have exited.
    pub is_deleted: bool,
    #[serde(with = "As::<Since2>")]
    pub ownership: Ownership,
    #[serde(with = "As::<Since2>")]
    pub revisions: Revisions,
    #[serde(with = "As::<Since2>")]
    pub trial: Option<Box<Trial>>,
    #[serde(with = "As::<Since2>")]
    pub activation: Option<Activation>,
    /// The value of `version` before the moves and takeovers since the last change of `spec`.
    #[serde(with = "As::<Since2>")]
    pub definition_version: Option<MapVersion>,
    /// Names of gateways. `GatewayPool::resolve_set` substitutes for those that are unavailable.
    #[serde(with = "As::<Since2>")]
    pub preferred_gateways: Vec<String>,
    #[serde(with = "As::<Since3>")]
    pub replication: Box<Replication>,
    #[serde(with = "As::<Since4>")]
    pub redirects: redirects::Redirects,
    /// Since when the policy has been due to replace the holder's current address.
    #[serde(with = "As::<Since4>")]
    pub policy_due_at_ms: Option<u64>,
    /// The evacuations that wait for the release of the replica.
    #[serde(with = "As::<Since4>")]
    pub evacuations: Vec<PendingEvacuation>,
    /// A list of outbound destinations has applied to it, so gateways may still carry connections.
    #[serde(with = "As::<crate::Since5>")]
    pub has_had_outbound_list: bool,
    #[serde(with = "As::<crate::Since6>")]
    pub files: files::Files,
}

impl ServiceRecord {
    pub fn new(service_id: ServiceId, spec: ServiceSpec, version: MapVersion) -> Self {
        let generation = Generation(1);
        Self {
            spec,
            route: Route { service_id, version, generation, holder: None, pending: None },
            version,
            view_version: version,
            holder_epoch: Epoch(0),
            propagated_epoch: Epoch(0),
            last_epoch: Epoch(0),
            last_generation: generation,
            instances: Vec::new(),
            moves: Vec::new(),
            previous_holder: None,
            preferred_gateways: Vec::new(),
            state_bytes: 0,
            suspected_version: None,
            recovery: Recovery::default(),
            join_tokens: BTreeMap::new(),
            is_deleted: false,
            ownership: Ownership::default(),
            revisions: Revisions::default(),
            trial: None,
            activation: None,
            definition_version: None,
            replication: Box::default(),
            redirects: Default::default(),
            policy_due_at_ms: None,
            evacuations: Vec::new(),
            has_had_outbound_list: false,
            files: Default::default(),
        }
    }

    pub fn id(&self) -> ServiceId {
        self.route.service_id
    }

    /// Returns whether agents start the instances. Otherwise they join with a token.
    pub fn has_agent(&self) -> bool {
        !self.spec.command.is_empty()
    }

    pub fn get_instance(&self, instance_id: InstanceId) -> Option<&InstanceRecord> {
        self.instances.iter().find(|instance| instance.id() == instance_id)
    }

    pub fn get_instance_mut(&mut self, instance_id: InstanceId) -> Option<&mut InstanceRecord> {
        self.instances.iter_mut().find(|instance| instance.id() == instance_id)
    }

    pub fn is_holder(&self, instance_id: InstanceId) -> bool {
        self.route.holder.is_some_and(|holder| holder.instance_id == instance_id)
    }

    pub fn has_holder_epoch(&self, epoch: Epoch) -> bool {
        self.route.holder.is_some_and(|holder| holder.epoch == epoch)
    }

    /// Returns whether no holder is known to serve every gateway.
    pub fn is_unavailable(&self) -> bool {
        let Recovery { query, holder_fault, .. } = &self.recovery;
        self.route.holder.is_none()
            || query.is_some()
            || holder_fault.is_some()
            || self.is_recall_pending()
            || self.replication.deposed_id.is_some()
    }

    /// Returns `None` also for a holder that has exited but is not yet fenced.
    pub fn get_holder(&self) -> Option<&InstanceRecord> {
        self.get_instance(self.route.holder?.instance_id)
    }

    /// Returns the move that is starting or granted.
    pub fn get_active_move(&self) -> Option<&MoveRecord> {
        self.moves.iter().find(|record| record.is_active())
    }

    /// Returns the next queued move, if only its time and the budgets can delay it. A departure
    /// comes first, and a single move precedes those of operations, which may be paced.
    pub fn get_admissible_move(&self) -> Option<&MoveRecord> {
        let earliest = self.iter_moves(MovePhase::Queued).min_by_key(|record| {
            (record.departure.is_none(), record.status.operation_id.is_some(), record.queue_key())
        });
        earliest.filter(|_| self.is_idle())
    }

    /// Iterates over the next queued move, and over those that may overtake it while it is blocked.
    /// They keep the running revision, so their order does not matter.
    pub fn iter_admissible_moves(&self) -> impl Iterator<Item = &MoveRecord> {
        self.get_admissible_move().into_iter().flat_map(|next| {
            let can_overtake =
                |it: &&MoveRecord| it.goal == MoveGoal::KeepRunning && it.id() != next.id();
            [next].into_iter().chain(self.iter_moves(MovePhase::Queued).filter(can_overtake))
        })
    }

    /// Returns the move `move_id`, if only its time and the budgets can delay it.
    pub fn find_admissible_move(&self, move_id: MoveId, cluster: &Cluster) -> Option<&MoveRecord> {
        let max_count = if cluster.is_version_4() { usize::MAX } else { 1 };
        self.iter_admissible_moves().take(max_count).find(|record| record.id() == move_id)
    }

    /// Returns whether the service has a holder that could start a move.
    pub fn is_idle(&self) -> bool {
        self.route.holder.is_some()
            && self.recovery.query.is_none()
            && self.replication.deposed_id.is_none()
            && self.replication.get_query().is_none()
            && self.get_active_move().is_none()
    }

    pub fn iter_moves(&self, phase: MovePhase) -> impl Iterator<Item = &MoveRecord> {
        self.moves.iter().filter(move |record| record.status.phase == phase)
    }

    /// Returns whether the old generation is fenced and the new one has no instance yet.
    pub fn needs_first_instance(&self) -> bool {
        !self.is_deleted
            && self.route.holder.is_none()
            && self.recovery.fence_version.is_none()
            && self.get_successor().is_none()
    }

    /// Takes the transitions that follow from the record alone. It runs after every change.
    pub fn reconcile(&mut self, cluster: &mut Cluster) {
        self.advance_takeover(cluster);
        self.advance_spare_target(cluster);
        self.advance_replication(cluster);
        self.track_files(cluster);
        self.advance_evacuations(cluster);
        self.finish_settled_moves(cluster);
        self.advance_ownership(cluster);
        self.record_planned_deployment(cluster);
        self.stop_outdated_launch(cluster);
        self.prune_revisions(cluster);
        self.prune_redirects();
        let is_suspected =
            self.get_holder().is_some_and(|holder| self.is_unsupervised(holder, cluster))
                || self.recovery.holder_fault.is_some()
                || self.is_recall_pending()
                || self.replication.is_query_deferred()
                || (self.recovery.query.is_some() && !cluster.is_version_1());
        self.suspected_version =
            is_suspected.then_some(self.suspected_version.unwrap_or(cluster.version));
    }

    /// Returns whether no agent would report the exit of `instance`.
    pub fn is_unsupervised(&self, instance: &InstanceRecord, cluster: &Cluster) -> bool {
        !self.has_agent() || cluster.hosts.get(&instance.host).is_none_or(|host| host.is_silent)
    }
}
