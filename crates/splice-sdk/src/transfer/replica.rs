//! A replica stores its holder's checkpoints. At promotion it turns the last one into the records of
//! a move.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::{Duration, Instant},
};

use splice_proto::{
    holder::TunnelCopies, id::Epoch, tunnel::CheckpointError, version::check_checkpoint_version,
};

use super::{
    Channel, Result, TransferError,
    delay::PeakDelay,
    record::{FORMAT_VERSION, Kind, OwnedRecord, Record, RecordWriter},
    silence::{REQUEST_INTERVAL, SilenceTimer},
};
use crate::{context::StreamCopies, instance::Socket};

/// A holder sends a heartbeat this often, on a second connection and from outside its event loop.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// The replica waits this much longer than the holder, so a holder that can reach control wins.
const PROMOTION_MARGIN: Duration = Duration::from_millis(100);
/// The replica answers this often while a large checkpoint arrives.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);
/// The replica answers heartbeats this often, so that an idle holder notices its loss.
const IDLE_ANSWER_INTERVAL: Duration = Duration::from_millis(500);
/// One for checkpoints and one for heartbeats, in either order.
const CONNECTION_COUNT: usize = 2;

/// Returns the bytes of one heartbeat.
pub fn encode_heartbeat() -> Vec<u8> {
    let mut writer = RecordWriter::default();
    writer.push(Kind::Padding, 0, &[]);
    writer.peek_output().to_vec()
}

pub(crate) struct Replica<K> {
    /// `None` once closed.
    channels: Vec<Option<Channel<K>>>,
    /// The index of the channel that carries checkpoints.
    checkpoint_index: Option<usize>,
    store: CheckpointStore,
    answer_time: Instant,
    silence_timer: SilenceTimer,
    next_request_time: Option<Instant>,
}

/// The last complete checkpoint, and the start of the next.
#[derive(Default)]
pub(crate) struct CheckpointStore {
    has_hello: bool,
    /// `None` until the first checkpoint is complete.
    sequence: Option<u64>,
    uncommitted_records: Vec<OwnedRecord>,
    tunnels: TunnelCopies<u64>,
    streams: StreamCopies,
    parts: BTreeMap<u64, Vec<u8>>,
    snapshot: Vec<u8>,
    answers: RecordWriter,
    /// The gaps in the holder's input.
    own_delay: PeakDelay,
    holder_delay: PeakDelay,
}

impl<K: Socket> Replica<K> {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            channels: Vec::new(),
            checkpoint_index: None,
            store: CheckpointStore::default(),
            answer_time: now,
            silence_timer: SilenceTimer::new(now),
            next_request_time: None,
        }
    }

    /// Adds a connection of the holder, and returns its index.
    pub(crate) fn accept_holder(&mut self, socket: K) -> Option<usize> {
        let index = Some(self.channels.len()).filter(|&index| index < CONNECTION_COUNT)?;
        self.channels.push(Some(Channel::new(socket)));
        Some(index)
    }

    pub(crate) fn socket_mut(&mut self, index: usize) -> Option<&mut K> {
        Some(&mut self.channels.get_mut(index)?.as_mut()?.socket)
    }

    pub(crate) fn next_deadline(&self, now: Instant) -> Option<Instant> {
        if self.channels.iter().flatten().any(|channel| channel.socket.is_readable()) {
            return Some(now);
        }
        self.store.sequence.map(|_| self.silence_timer.next_deadline(self.get_timeout(now)))
    }

    /// Reads each connection once, and answers. After an error the store is unusable.
    pub(crate) fn advance(&mut self, buffer: &mut K::Buffer, epoch: Epoch, now: Instant) -> Result {
        let (mut answer_interval, timeout) = (Duration::MAX, self.get_timeout(now));
        for (index, slot) in self.channels.iter_mut().enumerate() {
            let Some(channel) = slot.as_mut().filter(|it| it.socket.is_readable()) else {
                continue;
            };
            channel.has_progressed = false;
            let was_in_sync = self.store.sequence.is_some();
            let result = channel.read_records(buffer, |record| {
                if record.kind == Kind::Hello {
                    self.checkpoint_index = Some(index);
                }
                self.store.handle_record(record, epoch, now)
            });
            if channel.has_progressed {
                if was_in_sync {
                    self.silence_timer.update(now, timeout);
                    let delay = self.silence_timer.silence().saturating_sub(HEARTBEAT_INTERVAL);
                    self.store.own_delay.record_delay(delay, now);
                }
                (self.silence_timer, self.next_request_time) = (SilenceTimer::new(now), None);
                let is_checkpoint = self.checkpoint_index == Some(index);
                let interval = if is_checkpoint { PROGRESS_INTERVAL } else { IDLE_ANSWER_INTERVAL };
                answer_interval = answer_interval.min(interval);
            }
            // Only silence starts a promotion. If the holder lives, its request to drop comes first.
            match result {
                Err(TransferError::Connection(_)) => *slot = None,
                result => result?,
            }
        }
        let answers = &mut self.store.answers;
        if answers.backlog_bytes() == 0 && now - self.answer_time >= answer_interval {
            answers.push(
                Kind::Committed,
                self.store.sequence.unwrap_or(0),
                &self.store.own_delay.encode_delay(now),
            );
        }
        if let Some(slot) = self.checkpoint_index.map(|index| &mut self.channels[index])
            && let Some(channel) = slot
        {
            if answers.backlog_bytes() > 0 {
                self.answer_time = now;
            }
            if channel.write_records(answers).is_err() {
                *slot = None;
            }
        }
        Ok(())
    }

    /// Returns whether to ask control for the promotion now.
    pub(crate) fn poll_promotion_request(&mut self, now: Instant) -> bool {
        let is_due = self.store.sequence.is_some()
            && self.silence_timer.update(now, self.get_timeout(now))
            && self.next_request_time <= Some(now);
        if is_due {
            self.next_request_time = Some(now + REQUEST_INTERVAL);
        }
        is_due
    }

    /// Returns the delay with which a promoted replica goes on. Otherwise each false alarm would
    /// be forgotten with the holder that it deposes.
    pub(crate) fn get_inherited_delay(&self, now: Instant) -> PeakDelay {
        let mut delay = self.store.own_delay;
        delay.merge_delay(&self.store.holder_delay, now);
        if self.next_request_time.is_some() {
            delay.record_expiry(now);
        }
        delay
    }

    /// Closes the connections, so that no checkpoint is acknowledged after the one returned.
    pub(crate) fn into_store(self) -> CheckpointStore {
        self.store
    }

    fn get_timeout(&self, now: Instant) -> Duration {
        let CheckpointStore { own_delay, holder_delay, .. } = &self.store;
        own_delay.get_timeout(now).max(holder_delay.get_timeout(now)) + PROMOTION_MARGIN
    }
}

