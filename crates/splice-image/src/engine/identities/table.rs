//! The translation of file identities, in which two files never appear as one.

use std::hash::Hash;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::FileIdentity;

/// File systems do not count this far, and a JavaScript number still holds the sum exactly.
const SPARE_INODE_STEP: u64 = 1 << 44;

/// Maps the identities of this host to those that the program sees.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct IdentityTable {
    pub(super) files: FxHashMap<FileIdentity, FileIdentity>,
    /// For all other files, so that a new file has the device of its directory.
    pub(super) devices: FxHashMap<u64, u64>,
    /// The size of the program's hash table, or 0 while it needs no translation. It never
    /// shrinks, because a move can stop a thread that has computed an index.
    pub(super) slot_count: usize,
}

impl IdentityTable {
    pub fn is_active(&self) -> bool {
        self.slot_count > 0
    }

    pub fn translate(&self, identity @ (device, inode): FileIdentity) -> FileIdentity {
        let translate_device = || (self.devices.get(&device).copied().unwrap_or(device), inode);
        self.files.get(&identity).copied().unwrap_or_else(translate_device)
    }
}

/// Collects the target's files, each with the real identity of its original on the source.
#[derive(Default)]
pub struct TableBuilder {
    pub source_table: IdentityTable,
    files: Vec<(FileIdentity, FileIdentity)>,
    devices: Vec<(u64, u64)>,
    is_needed: bool,
}

impl TableBuilder {
    /// Adds a file that does not move, and that alone does not justify the cost of a translation.
    pub fn add_equivalent(&mut self, own: FileIdentity, source: FileIdentity) {
        self.files.push((own, self.source_table.translate(source)));
    }

    pub fn add_copy(&mut self, own: FileIdentity, source: FileIdentity) {
        self.is_needed |= own != source;
        self.add_equivalent(own, source);
    }

    /// Gives the other files of the device of `own` the device of `source`. The first call decides.
    pub fn add_device(&mut self, own: FileIdentity, source: FileIdentity) {
        let pair = (own.0, self.source_table.translate(source).0);
        if !self.devices.contains(&pair) {
            self.devices.push(pair);
        }
    }

    pub fn build(&self) -> IdentityTable {
        if !self.is_needed && !self.source_table.is_active() {
            return IdentityTable::default();
        }
        let (mut devices, device_owners) = select_unique_pairs(&self.devices);
        // A device whose number is taken gets one that has become free.
        for &taken in device_owners.keys() {
            let chain = std::iter::successors(Some(taken), |it| device_owners.get(it).copied());
            devices.entry(taken).or_insert_with(|| chain.last().expect("it has a start"));
        }
        let real_devices: FxHashMap<u64, u64> =
            devices.iter().map(|(own, seen)| (*seen, *own)).collect();
        // A file whose inode number is taken stays on its device.
        let (mut files, owners) = select_unique_pairs(&self.files);
        let mut taken: FxHashSet<FileIdentity> = owners.keys().copied().collect();
        for &(device, inode) in owners.keys() {
            let own = (real_devices.get(&device).copied().unwrap_or(device), inode);
            let mut spares =
                (1..).map(|count| (device, inode.wrapping_add(count * SPARE_INODE_STEP)));
            files
                .entry(own)
                .or_insert_with(|| spares.find(|it| taken.insert(*it)).expect("one is free"));
        }
        let slot_count = (2 * (files.len() + devices.len()) + 1).next_power_of_two();
        IdentityTable { files, devices, slot_count: slot_count.max(self.source_table.slot_count) }
    }
}

/// Returns `pairs` in both directions, without those that contradict an earlier one.
fn select_unique_pairs<T: Copy + Eq + Hash>(
    pairs: &[(T, T)],
) -> (FxHashMap<T, T>, FxHashMap<T, T>) {
    let (mut forward, mut backward) = (FxHashMap::default(), FxHashMap::default());
    for &(key, value) in pairs {
        if !forward.contains_key(&key) && !backward.contains_key(&value) {
            forward.insert(key, value);
            backward.insert(value, key);
        }
    }
    (forward, backward)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn copies_keep_their_identities_through_moves_and_no_two_files_are_equal(
            hosts in prop::collection::vec(Just(list_identities()).prop_shuffle(), 2..5),
            file_count in 1..12usize,
        ) {
            let mut table = IdentityTable::default();
            for pair in hosts.windows(2) {
                let mut builder = TableBuilder { source_table: table, ..Default::default() };
                for (source, own) in pair[0].iter().zip(&pair[1]).take(file_count) {
                    builder.add_device(*own, *source);
                    builder.add_copy(*own, *source);
                }
                table = builder.build();
                let seen: BTreeMap<_, _> = pair[1].iter().map(|it| (it, table.translate(*it))).collect();
                for (original, own) in hosts[0].iter().zip(&pair[1]).take(file_count) {
                    prop_assert_eq!(seen[own], *original);
                }
                prop_assert_eq!(BTreeSet::from_iter(seen.values()).len(), seen.len());
            }
        }
    }

    fn list_identities() -> Vec<FileIdentity> {
        (1..4).flat_map(|device| (1..6).map(move |inode| (device, inode))).collect()
    }

    #[test]
    fn a_new_file_has_the_device_of_its_directory() {
        let mut builder = TableBuilder::default();
        builder.add_device((2, 20), (1, 10));
        builder.add_copy((2, 20), (1, 10));
        let table = builder.build();
        assert_eq!(
            [(2, 21), (2, 10)].map(|it| table.translate(it)),
            [(1, 21), (1, 10 + SPARE_INODE_STEP)]
        );
    }
}
