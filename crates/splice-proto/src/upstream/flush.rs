//! Finds out when the holder needs nothing more from a tunnel, so that the gateway can exit.
//!
//! The holder keeps a tunnel's unacknowledged frames until the tunnel timeout. Those include frames
//! that crossed the close of their stream, so an idle tunnel at the gateway is not enough.

use std::time::Instant;

use super::Upstream;

/// An answer to a ping looks like any other acknowledgement, so the first may be an older one. The
/// second may precede the holder's delayed frames. The third shows that there were none.
const FINAL_ACKNOWLEDGEMENT_COUNT: u8 = 3;

/// Counts the answered pings since the last frame in either direction, or the last attach.
#[derive(Debug, Default)]
pub(super) struct FlushProgress {
    /// The ends of the holder's log and of the gateway's.
    positions: (u64, u64),
    acknowledgement_count: u8,
    /// Only one acknowledgement counts for each round trip.
    pub is_ping_outstanding: bool,
}

impl<T> Upstream<T> {
    /// Returns whether dropping the upstream leaves no stream or frame at either end.
    pub fn is_flushed(&self) -> bool {
        self.tunnel.as_ref().is_none_or(|tunnel| {
            tunnel.is_idle()
                && self.flush.positions == (tunnel.received_position(), tunnel.log_end())
                && self.flush.acknowledgement_count >= FINAL_ACKNOWLEDGEMENT_COUNT
        })
    }

    /// Asks the holder for an acknowledgement that [`Self::is_flushed`] needs, unless a request is
    /// unanswered. Returns whether it did.
    pub fn request_flush(&mut self, now: Instant) -> bool {
        let is_due =
            !self.is_flushed() && self.standby.is_none() && !self.flush.is_ping_outstanding;
        let link = self.holder.as_mut().and_then(|holder| holder.link_mut());
        let Some(link) = link.filter(|link| is_due && link.receive_cursor.is_some()) else {
            return false;
        };
        link.send_acknowledgement(self.tunnel.as_mut());
        link.send_ping(now);
        self.flush.is_ping_outstanding = true;
        true
    }

    /// Returns when the holder's link last had input, if it is established.
    pub fn get_holder_input_time(&self) -> Option<Instant> {
        Some(self.holder.as_ref()?.link()?.last_input)
    }

    /// Asks the holder for an answer, without advancing the link's timeout. A link that is not
    /// attached yet has one due anyway.
    pub fn ping_holder(&mut self) {
        let link = self.holder.as_mut().and_then(|holder| holder.link_mut());
        if let Some(link) = link.filter(|link| link.receive_cursor.is_some()) {
            link.send_message(crate::frame::LinkMessage::Ping);
            self.flush.is_ping_outstanding = true;
        }
    }

    pub(super) fn count_acknowledgement(&mut self, position: u64) {
        let is_answer = std::mem::take(&mut self.flush.is_ping_outstanding);
        let Some(tunnel) = self.tunnel.as_ref().filter(|it| it.is_idle()) else { return };
        let positions = (tunnel.received_position(), tunnel.log_end());
        // The source of a move also answers after it has taken its checkpoint.
        if positions != self.flush.positions || self.standby.is_some() {
            self.flush = FlushProgress { positions, ..FlushProgress::default() };
        }
        let count = &mut self.flush.acknowledgement_count;
        *count = count.saturating_add((is_answer && position == tunnel.log_end()).into());
    }
}
