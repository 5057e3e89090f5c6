//! Decides whether a starting node may use its disk. Until then it takes no part in Raft.
//!
//! | evidence | result |
//! |---|---|
//! | The disk reaches the high-water mark. | The node starts. |
//! | The disk is empty, or below the mark. | It rejoins as a learner under a new id. |
//! | No mark, and no member is ahead of the disk. | It starts. |
//! | No mark, and the others have a quorum. | It rejoins. |
//! | No mark, no quorum, and every member answers. | It starts with an election floor. |
//!
//! For a disk with one member, every node in `control_addresses` must answer as if it were one.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use anyhow::ensure;
use bytes::Bytes;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use splice_api::{ApiError, ErrorCode};
use tokio::time::sleep;

use crate::{
    Peer,
    consensus::{AcceptedDisk, Consensus},
    error::build_unavailable_error,
    leader_request::LeaderRequest,
    node::Node,
    old_disk::list_planned_members,
    probe::{NodeReport, probe_node},
    raft::{LogId, Membership, Vote, transport::LEADER_PATH},
    storage::{Change, Database, Mark},
};

const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// An upper bound on what a node can have forgotten: each vote that it granted is on its
/// candidate's disk, and each committed entry that it stored is on another member's.
struct Bound {
    higher_vote: Option<Vote>,
    last_log_id: Option<LogId>,
}

/// Waits until there is evidence for `database`, or until the leader admits a replacement.
pub(crate) async fn accept_disk(
    node: &Node,
    mut database: Option<Database>,
) -> anyhow::Result<AcceptedDisk> {
    let own = node.get_report();
    check_unique_identity(node, &own).await?;
    if let Some(database) = &database {
        Mark::rename_after_rotation(&node.certificates.mark_file, &database.header);
    }
    if own.position.membership.nodes().count() > 1
        && node.listed_nodes.list_other_entries().await.is_empty()
    {
        tracing::warn!(
            "control_addresses lists no other member, so a disk from when this node was the only \
             one could start a second cluster"
        );
    }
    let mark = Mark::read(&node.certificates.mark_file);
    if let Some(mark) = &mark
        && let Some(database) = database.take_if(|database| mark.is_reached_by(&database.header))
    {
        return Ok(AcceptedDisk {
            database,
            election_floor: mark.election_floor,
            may_have_grown: false,
        });
    }

    let mut addresses = list_addresses(&own.position.membership);
    let mut planned_members = list_planned_members(&node.config.data_directory, &own.position);
    planned_members.extend(node.listed_nodes.find_later_member(&own.position));
    addresses.extend(planned_members.iter().map(|peer| peer.address));
    let mut retry_interval = MIN_RETRY_INTERVAL;
    loop {
        addresses.extend(node.listed_nodes.resolve_addresses().await);
        let probes = addresses.iter().map(|address| probe_node(&node.connector, *address));
        let (answering_addresses, reports): (Vec<_>, Vec<_>) = (addresses.iter().copied())
            .zip(join_all(probes).await)
            .filter_map(|(address, report)| Some((address, report.ok()?)))
            .unzip();
        addresses
            .extend(reports.iter().flat_map(|report| list_addresses(&report.position.membership)));
        let bound = match (&database, &mark) {
            (None, _) => Err("the disk is empty".to_owned()),
            (Some(_), Some(_)) => Err("the disk is below the high-water mark".to_owned()),
            (Some(_), None) => {
                (node.listed_nodes.check_sole_member(&own, &answering_addresses).await)
                    .and_then(|()| check_answers(planned_members.iter(), &own, &reports))
                    .and_then(|()| compute_bound(&own, &reports))
            }
        };
        if !bound.as_ref().is_ok_and(|bound| bound.last_log_id <= own.position.last_log_id) {
            let running =
                reports.iter().filter(|report| report.is_running).map(|report| report.peer.address);
            let request = LeaderRequest::Rejoin(own.member_id, own.peer.clone());
            match (broadcast_request(node, running.collect(), &request).await, &bound) {
                (Ok(()), _) => {
                    tracing::warn!(
                        member_id = own.member_id,
                        "joining as a learner with an empty log"
                    );
                    drop(database);
                    let database =
                        Database::create(&node.config.data_directory, own.member_id, &[])?;
                    return Ok(AcceptedDisk {
                        database,
                        election_floor: None,
                        may_have_grown: false,
                    });
                }
                (Err(error), Err(reason)) => node.set_state(Err(format!("{reason}, and {error}"))),
                (Err(_), Ok(_)) => {}
            }
        }
        if let Ok(bound) = bound
            && let Some(mut database) = database.take()
        {
            database.header.history_id = rand::random();
            database.commit(bound.higher_vote.map(Change::SaveVote).as_slice())?;
            let may_have_grown =
                own.position.membership.nodes().count() == 1 && planned_members.is_empty();
            return Ok(AcceptedDisk {
                database,
                election_floor: bound.last_log_id,
                may_have_grown,
            });
        }
        sleep(retry_interval).await;
        retry_interval = MAX_RETRY_INTERVAL.min(retry_interval * 2);
    }
}

/// Fails if this process would be a second one with a member's identity. Two voters with one
/// member id could elect two leaders in one term.
async fn check_unique_identity(node: &Node, own: &NodeReport) -> anyhow::Result<()> {
    let Peer { name, address } = &own.peer;
    if let Some(member) = own.position.membership.get_node(&own.position.member_id) {
        ensure!(
            member.address == *address,
            "data_directory belongs to control node {:?} at {}, not at {address}: to move a \
             member, start it with an empty data_directory and run `splice member add`",
            member.name,
            member.address
        );
    }
    // Otherwise binding the listener has shown that no other process has the address.
    if *address != node.config.listen_address {
        let report = probe_node(&node.connector, *address).await;
        ensure!(
            !report.is_ok_and(|report| report.member_id != own.member_id),
            "control node {name:?} is running at advertised_address {address} in another process"
        );
    }
    Ok(())
}

