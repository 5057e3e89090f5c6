//! Follows control's view of the instance, handles SIGTERM, and stops.

use std::time::Instant;

use splice_api::{Directive, InstanceReport, InstanceView};
use splice_proto::{frame::AbortReason, id::MapVersion};

use super::{RunError, control::ControlEvent, event_loop::EventLoop};
use crate::{Service, StopReason, context::ServicePhase};

pub(super) struct Lifecycle {
    /// Set once the event loop should end.
    pub(super) exit_reason: Option<StopReason>,
    /// Set by SIGTERM. The instance stops then, moved or not.
    pub(super) termination_deadline: Option<Instant>,
    has_requested_move: bool,
    roster_version: MapVersion,
    answered_query: Option<MapVersion>,
    has_agent: bool,
    /// `None` until control has told the instance to stop.
    is_service_deleted: Option<bool>,
}

impl Lifecycle {
    pub(super) fn new(roster_version: MapVersion, has_agent: bool) -> Self {
        Self {
            exit_reason: None,
            termination_deadline: None,
            has_requested_move: false,
            roster_version,
            answered_query: None,
            has_agent,
            is_service_deleted: None,
        }
    }
}

impl<S: Service> EventLoop<S> {
    pub(super) fn apply_control_events(&mut self) {
        self.apply_actions();
        while self.lifecycle.exit_reason.is_none()
            && let Some(event) = self.control.poll_event()
        {
            match event {
                ControlEvent::View(view) => self.apply_view(&view),
                ControlEvent::Terminate => self.begin_termination(),
            }
        }
        self.advance_termination();
    }

    pub(super) fn request_exit(&mut self, reason: StopReason) {
        self.lifecycle.exit_reason.get_or_insert(reason);
    }

    /// Makes the last call of the service, unless that has happened, and closes the mailbox.
    pub(super) fn stop_service(&mut self, reason: StopReason) {
        if self.tasks.take().is_some() {
            self.service.handle_stop(reason);
        }
    }

    pub(super) fn shut_down(mut self, outcome: &Result<StopReason, RunError>) {
        if self.context.is_active() {
            // Clients can start to reconnect before the takeover resets them.
            let reason = self.find_abort_reason();
            self.context.abort_all(reason);
            self.links.write_output(&mut self.context.holder);
        }
        self.stop_service(*outcome.as_ref().unwrap_or(&StopReason::Terminated));
        let reason = match outcome {
            // The agent reports the exit, and nothing else waits for this instance.
            Ok(StopReason::Moved) if self.lifecycle.has_agent => return,
            Ok(reason) => format!("{reason:?}").to_lowercase(),
            Err(error) => error.to_string(),
        };
        // Without an agent the report frees the private address, so unbind it first.
        drop((self.acceptor, self.links, self.channel));
        self.control.queue_report(InstanceReport::Stopped { reason });
        self.control.flush_reports();
    }

    /// After a deletion, the agent's SIGTERM may overtake the view that gives the reason.
    fn find_abort_reason(&self) -> AbortReason {
        let query_control =
            || self.control.fetch_view().is_some_and(|view| view.is_service_deleted);
        match self.lifecycle.is_service_deleted.unwrap_or_else(query_control) {
            true => AbortReason::ServiceDeleted,
            false => AbortReason::Takeover,
        }
    }

    fn apply_view(&mut self, view: &InstanceView) {
        let Some(route) = view.route.as_ref().filter(|_| view.directive != Directive::Stop) else {
            self.lifecycle.is_service_deleted = Some(view.is_service_deleted);
            return self.request_exit(StopReason::Retired);
        };
        self.context.is_move_urgent = view.is_move_urgent;
        self.context.holder.handle_roster(&view.roster);
        self.context.holder.handle_route(route);
        self.context.holder.handle_route_propagated(view.propagated_epoch);
        self.apply_actions();
        if view.roster.version > self.lifecycle.roster_version {
            self.lifecycle.roster_version = view.roster.version;
            self.control
                .queue_report(InstanceReport::RosterApplied { version: view.roster.version });
        }
        if let Some(query) = view.activity_query
            && self.lifecycle.answered_query.replace(query) != Some(query)
        {
            self.control.queue_report(if self.context.is_active() {
                InstanceReport::Active { epoch: self.context.holder.placement().epoch }
            } else {
                InstanceReport::Inactive { query }
            });
        }
    }

    /// A second SIGTERM ends the wait.
    fn begin_termination(&mut self) {
        let (now, options) = (self.context.now, &self.context.options);
        let can_move =
            options.move_refusal.is_none() && self.context.service_phase != ServicePhase::Empty;
        let should_wait = can_move && self.lifecycle.termination_deadline.is_none();
        tracing::info!(should_wait, "received SIGTERM");
        self.lifecycle.termination_deadline =
            Some(if should_wait { now + options.termination_timeout } else { now });
    }

    fn advance_termination(&mut self) {
        let Some(deadline) = self.lifecycle.termination_deadline else { return };
        if deadline <= self.context.now {
            self.request_exit(StopReason::Terminated);
        } else if self.context.is_active() && !self.lifecycle.has_requested_move {
            self.lifecycle.has_requested_move = true;
            self.control.queue_report(InstanceReport::MoveRequested);
        }
    }
}
