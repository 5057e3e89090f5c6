//! Recognizes a disk from before the cluster grew, which names none of the members that know better.

use std::{fs, path::Path};

use splice_api::ApiError;
use splice_identity::write_private_file;

use crate::{
    Peer,
    consensus::Consensus,
    error::build_unavailable_error,
    probe::Position,
    raft::{LogId, Vote},
};

const PLANNED_MEMBERS_FILE: &str = "planned-members.json";

/// Makes the first start from `data_directory` wait for `peers` too. Other starts ignore them.
pub fn record_planned_members(data_directory: &Path, peers: &[Peer]) -> anyhow::Result<()> {
    Ok(write_private_file(&data_directory.join(PLANNED_MEMBERS_FILE), serde_json::to_vec(peers)?)?)
}

/// Lets a new cluster in `data_directory` start without the peers of the previous one.
pub(crate) fn remove_planned_members(data_directory: &Path) -> anyhow::Result<()> {
    match data_directory.join(PLANNED_MEMBERS_FILE).exists() {
        // The write is durable, unlike a removal of the file.
        true => record_planned_members(data_directory, &[]),
        false => Ok(()),
    }
}

/// Returns the recorded peers, unless the node at `position` has taken part in an election.
pub(crate) fn list_planned_members(data_directory: &Path, position: &Position) -> Vec<Peer> {
    let is_unused = position.vote.is_some_and(|vote| vote.leader_id.term == 0);
    let json = fs::read(data_directory.join(PLANNED_MEMBERS_FILE)).ok().filter(|_| is_unused);
    json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
}

impl Consensus {
    /// Stops the node if it has led as the only voter, and yet a peer that counts it as a member
    /// has a later `leader_vote` or `last_log_id`. No cluster with one history can produce that.
    pub fn check_single_history(
        &self,
        leader_vote: Option<Vote>,
        last_log_id: Option<LogId>,
    ) -> Result<(), ApiError> {
        let own_id = *self.raft.node_id();
        let (_, Some(own)) = self.log.get_position() else { return Ok(()) };
        if own.leader_id.node_id != own_id
            || (last_log_id <= Some(own)
                && leader_vote.is_none_or(|it| it.leader_id <= own.leader_id))
            || !self.raft.voter_ids().eq([own_id])
        {
            return Ok(());
        }
        self.fork_detection.notify_one();
        Err(build_unavailable_error(format!("control node {:?} has an old disk", self.name)))
    }
}
