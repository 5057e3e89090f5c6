//! The incompressible state that a move has to carry, in pages with a running checksum.

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    random::{Random, fill_bytes, get_word},
    time::Micros,
};

/// The unit of rewriting and of copying ahead: a memory page.
const PAGE_BYTES: usize = 4_096;
/// A prime above any page count, so that consecutive rewrites hit distinct, scattered pages.
const REWRITE_STRIDE: u64 = 2_654_435_761;

/// The pages of all owners. Owner 0 is the base state; each connection is another owner.
#[derive(Debug)]
pub struct PagedState {
    pages: IndexMap<u64, Page, FxBuildHasher>,
    summary: StateSummary,
}

#[derive(Debug)]
struct Page {
    hash: u64,
    bytes: Box<[u8]>,
}

/// The part of the state that travels in the final snapshot.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StateSummary {
    /// The wrapping sum of the pages' hashes.
    checksum: u64,
    random: Random,
    rewritten_until: Micros,
    /// Pages rewritten so far, and the fraction of the next one that is due.
    rewrite_position: f64,
}

impl PagedState {
    pub fn new(random: Random) -> Self {
        let summary =
            StateSummary { checksum: 0, random, rewritten_until: 0, rewrite_position: 0.0 };
        Self { pages: IndexMap::default(), summary }
    }

    /// Gives `owner` `len` bytes, and calls `mark_dirty` with each new page's key.
    pub fn allocate_pages(&mut self, owner: u32, len: usize, mut mark_dirty: impl FnMut(u64)) {
        for (key, offset) in list_keys(owner).zip((0..len).step_by(PAGE_BYTES)) {
            let mut bytes = vec![0; PAGE_BYTES.min(len - offset)];
            fill_bytes(self.summary.random.draw_word(), 0, &mut bytes);
            self.set_page(key, Some(bytes.into()));
            mark_dirty(key);
        }
    }

    pub fn free_pages(&mut self, owner: u32, mut mark_dirty: impl FnMut(u64)) {
        for key in list_keys(owner) {
            if !self.pages.contains_key(&key) {
                break;
            }
            self.set_page(key, None);
            mark_dirty(key);
        }
    }

    /// Rewrites the pages that are due by `now`, and at most each page once.
    pub fn rewrite_pages(
        &mut self,
        share_per_s: f64,
        now: Micros,
        mut mark_dirty: impl FnMut(u64),
    ) {
        let StateSummary { checksum, random, rewritten_until, rewrite_position } =
            &mut self.summary;
        let elapsed_s = now.saturating_sub(std::mem::replace(rewritten_until, now)) as f64 / 1e6;
        let (first, page_count) = (*rewrite_position as u64, self.pages.len() as u64);
        *rewrite_position += (share_per_s * elapsed_s).min(1.0) * page_count as f64;
        for position in first..*rewrite_position as u64 {
            let index = position % page_count * REWRITE_STRIDE % page_count;
            let (&key, page) =
                self.pages.get_index_mut(index as usize).expect("index < page_count");
            fill_bytes(random.draw_word(), 0, &mut page.bytes);
            let old_hash = std::mem::replace(&mut page.hash, hash_page(key, &page.bytes));
            *checksum = checksum.wrapping_sub(old_hash).wrapping_add(page.hash);
            mark_dirty(key);
        }
    }

    pub fn list_page_keys(&self) -> Vec<u64> {
        self.pages.keys().copied().collect()
    }

    pub fn get_page(&self, key: u64) -> Option<&[u8]> {
        self.pages.get(&key).map(|page| &*page.bytes)
    }

    /// Inserts, replaces or removes a page.
    pub fn set_page(&mut self, key: u64, bytes: Option<Box<[u8]>>) {
        let hash = bytes.as_ref().map_or(0, |bytes| hash_page(key, bytes));
        let old_page = match bytes {
            Some(bytes) => self.pages.insert(key, Page { hash, bytes }),
            None => self.pages.swap_remove(&key),
        };
        let old_hash = old_page.map_or(0, |page| page.hash);
        self.summary.checksum = self.summary.checksum.wrapping_sub(old_hash).wrapping_add(hash);
    }

    /// Returns whether the pages' content matches the checksum.
    pub fn verify_pages(&self) -> bool {
        let hashes = self.pages.iter().map(|(&key, page)| hash_page(key, &page.bytes));
        hashes.fold(0, u64::wrapping_add) == self.summary.checksum
    }

    pub fn get_summary(&self) -> &StateSummary {
        &self.summary
    }

    /// Continues from the source's `summary`, and returns whether the received pages match it.
    pub fn restore_summary(&mut self, summary: StateSummary) -> bool {
        let (checksum, expected_checksum) = (self.summary.checksum, summary.checksum);
        self.summary = StateSummary { checksum, ..summary };
        checksum == expected_checksum
    }
}

fn list_keys(owner: u32) -> impl Iterator<Item = u64> {
    (u64::from(owner) << 32)..
}

fn hash_page(key: u64, bytes: &[u8]) -> u64 {
    get_word(xxh3_64(bytes), key)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{random::Domain, time::SECOND};

    fn create_state() -> PagedState {
        PagedState::new(Random::new(1, Domain::State, &[]))
    }

    fn copy_pages(source: &PagedState, target: &mut PagedState, keys: &[u64]) -> bool {
        keys.iter().for_each(|&key| target.set_page(key, source.get_page(key).map(Into::into)));
        target.restore_summary(source.get_summary().clone())
    }

    #[test]
    fn checksum_detects_a_stale_missing_or_leftover_page() {
        let (mut source, mut target) = (create_state(), create_state());
        source.allocate_pages(0, 100 * PAGE_BYTES, drop);
        source.allocate_pages(1, 10, drop);
        assert!(copy_pages(&source, &mut target, &source.list_page_keys()));
        let mut dirty_keys = Vec::new();
        source.free_pages(1, |key| dirty_keys.push(key));
        source.rewrite_pages(0.01, SECOND, |key| dirty_keys.push(key));
        source.allocate_pages(2, 10, |key| dirty_keys.push(key));
        let matches = dirty_keys.iter().map(|&key| copy_pages(&source, &mut target, &[key]));
        assert_eq!(matches.collect::<Vec<_>>(), [false, false, true]);
    }

    #[test]
    fn verification_detects_a_changed_byte() {
        let mut state = create_state();
        state.allocate_pages(0, 3 * PAGE_BYTES, drop);
        assert!(state.verify_pages());
        state.pages[1].bytes[7] ^= 1;
        assert!(!state.verify_pages());
    }

    #[test]
    fn rewrites_cover_the_stated_share() {
        let mut state = create_state();
        state.allocate_pages(0, 1_024 * PAGE_BYTES, drop);
        let mut dirty_keys = Vec::new();
        for step in 1..=8 {
            state.rewrite_pages(0.5, step * SECOND / 8, |key| dirty_keys.push(key));
        }
        assert_eq!(BTreeSet::from_iter(dirty_keys).len(), 512);
    }
}