impl CheckpointStore {
    pub(crate) fn handle_record(&mut self, record: Record, epoch: Epoch, now: Instant) -> Result {
        let Record { kind, key, payload } = record;
        match (kind, self.has_hello) {
            (Kind::Padding, _) => {}
            (Kind::Hello, false) if payload == epoch.0.to_le_bytes() => {
                check_checkpoint_version(key)?;
                self.has_hello = true;
            }
            (Kind::Hello, false) => return Err(CheckpointError::WrongTarget.into()),
            (Kind::Sync, true) => self.answers.push(Kind::Synced, 0, &[]),
            (Kind::Commit, true) => {
                for record in mem::take(&mut self.uncommitted_records) {
                    self.apply_record(record, now)?;
                }
                self.sequence = Some(key);
                self.holder_delay.record_encoded_delay(payload, now);
                self.answers.push(Kind::Committed, key, &self.own_delay.encode_delay(now));
            }
            // Before the first checkpoint there is nothing to keep consistent.
            (_, true) if self.sequence.is_none() => {
                self.apply_record((kind, key, payload.to_vec()), now)?;
            }
            (_, true) => self.uncommitted_records.push((kind, key, payload.to_vec())),
            (_, false) => return Err(TransferError::UnexpectedRecord(kind)),
        }
        Ok(())
    }

    /// Returns what the source of a move would have sent, if frozen at the last checkpoint.
    pub(crate) fn into_records(self, epoch: Epoch, now: Instant) -> Result<VecDeque<OwnedRecord>> {
        self.sequence.ok_or(TransferError::NoCheckpoint)?;
        let mut records =
            VecDeque::from([(Kind::Hello, FORMAT_VERSION, epoch.0.to_le_bytes().into())]);
        records.extend(self.parts.into_iter().map(|(key, part)| (Kind::Part, key, part)));
        records.extend([
            (Kind::Tunnels, 0, self.tunnels.into_checkpoint()?),
            (Kind::Streams, 0, self.streams.into_record(now)?),
            (Kind::Snapshot, 0, self.snapshot),
        ]);
        Ok(records)
    }

    fn apply_record(&mut self, (kind, key, payload): OwnedRecord, now: Instant) -> Result {
        match kind {
            Kind::TunnelChanges => self.tunnels.apply_changes(&payload, now)?,
            Kind::StreamChanges => self.streams.apply_changes(&payload, now)?,
            Kind::Part => drop(self.parts.insert(key, payload)),
            Kind::PartRemoved => drop(self.parts.remove(&key)),
            Kind::Snapshot => self.snapshot = payload,
            _ => return Err(TransferError::UnexpectedRecord(kind)),
        }
        Ok(())
    }
}
