//! Runs a move beside replication, so that the service has a replica at every step.
//!
//! The source takes checkpoints until the pause. It reveals its release only once its replica can no
//! longer activate. The target stages only once its own replica has the checkpoint of the move.

use std::{
    mem,
    time::{Duration, Instant},
};

use splice_api::{Directive, InstanceReport, InstanceView};
use splice_proto::{
    holder::MoveFailure,
    id::Epoch,
    route::{Grant, Placement},
};

use super::{Driver, Instance, Socket};
use crate::{
    Service,
    transfer::{Channel, Result, TransferError, replicator::start_probes},
};

#[derive(Default)]
pub(super) struct MoveProtection {
    /// The replica of the granted target, from control's view.
    pub(super) next_replica: Option<Placement>,
    /// These steps of a move call the service, so they wait for the end of a checkpoint.
    pub(super) deferred_grant: Option<Grant>,
    pub(super) is_abort_deferred: bool,
    pub(super) is_copy_deferred: bool,
    /// Set from the release until the gate opens.
    gated_release: Option<Release>,
    is_relay_started: bool,
    pub(super) is_holder_departing: bool,
    can_report: bool,
    reported_support: Option<bool>,
}

pub(super) struct Release {
    pub(super) epoch: Epoch,
    pub(super) pause_time: Instant,
    pub(super) state_bytes: u64,
}

impl<S: Service, K: Socket> Instance<S, K> {
    pub(super) fn handle_protection_view(&mut self, view: &InstanceView, driver: &mut impl Driver) {
        let protection = &mut self.move_protection;
        (protection.next_replica, protection.can_report) =
            (view.next_replica, view.accepts_move_protection);
        protection.is_holder_departing = view.is_holder_departing;
        protection.reported_support.take_if(|_| view.should_report_replica_support);
        self.report_move_protection(driver);
        if view.directive == Directive::Retire && self.move_protection.gated_release.is_some() {
            self.open_gate(driver);
        }
    }

    pub(super) fn report_move_protection(&mut self, driver: &mut impl Driver) {
        let can_checkpoint = self.can_checkpoint_in_move();
        let MoveProtection { can_report, reported_support, .. } = &mut self.move_protection;
        if *can_report && reported_support.replace(can_checkpoint) != Some(can_checkpoint) {
            driver.queue_report(InstanceReport::MoveProtection { can_checkpoint });
        }
    }

    /// Returns whether the replica, if there is one, can stay during the handover to `target`.
    pub(super) fn can_keep_replica(&self, target: &Placement) -> bool {
        let is_readdress = target.instance_id == self.context.holder.placement().instance_id;
        !self.has_replica()
            || self.replication.is_in_sync && (is_readdress || self.can_checkpoint_in_move())
    }

    /// Returns whether the granted move may be aborted for the sake of the replicas.
    pub(super) fn is_move_optional(&self) -> bool {
        let MoveProtection { next_replica, is_holder_departing, .. } = &self.move_protection;
        next_replica.is_some() && !is_holder_departing && !self.context.is_move_forced()
    }

    /// Refuses the move to `epoch` if the service would take the end of a checkpoint for its abort. A
    /// move that is not optional drops the replica instead.
    pub(super) fn check_move_hooks(&mut self, epoch: Epoch, driver: &mut impl Driver) {
        let hooks = &self.context.hooks;
        if self.source.is_some()
            && self.replication.replicator.is_some()
            && hooks.is_aborted_by_checkpoints
            && !hooks.has_default_handle_prepare
            && !self.context.options.checkpoints_during_moves
        {
            if !self.is_move_optional() {
                self.fail_replication(TransferError::MoveHooks, driver);
            } else {
                let failure = MoveFailure::Refused(TransferError::MoveHooks.to_string());
                self.context.holder.abort_move(epoch, failure);
            }
        }
    }

