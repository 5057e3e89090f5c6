use std::{path::Path, sync::Arc};

use openraft::{
    LogIdOptionExt, RaftSnapshotBuilder, StorageError,
    entry::RaftEntry,
    raft::AppendEntriesRequest,
    storage::{IOFlushed, RaftLogStorage, RaftStateMachine},
    testing::log::{StoreBuilder, Suite},
};
use proptest::prelude::*;
use splice_identity::{Authority, Credentials, DEFAULT_LIFETIME};
use splice_map::RouteMap;
use tempfile::TempDir;

use super::{Database, LogStore, Mark, MarkFile, StateMachine};
use crate::{
    Config, Peer,
    leader_request::LeaderRequest,
    metrics::Metrics,
    raft::{
        Entry, LogId, Snapshot, SnapshotMeta, Types, Vote, build_raft_config, transport::Connector,
    },
    record::{decode_record, encode_record},
    storage::{Raft, install_snapshot},
};

/// Openraft's suite needs this.
impl Default for Peer {
    fn default() -> Self {
        Self { name: String::new(), address: ([127, 0, 0, 1], 1).into() }
    }
}

struct TemporaryStore;

impl StoreBuilder<Types, LogStore, StateMachine, TempDir> for TemporaryStore {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<Types>> {
        let directory = tempfile::tempdir().unwrap();
        let metrics = Metrics::default();
        let (database, mark) = create_database(directory.path());
        let log = LogStore::start(database, mark, metrics.disk_commit_seconds.clone()).unwrap();
        let machine = StateMachine::open(directory.path(), Arc::default(), metrics).await.unwrap();
        Ok((directory, log, machine))
    }
}

fn create_database(directory: &Path) -> (Database, MarkFile) {
    let database = Database::create(directory, 1, &[]).unwrap();
    let mark = MarkFile::create(&directory.join("mark"), &database.header, None).unwrap();
    (database, mark)
}

fn build_log_id(index: u64) -> LogId {
    LogId::new(Vote::new(1, 1).leader_id, index)
}

#[tokio::test]
async fn storage_passes_the_openraft_suite() {
    Suite::test_all(TemporaryStore).await.unwrap();
}

#[tokio::test]
async fn append_that_leaves_a_gap_is_rejected() {
    let (_directory, mut log, _) = TemporaryStore.build().await.unwrap();
    let mut append_entry =
        async |index| log.append([Entry::new_blank(build_log_id(index))], IOFlushed::noop()).await;
    append_entry(1).await.unwrap();
    append_entry(3).await.unwrap_err();
}

#[tokio::test]
async fn late_snapshot_build_does_not_replace_a_newer_snapshot() {
    let (_directory, _, mut machine) = TemporaryStore.build().await.unwrap();
    let mut builder = machine.get_snapshot_builder().await;
    let newer = SnapshotMeta { last_log_id: Some(build_log_id(9)), ..SnapshotMeta::default() };
    machine.install_snapshot(&newer, RouteMap::default().encode_snapshot().into()).await.unwrap();
    builder.build_snapshot().await.unwrap();
    assert_eq!(machine.get_current_snapshot().await.unwrap().unwrap().meta, newer);
}

#[tokio::test]
async fn snapshot_replaces_a_shorter_log_of_a_later_term() {
    let (_directory, log, machine) = TemporaryStore.build().await.unwrap();
    let root = Authority::create_root("test").unwrap();
    let pem = root
        .issue_certificate(&"splice://control/a".parse().unwrap(), &[], DEFAULT_LIFETIME)
        .unwrap();
    let credentials = Credentials::from_pem(
        root.certificate_pem(),
        &pem.certificate_chain_pem,
        &pem.private_key_pem,
    );
    let connector = Connector::new(
        &credentials.unwrap(),
        [127, 0, 0, 1].into(),
        tokio::runtime::Handle::current(),
    );
    let config = Arc::new(build_raft_config(&Config::default()));
    let raft = Raft::new(1, config, connector, log.clone(), machine).await.unwrap();
    let append_entry = async |term, prev_log_id: Option<LogId>| {
        let vote = Vote::new_committed(term, 2);
        let log_id = LogId::new(vote.leader_id, prev_log_id.next_index());
        let request = AppendEntriesRequest {
            vote,
            prev_log_id,
            entries: vec![Entry::new_blank(log_id)],
            leader_commit: None,
        };
        assert_eq!(raft.append_entries(request).await.unwrap(), Ok(Some(log_id)));
    };
    append_entry(2, None).await;
    let meta = SnapshotMeta { last_log_id: Some(build_log_id(6)), ..SnapshotMeta::default() };
    let snapshot = Snapshot { meta, snapshot: RouteMap::default().encode_snapshot().into() };
    install_snapshot(&raft, &log, Vote::new_committed(3, 2), snapshot).await.unwrap();
    append_entry(3, Some(build_log_id(6))).await;
}

#[test]
fn mark_rejects_an_earlier_state_and_another_history() {
    let directory = tempfile::tempdir().unwrap();
    let (mut database, mut mark_file) = create_database(directory.path());
    let earlier = database.header.clone();
    database.commit(&[]).unwrap();
    mark_file.advance(&database.header).unwrap();
    // A crash between an fsync and the mark's update leaves the disk ahead of the mark.
    database.commit(&[]).unwrap();
    drop(database);

    let mark = Mark::read(&directory.path().join("mark")).unwrap();
    let mut header = Database::open(directory.path()).unwrap().unwrap().header;
    assert!(mark.is_reached_by(&header));
    assert!(!mark.is_reached_by(&earlier));
    header.history_id ^= 1;
    assert!(!mark.is_reached_by(&header));
}

proptest! {
    #[test]
    fn flipped_bit_in_a_record_is_detected(value: Vec<u64>, index: prop::sample::Index, bit in 0..8u8) {
        let mut record = encode_record(&value);
        prop_assert_eq!(decode_record::<Vec<u64>>(&record)?, value);
        *index.get_mut(&mut record) ^= 1 << bit;
        prop_assert!(decode_record::<Vec<u64>>(&record).is_err());
    }

    #[test]
    fn arbitrary_contents_with_a_valid_checksum_cause_no_panic(contents in prop::array::uniform32(0..16u8)) {
        let record = encode_record(&contents);
        let _ = decode_record::<Entry>(&record);
        let _ = decode_record::<LeaderRequest>(&record);
    }
}

#[test]
fn corrupt_page_never_rolls_back_the_last_commit() {
    const PAGE_BYTES: usize = 4096;
    let [directory, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut database, _) = create_database(directory.path());
    database.commit(&[super::Change::SaveVote(Vote::new(7, 1))]).unwrap();
    let original = std::fs::read(directory.path().join("raft.redb")).unwrap();
    let pages = original.chunks(PAGE_BYTES).enumerate();
    for (index, _) in pages.filter(|(_, page)| page.iter().any(|&byte| byte != 0)) {
        let mut contents = original.clone();
        contents[index * PAGE_BYTES + 10] ^= 1;
        std::fs::write(copy.path().join("raft.redb"), contents).unwrap();
        // redb reads its system tables before it verifies them. Its panic stops the node too.
        if let Ok(Ok(opened)) = std::panic::catch_unwind(|| Database::open(copy.path())) {
            assert_eq!(opened.unwrap().header.vote, database.header.vote, "page {index}");
        }
    }
}
