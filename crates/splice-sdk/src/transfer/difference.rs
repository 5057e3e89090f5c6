//! Sends a whole snapshot ahead, and in the pause only the chunks that differ from it.

use std::{hash::BuildHasher, ops::Range};

use fastcdc::v2020::FastCDC;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};

use super::{
    Result, TransferError,
    parts::SLICE_BYTES,
    record::{Kind, MAX_PAYLOAD_BYTES, RecordError, RecordWriter},
};

const MIN_CHUNK_BYTES: usize = 2 * 1024;
const AVERAGE_CHUNK_BYTES: usize = 8 * 1024;
const MAX_CHUNK_BYTES: usize = 32 * 1024;

/// The snapshot that the source took ahead of the pause.
pub(crate) struct BaseSnapshot {
    bytes: Vec<u8>,
    /// The chunks that were sent, in order. Their boundaries depend on content, so an insertion
    /// changes only the chunks around it.
    chunks: Vec<Range<usize>>,
    /// Only a hint: a match is confirmed by comparing bytes.
    index_by_hash: FxHashMap<u64, usize>,
}

#[derive(Serialize, Deserialize)]
enum Segment<'a> {
    Base(Range<usize>),
    Literal(#[serde(with = "serde_bytes")] &'a [u8]),
}

impl BaseSnapshot {
    pub(crate) fn new(bytes: Vec<u8>) -> Self {
        Self { bytes, chunks: Vec::new(), index_by_hash: FxHashMap::default() }
    }

    pub(crate) fn is_sent(&self) -> bool {
        self.sent_bytes() == self.bytes.len()
    }

    pub(crate) fn copy_slice(&mut self, writer: &mut RecordWriter) {
        let start = self.sent_bytes();
        while !self.is_sent() && self.sent_bytes() - start < SLICE_BYTES {
            let offset = self.sent_bytes();
            let chunk = cut_chunk(&self.bytes[offset..]);
            self.index_by_hash.insert(FxBuildHasher.hash_one(chunk), self.chunks.len());
            self.chunks.push(offset..offset + chunk.len());
        }
        writer.push(Kind::Base, 0, &self.bytes[start..self.sent_bytes()]);
    }

    /// Returns the input of [`apply_difference`] that rebuilds `snapshot`.
    pub(crate) fn encode_difference(&self, mut snapshot: &[u8]) -> Result<Vec<u8>> {
        let mut segments = Vec::new();
        let mut expected_index = 0;
        while !snapshot.is_empty() {
            let chunk_bytes = match self.find_chunk(snapshot, expected_index) {
                Ok(index) => {
                    expected_index = index + 1;
                    let range = self.chunks[index].clone();
                    match segments.last_mut() {
                        Some(Segment::Base(last)) if last.end == range.start => {
                            last.end = range.end
                        }
                        _ => segments.push(Segment::Base(range)),
                    }
                    self.chunks[index].len()
                }
                Err(literal) => {
                    segments.push(Segment::Literal(literal));
                    literal.len()
                }
            };
            snapshot = &snapshot[chunk_bytes..];
        }
        Ok(postcard::to_vec(&segments)?)
    }

    fn sent_bytes(&self) -> usize {
        self.chunks.last().map_or(0, |chunk| chunk.end)
    }

    /// Returns the index of the chunk that `input` starts with, or else the first chunk of `input`.
    /// Trying `expected_index` first makes unchanged runs cost one comparison and no hashing.
    fn find_chunk<'a>(&self, input: &'a [u8], expected_index: usize) -> Result<usize, &'a [u8]> {
        let is_match = |index: &usize| {
            self.chunks
                .get(*index)
                .is_some_and(|range| input.starts_with(&self.bytes[range.clone()]))
        };
        if is_match(&expected_index) {
            return Ok(expected_index);
        }
        let chunk = cut_chunk(input);
        self.index_by_hash
            .get(&FxBuildHasher.hash_one(chunk))
            .copied()
            .filter(is_match)
            .ok_or(chunk)
    }
}

pub(crate) fn apply_difference(base: &[u8], difference: &[u8]) -> Result<Vec<u8>> {
    let mut snapshot = Vec::with_capacity(base.len());
    for segment in postcard::from_bytes::<Vec<Segment<'_>>>(difference)? {
        snapshot.extend_from_slice(match segment {
            Segment::Base(range) => {
                base.get(range).ok_or(TransferError::InconsistentRecord(Kind::Difference))?
            }
            Segment::Literal(bytes) => bytes,
        });
        if snapshot.len() > MAX_PAYLOAD_BYTES {
            return Err(RecordError::TooLarge(snapshot.len()).into());
        }
    }
    Ok(snapshot)
}

fn cut_chunk(input: &[u8]) -> &[u8] {
    let chunker = FastCDC::new(input, MIN_CHUNK_BYTES, AVERAGE_CHUNK_BYTES, MAX_CHUNK_BYTES);
    &input[..chunker.cut(0, input.len()).1]
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    fn create_base() -> BaseSnapshot {
        let words = (0..100_000_u32).map(|index| crc32fast::hash(&index.to_le_bytes()));
        let mut base = BaseSnapshot::new(words.flat_map(u32::to_le_bytes).collect());
        while !base.is_sent() {
            base.copy_slice(&mut RecordWriter::default());
        }
        base
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn difference_is_small_and_rebuilds_the_snapshot(
            index: Index,
            removed_bytes in 0..100_usize,
            inserted in vec(any::<u8>(), 0..100),
        ) {
            let base = create_base();
            let mut snapshot = base.bytes.clone();
            let offset = index.index(snapshot.len() - removed_bytes);
            snapshot.splice(offset..offset + removed_bytes, inserted);
            let difference = base.encode_difference(&snapshot).unwrap();
            prop_assert!(difference.len() < snapshot.len() / 3);
            prop_assert!(apply_difference(&base.bytes, &difference).unwrap() == snapshot);
        }

        #[test]
        fn arbitrary_difference_never_panics(difference in vec(0..5_u8, 0..20)) {
            let _ = apply_difference(b"ab", &difference);
        }
    }
}
