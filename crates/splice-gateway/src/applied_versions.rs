//! The map version that each worker has applied.

use std::sync::atomic::{AtomicU64, Ordering};

use splice_proto::id::MapVersion;
use tokio::sync::Notify;

/// Workers write it, and the control thread reports the lowest version in its heartbeats.
pub(crate) struct AppliedVersions {
    versions: Box<[AtomicU64]>,
    confirmed: Notify,
}

impl AppliedVersions {
    pub(crate) fn new(worker_count: usize) -> Self {
        let versions = (0..worker_count).map(|_| AtomicU64::new(0)).collect();
        Self { versions, confirmed: Notify::new() }
    }

    /// Returns the version that every worker has applied.
    pub(crate) fn get_lowest(&self) -> MapVersion {
        let versions = self.versions.iter().map(|version| version.load(Ordering::Acquire));
        MapVersion(versions.min().unwrap_or_default())
    }

    pub(crate) fn confirm_version(&self, worker_index: usize, version: MapVersion) {
        self.versions[worker_index].store(version.0, Ordering::Release);
        self.confirmed.notify_one();
    }

    /// Ends a wait, because a predecessor's version has changed.
    pub(crate) fn notify_change(&self) {
        self.confirmed.notify_one();
    }

    pub(crate) async fn wait_for_confirmation(&self) {
        self.confirmed.notified().await;
    }
}
