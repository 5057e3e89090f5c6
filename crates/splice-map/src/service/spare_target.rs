//! Applies `RecoveryStep::LaunchSpareTarget`, for a terminating holder whose target may be hung.
//!
//! The *spare target* is a second instance that belongs to no attempt. If it is ready first, or the
//! target fails, it becomes the target of the next attempt. Otherwise it stops without a grant.

use splice_api::{AddressPolicy, Directive};
use splice_proto::id::{Epoch, InstanceId};

use super::{InstanceRecord, Location, MoveRecord, ServiceRecord};
use crate::state::Cluster;

impl ServiceRecord {
    pub fn is_spare_target(&self, instance_id: InstanceId) -> bool {
        self.recovery.spare_target_id == Some(instance_id)
    }

    pub fn get_spare_target(&self) -> Option<&InstanceRecord> {
        self.get_instance(self.recovery.spare_target_id?)
            .filter(|it| it.directive == Directive::Run)
    }

    /// Returns the starting target of a terminating holder, if it can still get a spare.
    pub fn get_unhedged_target(&self) -> Option<&InstanceRecord> {
        self.get_hedgeable_move().filter(|_| self.recovery.spare_target_id.is_none())?;
        self.get_successor()
    }

    /// Returns the move that a spare target would serve, while no target is ready.
    fn get_hedgeable_move(&self) -> Option<&MoveRecord> {
        self.get_terminating_move().filter(|record| {
            self.has_agent()
                && record.has_attempts_left()
                && self.route.pending.is_none()
                && self.recovery.query.is_none()
                && self.get_successor().is_none_or(|target| target.pid.is_none())
        })
    }

    pub fn launch_spare_target(
        &mut self,
        target_epoch: Epoch,
        host: &str,
        cluster: &mut Cluster,
    ) -> Option<()> {
        self.get_unhedged_target().filter(|it| it.first_placement.epoch == target_epoch)?;
        let build = self.plan_target_build(self.get_hedgeable_move()?);
        let placement = self.add_instance(Location::Host(host), AddressPolicy::Random, cluster)?;
        self.get_instance_mut(placement.instance_id)?.build = build;
        self.recovery.spare_target_id = Some(placement.instance_id);
        Some(())
    }

    /// Abandons the target, if there is one, and starts an attempt with the spare target.
    pub(super) fn switch_to_spare_target(&mut self, cluster: &mut Cluster) -> Option<()> {
        let (move_id, source) = (self.get_hedgeable_move()?.id(), self.route.holder?);
        let spare = self.get_spare_target()?;
        cluster.hosts.get(&spare.host).filter(|host| !host.is_cordoned)?;
        let placement = spare.first_placement;
        if let Some(target) = self.get_successor() {
            let reason = format!(
                "the instance on host {} was not ready before a later one on host {}",
                target.host, spare.host
            );
            self.abandon_target(target.first_placement.epoch, reason, cluster);
        }
        self.get_move(move_id).filter(|_| self.get_active_move().is_none())?;
        // Its epoch precedes that of the spare target, so it could never be promoted.
        self.drop_next_replica();
        self.recovery.spare_target_id = None;
        self.start_attempt(move_id, source, placement, cluster).map(drop)
    }

    pub(super) fn advance_spare_target(&mut self, cluster: &mut Cluster) {
        if self.recovery.spare_target_id.is_some() && self.get_successor().is_none() {
            self.switch_to_spare_target(cluster);
        }
        let Some(spare_id) = self.recovery.spare_target_id else { return };
        let is_attempt_starting = self.get_hedgeable_move().and(self.get_successor()).is_some();
        if !is_attempt_starting || self.get_spare_target().is_some_and(|it| it.pid.is_some()) {
            self.deactivate_instance(spare_id, Directive::Stop);
            self.recovery.spare_target_id = None;
        }
    }
}
