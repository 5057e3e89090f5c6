//! Raises tunnels to the latest wire version. Only the running holder does, so that its checkpoint
//! always covers the version that a gateway uses.

use super::Holder;
use crate::{
    frame::LinkMessage,
    id::LinkId,
    version::{CHECKPOINT_VERSION, MAX_WIRE_VERSION, VERSION_REQUEST},
};

impl<T> Holder<T> {
    /// Raises each current and future tunnel to [`MAX_WIRE_VERSION`] if its gateway has that version,
    /// which takes one round trip. The service can then no longer move to release 0.4.0.
    pub fn request_latest_version(&mut self) {
        if !std::mem::replace(&mut self.requests_latest_version, true) {
            for link in self.select_links(|link| link.attached_tunnel_id().is_some()) {
                self.send_version_request(link);
            }
        }
    }

    /// Returns the lowest checkpoint version that can carry the tunnels.
    pub fn get_checkpoint_version(&self) -> u32 {
        self.tunnels().map(|tunnel| tunnel.wire_version()).fold(CHECKPOINT_VERSION, u32::max)
    }

    /// A gateway that has the version answers with a request of its own.
    pub(super) fn send_version_request(&mut self, id: LinkId) {
        if self.requests_latest_version
            && let Some(link) = self.links.get_mut(&id)
            && link.link.wire_version < MAX_WIRE_VERSION
        {
            link.link.send_with_payload(LinkMessage::Ping, VERSION_REQUEST);
        }
    }
}
