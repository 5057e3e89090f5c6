//! Bytes on their way to a client: staged in the turn's link input, or copied to a backlog.

use std::{collections::VecDeque, iter, num::NonZeroU32};

const MAX_CHUNK_LEN: usize = 16 << 10;

/// Chains the payloads of one turn by client, so that each client gets one write, and a broadcast
/// is never copied for a client that keeps up.
pub(super) struct Staging {
    /// The address of the link input, which contains every payload.
    input_address: usize,
    /// Index 0 is unused.
    segments: Vec<Segment>,
}

/// One client's segments in the [`Staging`].
#[derive(Clone, Copy)]
pub(super) struct Chain {
    first: NonZeroU32,
    last: NonZeroU32,
}

#[derive(Default)]
struct Segment {
    offset: u32,
    len: u32,
    next: Option<NonZeroU32>,
}

/// What a client's socket has not accepted. The stream's receive window bounds it.
#[derive(Default)]
pub(super) struct Backlog {
    /// Each has no spare capacity, so the allocation equals what the window has reserved.
    chunks: VecDeque<Vec<u8>>,
    /// Written bytes of the first chunk.
    front_offset: usize,
}

impl Staging {
    pub(super) fn new(input: &[u8]) -> Self {
        Self { input_address: input.as_ptr().addr(), segments: vec![Segment::default()] }
    }

    /// Appends `payload`, a part of the link input, to `chain`.
    #[inline]
    pub(super) fn stage_payload(&mut self, chain: &mut Option<Chain>, payload: &[u8]) {
        let offset = u32::try_from(payload.as_ptr().addr().wrapping_sub(self.input_address))
            .expect("tunnel events borrow the link input");
        let index = NonZeroU32::new(self.segments.len() as u32).expect("index 0 is occupied");
        self.segments.push(Segment { offset, len: payload.len() as u32, next: None });
        match chain {
            None => *chain = Some(Chain { first: index, last: index }),
            Some(chain) => {
                self.segments[chain.last.get() as usize].next = Some(index);
                chain.last = index;
            }
        }
    }

    pub(super) fn list_payloads<'a>(
        &self,
        chain: Option<Chain>,
        input: &'a [u8],
    ) -> impl Iterator<Item = &'a [u8]> {
        let get_segment = |index: NonZeroU32| &self.segments[index.get() as usize];
        let first = chain.map(|chain| get_segment(chain.first));
        iter::successors(first, move |segment| segment.next.map(get_segment))
            .map(|segment| &input[segment.offset as usize..][..segment.len as usize])
    }

    /// Invalidates every chain.
    pub(super) fn clear(&mut self) {
        self.segments.truncate(1);
    }
}

impl Backlog {
    pub(super) fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub(super) fn push_bytes(&mut self, bytes: &[u8]) {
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

    #[test]
    fn chains_keep_their_order_and_share_payloads() {
        let input = b"abcdef".to_vec();
        let (mut staging, mut chains) = (Staging::new(&input), [None; 2]);
        for (client, range) in [(0, 0..2), (1, 0..2), (1, 2..3), (0, 4..6)] {
            staging.stage_payload(&mut chains[client], &input[range]);
        }
        let outputs =
            chains.map(|chain| staging.list_payloads(chain, &input).collect::<Vec<_>>().concat());
        assert_eq!(outputs, [&b"abef"[..], b"abc"]);
    }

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
                prop_assert_eq!(backlog.is_empty(), expected.is_empty());
            }
        }
    }
}
