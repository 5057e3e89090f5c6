//! The steps of a move or readdress, at the source and at the target.

use std::time::{Duration, Instant};

use super::{Action, ExitReason, Holder, MoveFailure, Phase, Promotion, find_tunnel};
use crate::{
    frame::LinkMessage,
    id::{Epoch, LinkId},
    link::CloseReason,
    route::{Grant, Placement, Route},
    tunnel::{SentBuffers, SentLogs},
};

/// The least freeze timeout of a forced move once an attempt has timed out. The first attempt keeps
/// the configured one, so that a lost target stalls clients no longer than in any other move.
pub const FORCED_RETRY_FREEZE_TIMEOUT: Duration = Duration::from_secs(30);
/// The freeze timeout of an attempt that may be the last one before the holder exits.
const FINAL_ATTEMPT_FREEZE_TIMEOUT: Duration = Duration::from_secs(10);

/// What a holder that must exit soon can expect after an aborted attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Termination {
    /// An agent starts another target at once, and control forces that attempt.
    WithRetries,
    /// An orchestrator may not replace the target in time.
    WithoutRetries,
}

/// A granted move or readdress that the source has neither released nor aborted.
#[derive(Debug)]
pub(super) struct Handover {
    pub grant: Grant,
    pub step: HandoverStep,
    pub freeze_timeout: Duration,
    pub sent_buffers: SentBuffers,
    pub sent_logs: SentLogs,
    /// Links that have not answered `Prepare`.
    pub unanswered: Vec<LinkId>,
    /// The gateway whose veto `force` has overridden.
    overridden_gateway: Option<String>,
    /// Some gateway has reached the target.
    is_target_reached: bool,
}

/// How far the source of a move or readdress is. Service code, the SDK and the sidecar all follow it.
///
/// ```text
/// readdress: Binding -> Preparing -> released
/// move:                 Preparing -> Prepared -> [Quiescing] -> Frozen -> released
/// ```
///
/// [`Holder::abort_move`] ends any step, and the source then runs as before.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum HandoverStep {
    /// The driver is binding the new address of a readdress, until [`Holder::handle_bound`].
    Binding,
    /// Gateways are dialling standby links, while the driver copies state ahead.
    Preparing { start_time: Instant },
    /// The driver may call [`Holder::start_pause`] once it has copied enough.
    Prepared,
    /// The driver withholds input while the service finishes its work, until [`Holder::freeze`].
    Quiescing { pause_time: Instant },
    /// The checkpoint is taken, and the source waits for [`Holder::handle_staged`].
    Frozen { pause_time: Instant },
}

impl Handover {
    pub fn is_frozen(&self) -> bool {
        matches!(self.step, HandoverStep::Frozen { .. })
    }
}

impl<T> Holder<T> {
    /// Applies the service's route from control. Repeated and stale routes are harmless.
    pub fn handle_route(&mut self, route: &Route) {
        self.service_id = Some(route.service_id);
        if route.generation > self.generation {
            return self.fence();
        }
        let Some(holder) = route.holder.filter(|_| route.generation == self.generation) else {
            return;
        };
        let is_replaced =
            holder.epoch > self.placement.epoch && holder.instance_id != self.placement.instance_id;
        if is_replaced && matches!(self.phase, Phase::Holding(None)) {
            // Its replica was promoted.
            return self.fence();
        }
        if self.is_recall(&holder) {
            // A driver that still has the state does not pass this route.
            return self.fence();
        }
        if self.promotion.is_some() && holder.instance_id == self.placement.instance_id {
            // After a readdress of the holder, a promotion has a higher epoch than the launch.
            self.placement.epoch = self.placement.epoch.max(holder.epoch);
        }
        self.handle_release(holder.epoch);
        for old in self.old_placements.iter_mut().filter(|old| old.placement.epoch < holder.epoch) {
            old.deadline.get_or_insert(self.now + self.settings.redirect_timeout);
        }
        if let Some(grant) = route.pending.filter(|_| holder == self.placement) {
            self.start_handover(grant);
            if grant.cancel_requested {
                self.abort_move(grant.target.epoch, MoveFailure::Cancelled);
            }
        }
    }

    /// Returns whether `holder`, from a route of this generation, asks this source to take the service
    /// back from its target.
    pub fn is_recall(&self, holder: &Placement) -> bool {
        holder.instance_id == self.placement.instance_id
            && matches!(self.phase, Phase::Released { target, .. } if target.epoch < holder.epoch)
    }

    /// Thaws a released source as `holder`. Control must have confirmed that recall, because the
    /// target may still run: no gateway has accepted anything from it, and none ever will.
    pub fn resume_after_recall(&mut self, holder: Placement) {
        if self.is_recall(&holder) {
            self.old_placements.retain(|old| old.placement != self.placement);
            (self.placement, self.last_grant_epoch) = (holder, holder.epoch);
            self.phase = Phase::Holding(None);
            self.close_links(CloseReason::Obsolete, |link| link.hello.is_some());
        }
    }

