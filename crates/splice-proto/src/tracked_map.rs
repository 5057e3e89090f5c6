//! A map that lists the entries which were borrowed mutably.
//!
//! An event loop visits only those, so the cost of a turn does not grow with the number of idle
//! entries. No code path can change an entry without marking it. See `journal/instance-cost.md`.

use std::{hash::Hash, mem, ops::Index};

use rustc_hash::FxHashMap;

#[derive(Debug)]
pub struct TrackedMap<K, V> {
    entries: FxHashMap<K, Entry<V>>,
    /// The key of each dirty entry, once.
    dirty_keys: Vec<K>,
}

#[derive(Debug)]
struct Entry<V> {
    value: V,
    is_dirty: bool,
}

impl<V> Entry<V> {
    #[inline]
    fn mark_dirty<K>(&mut self, key: K, dirty_keys: &mut Vec<K>) -> &mut V {
        if !mem::replace(&mut self.is_dirty, true) {
            dirty_keys.push(key);
        }
        &mut self.value
    }
}

impl<K: Copy + Eq + Hash, V> TrackedMap<K, V> {
    /// Adds a dirty entry.
    pub fn insert(&mut self, key: K, value: V) {
        let previous = self.entries.insert(key, Entry { value, is_dirty: true });
        if !previous.is_some_and(|entry| entry.is_dirty) {
            self.dirty_keys.push(key);
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.dirty_keys.retain(|dirty_key| dirty_key != key);
        self.entries.remove(key).map(|entry| entry.value)
    }

    pub fn retain(&mut self, should_keep: impl Fn(&V) -> bool) {
        self.entries.retain(|_, entry| should_keep(&entry.value));
        self.dirty_keys.retain(|key| self.entries.contains_key(key));
    }

    pub fn clear(&mut self) {
        self.retain(|_| false);
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key).map(|entry| &entry.value)
    }

    /// Marks the entry dirty.
    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        Some(self.entries.get_mut(key)?.mark_dirty(*key, &mut self.dirty_keys))
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.entries.iter().map(|(&key, entry)| (key, &entry.value))
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &V> {
        self.entries.values().map(|entry| &entry.value)
    }

    /// Marks each entry dirty as it is yielded.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (K, &mut V)> {
        let entries = self.entries.iter_mut();
        entries.map(|(&key, entry)| (key, entry.mark_dirty(key, &mut self.dirty_keys)))
    }

    /// Returns the dirty entries, in the order in which they were marked.
    #[inline]
    pub fn iter_dirty(&self) -> impl Iterator<Item = (K, &V)> {
        self.dirty_keys.iter().map(|key| (*key, &self[key]))
    }

    /// Returns the first result of `visit` on the dirty entries.
    #[inline]
    pub fn find_map_dirty<R>(
        &mut self,
        mut visit: impl FnMut(K, &mut V) -> Option<R>,
    ) -> Option<R> {
        self.dirty_keys.iter().find_map(|key| visit(*key, &mut self.entries.get_mut(key)?.value))
    }

    /// Visits each dirty entry, and marks it clean unless `stays_dirty` returns true.
    #[inline]
    pub fn update_dirty(&mut self, mut stays_dirty: impl FnMut(K, &mut V) -> bool) {
        self.dirty_keys.retain(|key| {
            self.entries.get_mut(key).is_some_and(|entry| {
                entry.is_dirty = stays_dirty(*key, &mut entry.value);
                entry.is_dirty
            })
        });
    }
}

impl<K, V> Default for TrackedMap<K, V> {
    fn default() -> Self {
        Self { entries: FxHashMap::default(), dirty_keys: Vec::new() }
    }
}

impl<K: Eq + Hash, V> Index<&K> for TrackedMap<K, V> {
    type Output = V;

    #[inline]
    fn index(&self, key: &K) -> &V {
        &self.entries[key].value
    }
}

#[test]
fn each_mutably_borrowed_entry_is_listed_once() {
    let list_dirty_keys =
        |map: &TrackedMap<u8, u8>| map.iter_dirty().map(|(key, _)| key).collect::<Vec<_>>();
    let mut map = TrackedMap::default();
    [0, 1, 2, 3, 3].into_iter().for_each(|key| map.insert(key, key));
    assert_eq!(list_dirty_keys(&map), [0, 1, 2, 3]);
    map.update_dirty(|key, _| key == 2);
    assert!(map.get(&0).is_some() && map.get_mut(&1).is_some() && map.get_mut(&2).is_some());
    assert_eq!(list_dirty_keys(&map), [2, 1]);
    map.remove(&2);
    map.retain(|&value| value != 1);
    assert!(list_dirty_keys(&map).is_empty());
    assert_eq!((map.iter_mut().count(), list_dirty_keys(&map).len()), (2, 2));
}
