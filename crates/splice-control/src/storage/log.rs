//! The Raft log: read from memory, and written by one thread with group commit.

use std::{fmt::Debug, io, ops::RangeBounds, sync::Arc, thread};

use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::RwLock;
use prometheus_client::metrics::histogram::Histogram;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use super::{
    database::{Change, Database},
    entries::EncodedEntries,
    mark::MarkFile,
};
use crate::raft::{Entry, LogId, Types, Vote};

/// Raft waits when this many changes are queued for the disk.
const MAX_QUEUED_CHANGES: usize = 4096;
/// One replication request ends with the entry that exceeds this size.
const MAX_REPLICATION_BYTES: usize = 1 << 20;

type Completion = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Clone)]
pub(crate) struct LogStore {
    cache: Arc<RwLock<Cache>>,
    writer: mpsc::Sender<(Change, Completion)>,
}

/// The whole retained log, including entries that are not yet durable.
struct Cache {
    vote: Option<Vote>,
    last_purged: Option<LogId>,
    entries: EncodedEntries,
}

impl Cache {
    fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.iter_log_ids().next_back().or(self.last_purged)
    }
}

impl LogStore {
    /// Starts the writer thread, which ends when the last clone is dropped.
    pub fn start(
        database: Database,
        mark: MarkFile,
        commit_seconds: Histogram,
    ) -> anyhow::Result<Self> {
        let mut entries = EncodedEntries::default();
        database.read_entries()?.values().for_each(|entry| entries.insert(entry));
        let cache =
            Cache { vote: database.header.vote, last_purged: database.header.last_purged, entries };
        let (writer, queue) = mpsc::channel(MAX_QUEUED_CHANGES);
        thread::Builder::new()
            .name("raft-log".into())
            .spawn(move || write_changes(database, mark, queue, &commit_seconds))?;
        Ok(Self { cache: Arc::new(RwLock::new(cache)), writer })
    }

    /// Returns the vote and the last log id.
    pub fn get_position(&self) -> (Option<Vote>, Option<LogId>) {
        let cache = self.cache.read();
        (cache.vote, cache.get_last_log_id())
    }

    /// Returns the size of the retained entries.
    pub fn count_bytes(&self) -> usize {
        self.cache.read().entries.count_bytes()
    }

    pub fn find_first_index_above(&self, log_id: LogId) -> Option<u64> {
        self.cache.read().entries.iter_log_ids().find(|id| *id > log_id).map(|id| id.index)
    }

    /// Returns once every earlier change is durable.
    pub async fn flush(&self) -> io::Result<()> {
        self.commit_change(Change::Append(Vec::new())).await
    }

    async fn submit_change(&self, change: Change, completion: Completion) -> io::Result<()> {
        let result = self.writer.send((change, completion)).await;
        result.map_err(|_| io::Error::other("the log writer stopped after a failed write"))
    }

    async fn commit_change(&self, change: Change) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit_change(change, Box::new(|result| drop(sender.send(result)))).await?;
        receiver.await.map_err(io::Error::other)?
    }
}

/// Commits all queued changes in one transaction. After a failure, it fails every later change too.
fn write_changes(
    mut database: Database,
    mut mark: MarkFile,
    mut queue: mpsc::Receiver<(Change, Completion)>,
    commit_seconds: &Histogram,
) {
    let mut batch = Vec::new();
    let mut result = Ok(());
    while queue.blocking_recv_many(&mut batch, MAX_QUEUED_CHANGES) > 0 {
        let (changes, completions): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let started_at = Instant::now();
        result = result
            .and_then(|()| database.commit(&changes))
            .and_then(|()| Ok(mark.advance(&database.header)?));
        commit_seconds.observe(started_at.elapsed().as_secs_f64());
        for complete in completions {
            complete(
                result.as_ref().copied().map_err(|error| io::Error::other(format!("{error:#}"))),
            );
        }
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<Range: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: Range,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.cache.read().entries.decode_range(range).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        let mut byte_count = 0;
        for entry in self.cache.read().entries.decode_range(start..end) {
            if let EntryPayload::Normal(proposal) = &entry.payload {
                byte_count += proposal.0.len();
            }
            entries.push(entry);
            if byte_count > MAX_REPLICATION_BYTES {
                break;
            }
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.cache.read().vote)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let cache = self.cache.read();
        Ok(LogState { last_purged_log_id: cache.last_purged, last_log_id: cache.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.commit_change(Change::SaveVote(*vote)).await?;
        self.cache.write().vote = Some(*vote);
        Ok(())
    }

    async fn append<Entries>(
        &mut self,
        entries: Entries,
        callback: IOFlushed<Types>,
    ) -> io::Result<()>
    where
        Entries: IntoIterator<Item = Entry> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        {
            let mut cache = self.cache.write();
            for entry in &entries {
                let index = entry.log_id.index;
                if let Some(last) = cache.entries.iter_log_ids().next_back().map(|id| id.index)
                    && index > last + 1
                {
                    return Err(io::Error::other(format!(
                        "log entry {index} does not follow {last}"
                    )));
                }
                cache.entries.insert(entry);
            }
        }
        let completion = Box::new(|result| callback.io_completed(result));
        self.submit_change(Change::Append(entries), completion).await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.commit_change(Change::Truncate(last_log_id.next_index())).await?;
        self.cache.write().entries.truncate_from(last_log_id.next_index());
        Ok(())
    }

    /// Does not wait for the disk: a purge that a crash undoes is repeated at the next start.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        {
            let mut cache = self.cache.write();
            cache.entries.purge_before(log_id.index + 1);
            cache.last_purged = Some(log_id);
        }
        self.submit_change(Change::Purge(log_id), Box::new(drop)).await
    }
}
