//! The query that decides between a holder and its replica when one does not hear the other.

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::ReplicaState;
use splice_proto::{
    id::{Epoch, InstanceId, MapVersion},
    route::Placement,
};

use crate::{Since4, Since5, service::ServiceRecord, state::Cluster};

/// A replica that does not hear its holder repeats its request within this time.
const PROMOTION_REQUEST_VALIDITY_MS: u64 = 2_500;
/// The silence after which an instance may replace its peer without further evidence.
pub(crate) const MAX_SILENCE_TIMEOUT_MS: u64 = 1_200;

/// An open question to the holder and its replica, because one does not hear the other, or the replica
/// is being released. An answer proves that control reaches the instance in both directions.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReplicaQuery {
    pub version: MapVersion,
    pub asked_at_ms: u64,
    /// The reason of the holder's request to drop the replica.
    drop_reason: Option<String>,
    pub(super) is_promotion_requested: bool,
    pub has_replica_answered: bool,
    /// The instance that has acknowledged it.
    acknowledging_id: Option<InstanceId>,
    /// The replica is dropped even if both instances are healthy.
    pub is_release_requested: bool,
    /// The holder's process runs, so the replica wins only if no gateway hears the holder.
    #[serde(with = "As::<Since4>")]
    pub is_deferred: bool,
    /// Since then the replica is restored, but no gateway has reached it. It too wins only if no
    /// gateway hears the holder.
    #[serde(with = "As::<Since5>")]
    pub replica_isolated_at_ms: Option<u64>,
    /// Replaces [`MAX_SILENCE_TIMEOUT_MS`] once control does not hear a suspect's host either.
    #[serde(with = "As::<Since5>")]
    pub confirmed_timeout_ms: Option<u64>,
    /// The time from the query until its first acknowledgement, which is one round trip through control.
    #[serde(with = "As::<Since5>")]
    pub round_trip_ms: Option<u64>,
}

impl ReplicaQuery {
    fn new(cluster: &Cluster) -> Self {
        Self {
            version: cluster.version,
            asked_at_ms: cluster.time_ms,
            drop_reason: None,
            is_promotion_requested: false,
            has_replica_answered: false,
            acknowledging_id: None,
            is_release_requested: false,
            is_deferred: false,
            replica_isolated_at_ms: None,
            confirmed_timeout_ms: None,
            round_trip_ms: None,
        }
    }

    /// Returns whether neither instance has reported the other as lost.
    pub(in crate::service) fn is_for_release(&self) -> bool {
        self.drop_reason.is_none() && !self.is_promotion_requested
    }
}

impl ServiceRecord {
    /// Returns the query that `instance_id` must answer. A replica stops storing checkpoints to
    /// answer, so it is not asked about its release.
    pub fn get_replica_query(&self, instance_id: InstanceId) -> Option<MapVersion> {
        let query = self.replication.get_query()?;
        (self.is_holder(instance_id) || self.is_replica(instance_id) && !query.is_for_release())
            .then_some(query.version)
    }

    /// Returns how long an instance's peer must be silent before it answers the open query. A release
    /// needs no silence, and neither does the drop of a replica that stores no more checkpoints.
    pub fn get_silence_timeout_ms(&self, cluster: &Cluster) -> Option<u64> {
        let query = self.replication.get_query().filter(|_| cluster.is_version_5())?;
        (!query.is_release_requested && !query.has_replica_answered)
            .then(|| query.confirmed_timeout_ms.unwrap_or(MAX_SILENCE_TIMEOUT_MS))
    }

    /// Returns the holder and the replica, each if the other has reported it as lost and it has not
    /// responded to the query.
    pub fn list_suspects(&self, cluster: &Cluster) -> [Option<InstanceId>; 2] {
        let query = self.replication.get_query().filter(|_| cluster.is_version_5());
        let Some(query) = query else { return [None; 2] };
        let holder =
            self.route.holder.filter(|_| query.is_promotion_requested && !query.is_deferred);
        let replica = (self.replication.get_ready_placement())
            .filter(|_| query.drop_reason.is_some() && !query.has_replica_answered);
        [holder, replica]
            .map(|it| Some(it?.instance_id).filter(|&id| query.acknowledging_id != Some(id)))
    }

    /// Shortens the silence that the query of `version` needs, unless every suspect has responded.
    pub(super) fn confirm_silence(
        &mut self,
        version: MapVersion,
        timeout_ms: u64,
        cluster: &Cluster,
    ) -> Option<()> {
        self.list_suspects(cluster).into_iter().flatten().next()?;
        let query = self.replication.replica.as_mut()?.query.as_mut();
        query.filter(|query| query.version == version)?.confirmed_timeout_ms = Some(timeout_ms);
        Some(())
    }

    /// Returns the replica that the gateways dial, because it may replace the holder.
    pub fn get_queried_replica(&self) -> Option<Placement> {
        self.replication.get_query().filter(|query| !query.is_for_release())?;
        self.replication.get_ready_placement()
    }

    /// Returns whether every gateway dials the queried replica. Those of release 0.4.0 do not, and
    /// they are the ones without an outbound listener.
    pub fn is_replica_probed(&self, cluster: &Cluster) -> bool {
        let gateways = cluster.get_group(self.spec.group_name()).iter_registered();
        let mut profiles = gateways.filter_map(|it| it.steering.profile.as_ref()).peekable();
        cluster.is_version_5()
            && self.get_queried_replica().is_some()
            && profiles.peek().is_some()
            && profiles.all(|profile| profile.outbound.is_some())
    }

