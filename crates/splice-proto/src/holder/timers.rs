//! The holder's timeouts.

use std::time::{Duration, Instant};

use super::{GatewayLink, Holder, MoveFailure};
use crate::link::CloseReason;

impl<T> Holder<T> {
    /// Sets the time and runs the timers that are due. Call it before each turn's input.
    pub fn handle_time(&mut self, now: Instant) {
        let was_paused = now.saturating_duration_since(self.now) > self.settings.link_timeout;
        self.now = self.now.max(now);
        if was_paused {
            // The service may have been taken over meanwhile, so unread input is discarded.
            // Gateways that still follow this instance attach again and resend it.
            self.close_links(CloseReason::Timeout, |_| true);
            self.last_expiry_check = self.now;
        }
        if self.next_expiry_check() <= self.now {
            self.expire_links_and_tunnels();
        }
        self.check_prepared();
        if self.handover_deadline().is_some_and(|deadline| deadline <= now)
            && let Some(handover) = self.handover()
        {
            let failure = MoveFailure::FreezeTimeout(handover.freeze_timeout);
            let grant = handover.grant;
            self.timed_out_move = Some(grant.move_id);
            self.abort_move(grant.target.epoch, failure);
        }
        self.end_redirects(|old| old.deadline.is_some_and(|deadline| deadline <= now));
        if self.next_tunnel_timeout().is_some_and(|timeout| timeout <= now) {
            self.tunnel_timeout = None;
            self.tunnels.iter_mut().for_each(|(_, owned)| owned.tunnel.handle_timeout(now));
        }
    }

    /// Returns the latest time for the next call of [`Self::handle_time`].
    pub fn next_timeout(&self) -> Instant {
        self.next_tunnel_timeout()
            .into_iter()
            .chain(self.handover_deadline())
            .chain(self.old_placements.iter().filter_map(|old| old.deadline))
            .fold(self.next_expiry_check(), Instant::min)
    }

    fn next_expiry_check(&self) -> Instant {
        self.last_expiry_check + self.settings.link_timeout / 4
    }

    fn expire_links_and_tunnels(&mut self) {
        let now = self.now;
        let elapsed = now - std::mem::replace(&mut self.last_expiry_check, now);
        let default_timeout = self.settings.link_timeout;
        self.close_links(CloseReason::Timeout, |link| {
            let timeout_ms = link.hello.and_then(|hello| hello.link_timeout_ms);
            link.link.last_input + select_timeout(timeout_ms, default_timeout) <= now
        });
        if !self.is_running() {
            return;
        }
        let attached: Vec<_> =
            self.links.values().filter_map(GatewayLink::attached_tunnel_id).collect();
        // Counting after the check gives a tunnel at least the whole timeout.
        let default_timeout = self.settings.tunnel_timeout;
        self.abort_lost_tunnels(|owner| {
            owner.detached_duration >= select_timeout(owner.tunnel_timeout_ms, default_timeout)
        });
        for (_, owned) in self.tunnels.iter_mut().filter(|(id, _)| !attached.contains(id)) {
            owned.owner.detached_duration += elapsed;
        }
    }
}

pub(super) fn select_timeout(
    gateway_timeout_ms: Option<u32>,
    default_timeout: Duration,
) -> Duration {
    gateway_timeout_ms.map(u64::from).map_or(default_timeout, Duration::from_millis)
}