/// Returns once the leader has made this node the only voter with its name, or has refused.
pub(crate) async fn request_promotion(node: &Node, consensus: &Consensus) {
    loop {
        let own = node.get_report();
        let request = LeaderRequest::Promote(*consensus.raft.node_id(), own.peer);
        let mut addresses = list_addresses(&own.position.membership);
        addresses.extend(node.listed_nodes.resolve_addresses().await);
        match broadcast_request(node, addresses, &request).await {
            Ok(()) => return,
            Err(error) if error.code == ErrorCode::Refused => {
                return tracing::error!(%error, "cannot become a voter");
            }
            Err(_) => sleep(MAX_RETRY_INTERVAL).await,
        }
    }
}

/// Fails with the reason if a member is missing from `reports`, or if the disk's id was removed.
fn compute_bound(own: &NodeReport, reports: &[NodeReport]) -> Result<Bound, String> {
    let member_id = own.position.member_id;
    let positions = || reports.iter().chain([own]).map(|report| &report.position);
    let newest = positions().max_by_key(|position| position.last_log_id).unwrap_or(&own.position);
    if newest.membership.get_node(&member_id).is_none() {
        return Err(format!("the disk's member id {member_id} is not in the cluster"));
    }
    check_answers(newest.membership.nodes().map(|(_, peer)| peer), own, reports)?;
    let highest_leader_id = positions().filter_map(|position| Some(position.vote?.leader_id)).max();
    let higher_vote = highest_leader_id
        .filter(|id| own.position.vote.is_none_or(|vote| vote.leader_id < *id))
        .map(|id| Vote::new(id.term, id.node_id));
    // A learner may be ahead of every voter, but it cannot be elected to replicate its log.
    let voters = positions()
        .filter(|position| position.membership.voter_ids().any(|id| id == position.member_id));
    Ok(Bound { higher_vote, last_log_id: voters.filter_map(|position| position.last_log_id).max() })
}

/// Fails with the reason if one of `peers` is missing from `reports`.
fn check_answers<'a>(
    peers: impl Iterator<Item = &'a Peer>,
    own: &NodeReport,
    reports: &[NodeReport],
) -> Result<(), String> {
    let has_answered =
        |name: &&String| reports.iter().chain([own]).any(|report| report.peer.name == **name);
    let missing: BTreeSet<_> =
        peers.map(|peer| &peer.name).filter(|name| !has_answered(name)).collect();
    if !missing.is_empty() {
        return Err(format!("the disk cannot be checked against the silent members {missing:?}"));
    }
    Ok(())
}

fn list_addresses(membership: &Membership) -> BTreeSet<SocketAddr> {
    membership.nodes().map(|(_, peer)| peer.address).collect()
}

/// Sends `request` to all `addresses`, since a node outside the cluster does not know the leader.
async fn broadcast_request(
    node: &Node,
    addresses: BTreeSet<SocketAddr>,
    request: &LeaderRequest,
) -> Result<(), ApiError> {
    let call_node = |address| async move {
        let client = node.connector.create_client(address);
        client.call::<Result<Bytes, ApiError>>(LEADER_PATH, request, ADMISSION_TIMEOUT).await
    };
    let mut calls: FuturesUnordered<_> = addresses.into_iter().map(call_node).collect();
    while let Some(result) = calls.next().await {
        match result {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(error)) if error.code == ErrorCode::Refused => return Err(error),
            _ => {}
        }
    }
    Err(build_unavailable_error("the other members have no quorum that could admit this node"))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{probe::Position, raft::MemberId};

    /// Returns a report from a cluster with the voters 1, 2 and 3, and the learner 4.
    fn build_report(member_id: MemberId, term: u64, last_index: u64) -> NodeReport {
        let build_peer = |id: MemberId| Peer { name: id.to_string(), ..Peer::default() };
        let peers: BTreeMap<_, _> = (1..=4).map(|id| (id, build_peer(id))).collect();
        let position = Position {
            membership_index: None,
            member_id,
            vote: Some(Vote::new_committed(term, 2)),
            last_log_id: Some(LogId::new(Vote::new(1, 2).leader_id, last_index)),
            membership: Membership::new(vec![[1, 2, 3].into()], peers).unwrap(),
        };
        NodeReport { peer: build_peer(member_id), member_id, is_running: false, position }
    }

    #[test]
    fn bound_takes_the_highest_vote_and_the_longest_log_of_a_voter() {
        let reports = [build_report(2, 5, 20), build_report(3, 1, 30), build_report(4, 1, 40)];
        let bound = compute_bound(&build_report(1, 1, 10), &reports).unwrap();
        assert_eq!(bound.higher_vote, Some(Vote::new(5, 2)));
        assert_eq!(bound.last_log_id.unwrap().index, 30);
    }

    #[test]
    fn there_is_no_bound_with_a_silent_member_or_a_removed_id() {
        let reports = [1, 2, 3, 4].map(|id| build_report(id, 1, 1));
        assert!(compute_bound(&reports[0], &reports[2..]).is_err());
        assert!(compute_bound(&build_report(9, 1, 0), &reports).is_err());
    }
}