    /// Reports evidence that the service was released to `epoch`. A staged target activates.
    pub fn handle_release(&mut self, epoch: Epoch) {
        if epoch != self.placement.epoch {
            return;
        }
        if let Some(promotion) = &mut self.promotion {
            *promotion = Promotion::Known;
        } else if matches!(self.phase, Phase::Staged) {
            self.phase = Phase::Holding(None);
            self.actions.push_back(Action::Activated { epoch });
            self.answer_links();
        }
    }

    /// Reports that the driver listens on the placement of [`Action::Bind`].
    pub fn handle_bound(&mut self, epoch: Epoch) {
        if self.find_handover(epoch).is_some_and(|handover| handover.step == HandoverStep::Binding)
        {
            self.prepare_gateways();
        }
    }

    /// Returns the step of the move or readdress to `epoch`, unless that is released or aborted.
    pub fn handover_step(&self, epoch: Epoch) -> Option<HandoverStep> {
        self.handover().filter(|it| it.grant.target.epoch == epoch).map(|handover| handover.step)
    }

    /// Returns the epoch of the move whose checkpoint is taken, until its release or abort.
    pub fn get_frozen_epoch(&self) -> Option<Epoch> {
        self.handover().filter(|it| it.is_frozen()).map(|it| it.grant.target.epoch)
    }

    /// Returns whether the service is released to another instance.
    pub fn is_released(&self) -> bool {
        matches!(self.phase, Phase::Released { .. })
    }

    /// Returns whether the pause of a move has begun, and has not ended in an abort.
    pub fn is_paused_for_move(&self) -> bool {
        let step = self.handover().map(|handover| handover.step);
        matches!(step, Some(HandoverStep::Quiescing { .. } | HandoverStep::Frozen { .. }))
            || self.is_released()
    }

    /// Reports that clients are stalled since `pause_time`, which starts the freeze timeout.
    pub fn start_pause(&mut self, epoch: Epoch, pause_time: Instant) {
        if let Some(handover) = self.find_handover(epoch)
            && handover.step == HandoverStep::Prepared
        {
            handover.step = HandoverStep::Quiescing { pause_time };
        }
    }

    /// Reports that the target has restored the checkpoint. A source that is still frozen for
    /// `epoch` gives the service up for good.
    pub fn handle_staged(&mut self, epoch: Epoch) {
        if let Some(&mut Handover { step: HandoverStep::Frozen { pause_time }, .. }) =
            self.find_handover(epoch)
        {
            self.release_service(self.now.saturating_duration_since(pause_time));
        }
    }

    /// Aborts the move to `epoch` and thaws, unless that move has been released.
    pub fn abort_move(&mut self, epoch: Epoch, failure: MoveFailure) {
        let Some(&mut Handover { grant, step, .. }) = self.find_handover(epoch) else { return };
        let pause_time = match step {
            HandoverStep::Quiescing { pause_time } | HandoverStep::Frozen { pause_time } => {
                Some(pause_time)
            }
            _ => None,
        };
        self.phase = Phase::Holding(None);
        if self.is_readdress(&grant) {
            self.close_links(CloseReason::Obsolete, |link| {
                link.hello.is_some_and(|hello| hello.epoch == epoch)
            });
            self.actions.push_back(Action::Unbind(grant.target));
        }
        self.actions.push_back(Action::Aborted { epoch, failure, pause_time });
        self.answer_links();
        for (_, link) in self.links.iter_mut() {
            let Some(tunnel) = find_tunnel(&mut self.tunnels, link.attached_tunnel_id()) else {
                continue;
            };
            link.link.send_message(LinkMessage::Aborted(epoch));
            if link.link.receive_cursor > Some(tunnel.received_position()) {
                link.link.send_message(LinkMessage::Resend);
            }
        }
    }

    /// Returns how long the pause of the current handover may last.
    pub fn get_freeze_timeout(&self) -> Duration {
        self.handover().map_or(self.settings.freeze_timeout, |handover| handover.freeze_timeout)
    }

    pub(super) fn handover(&self) -> Option<&Handover> {
        if let Phase::Holding(handover) = &self.phase { handover.as_deref() } else { None }
    }

    pub(super) fn handover_mut(&mut self) -> Option<&mut Handover> {
        if let Phase::Holding(handover) = &mut self.phase { handover.as_deref_mut() } else { None }
    }

    pub(super) fn find_handover(&mut self, epoch: Epoch) -> Option<&mut Handover> {
        self.handover_mut().filter(|handover| handover.grant.target.epoch == epoch)
    }

    pub(super) fn is_readdress(&self, grant: &Grant) -> bool {
        grant.target.instance_id == self.placement.instance_id
    }

    /// Passes the grant, if there is one, to the gateway of an attached link.
    pub(super) fn send_prepare(&mut self, id: LinkId) {
        if let Phase::Holding(Some(handover)) = &mut self.phase
            && handover.step != HandoverStep::Binding
            && let Some(link) = self.links.get_mut(&id)
        {
            link.link.send_message(LinkMessage::Prepare(Box::new(handover.grant.target)));
            link.link.probe_time.get_or_insert(self.now);
            handover.unanswered.push(id);
        }
    }

