//! The records that a replica has received, and not decoded yet.
//!
//! A replica wakes for each checkpoint with cold caches. So it only appends the bytes, and decodes many
//! checkpoints in one batch. See `journal/replicated-move-stall.md`.

use std::time::{Duration, Instant};

use super::{
    Result,
    record::{Kind, Record},
};

/// A batch is due at this size, which bounds the decoding that delays an acknowledgement or a failover.
const BATCH_BYTES: usize = 64 * 1024;
/// A batch is also due at this age, so that a damaged record fails the replica while the holder lives.
const BATCH_AGE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct RecordQueue {
    payloads: Vec<u8>,
    /// The kind, key and payload length of each record.
    headers: Vec<(Kind, u64, usize)>,
    /// The number of records of each complete checkpoint, and the time of its `Commit`.
    checkpoints: Vec<(usize, Instant)>,
    uncommitted_count: usize,
}

impl RecordQueue {
    pub(super) fn push_record(&mut self, Record { kind, key, payload }: Record) {
        self.headers.push((kind, key, payload.len()));
        self.payloads.extend_from_slice(payload);
        self.uncommitted_count += 1;
    }

    pub(super) fn commit_records(&mut self, now: Instant) {
        self.checkpoints.push((std::mem::take(&mut self.uncommitted_count), now));
    }

    pub(super) fn is_batch_due(&self, now: Instant) -> bool {
        self.checkpoints
            .first()
            .is_some_and(|&(_, time)| self.payloads.len() >= BATCH_BYTES || time + BATCH_AGE <= now)
    }

    /// Removes the committed records, and passes each to `apply_record` with the time of its `Commit`.
    /// After an error the queue is unusable.
    pub(super) fn drain_committed_records(
        &mut self,
        mut apply_record: impl FnMut(Record, Instant) -> Result,
    ) -> Result {
        let mut offset = 0;
        let mut headers = self.headers.drain(..self.headers.len() - self.uncommitted_count);
        for (record_count, time) in self.checkpoints.drain(..) {
            for (kind, key, length) in headers.by_ref().take(record_count) {
                apply_record(
                    Record { kind, key, payload: &self.payloads[offset..][..length] },
                    time,
                )?;
                offset += length;
            }
        }
        self.payloads.drain(..offset);
        self.payloads.shrink_to(4 * BATCH_BYTES);
        Ok(())
    }
}

#[test]
fn batch_has_only_committed_records_each_with_its_own_time() {
    let start_time = Instant::now();
    let [later_time, due_time] = [start_time + BATCH_AGE / 2, start_time + BATCH_AGE];
    let mut queue = RecordQueue::default();
    let drain_records = |queue: &mut RecordQueue| {
        let mut records = Vec::new();
        let result = queue.drain_committed_records(|record, time| {
            records.push((record.payload.to_vec(), time));
            Ok(())
        });
        result.map(|()| records).unwrap()
    };
    let create_record = |payload| Record { kind: Kind::Part, key: 0, payload };
    for (payload, time) in [(&b"a"[..], start_time), (b"bc", later_time)] {
        queue.push_record(create_record(payload));
        queue.commit_records(time);
    }
    queue.push_record(create_record(b"d"));
    assert!(!queue.is_batch_due(later_time) && queue.is_batch_due(due_time));
    assert_eq!(drain_records(&mut queue), [(b"a".into(), start_time), (b"bc".into(), later_time)]);
    let large_payload = vec![0; BATCH_BYTES];
    queue.push_record(create_record(&large_payload));
    assert!(!queue.is_batch_due(due_time));
    queue.commit_records(due_time);
    assert!(queue.is_batch_due(due_time));
    assert_eq!(drain_records(&mut queue), [(b"d".into(), due_time), (large_payload, due_time)]);
}
