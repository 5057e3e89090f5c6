//! Output that a client has not taken yet.

use std::{collections::VecDeque, iter};

const MAX_CHUNK_LEN: usize = 16 << 10;

/// What a client's socket has not accepted. The stream's receive window bounds it.
#[derive(Default)]
pub(super) struct Backlog {
    /// Each has no spare capacity, so the allocation equals what the window has reserved.
    chunks: VecDeque<Vec<u8>>,
    /// Written bytes of the first chunk.
    front_offset: usize,
    pub(super) len: usize,
}

impl Backlog {
    pub(super) fn push_bytes(&mut self, bytes: &[u8]) {
        self.len += bytes.len();
        match self.chunks.back_mut() {
            Some(chunk) if chunk.len() + bytes.len() <= MAX_CHUNK_LEN => {
                chunk.reserve_exact(bytes.len());
                chunk.extend_from_slice(bytes);
            }
            _ => self.chunks.push_back(bytes.to_vec()),
        }
    }

    pub(super) fn list_chunks(&self) -> impl Iterator<Item = &[u8]> {
        let offsets = iter::once(self.front_offset).chain(iter::repeat(0));
        self.chunks.iter().zip(offsets).map(|(chunk, offset)| &chunk[offset..])
    }

    pub(super) fn remove_prefix(&mut self, prefix_len: usize) {
        self.len -= prefix_len;
        self.front_offset += prefix_len;
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= self.front_offset) {
            self.front_offset -= chunk.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn backlog_matches_a_byte_queue(steps in vec((1..9000usize, 0..9000usize), 0..20)) {
            let (mut backlog, mut expected) = (Backlog::default(), Vec::new());
            for (push_len, remove_len) in steps {
                let bytes: Vec<u8> = (0..push_len).map(|index| (index % 251) as u8).collect();
                backlog.push_bytes(&bytes);
                expected.extend(bytes);
                let remove_len = remove_len.min(expected.len());
                backlog.remove_prefix(remove_len);
                expected.drain(..remove_len);
                prop_assert_eq!(&backlog.list_chunks().collect::<Vec<_>>().concat(), &expected);
                prop_assert_eq!(backlog.len, expected.len());
            }
        }
    }
}
