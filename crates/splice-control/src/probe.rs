//! What control nodes tell each other about their disks.

use std::{io, net::SocketAddr, time::Duration};

use openraft::entry::RaftEntry;
use serde::{Deserialize, Serialize};

use crate::{
    Peer,
    raft::{
        LogId, MemberId, Membership, Vote,
        transport::{Connector, PROBE_PATH},
    },
    storage::{Database, SnapshotFile},
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// What a control node tells a starting peer about itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    pub peer: Peer,
    /// The id under which the node runs or, if it does not run yet, would rejoin.
    pub member_id: MemberId,
    pub is_running: bool,
    pub position: Position,
}

/// How far a node's vote and log reach. The default is an empty disk.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub(crate) struct Position {
    /// The id on the disk.
    pub member_id: MemberId,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub membership: Membership,
    /// The log index of `membership`, known only after `read`.
    #[serde(skip)]
    pub membership_index: Option<u64>,
}

impl Position {
    pub fn read(database: &Database, snapshot_file: &SnapshotFile) -> anyhow::Result<Self> {
        let snapshot = snapshot_file.read()?.map(|snapshot| snapshot.meta).unwrap_or_default();
        let mut position = Self {
            member_id: database.header.member_id,
            vote: database.header.vote,
            last_log_id: snapshot.last_log_id,
            membership: snapshot.last_membership.membership().clone(),
            membership_index: snapshot.last_membership.log_id().map(|it| it.index),
        };
        for entry in database.read_entries()?.values() {
            if snapshot.last_log_id.is_none_or(|last| entry.log_id.index > last.index) {
                position.last_log_id = Some(entry.log_id);
                if let Some(membership) = entry.get_membership() {
                    position.membership = membership;
                    position.membership_index = Some(entry.log_id.index);
                }
            }
        }
        Ok(position)
    }
}

pub(crate) async fn probe_node(
    connector: &Connector,
    address: SocketAddr,
) -> io::Result<NodeReport> {
    connector.create_client(address).call(PROBE_PATH, &(), PROBE_TIMEOUT).await
}
