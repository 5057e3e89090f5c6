//! Starts the service, follows control's view of the instance, handles SIGTERM, and stops.

use std::time::{Duration, Instant};

use splice_api::{Directive, InstanceReport, InstanceView, RecordedProgram};
use splice_proto::{
    frame::AbortReason,
    holder::Termination,
    id::{Epoch, MapVersion},
    route::Route,
};

use super::{Driver, Instance, Links, Socket};
use crate::{Error, Result, Service, StopReason, transfer::target::Target};

/// A terminating holder repeats its request this often, because control may have given a move up.
const MOVE_REQUEST_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Lifecycle {
    exit_reason: Option<StopReason>,
    /// Set by SIGTERM. The instance stops then, moved or not.
    pub(super) termination_deadline: Option<Instant>,
    next_move_request: Option<Instant>,
    can_report_deadline: bool,
    /// That of the last view.
    recorded_program: Option<RecordedProgram>,
    /// The target's epoch in the last aborted move, and its report.
    pub(super) last_abort: Option<(Epoch, InstanceReport)>,
    roster_version: MapVersion,
    refusals_version: MapVersion,
    answered_query: Option<MapVersion>,
    /// `None` until control has told the instance to stop.
    is_service_deleted: Option<bool>,
}

impl Lifecycle {
    pub(super) fn new(roster_version: MapVersion) -> Self {
        Self { roster_version, ..Self::default() }
    }
}

impl<S: Service, K: Socket> Instance<S, K> {
    /// Calls `handle_start`, and reports that the process `pid` is ready.
    pub fn start_service(&mut self, pid: u32, driver: &mut impl Driver) -> Result {
        self.service.handle_start(&mut self.context)?;
        if let Some(reason) = self.context.options.move_refusal.clone() {
            driver.queue_report(InstanceReport::RefusesMoves { reason });
        }
        driver.queue_report(InstanceReport::Ready { pid });
        Ok(())
    }

    /// Reports what `view` lacks. A restored control cluster has a new roster, and may have lost it.
    fn repeat_lost_reports(
        &mut self,
        view: &InstanceView,
        route: &Route,
        driver: &mut impl Driver,
    ) {
        let Lifecycle { recorded_program, last_abort, roster_version, .. } = &mut self.lifecycle;
        let has_new_roster = view.roster.version > *roster_version;
        if let Some((epoch, report)) = last_abort
            && has_new_roster
            && route.pending.is_some_and(|grant| grant.target.epoch == *epoch)
        {
            driver.queue_report(report.clone());
        }
        // Control of release 0.5.0 does not say what it has recorded.
        let assumed =
            RecordedProgram { moves_as_image: false, has_adapter: false, has_move_refusal: true };
        let recorded =
            view.recorded_program.or(view.accepts_termination_deadline.then_some(assumed));
        let has_changed = std::mem::replace(recorded_program, recorded) != recorded;
        let is_due = has_changed || has_new_roster && view.recorded_program.is_some();
        let Some(recorded) = recorded.filter(|_| is_due) else { return };
        let options = &self.context.options;
        if let Some(adapter) = options.adapter.clone().filter(|_| !recorded.has_adapter) {
            driver.queue_report(InstanceReport::RunsAdapter { adapter });
        }
        if options.moves_as_image && !recorded.moves_as_image {
            driver.queue_report(InstanceReport::MovesAsImage);
        }
        if let Some(reason) = options.move_refusal.clone().filter(|_| !recorded.has_move_refusal) {
            driver.queue_report(InstanceReport::RefusesMoves { reason });
        }
    }

    pub fn handle_view(&mut self, view: &InstanceView, driver: &mut impl Driver<Socket = K>) {
        let Some(route) = view.route.as_ref().filter(|_| view.directive != Directive::Stop) else {
            self.lifecycle.is_service_deleted = Some(view.is_service_deleted);
            self.discard_retained_state(driver);
            return self.request_exit(StopReason::Retired);
        };
        let is_recall_undecided = self.follow_recall(view, route, driver);
        self.finish.handle_view(view);
        self.repeat_lost_reports(view, route, driver);
        self.lifecycle.can_report_deadline = view.accepts_termination_deadline;
        self.context.is_move_urgent = view.is_move_urgent;
        self.context.holder.handle_roster(&view.roster);
        self.context.holder.handle_refusals(&view.refusals);
        self.handle_replica_view(view, driver);
        self.context.holder.set_min_extension_epoch(view.min_redirect_epoch);
        if !is_recall_undecided {
            self.context.holder.handle_route(route);
        }
        self.context.holder.handle_route_propagated(view.propagated_epoch);
        self.apply_actions(driver);
        if view.roster.version > self.lifecycle.roster_version {
            self.lifecycle.roster_version = view.roster.version;
            driver.report_linked_gateways(self.context.holder.linked_gateways().collect());
            driver.queue_report(InstanceReport::RosterApplied { version: view.roster.version });
        }
        if view.refusals.version > self.lifecycle.refusals_version {
            self.lifecycle.refusals_version = view.refusals.version;
            driver.queue_report(InstanceReport::RefusalsApplied { version: view.refusals.version });
        }
        if let Some(query) = view.activity_query
            && self.lifecycle.answered_query.replace(query) != Some(query)
        {
            driver.queue_report(if self.context.is_active() {
                InstanceReport::Active { epoch: self.context.holder.placement().epoch }
            } else {
                InstanceReport::Inactive { query }
            });
        }
    }