    /// Makes an attempt that may be the last one override vetoes and pause for longer, because the
    /// exit of the holder would cost every client.
    pub fn start_termination(&mut self, termination: Termination) {
        self.termination = Some(termination);
    }

    fn is_final_attempt(&self, grant: &Grant) -> bool {
        self.termination.is_some_and(|it| grant.force || it == Termination::WithoutRetries)
    }

    pub(super) fn handle_prepared(&mut self, id: LinkId, epoch: Epoch, is_reachable: bool) {
        let gateway_name = self.links[&id].gateway_name.clone();
        let is_final = self.handover().is_some_and(|it| self.is_final_attempt(&it.grant));
        let Some(handover) = self.find_handover(epoch) else { return };
        handover.is_target_reached |= is_reachable;
        let may_be_reachable =
            handover.is_target_reached || handover.unanswered.iter().any(|other| *other != id);
        let is_accepted = is_reachable
            || is_final && (handover.grant.force || may_be_reachable)
            || handover.grant.force
                && *handover.overridden_gateway.get_or_insert(gateway_name.clone()) == gateway_name;
        if is_accepted {
            self.stop_waiting_for(id);
            self.check_prepared();
        } else {
            self.abort_move(epoch, MoveFailure::Vetoed { gateway_name });
        }
    }

    pub(super) fn stop_waiting_for(&mut self, link: LinkId) {
        if let Some(handover) = self.handover_mut() {
            handover.unanswered.retain(|id| *id != link);
        }
    }

    /// Returns when the current step stops waiting.
    pub(super) fn handover_deadline(&self) -> Option<Instant> {
        let handover = self.handover()?;
        match handover.step {
            HandoverStep::Binding | HandoverStep::Prepared => None,
            HandoverStep::Quiescing { pause_time } | HandoverStep::Frozen { pause_time } => {
                Some(pause_time + handover.freeze_timeout)
            }
            HandoverStep::Preparing { start_time } => {
                // A live gateway answers within its dial timeout. A silent one gets no such time.
                let links = handover.unanswered.iter().filter_map(|id| self.links.get(id));
                let answer_time = start_time + self.settings.dial_timeout;
                let latest = links
                    .map(|link| link.link.probe_time.map_or(answer_time, |it| it.min(answer_time)))
                    .max();
                Some(latest.map_or(start_time, |time| time + self.settings.prepare_timeout))
            }
        }
    }

    /// Ends the prepare step if no gateway is worth waiting for.
    pub(super) fn check_prepared(&mut self) {
        let is_due = self.handover_deadline().is_some_and(|deadline| deadline <= self.now);
        if let Some(handover) = self.handover_mut().filter(|_| is_due)
            && let HandoverStep::Preparing { .. } = handover.step
        {
            handover.step = HandoverStep::Prepared;
            let grant = handover.grant;
            if self.is_readdress(&grant) {
                self.release_service(Duration::ZERO);
            }
        }
    }

    fn start_handover(&mut self, grant: Grant) {
        if !matches!(self.phase, Phase::Holding(None))
            || grant.target.epoch <= self.last_grant_epoch
        {
            return;
        }
        self.last_grant_epoch = grant.target.epoch;
        let mut freeze_timeout = self.settings.freeze_timeout;
        if self.is_final_attempt(&grant) {
            freeze_timeout = freeze_timeout.max(FINAL_ATTEMPT_FREEZE_TIMEOUT);
        }
        if grant.force && self.timed_out_move == Some(grant.move_id) {
            freeze_timeout = freeze_timeout.max(FORCED_RETRY_FREEZE_TIMEOUT);
        }
        self.phase = Phase::Holding(Some(Box::new(Handover {
            grant,
            freeze_timeout,
            step: HandoverStep::Binding,
            sent_buffers: SentBuffers::default(),
            sent_logs: SentLogs::default(),
            unanswered: Vec::new(),
            overridden_gateway: None,
            is_target_reached: false,
        })));
        if self.is_readdress(&grant) {
            self.actions.push_back(Action::Bind(grant.target));
        } else {
            self.actions.push_back(Action::StartTransfer(grant));
            self.prepare_gateways();
        }
    }

    fn prepare_gateways(&mut self) {
        let start_time = self.now;
        if let Some(handover) = self.handover_mut() {
            handover.step = HandoverStep::Preparing { start_time };
        }
        for link in self.select_links(|link| link.attached_tunnel_id().is_some()) {
            self.send_prepare(link);
        }
        self.check_prepared();
    }

    fn release_service(&mut self, freeze_duration: Duration) {
        let Some(&Handover { grant, .. }) = self.handover() else { return };
        let target = grant.target;
        self.start_redirect();
        if self.is_readdress(&grant) {
            self.placement = target;
            self.phase = Phase::Holding(None);
        } else {
            self.phase = Phase::Released { target, freeze_duration };
        }
        self.actions.push_back(Action::Released { target, freeze_duration });
        self.answer_links();
    }

    fn fence(&mut self) {
        if !matches!(std::mem::replace(&mut self.phase, Phase::Fenced), Phase::Fenced) {
            self.close_links(CloseReason::Obsolete, |_| true);
            self.actions.push_back(Action::Exit(ExitReason::Fenced));
        }
    }
}
