//! Outbound sessions in an evacuation. They move first, because new legs wait meanwhile.

use std::{net::IpAddr, sync::Arc};

use splice_proto::outbound::GatewayContact;

use super::{
    Resources,
    messages::Record,
    worker::{Batch, Entry},
};
use crate::data_path::DataPath;

/// Keeps new sessions and legs away from a source. Dropping it ends that, unless it has succeeded.
pub(super) struct SourceGuard {
    data_path: Arc<DataPath>,
    pub(super) has_succeeded: bool,
}

/// A target's use of the source's outbound addresses, until it is dropped.
pub(super) struct TargetGuard {
    data_path: Arc<DataPath>,
    /// Until the source has released them.
    expected_ips: Option<Vec<IpAddr>>,
}

impl SourceGuard {
    pub(super) fn new(resources: &Resources, target: GatewayContact) -> Self {
        resources.data_path.outbound.set_evacuation_target(Some(target));
        Self { data_path: resources.data_path.clone(), has_succeeded: false }
    }
}

impl Drop for SourceGuard {
    fn drop(&mut self) {
        self.data_path.outbound.refresh_source_ips();
        if !self.has_succeeded {
            self.data_path.outbound.set_evacuation_target(None);
        }
    }
}

impl TargetGuard {
    pub(super) fn new(resources: &Resources, moving_ips: &[IpAddr]) -> Self {
        let ips = resources.options.select_outbound_ips(moving_ips);
        resources.data_path.outbound.expect_source_ips(&ips);
        Self { data_path: resources.data_path.clone(), expected_ips: Some(ips) }
    }

    /// Lets new legs use the addresses, on which the source has none left.
    pub(super) fn adopt_ips(&mut self) {
        if let Some(ips) = self.expected_ips.take() {
            self.data_path.outbound.set_pending_ips(ips);
        }
    }
}

impl Drop for TargetGuard {
    fn drop(&mut self) {
        self.data_path.outbound.set_pending_ips(Vec::new());
    }
}

impl Batch {
    /// Takes sessions with about `max_count` legs, whose instances know the target.
    pub(super) fn take_sessions(resources: &Resources, ips: &[IpAddr], max_count: usize) -> Self {
        let (outbound, mut entries, mut sockets) =
            (&resources.data_path.outbound, Vec::new(), Vec::new());
        let ips = resources.options.select_outbound_ips(ips);
        for (session, state, descriptors) in outbound.take_sessions(&ips, max_count) {
            let entry = Entry::new(Record::OutboundSession(state.into()), descriptors.len());
            entries.push(Entry { session: Some(session), ..entry });
            sockets.extend(descriptors);
        }
        Self { entries, sockets: sockets.into() }
    }

    /// Returns, for each socket, whether it is the leg of a replaced program. Its output must stay unsent.
    pub(super) fn list_fenced_sockets(&self, data_path: &DataPath) -> Vec<bool> {
        let list_sockets = |entry: &Entry| {
            let is_fenced =
                entry.session.as_ref().is_some_and(|it| data_path.outbound.is_replaced(it));
            std::iter::repeat_n(is_fenced, entry.socket_count)
        };
        self.entries.iter().flat_map(list_sockets).collect()
    }
}

/// Names the sessions that cannot move with `ips`.
pub(super) fn list_blockers(resources: &Resources, ips: &[IpAddr]) -> Vec<String> {
    let ips = resources.options.select_outbound_ips(ips);
    let describe_legs = |(ip, count)| {
        format!(
            "{count} outbound connections leave from {ip}, which is not in evacuation.outbound_networks, or go to this machine"
        )
    };
    resources.data_path.outbound.count_unmovable_legs(&ips).into_iter().map(describe_legs).collect()
}
