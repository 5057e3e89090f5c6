//! Applies committed entries to the route map, and keeps the latest snapshot on disk.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use openraft::{
    EntryPayload, LogIdOptionExt, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::Mutex;
use splice_map::{Applied, FormatVersion, Proposal, RouteMap, Topic};
use tokio::task::spawn_blocking;

use crate::{
    metrics::Metrics,
    raft::{LogId, Snapshot, SnapshotMeta, StoredMembership, Types},
    record::{decode_record, decode_versioned_record, encode_record},
    replica::Replica,
};

pub(crate) type Raft = openraft::Raft<Types, StateMachine>;

pub(super) const SNAPSHOT_FILE: &str = "snapshot";
const PARTIAL_SNAPSHOT_FILE: &str = "snapshot.partial";
/// Bounds the time for which readers of the map wait.
const MAX_ENTRIES_PER_LOCK: usize = 256;
const TYPICAL_ENTRY_BYTES: u64 = 128;
/// The encoding of a snapshot stops `apply`, so it waits for the end of a burst of failovers.
const MAX_DEFERRED_ENTRIES: u64 = 200_000;

pub(crate) struct StateMachine {
    replica: Arc<Replica>,
    metrics: Metrics,
    applied: SnapshotMeta,
    file: SnapshotFile,
    /// The index at which the log since the last snapshot is about as large as that snapshot.
    next_snapshot_index: u64,
}

/// The latest snapshot. Every method blocks.
#[derive(Clone)]
pub(crate) struct SnapshotFile {
    directory: PathBuf,
    /// The last log id that this process saved. The lock serializes access to the file.
    saved_log_id: Arc<Mutex<Option<LogId>>>,
}

pub(crate) struct SnapshotBuilder {
    snapshot: Snapshot,
    file: SnapshotFile,
}

impl SnapshotFile {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned(), saved_log_id: Arc::default() }
    }

    pub fn read(&self) -> io::Result<Option<Snapshot>> {
        let _guard = self.saved_log_id.lock();
        match fs::read(self.directory.join(SNAPSHOT_FILE)) {
            Ok(record) => {
                let (last_log_id, last_membership, snapshot) = decode_record(&record)?;
                Ok(Some(Snapshot { meta: SnapshotMeta { last_log_id, last_membership }, snapshot }))
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Saves `snapshot`, unless a newer one was installed while it was being built.
    fn save(&self, Snapshot { meta, snapshot }: &Snapshot) -> io::Result<()> {
        let mut saved_log_id = self.saved_log_id.lock();
        if meta.last_log_id < *saved_log_id {
            return Ok(());
        }
        // A fixed name, so that repeated crashes leave at most one partial file.
        let path = self.directory.join(PARTIAL_SNAPSHOT_FILE);
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
        file.write_all(&encode_record(&(meta.last_log_id, &meta.last_membership, snapshot)))?;
        file.sync_all()?;
        fs::rename(path, self.directory.join(SNAPSHOT_FILE))?;
        File::open(&self.directory)?.sync_all()?;
        *saved_log_id = meta.last_log_id;
        Ok(())
    }
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (file, snapshot) = (self.file.clone(), self.snapshot.clone());
        spawn_blocking(move || file.save(&snapshot).map(|()| snapshot)).await?
    }
}

impl StateMachine {
    /// Loads the snapshot in `directory`, if there is one, into `replica`.
    pub async fn open(
        directory: &Path,
        replica: Arc<Replica>,
        metrics: Metrics,
    ) -> io::Result<Self> {
        let file = SnapshotFile::new(directory);
        let mut machine = Self {
            replica,
            metrics,
            applied: SnapshotMeta::default(),
            file,
            next_snapshot_index: 0,
        };
        let (meta, map) = match machine.get_current_snapshot().await? {
            Some(Snapshot { meta, snapshot }) => (meta, decode_map(snapshot).await?),
            None => (SnapshotMeta::default(), RouteMap::new(FormatVersion::V1)),
        };
        machine.replace_map(meta, map).await;
        Ok(machine)
    }

    fn apply_proposal(&self, map: &mut RouteMap, record: &[u8]) -> io::Result<Applied> {
        let (version, proposal) = decode_versioned_record::<Proposal>(record)?;
        let time_ms = proposal.time_ms;
        let applied = map.apply_logged(version, proposal);
        for topic in &applied.topics {
            if let Topic::Move(id) = topic
                && let Ok(record) = map.get_move(*id)
                && record.finished_at_ms == Some(time_ms)
            {
                self.metrics.record_move(&record);
            }
        }
        Ok(applied)
    }

    async fn replace_map(&mut self, applied: SnapshotMeta, map: RouteMap) {
        self.replica.update_copies(&map);
        *self.replica.map.write().await = map;
        self.applied = applied;
        self.replica.notify_topics(&[Topic::All]);
    }
}

async fn decode_map(snapshot: Bytes) -> io::Result<RouteMap> {
    spawn_blocking(move || RouteMap::decode_snapshot(&snapshot)).await?.map_err(io::Error::other)
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<Entries>(&mut self, entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut batches = entries.ready_chunks(MAX_ENTRIES_PER_LOCK);
        while let Some(batch) = batches.next().await {
            let mut topics = Vec::new();
            let mut map = self.replica.map.write().await;
            for item in batch {
                let (entry, responder) = item?;
                self.applied.last_log_id = Some(entry.log_id);
                let reply = match entry.payload {
                    EntryPayload::Blank => None,
                    EntryPayload::Membership(membership) => {
                        self.applied.last_membership =
                            StoredMembership::new(Some(entry.log_id), membership);
                        None
                    }
                    EntryPayload::Normal(proposal) => {
                        // A large entry counts as several toward the next snapshot.
                        let excess_count = proposal.0.len() as u64 / TYPICAL_ENTRY_BYTES;
                        self.next_snapshot_index =
                            self.next_snapshot_index.saturating_sub(excess_count.saturating_sub(1));
                        let applied = self.apply_proposal(&mut map, &proposal.0)?;
                        topics.extend(applied.topics);
                        Some(applied.reply)
                    }
                };
                if let Some(responder) = responder {
                    responder.send(reply);
                }
            }
            self.replica.update_copies(&map);
            drop(map);
            self.replica.notify_topics(&topics);
        }
        Ok(())
    }

    /// Defers the snapshots of a large map, so that their cost per entry does not grow with it.
    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<SnapshotBuilder> {
        let mut due_index = self.next_snapshot_index;
        if self.replica.map.read().await.has_failover_burst() {
            due_index += MAX_DEFERRED_ENTRIES;
        }
        if !force && self.applied.last_log_id.next_index() < due_index {
            return None;
        }
        Some(self.get_snapshot_builder().await)
    }

    /// Encodes here, between two calls of `apply`, so that no writer queues ahead of readers.
    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        let encoded = self.replica.read_in_background(RouteMap::encode_snapshot).await;
        self.next_snapshot_index =
            self.applied.last_log_id.next_index() + encoded.len() as u64 / TYPICAL_ENTRY_BYTES;
        let snapshot = Snapshot { meta: self.applied.clone(), snapshot: encoded.into() };
        SnapshotBuilder { snapshot, file: self.file.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let map = decode_map(snapshot.clone()).await?;
        let (file, snapshot) = (self.file.clone(), Snapshot { meta: meta.clone(), snapshot });
        spawn_blocking(move || file.save(&snapshot)).await??;
        self.replace_map(meta.clone(), map).await;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let file = self.file.clone();
        spawn_blocking(move || file.read()).await?
    }
}
