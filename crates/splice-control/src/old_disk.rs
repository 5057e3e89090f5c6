//! Recognizes a disk from before the cluster grew, which names none of the members that know better.
//!
//! Nothing on such a disk differs from that of a cluster of one node, so the evidence is in the
//! configuration: a cluster grows only after its sole member's `control_addresses` lists the new
//! node, and the disk of a sole member starts only after every listed node has answered.

use std::{fs, net::SocketAddr, path::Path};

use parking_lot::Mutex;
use splice_api::{ApiError, Problem, ProblemKind, Severity};
use splice_client::ControlAddresses;
use splice_identity::write_private_file;

use crate::{
    Config, Peer,
    consensus::Consensus,
    error::build_unavailable_error,
    membership::build_refusal,
    probe::{NodeReport, Position},
    raft::{LogId, Vote},
};

const PLANNED_MEMBERS_FILE: &str = "planned-members.json";

/// The `control_addresses` of the configuration file, as of its last reload.
pub(crate) struct ListedNodes {
    own_addresses: [SocketAddr; 2],
    addresses: Mutex<ControlAddresses>,
}

impl ListedNodes {
    pub fn new(config: &Config) -> Self {
        Self {
            own_addresses: [config.listen_address, config.get_advertised_address()],
            addresses: Mutex::new(config.control_addresses.clone()),
        }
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
    /// `reports`.
    pub async fn check_sole_member(
        &self,
        own: &NodeReport,
        reports: &[NodeReport],
    ) -> Result<(), String> {
        if own.position.membership.nodes().count() != 1 {
            return Ok(());
        }
        let mut entries = self.list_other_entries().await;
        entries
            .retain(|(_, resolved)| !reports.iter().any(|it| resolved.contains(&it.peer.address)));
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
    /// Refuses the second member `peer`, unless this node would wait for it after a reboot.
    pub async fn check_growth(&self, Peer { name, address }: &Peer) -> Result<(), ApiError> {
        let entries = self.listed_nodes.list_other_entries().await;
        if entries.iter().any(|(_, resolved)| resolved.contains(address)) {
            return Ok(());
        }
        Err(build_refusal(format!(
            "an old disk of the only member {:?} could start a second cluster beside {name:?}: add \
             \"{address}\" to its control_addresses, and reload it",
            self.name
        )))
    }

    /// Warns if this node is the only member, and would not start by itself after a reboot.
    pub async fn find_reboot_problem(&self) -> Option<Problem> {
        if self.list_members().len() > 1 {
            return None;
        }
        let (entry, _) = self.listed_nodes.list_other_entries().await.into_iter().next()?;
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
