//! Operators' calls that add and remove control nodes, on the leader.

use std::{collections::BTreeSet, net::SocketAddr};

use splice_api::{ApiError, Member};
use splice_map::Command;

use crate::{
    Peer,
    consensus::Consensus,
    error::{build_internal_error, build_unavailable_error},
    json::encode_json,
    membership::{CATCH_UP_TIMEOUT, build_refusal, get_matched_index},
    probe::probe_node,
};

/// Identifies a call and its repetitions.
struct MemberCall {
    actor: String,
    idempotency_key: Option<String>,
    request: String,
}

impl Consensus {
    /// Adds the node `name` at `address` or, without one, removes it.
    pub async fn change_member(
        &self,
        actor: String,
        idempotency_key: Option<String>,
        name: String,
        address: Option<SocketAddr>,
    ) -> Result<Vec<Member>, ApiError> {
        self.confirm_leadership().await?;
        let call = MemberCall {
            actor,
            idempotency_key,
            request: serde_json::json!([name, address]).to_string(),
        };
        match address {
            Some(address) => self.add_member(&call, &Peer { name, address }).await,
            None => self.remove_member(&call, &name).await,
        }
    }

    /// Admits a waiting node, which then asks for its promotion. It fails as unavailable until then.
    async fn add_member(&self, call: &MemberCall, peer: &Peer) -> Result<Vec<Member>, ApiError> {
        let Peer { name, address } = peer;
        if let Some(members) = self.find_result(call).await? {
            return Ok(members);
        }
        let report = probe_node(&self.connector, *address).await.map_err(|error| {
            build_refusal(format!("no control node answers at {address}: {error}"))
        })?;
        if report.peer != *peer {
            return Err(build_refusal(format!(
                "the node at {address} is {:?}, not {peer:?}",
                report.peer
            )));
        }
        let (_guard, members) = self.lock_membership().await?;
        match members.iter().find(|member| member.member_id == report.member_id) {
            Some(member) if member.is_voter => return self.record_result(call, members).await,
            Some(_) => {}
            None if report.is_running => {
                return Err(build_refusal(format!(
                    "{name:?} runs as a removed member: restart it with an empty data directory"
                )));
            }
            None => {
                if members.iter().all(|member| member.name == self.name) {
                    self.record_growth(peer).await?;
                }
                self.add_learner(&call.actor, report.member_id, peer).await?
            }
        }
        Err(build_unavailable_error(format!("{name:?} is a learner that is still catching up")))
    }

    /// Removes every member id of `name`.
    async fn remove_member(&self, call: &MemberCall, name: &str) -> Result<Vec<Member>, ApiError> {
        let (_guard, members) = self.lock_membership().await?;
        let (removed, remaining): (Vec<_>, Vec<_>) =
            members.into_iter().partition(|member| member.name == name);
        let (actor, target) = (&call.actor, format!("control/{name}"));
        // An interrupted removal leaves a member without a key.
        if let Some(members) = self.find_result(call).await?
            && (removed.is_empty() || !self.replica.get_keys().get_active_keys(&target).is_empty())
        {
            return Ok(members);
        }
        if removed.is_empty() {
            return self.record_result(call, remaining).await;
        }
        self.check_remaining_quorum(actor, name, &remaining).await?;
        self.record_audit(actor, format!("remove control node {name}")).await?;
        let revocation = Command::RevokeKeys { target, kept_key_id: None, min_issue_time_s: None };
        self.commit_command(actor.clone(), None, revocation).await?;
        // A leader that removes itself can commit nothing afterwards.
        let remaining = self.record_result(call, remaining).await?;
        let removed_ids = removed.iter().map(|member| member.member_id).collect();
        self.replace_members(BTreeSet::new(), removed_ids).await?;
        Ok(remaining)
    }

    /// Fails unless a majority of the `remaining` voters stores a new entry. A heartbeat would
    /// prove less: its sender may have crashed since, or have a disk that hangs.
    async fn check_remaining_quorum(
        &self,
        actor: &str,
        name: &str,
        remaining: &[Member],
    ) -> Result<(), ApiError> {
        self.record_audit(actor, format!("check for a quorum without control node {name}")).await?;
        let index = self.confirm_leadership().await?;
        let voter_ids: Vec<_> =
            remaining.iter().filter(|it| it.is_voter).map(|it| it.member_id).collect();
        let count_live = |metrics: &_| {
            voter_ids.iter().filter(|&&id| get_matched_index(metrics, id) >= Some(index)).count()
        };
        let wait = self.raft.wait(Some(CATCH_UP_TIMEOUT));
        if wait.metrics(|metrics| count_live(metrics) * 2 > voter_ids.len(), "").await.is_ok() {
            return Ok(());
        }
        self.confirm_leadership().await?;
        Err(build_refusal(format!(
            "removing {name:?} leaves no quorum: {} of the other {} voters are live",
            count_live(&self.get_raft_metrics()),
            voter_ids.len()
        )))
    }

    /// Returns the result of an earlier call with the same idempotency key.
    async fn find_result(&self, call: &MemberCall) -> Result<Option<Vec<Member>>, ApiError> {
        let Some(key) = &call.idempotency_key else { return Ok(None) };
        let command = Command::RecordReply { request: call.request.clone(), json: Vec::new() };
        let reply = self.replica.map.read().await.find_recorded_reply(&call.actor, key, &command);
        let decode_members =
            |json: Vec<u8>| serde_json::from_slice(&json).map_err(build_internal_error);
        reply.map(|reply| decode_members(reply?.to_json())).transpose()
    }

    /// Returns the first result that is recorded for the call's idempotency key.
    async fn record_result(
        &self,
        MemberCall { actor, idempotency_key, request }: &MemberCall,
        members: Vec<Member>,
    ) -> Result<Vec<Member>, ApiError> {
        if idempotency_key.is_none() {
            return Ok(members);
        }
        let command =
            Command::RecordReply { request: request.clone(), json: encode_json(&members) };
        let json = self.commit_command(actor.clone(), idempotency_key.clone(), command).await?;
        serde_json::from_slice(&json).map_err(build_internal_error)
    }
}
