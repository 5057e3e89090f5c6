//! Asks the holder to raise the tunnel to the latest wire version.

use super::{Dialer, Upstream};
use crate::{
    frame::LinkMessage,
    version::{MAX_WIRE_VERSION, VERSION_REQUEST},
};

impl<T> Upstream<T> {
    /// Raises the current and each future tunnel to [`MAX_WIRE_VERSION`] if its holder has that version,
    /// which takes one round trip. The service can then no longer move to release 0.4.0.
    ///
    /// [`Self::export_state`] keeps a tunnel's version, but not this request.
    pub fn request_latest_version(&mut self) {
        if !std::mem::replace(&mut self.requests_latest_version, true) {
            self.send_version_request();
        }
    }

    /// Does nothing unless the holder's link is attached, and below the latest version.
    pub(super) fn send_version_request(&mut self) {
        if let Some(link) = self.holder.as_mut().and_then(Dialer::link_mut)
            && link.receive_cursor.is_some()
            && link.wire_version < MAX_WIRE_VERSION
        {
            link.send_with_payload(LinkMessage::Ping, VERSION_REQUEST);
            self.flush.is_ping_outstanding = true;
        }
    }

    /// Gives the tunnel the version of the holder's link, once that link is attached.
    pub(super) fn raise_tunnel_version(&mut self) {
        let link = self.holder.as_ref().and_then(Dialer::link);
        if let Some((link, tunnel)) = link.zip(self.tunnel.as_mut())
            && link.receive_cursor.is_some()
        {
            tunnel.wire_version = tunnel.wire_version.max(link.wire_version);
        }
    }
}
