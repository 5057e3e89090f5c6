//! Bytes on their way to a client: they stay in the turn's link input.

use std::{iter, num::NonZeroU32};

use splice_gateway_core::ClientKey;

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

#[cfg(test)]
mod tests {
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
}
