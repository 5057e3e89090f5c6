//! Sends a replica only the range of a snapshot that differs from the previous one.
//!
//! The record's key has the lengths of the unchanged prefix, in its low half, and suffix.

use super::{
    Result, TransferError,
    record::{Kind, MAX_PAYLOAD_BYTES, RecordError, RecordWriter},
};

/// The unit of comparison.
const BLOCK_BYTES: usize = 32;

/// Writes a `Snapshot` record unless `snapshot` equals `previous`. Returns the payload's length.
pub(super) fn write_change(previous: &[u8], snapshot: &[u8], writer: &mut RecordWriter) -> usize {
    if previous == snapshot {
        return 0;
    }
    let prefix_bytes =
        count_equal_bytes(previous.chunks_exact(BLOCK_BYTES), snapshot.chunks_exact(BLOCK_BYTES));
    let [previous, rest] = [previous, snapshot].map(|bytes| &bytes[prefix_bytes..]);
    let suffix_bytes =
        count_equal_bytes(previous.rchunks_exact(BLOCK_BYTES), rest.rchunks_exact(BLOCK_BYTES));
    let payload = &rest[..rest.len() - suffix_bytes];
    writer.push(Kind::Snapshot, (suffix_bytes as u64) << 32 | prefix_bytes as u64, payload);
    payload.len()
}

pub(super) fn apply_change(snapshot: &mut Vec<u8>, key: u64, payload: &[u8]) -> Result {
    let (prefix_bytes, suffix_bytes) = (key as u32 as usize, (key >> 32) as usize);
    let end_index = snapshot.len().checked_sub(suffix_bytes).filter(|&end| end >= prefix_bytes);
    let end_index = end_index.ok_or(TransferError::UnexpectedRecord(Kind::Snapshot))?;
    // The limit of a whole snapshot also keeps the next key's lengths within their halves.
    let total_bytes = prefix_bytes + payload.len() + suffix_bytes;
    if total_bytes > MAX_PAYLOAD_BYTES {
        return Err(RecordError::TooLarge(total_bytes).into());
    }
    snapshot.resize(snapshot.len().max(total_bytes), 0);
    snapshot.copy_within(end_index..end_index + suffix_bytes, total_bytes - suffix_bytes);
    snapshot[prefix_bytes..][..payload.len()].copy_from_slice(payload);
    snapshot.truncate(total_bytes);
    snapshot.shrink_to(2 * total_bytes);
    Ok(())
}

fn count_equal_bytes<'a, Blocks: Iterator<Item = &'a [u8]>>(left: Blocks, right: Blocks) -> usize {
    BLOCK_BYTES * left.zip(right).take_while(|(left, right)| left == right).count()
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::transfer::record::RecordReader;

    proptest! {
        #[test]
        fn change_restores_the_snapshot_and_omits_the_unchanged_ends(
            [prefix, old_range, new_range, suffix] in
                [(); 4].map(|()| prop_oneof![vec(0..2_u8, 0..200), vec(Just(0), 0..200)]),
        ) {
            let [mut copy, snapshot] =
                [&old_range, &new_range].map(|range| [&prefix[..], range, &suffix].concat());
            let mut writer = RecordWriter::default();
            let payload_bytes = write_change(&copy, &snapshot, &mut writer);
            prop_assert!(payload_bytes < new_range.len() + 2 * BLOCK_BYTES);
            let (mut reader, mut input) = (RecordReader::default(), writer.peek_output());
            if let Some(record) = reader.read_record(&mut input).unwrap() {
                apply_change(&mut copy, record.key, record.payload).unwrap();
            }
            prop_assert_eq!(copy, snapshot);
        }
    }

    #[test]
    fn snapshot_cannot_grow_beyond_the_limit_of_a_record() {
        let mut snapshot = vec![0; MAX_PAYLOAD_BYTES];
        assert!(apply_change(&mut snapshot, MAX_PAYLOAD_BYTES as u64, &[1]).is_err());
    }

    #[test]
    fn unchanged_ends_beyond_the_snapshot_are_refused() {
        for key in [5, 5 << 32, 3 << 32 | 2, u64::MAX] {
            assert!(apply_change(&mut vec![0; 4], key, &[]).is_err());
        }
    }
}
