//! Passes a tunnel to another gateway. See `docs/contributing/protocol.md#reassignment`.

use std::time::Instant;

use super::{Dialer, Upstream};
use crate::{
    frame::{GatewayProcess, LinkMessage, REASSIGNMENT_PROBE},
    tunnel::Tunnel,
};

/// Every instance that can hold a tunnel of this version reassigns it.
const MIN_WIRE_VERSION: u32 = 3;

impl<T> Upstream<T> {
    /// Returns whether another gateway can continue [`Self::export_state`], whichever instance holds
    /// the service by then. [`Self::request_latest_version`] brings that about.
    pub fn is_reassignable(&self) -> bool {
        !self.is_reassignment_pending() && self.tunnel.as_ref().is_none_or(has_reassignable_version)
    }

    /// Returns whether the holder is known to support a reassignment. If not, it is asked. Unlike
    /// [`Self::request_latest_version`], this changes nothing.
    pub fn probe_reassignment(&mut self) -> bool {
        let is_supported = self.tunnel.as_ref().is_none_or(has_reassignable_version)
            || self.holder().is_some_and(|holder| Some(holder.epoch) == self.probed_epoch);
        let link = self.holder.as_mut().and_then(Dialer::link_mut);
        if let Some(link) = link.filter(|link| !is_supported && link.receive_cursor.is_some()) {
            link.send_with_payload(LinkMessage::Ping, REASSIGNMENT_PROBE);
            self.flush.is_ping_outstanding = true;
        }
        is_supported
    }

    /// Closes each link, because its socket cannot leave this machine. This vetoes no move.
    pub fn close_links(&mut self, now: Instant) {
        let links = [&self.holder, &self.standby].map(|it| it.as_ref().and_then(Dialer::link_id));
        links.into_iter().flatten().for_each(|link| self.redial_link(link, now));
    }

    /// Makes `gateway` the owner of an imported upstream, unless that process has exported it.
    pub fn reassign_tunnel(&mut self, gateway: GatewayProcess) {
        if gateway.boot_id != self.gateway.boot_id {
            let previous_owner = std::mem::replace(&mut self.gateway, gateway);
            self.previous_owner = self.tunnel.is_some().then_some(previous_owner);
        }
    }

    /// Returns whether the holder may still attribute the tunnel to its previous gateway, whose
    /// restart would then reset the streams.
    pub fn is_reassignment_pending(&self) -> bool {
        self.previous_owner.is_some()
    }
}

fn has_reassignable_version<T>(tunnel: &Tunnel<T>) -> bool {
    tunnel.wire_version() >= MIN_WIRE_VERSION
}
