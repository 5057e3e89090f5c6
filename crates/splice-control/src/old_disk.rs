//! Recognizes a disk from before the cluster grew, which names none of the members that know better.
//!
//! Nothing on such a disk differs from that of a cluster of one node, so the evidence is in the
//! configuration's directory. The disk of a sole member waits for every node in `control_addresses`,
//! and for the second member in its [`GrowthRecord`]. A cluster grows only after one of them names
//! the new node.

use std::{fs, net::SocketAddr, path::Path};

use parking_lot::Mutex;
use splice_api::{ApiError, Problem, ProblemKind, Severity};
use splice_client::ControlAddresses;
use splice_identity::write_private_file;

use crate::{
    Config, Peer,
    consensus::Consensus,
    error::build_unavailable_error,
    growth_record::{GrowthRecord, GrowthRecordFile},
    membership::build_refusal,
    probe::{NodeReport, Position},
    raft::{LogId, MemberId, Vote},
};

const PLANNED_MEMBERS_FILE: &str = "planned-members.json";

/// The `control_addresses` of the configuration file, as of its last reload.
pub(crate) struct ListedNodes {
    own_addresses: [SocketAddr; 2],
    addresses: Mutex<ControlAddresses>,
    growth_record_file: GrowthRecordFile,
}

impl ListedNodes {
    pub fn new(config: &Config) -> Self {
        Self {
            own_addresses: [config.listen_address, config.get_advertised_address()],
            addresses: Mutex::new(config.control_addresses.clone()),
            growth_record_file: GrowthRecordFile::new(config),
        }
    }

    /// Returns the second member, if the disk at `position` is from before its addition.
    pub fn find_later_member(&self, position: &Position) -> Option<Peer> {
        let record = self.growth_record_file.read(get_sole_member_id(position)?)?;
        (position.membership_index <= record.membership_index).then_some(record.peer)
    }

    pub fn set_addresses(&self, addresses: ControlAddresses) {
        *self.addresses.lock() = addresses;
    }

    /// Skips the names that do not resolve.
    pub async fn resolve_addresses(&self) -> Vec<SocketAddr> {
        let addresses = self.addresses.lock().clone();
        addresses.resolve_in_background().await.unwrap_or_default()
    }

    /// Returns the entries that do not resolve to this node. A name for all members does not count,
    /// because it may omit those that are down.
    pub async fn list_other_entries(&self) -> Vec<(String, Vec<SocketAddr>)> {
        let addresses = self.addresses.lock().clone();
        (addresses.resolve_entries().await.into_iter())
            .filter(|(_, resolved)| !resolved.iter().any(|it| self.own_addresses.contains(it)))
            .map(|(entry, resolved)| (entry.to_owned(), resolved))
            .collect()
    }

    /// Fails with the reason if the disk of `own` has one member, and a listed node is missing from
    /// `answering_addresses`. Those are the dialled ones, since an entry may be a proxy or an alias.
    pub async fn check_sole_member(
        &self,
        own: &NodeReport,
        answering_addresses: &[SocketAddr],
    ) -> Result<(), String> {
        if get_sole_member_id(&own.position).is_none() {
            return Ok(());
        }
        let mut entries = self.list_other_entries().await;
        entries.retain(|(_, resolved)| !resolved.iter().any(|it| answering_addresses.contains(it)));
        let silent_entries: Vec<_> = entries.into_iter().map(|(entry, _)| entry).collect();
        if silent_entries.is_empty() {
            return Ok(());
        }
        Err(format!(
            "the disk has one member, so it may be a copy from before the silent members \
             {silent_entries:?} joined (if they are no members, remove them from control_addresses \
             and reload)"
        ))
    }
}

fn get_sole_member_id(position: &Position) -> Option<MemberId> {
    let mut member_ids = position.membership.nodes().map(|(id, _)| *id);
    member_ids.next().filter(|_| member_ids.next().is_none())
}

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
    /// Makes an older disk of this node wait for the second member `peer`, or else refuses it.
    pub async fn record_growth(&self, peer: &Peer) -> Result<(), ApiError> {
        let Peer { name, address } = peer;
        let entries = self.listed_nodes.list_other_entries().await;
        let record = GrowthRecord {
            member_id: *self.raft.node_id(),
            membership_index: self.get_raft_metrics().membership_config.log_id().map(|it| it.index),
            peer: peer.clone(),
        };
        let Err(error) = self.listed_nodes.growth_record_file.write(&record) else { return Ok(()) };
        if entries.iter().any(|(_, resolved)| resolved.contains(address)) {
            return Ok(());
        }
        Err(build_refusal(format!(
            "an old disk of the only member {:?} could start a second cluster beside {name:?}, and \
             it cannot record the addition ({error}): add \"{address}\" to its control_addresses, \
             and reload it",
            self.name
        )))
    }

    /// Warns if this node is the only member, and would not start by itself after a reboot.
    pub async fn find_reboot_problem(&self) -> Option<Problem> {
        if self.list_members().len() > 1 {
            return None;
        }
        let entries = self.listed_nodes.list_other_entries().await;
        let (entry, _) = entries.into_iter().next()?;
        let message = format!(
            "after a reboot, the only control node {} waits for {entry}: add that member, or remove \
             it from control_addresses and reload",
            self.name
        );
        let (severity, kind) = (Severity::Warning, ProblemKind::ControlNodeNotMember);
        Some(Problem { severity, kind, subject: self.name.clone(), message })
    }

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
