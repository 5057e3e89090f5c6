//! No owner change waits for an evacuated gateway, so it admits no flow until control has committed
//! the end of that exemption. See `journal/bugs/udp-evacuated-gateway-delays-ports.md`.

use splice_proto::id::MapVersion;

use super::FlowRecords;

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum Exemption {
    /// The only state in which the gateway admits flows.
    #[default]
    None,
    /// A worker may still queue the record of a flow that it has just admitted.
    Preparing,
    Requested,
    Committed,
    Revoking,
    /// The workers must apply this version first: it follows each change that has not waited for them.
    Revoked(MapVersion),
}

impl Exemption {
    /// Applies an account that control has committed in `version`.
    pub fn confirm_account(&mut self, is_evacuated: bool, version: MapVersion) {
        *self = match (*self, is_evacuated) {
            (Self::Requested, true) => Self::Committed,
            (Self::Committed, false) => Self::Requested,
            (Self::Revoking, false) => Self::Revoked(version),
            (state, _) => state,
        };
    }
}

impl FlowRecords {
    /// Stops the admission of flows, unless control takes no accounts.
    pub fn prepare_exemption(&self) {
        if self.owner_changes.read().record_epoch.is_some() {
            self.reports.lock().exemption = Exemption::Preparing;
        }
    }

    /// Call it once each worker has ended the turn that it ran at [`Self::prepare_exemption`].
    pub fn request_exemption(&self) {
        let exemption = &mut self.reports.lock().exemption;
        if *exemption == Exemption::Preparing {
            *exemption = Exemption::Requested;
        }
    }

    /// Returns whether the gateway admits flows. Otherwise it will after the next commit.
    pub fn resume_admission(&self) -> bool {
        let exemption = &mut self.reports.lock().exemption;
        if !matches!(exemption, Exemption::None | Exemption::Revoked(_)) {
            *exemption = Exemption::Revoking;
        }
        *exemption == Exemption::None
    }
}
