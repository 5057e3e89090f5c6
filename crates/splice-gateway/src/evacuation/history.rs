//! Orders a gateway's own evacuations with those whose target it is.

use std::collections::BTreeMap;

/// A source's check reserves nothing, so the target's own evacuation can start before the session.
#[derive(Default)]
pub(super) struct RoleHistory {
    /// For each source that has checked this gateway: whether its own evacuation has started since.
    checks: BTreeMap<String, bool>,
    /// The last source whose session has opened after this gateway's latest evacuation.
    later_source: Option<String>,
}

impl RoleHistory {
    pub(super) fn record_check(&mut self, source: &str) {
        self.checks.insert(source.to_owned(), false);
    }

    pub(super) fn record_session(&mut self, source: &str) {
        self.later_source = Some(source.to_owned());
    }

    pub(super) fn record_own_evacuation(&mut self) {
        self.checks.values_mut().for_each(|is_outdated| *is_outdated = true);
        self.later_source = None;
    }

    pub(super) fn is_check_outdated(&self, source: &str) -> bool {
        self.checks.get(source) == Some(&true)
    }

    pub(super) fn get_later_source(&self) -> Option<&str> {
        self.later_source.as_deref()
    }
}