    /// Ends the move for good, because its next attempt would stall the clients again.
    pub(super) fn refuse_move_with_slow_hook(&mut self, driver: &mut impl Driver<Socket = K>) {
        let deferred_epoch = self.move_protection.deferred_grant.take().map(|it| it.target.epoch);
        if let Some(epoch) = self.source.as_ref().map(|source| source.epoch).or(deferred_epoch) {
            let failure = MoveFailure::Refused(TransferError::SlowMoveHook.to_string());
            self.context.holder.abort_move(epoch, failure);
            self.apply_actions(driver);
        }
    }

    /// Returns whether the source must neither copy ahead nor start its pause.
    pub(super) fn must_defer_copy(&self) -> bool {
        self.is_checkpoint_pending()
            || self.is_blocked() && !self.context.holder.is_paused_for_move()
    }

    pub(super) fn dispatch_deferred_abort(&mut self) {
        if !self.is_checkpoint_pending() && mem::take(&mut self.move_protection.is_abort_deferred) {
            // The hooks of the move may have changed the state.
            self.context.request_checkpoint();
            self.context.dispatch_resumption(&mut self.service);
        }
    }

    pub(super) fn run_deferred_steps(&mut self, driver: &mut impl Driver<Socket = K>) {
        self.dispatch_deferred_abort();
        if let Some(grant) = self.move_protection.deferred_grant.take()
            && self.context.holder.handover_step(grant.target.epoch).is_some()
        {
            self.start_source(&grant, driver);
            self.move_protection.is_copy_deferred = true;
            self.apply_actions(driver);
        }
    }

    /// Handles the holder's release, whose messages to the gateways wait behind the gate.
    pub(super) fn start_release(
        &mut self,
        epoch: Epoch,
        pause_duration: Duration,
        driver: &mut impl Driver,
    ) {
        let pause_time = self.context.now - pause_duration;
        let state_bytes = self.channel.as_ref().map_or(0, |channel| channel.written_bytes);
        let release = Release { epoch, pause_time, state_bytes };
        if self.source.is_some() && self.is_gated() {
            self.move_protection.gated_release = Some(release);
            if let Some(replicator) = &mut self.replication.replicator {
                replicator.send_release(epoch, &mut self.context);
            }
            return;
        }
        self.handle_released(release, driver);
        if let Some(replicator) = &self.replication.replicator
            && let Err(error) = replicator.handle_readdress(&mut self.context, driver)
        {
            self.fail_replication(error, driver);
        }
    }

    /// Reveals the release that has waited for the gate, and returns whether there was one.
    pub(super) fn finish_release(&mut self, driver: &mut impl Driver) -> bool {
        let Some(release) = self.move_protection.gated_release.take() else {
            return false;
        };
        self.handle_released(release, driver);
        true
    }

    /// Exchanges a target's records with its replica. If that fails early, the source aborts the move.
    pub(super) fn advance_relay(&mut self, driver: &mut impl Driver<Socket = K>) {
        let Err(error) = self.exchange_relayed_records(driver) else { return };
        tracing::warn!(%error, "cannot relay the checkpoint to the replica");
        self.replica_channel = None;
        if self.target.as_ref().and_then(|it| it.relay.as_ref()).is_some_and(|it| !it.is_complete) {
            self.channel = None;
        }
    }

    fn exchange_relayed_records(&mut self, driver: &mut impl Driver<Socket = K>) -> Result {
        let Self { target: Some(target), context, read_buffer, .. } = self else { return Ok(()) };
        let Some(relay) = &mut target.relay else { return Ok(()) };
        if !mem::replace(&mut self.move_protection.is_relay_started, true) {
            self.replica_channel = Some(Channel::new(driver.connect_replica(&relay.replica)?));
            start_probes(&relay.replica, context, driver)?;
        }
        let Some(channel) = &mut self.replica_channel else { return Ok(()) };
        let result = (channel.read_records(read_buffer, |record| relay.handle_answer(record)))
            .and_then(|()| channel.write_records(&mut context.replica_writer));
        self.channel.take_if(|channel| target.write_answers(channel, context).is_err());
        result
    }

    fn can_checkpoint_in_move(&self) -> bool {
        self.context.options.checkpoints_during_moves
            || self.context.hooks.has_default_handle_replication
    }
}
