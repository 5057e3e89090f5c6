//! Takes a finishing service to its exit. See `journal/match-lifecycle.md`.

use std::{mem, time::Instant};

use splice_api::{InstanceReport, InstanceView};
use splice_proto::{holder::MoveFailure, id::Epoch};

use super::{Driver, Instance, Socket};
use crate::{Service, StopReason, transfer::TransferError};

/// Who knows that the service has finished.
#[derive(Default)]
pub(super) struct FinishProgress {
    is_recorded_on_host: bool,
    can_report: bool,
    is_reported: bool,
    is_committed: bool,
}

impl FinishProgress {
    pub(super) fn handle_view(&mut self, view: &InstanceView) {
        (self.can_report, self.is_committed) = (view.can_finish, view.is_finished);
    }
}

impl<S: Service, K: Socket> Instance<S, K> {
    /// Returns whether output must wait, so that no client sees the end of a service that a crash
    /// could still restart.
    pub(super) fn is_finish_unrecorded(&self) -> bool {
        self.context.is_finishing() && !self.finish.is_recorded_on_host && self.is_finish_final()
    }

    /// Returns whether no failover can return to a state before the finish.
    fn is_finish_final(&self) -> bool {
        let replicator = self.replication.replicator.as_ref();
        !self.is_gated() && !self.is_replica()
            || self.finish.is_recorded_on_host
            || replicator.is_some_and(|it| it.is_finish_acknowledged())
    }

    pub(super) fn get_finish_deadline(&self) -> Option<Instant> {
        let is_running = self.tasks.is_some() && !self.is_replica();
        let finish = self.context.finish.as_ref().filter(|_| is_running)?;
        Some(if self.is_finish_unrecorded() { self.context.now } else { finish.deadline })
    }

    pub(super) fn advance_finish(&mut self, driver: &mut impl Driver<Socket = K>) {
        if !self.context.is_finishing() {
            return;
        }
        let is_final = self.is_finish_final();
        // Clients cannot read what the gate holds back.
        if (!is_final || self.is_peer_lost() && self.is_blocked())
            && let Some(finish) = &mut self.context.finish
        {
            finish.deadline = self.context.now + self.context.options.finish_timeout;
        }
        // A replica restores before its promotion, and control ignores its reports until then.
        if self.is_replica() {
            return;
        }
        if is_final && !mem::replace(&mut self.finish.is_recorded_on_host, true) {
            driver.record_finish();
        }
        if is_final && self.finish.can_report && !mem::replace(&mut self.finish.is_reported, true) {
            driver.queue_report(InstanceReport::Finished);
        }
        if let Some(source) = &self.source {
            self.refuse_move_after_finish(source.epoch);
            self.apply_actions(driver);
        }
        if self.tasks.is_none()
            || !self.is_checkpoint_pending() && self.context.poll_finish_drained()
        {
            if let Some(replicator) = &mut self.replication.replicator {
                replicator.discard_state(&mut self.service, &mut self.context);
            }
            self.stop_service(StopReason::Retired);
            if self.finish.is_committed && self.is_gated() {
                // An exit now would promote the replica.
                self.request_replica_drop(TransferError::Finished);
            } else if self.finish.is_committed {
                self.request_exit(StopReason::Retired);
            }
        }
    }

    pub(super) fn refuse_move_after_finish(&mut self, epoch: Epoch) {
        let failure = MoveFailure::Refused(TransferError::Finished.to_string());
        self.context.holder.abort_move(epoch, failure);
    }
}
