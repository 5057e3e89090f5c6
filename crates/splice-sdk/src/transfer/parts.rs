//! Copies a service's keyed parts to the target in rounds, while clients are served.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use rustc_hash::FxHashSet;

use super::record::{Kind, RecordWriter};
use crate::{Result, Service};

/// One turn of the event loop copies about this much, which bounds the delay that clients see.
pub(crate) const SLICE_BYTES: usize = 128 * 1024;

/// Bounds a slice whose parts are slow to serialize.
const SLICE_DURATION: Duration = Duration::from_micros(300);

/// The source's progress in copying parts ahead.
///
/// A round copies the parts that were dirty when it began and ends with the target's `Synced`
/// answer, so the pause never waits behind parts that are still in flight.
pub(crate) struct PartCopier {
    /// The keys whose current value the target lacks, oldest first.
    dirty_queue: VecDeque<u64>,
    dirty_keys: FxHashSet<u64>,
    /// The number of keys in the current round, and how many of them are still queued.
    round_size: usize,
    round_remaining: usize,
    phase: RoundPhase,
    /// Set once further rounds no longer shorten the pause.
    has_converged: bool,
    part_buffer: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RoundPhase {
    Copying,
    AwaitingSync,
    Synced,
}

impl PartCopier {
    pub(crate) fn new(keys: Vec<u64>) -> Self {
        Self {
            dirty_keys: keys.iter().copied().collect(),
            round_size: keys.len(),
            round_remaining: keys.len(),
            dirty_queue: keys.into(),
            phase: RoundPhase::Copying,
            has_converged: false,
            part_buffer: Vec::new(),
        }
    }

    pub(crate) fn mark_dirty(&mut self, key: u64) {
        if self.dirty_keys.insert(key) {
            self.dirty_queue.push_back(key);
        }
    }

    /// Returns whether now is the time to freeze: a round has just ended, and another one would
    /// leave about as much to copy.
    pub(crate) fn is_ready(&self) -> bool {
        self.has_converged && self.phase == RoundPhase::Synced
    }

    /// Returns whether [`copy_slice`](Self::copy_slice) would write a record.
    pub(crate) fn has_work(&self) -> bool {
        match self.phase {
            RoundPhase::Copying => true,
            RoundPhase::AwaitingSync => false,
            RoundPhase::Synced => !self.dirty_queue.is_empty(),
        }
    }

    pub(crate) fn copy_slice(
        &mut self,
        service: &mut impl Service,
        writer: &mut RecordWriter,
    ) -> Result {
        if !self.has_work() {
            return Ok(());
        }
        if self.phase == RoundPhase::Synced {
            self.round_size = self.dirty_queue.len();
            self.round_remaining = self.round_size;
            self.phase = RoundPhase::Copying;
        }
        let deadline = Instant::now() + SLICE_DURATION;
        while self.round_remaining > 0 {
            if writer.backlog_bytes() >= SLICE_BYTES || Instant::now() > deadline {
                return Ok(());
            }
            self.copy_next_part(service, writer)?;
            self.round_remaining -= 1;
        }
        writer.push(Kind::Sync, 0, &[]);
        self.phase = RoundPhase::AwaitingSync;
        Ok(())
    }

    pub(crate) fn handle_synced(&mut self) {
        self.phase = RoundPhase::Synced;
        let dirty_count = self.dirty_queue.len();
        // Each unconverged round is at least a quarter smaller, so all of them together copy at
        // most four times the state.
        self.has_converged |= dirty_count == 0 || 4 * dirty_count > 3 * self.round_size;
    }

    /// Copies the oldest dirty part, and returns `false` if there is none.
    pub(crate) fn copy_next_part(
        &mut self,
        service: &mut impl Service,
        writer: &mut RecordWriter,
    ) -> Result<bool> {
        let Some(key) = self.dirty_queue.pop_front() else { return Ok(false) };
        self.dirty_keys.remove(&key);
        self.part_buffer.clear();
        let exists = service.snapshot_part(key, &mut self.part_buffer)?;
        push_part(writer, key, exists.then_some(&self.part_buffer));
        Ok(true)
    }
}

pub(crate) fn push_part(writer: &mut RecordWriter, key: u64, part: Option<&[u8]>) {
    match part {
        Some(payload) => writer.push(Kind::Part, key, payload),
        None => writer.push(Kind::PartRemoved, key, &[]),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::transfer::record::RecordReader;

    const PART_BYTES: usize = SLICE_BYTES / 3;

    #[derive(Default)]
    struct Store(BTreeMap<u64, u8>);

    impl Service for Store {
        fn snapshot(&mut self) -> Result<Vec<u8>> {
            Ok(Vec::new())
        }

        fn restore(&mut self, _: &[u8]) -> Result {
            Ok(())
        }

        fn snapshot_part(&mut self, key: u64, output: &mut Vec<u8>) -> Result<bool> {
            Ok(self.0.get(&key).map(|&value| output.resize(PART_BYTES, value)).is_some())
        }
    }

    struct Transfer {
        source: Store,
        target: Store,
        copier: PartCopier,
        writer: RecordWriter,
    }

    impl Transfer {
        fn new() -> Self {
            Self {
                source: Store((0..10).map(|key| (key, 0)).collect()),
                target: Store::default(),
                copier: PartCopier::new((0..10).collect()),
                writer: RecordWriter::default(),
            }
        }

        fn write_part(&mut self, key: u64, value: Option<u8>) {
            self.source.0.remove(&key);
            self.source.0.extend(value.map(|value| (key, value)));
            self.copier.mark_dirty(key);
        }

        fn run_slice(&mut self) {
            self.copier.copy_slice(&mut self.source, &mut self.writer).unwrap();
            assert!(self.writer.backlog_bytes() < SLICE_BYTES + 2 * PART_BYTES);
            self.deliver_records();
        }

        fn deliver_records(&mut self) {
            let writer = std::mem::take(&mut self.writer);
            let (mut reader, mut input) = (RecordReader::default(), writer.peek_output());
            while let Some(record) = reader.read_record(&mut input).unwrap() {
                match record.kind {
                    Kind::Part => drop(self.target.0.insert(record.key, record.payload[0])),
                    Kind::PartRemoved => drop(self.target.0.remove(&record.key)),
                    _ => self.copier.handle_synced(),
                }
            }
        }
    }

    #[test]
    fn converges_although_every_part_stays_dirty() {
        let mut transfer = Transfer::new();
        let has_converged = (0..100).any(|value| {
            (0..10).for_each(|key| transfer.write_part(key, Some(value)));
            transfer.run_slice();
            transfer.copier.is_ready()
        });
        assert!(has_converged);
    }

    proptest! {
        #[test]
        fn target_equals_source_after_the_final_copy(
            turns in vec(vec((0..15_u64, any::<Option<u8>>()), 0..4), 0..20),
        ) {
            let mut transfer = Transfer::new();
            for writes in turns {
                transfer.run_slice();
                writes.into_iter().for_each(|(key, value)| transfer.write_part(key, value));
            }
            let Transfer { copier, source, writer, .. } = &mut transfer;
            while copier.copy_next_part(source, writer).unwrap() {}
            transfer.deliver_records();
            prop_assert_eq!(transfer.target.0, transfer.source.0);
        }
    }
}
