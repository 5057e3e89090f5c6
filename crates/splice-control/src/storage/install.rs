//! Installs a leader's snapshot.

use openraft::{
    errors::RaftError,
    raft::{AppendEntriesRequest, SnapshotResponse},
};

use super::{log::LogStore, state_machine::Raft};
use crate::raft::{LogId, Snapshot, Types, Vote};

/// First removes entries that have a later term than the snapshot but a lower index.
///
/// They cannot be committed, yet openraft 0.10.2 keeps them (fixed upstream in da57e448e). An
/// empty append whose previous log id conflicts with the first of them makes it truncate them.
pub(crate) async fn install_snapshot(
    raft: &Raft,
    log: &LogStore,
    vote: Vote,
    snapshot: Snapshot,
) -> Result<SnapshotResponse<Types>, RaftError<Types>> {
    if let Some(last) = snapshot.meta.last_log_id
        && let Some(index) = log.find_first_index_above(last).filter(|index| *index < last.index)
    {
        let prev_log_id = Some(LogId::new(last.leader_id, index));
        let request =
            AppendEntriesRequest { vote, prev_log_id, entries: Vec::new(), leader_commit: None };
        let _expected_conflict = raft.append_entries(request).await?;
    }
    Ok(raft.install_full_snapshot(vote, snapshot).await?)
}
