//! Bytes on their way to a client: staged in the turn's link input, or copied to a backlog.

use std::{collections::VecDeque, iter, num::NonZeroU32};

use splice_gateway_core::ClientKey;

const MAX_CHUNK_LEN: usize = 16 << 10;

/// Chains the payloads of one turn by client, so that each client gets one write, and a broadcast
/// is never copied for a client that keeps up.
#[derive(Default)]
pub(crate) struct Staging<'a> {
    segments: Vec<Segment<'a>>,
}

/// One client's segments in the [`Staging`], numbered from 1.
#[derive(Clone, Copy)]
pub(super) struct Chain {
    first: NonZeroU32,
    last: NonZeroU32,
}

#[derive(Default)]
struct Segment<'a> {
    client: ClientKey,
    payload: &'a [u8],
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

impl<'a> Staging<'a> {
    /// Invalidates every chain, and ends the borrow of the link input.
    pub(crate) fn into_empty(mut self) -> Staging<'static> {
        self.segments.clear();
        // `collect` reuses the allocation.
        let segments = self.segments.into_iter().map(|_| Segment::default());
        Staging { segments: segments.collect() }
    }

    #[inline]
    pub(super) fn stage_payload(&mut self, client: ClientKey, payload: &'a [u8]) {
        self.segments.push(Segment { client, payload, next: None });
    }

    /// Returns the client of the payload at `index`.
    pub(super) fn get_client(&self, index: usize) -> Option<ClientKey> {
        self.segments.get(index).map(|segment| segment.client)
    }

    /// Appends the payload at `index` to its client's `chain`.
    #[inline]
    pub(super) fn extend_chain(&mut self, chain: &mut Option<Chain>, index: usize) {
        let number = NonZeroU32::MIN.saturating_add(index as u32);
        match chain {
            None => *chain = Some(Chain { first: number, last: number }),
            Some(chain) => {
                self.segments[chain.last.get() as usize - 1].next = Some(number);
                chain.last = number;
            }
        }
    }

    pub(super) fn list_payloads(&self, chain: Option<Chain>) -> impl Iterator<Item = &'a [u8]> {
        let get_segment = |number: NonZeroU32| &self.segments[number.get() as usize - 1];
        let first = chain.map(|chain| get_segment(chain.first));
        iter::successors(first, move |segment| segment.next.map(get_segment))
            .map(|segment| segment.payload)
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
        let (mut staging, mut chains) = (Staging::default(), [None; 2]);
        let payloads = [(0, 0..2), (1, 0..2), (1, 2..3), (0, 4..6)];
        for (index, (client, range)) in payloads.into_iter().enumerate() {
            staging.stage_payload(ClientKey::default(), &input[range]);
            staging.extend_chain(&mut chains[client], index);
        }
        let outputs = chains.map(|chain| staging.list_payloads(chain).collect::<Vec<_>>().concat());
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
