//! Keeps a source's frozen state after its release, until the target has survived its activation.
//!
//! Neither instance reports the move to control before that. If the target is lost meanwhile, control
//! may recall the service. Once the source has reported `StateRetained`, the target may be fenced at
//! any time, so its records no longer discard the state. Only control's confirmation lets the source
//! resume.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use splice_api::{InstanceReport, InstanceView, Launch};
use splice_proto::{id::Epoch, route::Route};

use super::{Driver, Instance, Socket};
use crate::{
    Service, StopReason,
    transfer::record::{Kind, RecordWriter},
};

/// The source asks control about a target that has not begun its activation after this time.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(500);
/// A source waits this long for control's decision. Its clients are reset by then.
const DECISION_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Retention {
    /// From control's view.
    is_allowed: bool,
    is_move_target: bool,
    retained_state: Option<RetainedState>,
    /// A target's epoch, from its activation until it has confirmed that, and the deadline for it.
    unconfirmed_activation: Option<(Epoch, Instant)>,
}

struct RetainedState {
    target_epoch: Epoch,
    /// `InstanceReport::Released`, until the target has survived or the state is discarded.
    report: Option<InstanceReport>,
    deadline: Instant,
    is_target_activating: bool,
    is_reported: bool,
    /// The service's descriptors that have become ready. Their events are edges.
    ready_keys: BTreeSet<u32>,
}

impl Retention {
    pub(super) fn new(launch: &Launch) -> Self {
        Self {
            is_allowed: false,
            is_move_target: launch.is_move_target && !launch.is_replica,
            retained_state: None,
            unconfirmed_activation: None,
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        let source_deadline = self.retained_state.as_ref().map(|state| state.deadline);
        source_deadline.or(self.unconfirmed_activation.map(|(_, deadline)| deadline))
    }

    pub(super) fn is_activation_unconfirmed(&self) -> bool {
        self.unconfirmed_activation.is_some()
    }

    pub(super) fn defer_io(&mut self, key: u32) {
        self.retained_state.iter_mut().for_each(|state| _ = state.ready_keys.insert(key));
    }
}

impl<S: Service, K: Socket> Instance<S, K> {
    /// Returns whether the source of the current move keeps its state after the release.
    pub(super) fn can_retain_state(&self) -> bool {
        self.retention.is_allowed
            && !self.has_replica()
            && self.source.as_ref().is_some_and(|source| source.target_confirms_activation)
    }

    /// Defers `report` and the service's stop.
    pub(super) fn retain_state(&mut self, target_epoch: Epoch, report: InstanceReport) {
        self.retention.retained_state = Some(RetainedState {
            target_epoch,
            report: Some(report),
            deadline: self.context.now + ANNOUNCEMENT_TIMEOUT,
            is_target_activating: false,
            is_reported: false,
            ready_keys: BTreeSet::new(),
        });
    }

    /// Reads the target's confirmation, and runs the timeouts of a retained state.
    pub(super) fn advance_retention(&mut self, driver: &mut impl Driver) {
        let activation_timeout = self.get_activation_timeout();
        let Some(state) = &mut self.retention.retained_state else { return };
        let (now, mut is_confirmed) = (self.context.now, false);
        self.channel.take_if(|channel| {
            let result = channel.read_records(&mut self.read_buffer, |record| {
                is_confirmed |= record.kind == Kind::Activated;
                if record.kind == Kind::Activating {
                    (state.is_target_activating, state.deadline) = (true, now + activation_timeout);
                }
                Ok(())
            });
            result.is_err()
        });
        if self.channel.is_none() && std::mem::take(&mut state.is_target_activating) {
            state.deadline = now + DECISION_TIMEOUT;
        }
        let is_due = state.deadline <= now;
        let has_target_survived = is_confirmed || is_due && state.is_target_activating;
        if has_target_survived && state.is_reported {
            // Control completes the move on this report, unless it has fenced the target.
            state.report.take().into_iter().for_each(|report| driver.queue_report(report));
            (state.is_target_activating, state.deadline) = (false, now + DECISION_TIMEOUT);
            self.channel = None;
        } else if has_target_survived || is_due && state.is_reported {
            self.discard_retained_state(driver);
        } else if !state.is_reported && (is_due || self.channel.is_none()) {
            let epoch = state.target_epoch;
            tracing::warn!(%epoch, "keeping the state, because the target has not confirmed its activation");
            (state.is_reported, state.deadline) = (true, now + DECISION_TIMEOUT);
            driver.queue_report(InstanceReport::StateRetained { epoch });
        }
    }