    /// Asks for a move, and stops once that is done or has timed out. A second call ends the wait.
    pub fn handle_sigterm(&mut self, termination: Termination, driver: &mut impl Driver) {
        self.context.holder.start_termination(termination);
        let (now, options) = (self.context.now, &self.context.options);
        let can_move = options.move_refusal.is_none()
            && !self.is_replica()
            && self.target.as_ref().is_none_or(Target::is_staged);
        let should_wait = can_move && self.lifecycle.termination_deadline.is_none();
        tracing::info!(should_wait, "received SIGTERM");
        self.lifecycle.termination_deadline =
            Some(if should_wait { now + options.termination_timeout } else { now });
        self.advance_termination(driver);
    }

    /// Returns whether the instance holds a running service. A replica does not count as a copy,
    /// because the holder never learns whether it has restored.
    pub fn has_only_copy(&self) -> bool {
        self.context.is_active() && !self.context.is_finishing()
    }

    /// Returns whether a retirement leaves the service to a replica.
    pub fn depends_on_replica(&self) -> bool {
        self.is_gated() && self.lifecycle.is_service_deleted != Some(true)
    }

    /// Returns why the driver must call [`Self::shut_down`] instead of running another turn.
    pub fn exit_reason(&self) -> Option<StopReason> {
        self.lifecycle.exit_reason
    }

    /// Returns the error with which the instance must stop, if the last turn had one.
    pub fn take_failure(&mut self) -> Option<Error> {
        self.context.failure.take()
    }

    /// Resets the clients, which can then reconnect before the takeover, and stops the service.
    ///
    /// After a deletion, the agent's SIGTERM may overtake the view that gives the reason. Then
    /// `query_deletion` is called to learn whether the service is deleted.
    pub fn shut_down(&mut self, reason: StopReason, query_deletion: impl FnOnce() -> bool) {
        // A replica may continue the streams of a gated holder, and a source those of its target.
        let may_be_recalled =
            reason == StopReason::Terminated && self.retention.is_activation_unconfirmed();
        if self.context.is_active() && !self.is_gated() && !may_be_recalled {
            let known_deletion = (self.context.is_finishing()
                || self.context.holder.refusals().is_service_deleted)
                .then_some(true);
            self.context.abort_all(
                match known_deletion
                    .or(self.lifecycle.is_service_deleted)
                    .unwrap_or_else(query_deletion)
                {
                    true => AbortReason::ServiceDeleted,
                    false => AbortReason::Takeover,
                },
            );
            self.write_links();
        }
        if let Some((replica, channel)) = self.replica.take().zip(self.channel.as_mut()) {
            replica.announce_exit(channel);
        }
        self.stop_service(reason);
        (self.links, self.channel, self.replica_channel) = (Links::new(), None, None);
    }

    pub(super) fn request_exit(&mut self, reason: StopReason) {
        self.lifecycle.exit_reason.get_or_insert(reason);
    }

    /// Makes the last call of the service, unless that has happened, and closes the mailbox.
    pub(super) fn stop_service(&mut self, reason: StopReason) {
        if self.tasks.take().is_some() && !self.context.has_finished_service_stopped() {
            self.service.handle_stop(reason);
        }
    }

    pub(super) fn advance_termination(&mut self, driver: &mut impl Driver) {
        let Some(deadline) = self.lifecycle.termination_deadline else { return };
        let now = self.context.now;
        if deadline <= now {
            self.discard_retained_state(driver);
            let has_moved = self.tasks.is_none() && self.context.holder.is_paused_for_move();
            self.request_exit(if has_moved { StopReason::Moved } else { StopReason::Terminated });
        } else if self.context.is_active()
            && !self.context.is_finishing()
            && self.lifecycle.next_move_request <= Some(now)
        {
            self.lifecycle.next_move_request = Some(now + MOVE_REQUEST_INTERVAL);
            let remaining_ms = (deadline - now).as_millis() as u64;
            driver.queue_report(match self.lifecycle.can_report_deadline {
                true => InstanceReport::TerminationStarted { remaining_ms },
                false => InstanceReport::MoveRequested,
            });
        }
    }
}
