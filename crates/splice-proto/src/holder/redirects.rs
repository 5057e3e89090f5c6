//! An old placement redirects gateways. For one that is cut off from control, nothing else does.

use std::time::{Duration, Instant};

use super::{Action, ExitReason, Holder, timers::select_timeout};
use crate::{
    id::{Epoch, TunnelId},
    route::Placement,
};

/// A gateway whose link broke dials again within this time.
const REDIAL_PERIOD: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct OldPlacement {
    pub placement: Placement,
    /// Set once control has committed a later epoch. Until then the redirect is the only way for
    /// a gateway without a link to find the service.
    pub deadline: Option<Instant>,
    /// The tunnels that had streams at the release, until their gateways know the next holder.
    awaited_tunnels: Vec<TunnelId>,
    is_extended: bool,
}

impl<T> Holder<T> {
    /// Reports that all live gateways know the holder of `epoch`, which ends older redirects.
    pub fn handle_route_propagated(&mut self, epoch: Epoch) {
        let is_over = |old: &OldPlacement| old.placement.epoch < epoch && !old.is_extended;
        match self.last_link_loss.map(|time| time + REDIAL_PERIOD).filter(|end| self.now < *end) {
            None => self.end_redirects(is_over),
            Some(end) => {
                for old in self.old_placements.iter_mut().filter(|old| is_over(old)) {
                    old.deadline = Some(old.deadline.map_or(end, |deadline| deadline.min(end)));
                }
            }
        }
    }

    /// Lets the placements from `epoch` on redirect longer, for gateways that have not followed.
    pub fn set_min_extension_epoch(&mut self, epoch: Option<Epoch>) {
        self.min_extension_epoch = epoch;
    }

    pub(super) fn start_redirect(&mut self) {
        let tunnels = self.tunnels().filter(|tunnel| tunnel.stream_count() > 0);
        let awaited_tunnels = tunnels.map(|tunnel| tunnel.id()).collect();
        self.old_placements.push(OldPlacement {
            placement: self.placement,
            deadline: None,
            awaited_tunnels,
            is_extended: false,
        });
    }

    /// Records that the gateway of `tunnel` knows a later holder than every old placement.
    pub(super) fn record_redirect(&mut self, tunnel: TunnelId) {
        for old in &mut self.old_placements {
            old.awaited_tunnels.retain(|id| *id != tunnel);
        }
    }

    /// Ends or extends the redirects whose period `is_over`, and ends the needless extensions.
    pub(super) fn end_redirects(&mut self, is_over: impl Fn(&OldPlacement) -> bool) {
        let is_released = self.is_released();
        self.old_placements.retain_mut(|old| {
            // After its tunnel timeout, a gateway has no clients left at the new holder.
            let extension = (old.awaited_tunnels.iter())
                .filter_map(|id| Some(&self.tunnels.get(id)?.owner))
                .filter(|owner| {
                    !owner.is_lost && !self.roster.is_removed(owner.process.incarnation)
                })
                .map(|owner| select_timeout(owner.tunnel_timeout_ms, self.settings.tunnel_timeout))
                .max()
                .filter(|_| self.min_extension_epoch.is_some_and(|it| it <= old.placement.epoch));
            let is_needed = extension.is_some();
            if !is_over(old) && (is_needed || !old.is_extended) {
                return true;
            }
            let should_extend = is_needed && !old.is_extended;
            self.actions.push_back(if should_extend {
                (old.is_extended, old.deadline) = (true, extension.map(|it| self.now + it));
                Action::RedirectExtended { epoch: old.placement.epoch }
            } else if is_released && old.placement == self.placement {
                Action::Exit(ExitReason::Moved)
            } else {
                Action::Unbind(old.placement)
            });
            should_extend
        });
    }
}
