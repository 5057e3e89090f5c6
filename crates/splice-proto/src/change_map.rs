//! A map that can list the keys which have changed since a replica's last checkpoint.
//!
//! It has no `DerefMut`, so no code path changes an entry without marking it by accident.

use std::{hash::Hash, ops::Deref};

use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Debug)]
pub struct ChangeMap<K, V> {
    entries: FxHashMap<K, V>,
    /// `None` while changes are not tracked.
    changed_keys: Option<FxHashSet<K>>,
}

impl<K: Copy + Eq + Hash, V> ChangeMap<K, V> {
    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let value = self.entries.get_mut(key)?;
        mark_changed(&mut self.changed_keys, *key);
        Some(value)
    }

    /// For the code that writes a checkpoint, whose own changes need no later one.
    pub fn get_unmarked_mut(&mut self, key: &K) -> Option<&mut V> {
        self.entries.get_mut(key)
    }

    #[inline]
    pub fn get_or_insert_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        mark_changed(&mut self.changed_keys, key);
        self.entries.entry(key).or_default()
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        mark_changed(&mut self.changed_keys, key);
        self.entries.insert(key, value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.entries.remove(key).inspect(|_| mark_changed(&mut self.changed_keys, *key))
    }

    /// Marks each entry as it is yielded.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.entries.iter_mut().inspect(|(key, _)| mark_changed(&mut self.changed_keys, **key))
    }

    pub fn into_entries(self) -> FxHashMap<K, V> {
        self.entries
    }

    pub fn is_tracking(&self) -> bool {
        self.changed_keys.is_some()
    }

    /// Returns whether [`Self::take_changed_keys`] has a key.
    pub fn has_changes(&self) -> bool {
        self.changed_keys.as_ref().map_or(!self.entries.is_empty(), |keys| !keys.is_empty())
    }

    /// Returns the keys that were inserted, removed or borrowed mutably since the last call. The
    /// first call returns all keys, and starts the tracking.
    pub fn take_changed_keys(&mut self) -> Vec<K> {
        match &mut self.changed_keys {
            // A drain would clear the set's whole capacity.
            Some(keys) if keys.is_empty() => Vec::new(),
            Some(keys) => keys.drain().collect(),
            None => {
                self.changed_keys = Some(FxHashSet::default());
                self.entries.keys().copied().collect()
            }
        }
    }

    pub fn stop_tracking(&mut self) {
        self.changed_keys = None;
    }
}

#[inline]
fn mark_changed<K: Eq + Hash>(changed_keys: &mut Option<FxHashSet<K>>, key: K) {
    #[inline(never)]
    fn insert_key<K: Eq + Hash>(keys: &mut FxHashSet<K>, key: K) {
        keys.insert(key);
    }
    if let Some(keys) = changed_keys {
        insert_key(keys, key);
    }
}

impl<K, V> Default for ChangeMap<K, V> {
    fn default() -> Self {
        FxHashMap::default().into()
    }
}

impl<K, V> From<FxHashMap<K, V>> for ChangeMap<K, V> {
    fn from(entries: FxHashMap<K, V>) -> Self {
        Self { entries, changed_keys: None }
    }
}

impl<K: Copy + Eq + Hash, V> Extend<(K, V)> for ChangeMap<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, entries: I) {
        let entries = entries.into_iter();
        self.entries.extend(entries.inspect(|(key, _)| mark_changed(&mut self.changed_keys, *key)));
    }
}

impl<K, V> Deref for ChangeMap<K, V> {
    type Target = FxHashMap<K, V>;

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

#[test]
fn each_change_is_listed_once() {
    let take_sorted_keys = |map: &mut ChangeMap<u8, u8>| {
        let mut keys = map.take_changed_keys();
        keys.sort_unstable();
        keys
    };
    let mut map = ChangeMap::default();
    map.extend((0..5).map(|key| (key, key)));
    assert_eq!(take_sorted_keys(&mut map), [0, 1, 2, 3, 4]);
    assert!(map.get(&0).is_some() && map.get_mut(&9).is_none() && !map.has_changes());
    assert!(map.get_mut(&1).is_some() && map.get_mut(&1).is_some() && map.remove(&2).is_some());
    map.get_or_insert_default(7);
    assert_eq!(take_sorted_keys(&mut map), [1, 2, 7]);
    map.stop_tracking();
    assert_eq!(take_sorted_keys(&mut map), [0, 1, 3, 4, 7]);
}