    /// Handles the holder's request to drop the replica of `epoch`.
    pub(in crate::service) fn request_drop(
        &mut self,
        epoch: Epoch,
        reason: String,
        cluster: &Cluster,
    ) {
        if let Some(query) = self.open_replica_query(epoch, cluster) {
            query.drop_reason.get_or_insert(reason);
        } else if self.replication.find_replica(epoch).is_some() {
            self.fail_replica(reason, cluster);
        }
    }

    pub(in crate::service) fn request_promotion(&mut self, epoch: Epoch, cluster: &Cluster) {
        if let Some(query) = self.open_replica_query(epoch, cluster) {
            query.is_promotion_requested = true;
        }
        if let Some(replica) = self.replication.find_replica(epoch) {
            replica.promotion_requested_at_ms = cluster.is_version_4().then_some(cluster.time_ms);
        }
    }

    /// Returns `None` unless the replica of `epoch` is in sync.
    fn open_replica_query(&mut self, epoch: Epoch, cluster: &Cluster) -> Option<&mut ReplicaQuery> {
        let replica = self.replication.find_replica(epoch)?;
        (replica.state == ReplicaState::InSync).then(|| {
            // An answer from before the report of a loss proves nothing.
            let is_release_requested = replica.query.take_if(|it| it.is_for_release()).is_some();
            let create_query =
                || ReplicaQuery { is_release_requested, ..ReplicaQuery::new(cluster) };
            replica.query.get_or_insert_with(create_query)
        })
    }

    /// Drops the replica for a move or an evacuation. One that is in sync stays until the holder has
    /// answered a query, because the holder may have died unnoticed.
    pub fn release_replica(&mut self, cluster: &Cluster) {
        match self.replication.replica.as_mut().filter(|it| it.state == ReplicaState::InSync) {
            Some(replica) => {
                let query = replica.query.get_or_insert_with(|| ReplicaQuery::new(cluster));
                query.is_release_requested = true;
            }
            None => self.drop_replica(),
        }
    }

    /// Closes the query of `version` once both instances have acknowledged it, and keeps both. A
    /// release needs only the holder.
    pub(in crate::service) fn handle_query_acknowledgement(
        &mut self,
        instance_id: InstanceId,
        version: MapVersion,
        cluster: &Cluster,
    ) -> Option<()> {
        let (is_holder, is_replica) = (self.is_holder(instance_id), self.is_replica(instance_id));
        let replica = self.replication.replica.as_mut().filter(|_| is_holder || is_replica)?;
        let query = replica.query.as_mut().filter(|query| query.version == version)?;
        if cluster.is_version_5() {
            query.round_trip_ms.get_or_insert(cluster.time_ms.saturating_sub(query.asked_at_ms));
        }
        if query.is_release_requested {
            is_holder.then(|| self.drop_replica())?;
        } else if *query.acknowledging_id.get_or_insert(instance_id) != instance_id
            // A restored replica stores no more checkpoints, so the holder's answer must drop it.
            && query.replica_isolated_at_ms.is_none()
        {
            replica.query = None;
        }
        Some(())
    }

    /// Leaves the query of `version` to the scheduler. An isolated holder still wins against a
    /// replica that does not ask for its promotion, because that one is probably dead.
    pub(in crate::service) fn defer_replica_query(
        &mut self,
        instance_id: InstanceId,
        version: MapVersion,
        is_isolated: bool,
        cluster: &Cluster,
    ) -> Option<()> {
        let is_replica = self.is_replica(instance_id) && cluster.is_version_5();
        let is_holder = self.is_holder(instance_id);
        let replica = self.replication.replica.as_mut().filter(|_| is_holder || is_replica)?;
        let query = replica.query.as_mut().filter(|query| query.version == version)?;
        if is_replica {
            // A repeated report must not undo the answer that followed it. One without
            // `is_isolated` is from the replica's control thread, and says only that it runs.
            if is_isolated && !query.has_replica_answered && !query.is_for_release() {
                (query.has_replica_answered, query.replica_isolated_at_ms) =
                    (true, Some(cluster.time_ms));
            }
            return Some(());
        }
        let is_contested = !query.is_for_release()
            && (replica.promotion_requested_at_ms)
                .is_some_and(|at_ms| cluster.time_ms < at_ms + PROMOTION_REQUEST_VALIDITY_MS);
        if is_isolated && !is_contested {
            return self.handle_replica_answer(instance_id, version, cluster);
        }
        query.is_deferred = !query.is_for_release();
        Some(())
    }

    pub(in crate::service) fn handle_replica_answer(
        &mut self,
        instance_id: InstanceId,
        version: MapVersion,
        cluster: &Cluster,
    ) -> Option<()> {
        let (is_holder, is_replica) = (self.is_holder(instance_id), self.is_replica(instance_id));
        let query = self.replication.replica.as_mut()?.query.as_mut();
        let query = query.filter(|query| query.version == version)?;
        // Otherwise the query would expire, and depose a holder that is only slow.
        query.has_replica_answered |= is_replica && !query.is_for_release();
        query.replica_isolated_at_ms.take_if(|_| is_replica);
        if is_holder && query.is_for_release() {
            self.drop_replica();
        } else if is_holder {
            let reason = query.drop_reason.take();
            let reason = reason.unwrap_or_else(|| "it did not hear the running holder".to_owned());
            self.fail_replica(reason, cluster);
        }
        Some(())
    }
}
