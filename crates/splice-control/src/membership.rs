//! Membership changes, on the leader.
//!
//! The operator decides which names are members. A node may replace the member id of its own name.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use openraft::{ChangeMembers, Instant, LogIdOptionExt, metrics::RaftMetrics};
use splice_api::{ApiError, ErrorCode, Member, Release};
use splice_map::{Command, FormatVersion, KeyUse};
use tokio::{sync::MutexGuard, time::sleep};

use crate::{
    Peer,
    consensus::Consensus,
    error::build_unavailable_error,
    keys::describe_key,
    raft::{MemberId, Types, convert_raft_error},
};

pub(crate) const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const UPGRADE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Consensus {
    /// Lists the committed members.
    pub fn list_members(&self) -> Vec<Member> {
        let metrics = self.get_raft_metrics();
        let membership = &metrics.committed_membership_config;
        let describe_member = |(&member_id, peer): (&MemberId, &Peer)| Member {
            name: peer.name.clone(),
            member_id,
            address: peer.address,
            is_live: self.is_member_live(member_id),
            release: match member_id == *self.raft.node_id() {
                true => Some(Release::get_current()),
                false => self.connector.get_description(peer.address).release,
            },
            failure_domain: match member_id == *self.raft.node_id() {
                true => self.connector.failure_domain.clone(),
                false => self.connector.get_description(peer.address).failure_domain,
            },
            is_voter: membership.voter_ids().any(|id| id == member_id),
            log_lag: get_matched_index(&metrics, member_id)
                .map(|index| metrics.last_log_index.unwrap_or(0).saturating_sub(index)),
        };
        let mut members: Vec<_> = membership.nodes().map(describe_member).collect();
        members.sort_by(|left, right| left.name.cmp(&right.name));
        members
    }

    /// Adds `member_id` as a learner if `peer` is a member. Once this commits, a quorum without the
    /// node's old id holds every earlier entry, so the node may discard its disk.
    pub async fn rejoin_member(&self, member_id: MemberId, peer: &Peer) -> Result<(), ApiError> {
        let Peer { name, address } = peer;
        let (_guard, members) = self.lock_membership().await?;
        if members.iter().any(|member| member.member_id == member_id) {
            return Ok(());
        }
        if !members.iter().any(|member| member.name == *name && member.address == *address) {
            return Err(build_refusal(format!(
                "{name:?} at {address} is not a member: an operator must add it"
            )));
        }
        self.add_learner(name, member_id, peer).await
    }

    /// Makes `member_id` a voter in place of the other ids of its name, once it has caught up.
    pub async fn promote_member(&self, member_id: MemberId, peer: &Peer) -> Result<(), ApiError> {
        self.rejoin_member(member_id, peer).await?;
        let index = self.confirm_leadership().await?;
        let wait = self.raft.wait(Some(CATCH_UP_TIMEOUT));
        wait.metrics(|metrics| get_matched_index(metrics, member_id) >= Some(index), "")
            .await
            .map_err(|_| {
                build_unavailable_error(format!(
                    "{:?} has not yet reached log index {index}",
                    peer.name
                ))
            })?;
        let (_guard, mut members) = self.lock_membership().await?;
        members.retain(|member| member.name == peer.name);
        if matches!(&members[..], [member] if member.member_id == member_id && member.is_voter) {
            return Ok(());
        }
        let old_ids = members.iter().map(|member| member.member_id).filter(|id| *id != member_id);
        self.replace_members([member_id].into(), old_ids.collect()).await?;
        self.record_audit(
            &peer.name,
            format!("promote control node {} as member {member_id}", peer.name),
        )
        .await
    }

    /// Returns the members, read linearizably, after completing an interrupted joint change.
    pub async fn lock_membership(&self) -> Result<(MutexGuard<'_, ()>, Vec<Member>), ApiError> {
        let guard = self.leader_state.membership_lock.lock().await;
        self.confirm_leadership().await?;
        let metrics = self.get_raft_metrics();
        if let [_, .., voters] = &metrics.membership_config.get_joint_config()[..] {
            self.change_members(ChangeMembers::ReplaceAllVoters(voters.clone())).await?;
        } else if metrics.membership_config == metrics.committed_membership_config {
            return Ok((guard, self.list_members()));
        }
        Err(build_unavailable_error("another membership change is in progress"))
    }

    pub fn is_member_live(&self, member_id: MemberId) -> bool {
        let heartbeats = self.get_raft_metrics().heartbeat.unwrap_or_default();
        let answered_at = heartbeats.get(&member_id).copied().flatten();
        member_id == *self.raft.node_id()
            || answered_at.is_some_and(|instant| instant.elapsed() < self.election_timeout)
    }

    /// Puts the map in the current format version as soon as every member reads that version.
    pub async fn upgrade_format(&self) {
        while let Err(error) = self.try_upgrade_format().await {
            tracing::debug!(%error, "cannot upgrade the format version yet");
            sleep(UPGRADE_RETRY_INTERVAL).await;
        }
    }

    async fn try_upgrade_format(&self) -> Result<(), ApiError> {
        // One at a time, because a member may read the next version but not the current one.
        while let Some(version) =
            FormatVersion::from_number(self.get_format_version().await? as u8 + 1)
        {
            self.commit_format_version(version).await?;
        }
        Ok(())
    }

    async fn commit_format_version(&self, version: FormatVersion) -> Result<(), ApiError> {
        let (_guard, members) = self.lock_membership().await?;
        for member in members {
            self.check_member(member.address, version).await?;
        }
        let action = format!("upgrade the map to format version {}", version as u8);
        self.commit_proposal(version, self.name.clone(), None, Command::RecordAudit { action })
            .await
            .map(drop)
    }

    /// Returns the key of the node at `address`. Fails if it is revoked, or the node cannot read `version`.
    async fn check_member(
        &self,
        address: SocketAddr,
        version: FormatVersion,
    ) -> Result<Option<KeyUse>, ApiError> {
        let connection = self.connector.create_client(address).get_connection().await;
        let connection = connection.map_err(build_unavailable_error)?;
        self.check_peer_key(&connection.certificate)?;
        if connection.format_version < version {
            return Err(build_refusal(format!(
                "the node at {address} cannot read format version {}: upgrade it",
                version as u8
            )));
        }
        Ok(describe_key(&connection.certificate))
    }

    pub async fn add_learner(
        &self,
        actor: &str,
        member_id: MemberId,
        peer: &Peer,
    ) -> Result<(), ApiError> {
        let key = self.check_member(peer.address, self.get_format_version().await?).await?;
        // A member without a recorded key would pass for one whose removal was interrupted.
        if let Some(key) = key.filter(|key| self.replica.get_keys().check_key(key) == Ok(false)) {
            self.commit_command(actor.to_owned(), None, Command::RecordKey(key)).await?;
        }
        self.change_members(ChangeMembers::AddNodes(BTreeMap::from([(member_id, peer.clone())])))
            .await?;
        self.record_audit(
            actor,
            format!("add control node {} at {} as learner {member_id}", peer.name, peer.address),
        )
        .await
    }

    pub async fn replace_members(
        &self,
        promoted: BTreeSet<MemberId>,
        removed: BTreeSet<MemberId>,
    ) -> Result<(), ApiError> {
        let voters = self.raft.voter_ids().filter(|id| !removed.contains(id)).chain(promoted);
        let learners = self.raft.learner_ids().filter(|id| removed.contains(id));
        let changes = vec![
            ChangeMembers::RemoveNodes(learners.collect()),
            ChangeMembers::ReplaceAllVoters(voters.collect()),
        ];
        self.change_members(ChangeMembers::Batch(changes)).await
    }

    /// Runs in a task of its own, so that a cancelled request leaves no joint configuration.
    async fn change_members(&self, change: ChangeMembers<MemberId, Peer>) -> Result<(), ApiError> {
        let raft = self.raft.clone();
        let task = tokio::spawn(async move { raft.change_membership(change, false).await });
        task.await.map_err(build_unavailable_error)?.map(drop).map_err(convert_raft_error)
    }

    pub async fn record_audit(&self, actor: &str, action: String) -> Result<(), ApiError> {
        self.commit_command(actor.to_owned(), None, Command::RecordAudit { action }).await.map(drop)
    }
}

pub(crate) fn get_matched_index(metrics: &RaftMetrics<Types>, member_id: MemberId) -> Option<u64> {
    metrics.replication.as_ref()?.get(&member_id)?.index()
}

pub(crate) fn build_refusal(message: String) -> ApiError {
    ApiError::new(ErrorCode::Refused, message)
}
