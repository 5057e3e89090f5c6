//! Bounded logs of changed keys, from which watchers pull their deltas.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use splice_proto::id::MapVersion;

/// A log keeps this many changes, plus one for each entry of its view. Beyond that, a snapshot
/// costs no more than a delta.
const MIN_CAPACITY: usize = 64;

/// One log for each named view. The logs are local to a replica.
pub(crate) struct ChangeLogs<Key> {
    /// The map version when the logs were created.
    initial_version: MapVersion,
    logs: FxHashMap<String, ChangeLog<Key>>,
}

struct ChangeLog<Key> {
    /// `changes` has every change above this version.
    truncated_version: MapVersion,
    changes: VecDeque<(MapVersion, Key)>,
}

impl<Key: Copy + Ord> ChangeLogs<Key> {
    pub fn new(initial_version: MapVersion) -> Self {
        Self { initial_version, logs: FxHashMap::default() }
    }

    pub fn record_change(
        &mut self,
        view: &str,
        view_entry_count: usize,
        version: MapVersion,
        key: Key,
    ) {
        let log = self.logs.entry(view.to_owned()).or_insert_with(|| ChangeLog {
            truncated_version: self.initial_version,
            changes: VecDeque::new(),
        });
        log.changes.push_back((version, key));
        while log.changes.len() > MIN_CAPACITY + view_entry_count
            && let Some((oldest_version, _)) = log.changes.pop_front()
        {
            log.truncated_version = oldest_version;
        }
    }

    /// Returns the keys that changed after `since`, or `None` if the log starts later.
    pub fn get_changes(&self, view: &str, since: MapVersion) -> Option<BTreeSet<Key>> {
        let Some(log) = self.logs.get(view) else {
            return (since >= self.initial_version).then(BTreeSet::new);
        };
        let newer = log.changes.iter().rev().take_while(|(version, _)| *version > since);
        (since >= log.truncated_version).then(|| newer.map(|(_, key)| *key).collect())
    }

    /// Returns the version of the last change to `view`, or an upper bound of it.
    pub fn get_last_version(&self, view: &str) -> MapVersion {
        let last_change = self.logs.get(view).and_then(|log| log.changes.back());
        last_change.map_or(self.initial_version, |(version, _)| *version)
    }
}
