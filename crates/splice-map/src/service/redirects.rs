//! Redirects that outlast their moves, because a gateway with clients has not followed them.

use serde::{Deserialize, Serialize};
use splice_api::{Directive, MoveOutcome, MovePhase, OperationKind};
use splice_proto::id::{Epoch, InstanceId, MapVersion};

use super::{InstanceRecord, MoveRecord, ServiceRecord};
use crate::state::Cluster;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Redirects {
    /// No placement below this epoch may extend its redirect.
    pub min_epoch: Epoch,
    /// Set while a redirect is extended. A gateway that has applied this version does not need it.
    pub route_version: Option<MapVersion>,
}

impl Cluster {
    /// Returns whether `name` is evacuated and shares its pool. Its agent may stop next, which would
    /// leave an address on its interface that another host can get.
    pub fn is_leaving_shared_pool(&self, name: &str) -> bool {
        self.hosts.get(name).is_some_and(|host| host.is_cordoned)
            && self.has_shared_pool(name)
            && self
                .operations
                .values()
                .any(|it| it.kind == OperationKind::Evacuation && it.host.as_deref() == Some(name))
    }

    pub fn has_shared_pool(&self, name: &str) -> bool {
        self.hosts.get(name).is_some_and(|host| {
            let pool = &host.registration.pool;
            self.hosts.values().filter(|it| it.registration.pool == *pool).count() > 1
        })
    }
}

impl ServiceRecord {
    /// Iterates over the instances that may listen on a released placement.
    pub fn iter_redirecting_instances(&self) -> impl Iterator<Item = &InstanceRecord> {
        self.instances.iter().filter(|instance| match instance.directive {
            Directive::Run => instance.addresses.len() > 1,
            directive => directive == Directive::Retire,
        })
    }

    /// Returns whether `instance` is the source of a move that has finished before its exit.
    pub fn is_past_source(&self, instance: &InstanceRecord) -> bool {
        let mut attempts = self.moves.iter().filter_map(|record| record.attempt.as_ref());
        instance.directive == Directive::Retire
            && attempts.all(|attempt| attempt.source.instance_id != instance.id())
    }

    /// Ends the extended redirects of the placements below `epoch`.
    pub fn end_redirects(&mut self, epoch: Epoch, cluster: &Cluster) {
        self.redirects.min_epoch = self.redirects.min_epoch.max(epoch);
        if epoch == self.holder_epoch {
            self.redirects.route_version = None;
            self.instances.iter_mut().for_each(|instance| instance.is_redirect_extended = false);
        }
        self.view_version = cluster.version;
    }

    /// Finishes the move from the placement of `epoch`, so that a dead gateway delays no operation.
    pub(super) fn handle_extended_redirect(
        &mut self,
        instance_id: InstanceId,
        epoch: Epoch,
        cluster: &mut Cluster,
    ) {
        if epoch < self.redirects.min_epoch {
            return;
        }
        // The evacuation then finishes only when the agent has removed the address.
        if self.get_instance(instance_id).is_some_and(|it| cluster.is_leaving_shared_pool(&it.host))
            && epoch < self.holder_epoch
        {
            return self.end_redirects(self.holder_epoch, cluster);
        }
        self.redirects.route_version = Some(self.route.version);
        if let Some(instance) = self.get_instance_mut(instance_id) {
            instance.is_redirect_extended = instance.directive == Directive::Retire;
        }
        let is_from_placement = |record: &&MoveRecord| {
            record
                .attempt
                .as_ref()
                .is_some_and(|it| (it.source.instance_id, it.source.epoch) == (instance_id, epoch))
        };
        let move_id =
            self.iter_moves(MovePhase::Retiring).find(is_from_placement).map(MoveRecord::id);
        if let Some(move_id) = move_id {
            self.finish_move(move_id, MoveOutcome::Completed, None, cluster);
        }
    }

    /// Ends the redirects if a source on the host of the stopped instance `instance_id` may have a
    /// lock or a port that this instance needed.
    pub(super) fn end_conflicting_redirects(&mut self, instance_id: InstanceId, cluster: &Cluster) {
        let stopped = self.get_instance(instance_id).filter(|it| it.directive == Directive::Run);
        let has_conflict = stopped.is_some_and(|stopped| {
            self.instances.iter().any(|it| it.is_redirect_extended && it.host == stopped.host)
        });
        if has_conflict {
            self.end_redirects(self.holder_epoch, cluster);
        }
    }

    pub(super) fn prune_redirects(&mut self) {
        if self.iter_redirecting_instances().next().is_none() {
            self.redirects.route_version = None;
        }
    }
}
