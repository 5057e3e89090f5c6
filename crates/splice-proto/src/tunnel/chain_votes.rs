//! Rebuilds the chains of restored buffers, whose links a checkpoint does not list.
//!
//! A backlog pays for each pair of adjacent buffers that is not linked. So the pairs that the most
//! backlogs have get the links. See `journal/bugs/queued-broadcasts-lengthen-pause.md`.

use std::{cmp::Reverse, sync::Arc};

use rustc_hash::{FxHashMap, FxHashSet};

use super::backlog::Buffer;

#[derive(Default)]
pub(super) struct ChainVotes<'a> {
    /// In the order of their first votes, so that no address affects the result.
    pairs: Vec<Pair<'a>>,
    pair_indexes: FxHashMap<[*const Buffer; 2], usize>,
}

struct Pair<'a> {
    buffer: &'a Arc<Buffer>,
    next: &'a Arc<Buffer>,
    vote_count: usize,
}

impl<'a> ChainVotes<'a> {
    /// Records that `next` follows `buffer` in `vote_count` more backlogs.
    pub fn add_votes(&mut self, buffer: &'a Arc<Buffer>, next: &'a Arc<Buffer>, vote_count: usize) {
        if vote_count == 0 || buffer.has_successor() {
            return;
        }
        let index =
            *self.pair_indexes.entry([buffer, next].map(Arc::as_ptr)).or_insert_with(|| {
                self.pairs.push(Pair { buffer, next, vote_count: 0 });
                self.pairs.len() - 1
            });
        self.pairs[index].vote_count += vote_count;
    }

    pub fn link_winners(mut self) {
        self.pairs.sort_by_key(|pair| Reverse(pair.vote_count));
        let (mut successors, mut followers) = (FxHashMap::default(), FxHashSet::default());
        for &Pair { buffer, next, .. } in self.pairs.iter().take_while(|it| it.vote_count > 1) {
            if !successors.contains_key(&Arc::as_ptr(buffer)) && followers.insert(Arc::as_ptr(next))
            {
                successors.insert(Arc::as_ptr(buffer), next);
            }
        }
        // A chain grows only at its end, so each is linked from its first buffer on.
        for pair in self.pairs.iter().filter(|it| !followers.contains(&Arc::as_ptr(it.buffer))) {
            let mut buffer = pair.buffer;
            while let Some(next) = successors.remove(&Arc::as_ptr(buffer)) {
                buffer.link_successor(next);
                buffer = next;
            }
        }
    }
}
