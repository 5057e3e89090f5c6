//! The instance's own check that each new connection was meant for its service.

use super::{Holder, find_tunnel};
use crate::{
    frame::{AbortReason, LinkMessage, StreamKind},
    id::{Incarnation, LinkId, MapVersion, TunnelId},
    link::CloseReason,
    listen::{Refusals, RouteStamp},
    tunnel::Event,
};

impl<T> Holder<T> {
    /// Returns the latest refusals from control, a gateway or a checkpoint.
    pub fn refusals(&self) -> &Refusals {
        &self.refusals
    }

    /// Applies `refusals` to all later connections. After this call the driver may acknowledge
    /// their version to control.
    pub fn handle_refusals(&mut self, refusals: &Refusals) {
        if refusals.is_newer_than(&self.refusals) {
            self.refusals = refusals.clone();
        }
    }

    pub(super) fn handle_relay(&mut self, id: LinkId, gateway: Incarnation, refusals: &Refusals) {
        if self.roster.is_removed(gateway) {
            return self.close_link(id, CloseReason::Identity);
        }
        self.handle_refusals(refusals);
        if let Some(link) = self.links.get_mut(&id) {
            link.link.send_message(LinkMessage::RefusalsApplied(refusals.version));
            link.has_relayed_deletion = self.refusals.is_service_deleted;
        }
    }

    /// Returns whether the service may see `event`. If not, its connection is aborted.
    #[inline]
    pub(super) fn admit_event(&mut self, tunnel: TunnelId, event: &Event, payload: &[u8]) -> bool {
        let Event::Opened { stream, kind: StreamKind::Connection(info) } = event else {
            return true;
        };
        let is_admitted = match &RouteStamp::decode_payload(payload) {
            Some(stamp) => {
                self.service_id.is_none_or(|id| id == stamp.service_id)
                    && !self.refusals.is_refused(info, stamp)
            }
            // Only a test kit sends no stamp.
            None => payload.is_empty() && self.refusals.version == MapVersion(0),
        };
        if !is_admitted && let Some(tunnel) = find_tunnel(&mut self.tunnels, Some(tunnel)) {
            tunnel.remove_stream(*stream, AbortReason::WrongService);
        }
        is_admitted
    }
}
