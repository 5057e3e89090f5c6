//! Follows a session to the target of its gateway's evacuation.

use super::GatewayContact;

/// The gateway that may get a session. Until it has accepted a link, dials alternate between the two.
///
/// At any time one of them has the session or withholds its answer. The session passes only from the
/// first to this one, so it is lost if the first denies it and this one does so afterwards.
pub(super) struct NextGateway {
    pub contact: GatewayContact,
    /// The current link or dial goes to it.
    pub is_dialled: bool,
    /// The session's gateway has denied it since the previous dial of this one.
    follows_denial: bool,
}

impl NextGateway {
    pub fn new(contact: GatewayContact) -> Self {
        Self { contact, is_dialled: false, follows_denial: false }
    }

    /// Selects the other gateway after a failed dial. Returns whether the session is lost.
    pub fn record_failure(&mut self, is_denial: bool) -> bool {
        let is_lost = is_denial && self.is_dialled && self.follows_denial;
        (self.is_dialled, self.follows_denial) = (!self.is_dialled, is_denial);
        is_lost
    }
}
