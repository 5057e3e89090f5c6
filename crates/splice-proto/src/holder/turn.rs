//! Finds the work of a turn among the tunnels and links that were used since the last one.

use std::time::{Duration, Instant};

use super::{GatewayLink, Holder, OwnedTunnel};
use crate::{
    id::{LinkId, TunnelId},
    tracked_map::TrackedMap,
};

impl<T> Holder<T> {
    /// Returns the links on which a write is due. It may return one twice.
    pub fn links_with_output(&self) -> impl Iterator<Item = LinkId> {
        let tunnel_links = self.tunnels.iter_dirty().filter_map(|(_, owned)| owned.link_id);
        let dirty_links = self.links.iter_dirty().map(|(id, _)| id);
        dirty_links.chain(tunnel_links).filter(|&id| self.has_output(id))
    }

    /// Returns whether a write on `link` is due.
    pub fn has_output(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|link| is_write_due(link, &self.tunnels))
    }

    /// Excludes the tunnels and links without work from later turns, until they are used again.
    pub fn end_turn(&mut self) {
        self.tunnels.update_dirty(|_, owned| {
            self.is_window_limited |= owned.tunnel.take_window_limited();
            self.tunnel_timeout =
                self.tunnel_timeout.into_iter().chain(owned.tunnel.next_timeout()).min();
            // The link stays dirty below if its socket has not accepted the tunnel's output.
            owned.link_id.and_then(|id| self.links.get_mut(&id));
            owned.tunnel.has_pending_events()
        });
        self.links.update_dirty(|_, link| is_write_due(link, &self.tunnels));
        // Other tunnels can make a clean tunnel's ping due. It need not be sent: no sender waits for
        // that tunnel's log, and the peer's delayed acknowledgement frees it.
        let has_own_output = |link: &GatewayLink| {
            link.link.has_own_output(link.attached_tunnel_id().and_then(|id| self.tunnel(id)))
        };
        debug_assert_eq!(
            self.links.values().filter(|link| has_own_output(link)).count(),
            self.links.iter_dirty().filter(|(_, link)| has_own_output(link)).count(),
            "a link with output is not dirty"
        );
    }

    /// Returns whether [`Tunnel::take_window_limited`](crate::tunnel::Tunnel::take_window_limited)
    /// was true for any tunnel, in the turns that have ended since the last call.
    pub fn take_window_limited(&mut self) -> bool {
        std::mem::take(&mut self.is_window_limited)
    }

    /// Returns the interval between turns that a full gateway has asked for, or zero.
    pub fn get_requested_interval(&self) -> Duration {
        self.requested_interval.get_interval(self.now)
    }

    /// Returns a time that is no later than the timeout of any tunnel.
    pub(super) fn next_tunnel_timeout(&self) -> Option<Instant> {
        let timeouts = self.tunnels.iter_dirty().filter_map(|(_, it)| it.tunnel.next_timeout());
        timeouts.chain(self.tunnel_timeout).min().filter(|_| self.is_running())
    }
}

fn is_write_due<T>(link: &GatewayLink, tunnels: &TrackedMap<TunnelId, OwnedTunnel<T>>) -> bool {
    let owned = link.attached_tunnel_id().and_then(|id| tunnels.get(&id));
    link.link.has_output(owned.map(|owned| &owned.tunnel))
}
