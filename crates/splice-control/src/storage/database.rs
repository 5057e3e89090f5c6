//! The durable copy of the vote and the log. Every method blocks.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Context;
use redb::{DatabaseError, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};

use super::state_machine::SNAPSHOT_FILE;
use crate::{
    raft::{Entry, LogId, MemberId, Vote},
    record::{decode_record, encode_record},
};

const DATABASE_FILE: &str = "raft.redb";
const PARTIAL_DATABASE_FILE: &str = "raft.redb.partial";
const CACHE_BYTES: usize = 8 << 20;
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const HEADER: TableDefinition<(), &[u8]> = TableDefinition::new("header");
const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");

pub(crate) struct Database {
    database: redb::Database,
    /// Saved by every commit.
    pub header: Header,
}

#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    pub member_id: MemberId,
    /// Redrawn whenever the disk is accepted without a mark, since `commit_count` orders only the
    /// states of one history.
    pub history_id: u64,
    /// Counts the transactions that changed the vote or the log.
    pub commit_count: u64,
    pub vote: Option<Vote>,
    pub last_purged: Option<LogId>,
}

#[derive(Clone)]
pub(crate) enum Change {
    SaveVote(Vote),
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
}

impl Database {
    /// Returns `None` if `directory` holds no database.
    pub fn open(directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = directory.join(DATABASE_FILE);
        if !path.try_exists()? {
            return Ok(None);
        }
        let database = open_when_unlocked(&path)?;
        let record = database.begin_read()?.open_table(HEADER)?.get_owned(())?;
        let header = decode_record(record.context("the database has no header")?.value())?;
        // A killed process or a copy may have left readable writes that are not yet durable.
        File::open(path)?.sync_all()?;
        sync_directory(directory)?;
        Ok(Some(Self { database, header }))
    }

    /// Replaces the database and snapshot in `directory` by a database with only `changes`.
    pub fn create(
        directory: &Path,
        member_id: MemberId,
        changes: &[Change],
    ) -> anyhow::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        for name in [DATABASE_FILE, PARTIAL_DATABASE_FILE, SNAPSHOT_FILE] {
            if directory.join(name).try_exists()? {
                fs::remove_file(directory.join(name))?;
                sync_directory(directory)?;
            }
        }
        let path = directory.join(PARTIAL_DATABASE_FILE);
        File::options().read(true).write(true).create_new(true).mode(0o600).open(&path)?;
        let mut database = Self {
            database: redb::Builder::new().set_cache_size(CACHE_BYTES).create(&path)?,
            header: Header { member_id, history_id: rand::random(), ..Header::default() },
        };
        database.commit(changes)?;
        fs::rename(path, directory.join(DATABASE_FILE))?;
        sync_directory(directory)?;
        Ok(database)
    }

    /// Renames the database in `directory`, so that the next start finds none.
    pub fn rename_as_forked(directory: &Path) -> std::io::Result<()> {
        fs::rename(directory.join(DATABASE_FILE), directory.join("raft.redb.forked"))?;
        sync_directory(directory)
    }

    pub fn read_entries(&self) -> anyhow::Result<BTreeMap<u64, Entry>> {
        let table = self.database.begin_read()?.open_table(LOG)?;
        let mut entries = BTreeMap::new();
        for row in table.iter()? {
            let (index, record) = row?;
            let entry = decode_record(record.value());
            entries.insert(
                index.value(),
                entry.with_context(|| format!("log entry {}", index.value()))?,
            );
        }
        Ok(entries)
    }

    /// Applies `changes` in one transaction, and returns once it is durable.
    pub fn commit(&mut self, changes: &[Change]) -> anyhow::Result<()> {
        let mut transaction = self.database.begin_write()?;
        // Otherwise redb takes a corrupt last commit for an interrupted one, and discards it.
        transaction.set_two_phase_commit(true);
        let mut log = transaction.open_table(LOG)?;
        for change in changes {
            match change {
                Change::SaveVote(vote) => self.header.vote = Some(*vote),
                Change::Append(entries) => {
                    for entry in entries {
                        log.insert(entry.log_id.index, encode_record(entry).as_slice())?;
                    }
                }
                Change::Truncate(index) => log.retain_in(*index.., |_, _| false)?,
                Change::Purge(log_id) => {
                    log.retain_in(..=log_id.index, |_, _| false)?;
                    self.header.last_purged = Some(*log_id);
                }
            }
        }
        drop(log);
        self.header.commit_count += 1;
        transaction.open_table(HEADER)?.insert((), encode_record(&self.header).as_slice())?;
        Ok(transaction.commit()?)
    }
}

/// A killed process keeps its lock until its last fsync returns.
fn open_when_unlocked(path: &Path) -> Result<redb::Database, DatabaseError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match redb::Builder::new().set_cache_size(CACHE_BYTES).open(path) {
            Err(DatabaseError::DatabaseAlreadyOpen) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_TIMEOUT / 100)
            }
            result => return result,
        }
    }
}

/// Makes the entries of `directory` durable, and its own entry too where the parent is readable.
fn sync_directory(directory: &Path) -> std::io::Result<()> {
    File::open(directory)?.sync_all()?;
    File::open(directory.join("..")).map_or(Ok(()), |parent| parent.sync_all())
}