    /// Follows control's decision about a retained state. Returns whether a recall is still undecided.
    pub(super) fn follow_recall(
        &mut self,
        view: &InstanceView,
        route: &Route,
        driver: &mut impl Driver,
    ) -> bool {
        self.retention.is_allowed = view.may_retain_state;
        if self.retention.retained_state.is_none() {
            return false;
        }
        let is_current = route.generation.0 == self.context.instance().generation;
        let holder = route.holder.filter(|_| is_current);
        match holder.filter(|holder| self.context.holder.is_recall(holder)) {
            Some(holder) if holder.epoch == view.recalled_epoch => {
                tracing::warn!(epoch = %holder.epoch, "resuming the service, because its target is lost");
                self.context.holder.resume_after_recall(holder);
                self.resume_retained_state(holder.epoch);
            }
            Some(_) => return true,
            None if holder.is_some_and(|it| it.epoch <= self.context.holder.placement().epoch) => {}
            None => self.discard_retained_state(driver),
        }
        false
    }

    /// Stops the service of a source that has retained its state, and reports the release.
    pub(super) fn discard_retained_state(&mut self, driver: &mut impl Driver) {
        if let Some(state) = self.retention.retained_state.take() {
            self.channel = None;
            self.stop_service(StopReason::Moved);
            state.report.into_iter().for_each(|report| driver.queue_report(report));
        }
    }

    fn resume_retained_state(&mut self, epoch: Epoch) {
        let Some(state) = self.retention.retained_state.take() else { return };
        self.channel = None;
        self.context.instance.epoch = epoch.0;
        self.move_protection.is_abort_deferred = true;
        self.dispatch_deferred_abort();
        state.ready_keys.into_iter().for_each(|key| self.handle_service_io(key));
    }

    /// Tells the source that this target begins its activation. Returns whether it must confirm that.
    pub(super) fn announce_activation(&mut self, epoch: Epoch) -> bool {
        if self.retention.is_move_target && self.channel.is_some() {
            let deadline = self.context.read_clock() + self.get_activation_timeout();
            self.retention.unconfirmed_activation = Some((epoch, deadline));
            self.notify_source(Kind::Activating);
        }
        self.retention.is_activation_unconfirmed()
    }

    /// Confirms the activation if the service has survived it, or can no longer be recalled.
    pub(super) fn advance_activation(&mut self, driver: &mut impl Driver) {
        let Some((_, deadline)) = self.retention.unconfirmed_activation else { return };
        let is_due = !self.service.is_activation_pending()
            || deadline <= self.context.now
            || self.context.is_finishing()
            || self.lifecycle.termination_deadline.is_some();
        if is_due && self.context.failure.is_none() {
            self.confirm_activation(driver);
        }
    }

    pub(super) fn confirm_activation(&mut self, driver: &mut impl Driver) {
        if let Some((epoch, _)) = self.retention.unconfirmed_activation.take() {
            self.notify_source(Kind::Activated);
            self.channel = None;
            driver.queue_report(InstanceReport::Active { epoch });
        }
    }

    /// An activation counts as survived after this time, because its hook may wait for the source's stop.
    fn get_activation_timeout(&self) -> Duration {
        self.context.options.freeze_timeout / 2
    }

    /// If this fails, the source learns the outcome from control.
    fn notify_source(&mut self, kind: Kind) {
        if let Some(channel) = &mut self.channel {
            let mut writer = RecordWriter::default();
            writer.push(kind, 0, &[]);
            let _ = channel.write_records(&mut writer);
        }
    }
}
