//! Publishes a running node's state as readiness, metrics and audit log lines.

use std::time::Duration;

use openraft::LogIdOptionExt;
use splice_api::{Announcement, AuditQuery};
use tokio::time::sleep;

use crate::{consensus::Consensus, node::Node};

const READINESS_INTERVAL: Duration = Duration::from_millis(50);
const MAP_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn observe_raft(node: &Node, consensus: &Consensus) {
    loop {
        let raft = consensus.get_raft_metrics();
        let quorum = consensus.check_quorum().map_err(|error| error.message);
        let is_voter = raft.membership_config.voter_ids().any(|id| id == raft.id);
        let next_index = raft.last_log_index.map_or(0, |index| index + 1);
        node.metrics.has_quorum.set(quorum.is_ok().into());
        node.metrics.is_leader.set(raft.state.is_leader().into());
        node.metrics.term.set(raft.current_term as i64);
        node.metrics.log_entries.set(next_index.saturating_sub(raft.purged.next_index()) as i64);
        let announcement = Announcement {
            member_addresses: raft
                .membership_config
                .nodes()
                .map(|(_, peer)| peer.address)
                .collect(),
            ca_pem: node.certificates.credentials.get_ca_pem(),
            issuer_id: node.certificates.issuer_id.borrow().clone(),
        };
        if *node.announcement.borrow() != announcement {
            node.announcement.send_replace(announcement);
        }
        node.set_state(quorum.and(is_voter.then_some(()).ok_or("it is not a voter".into())));
        sleep(READINESS_INTERVAL).await;
    }
}

pub(crate) async fn observe_map(node: &Node, consensus: &Consensus) {
    let started_at_ms = crate::clock::get_unix_time_ms();
    let mut query = AuditQuery::default();
    // From then on every entry is new, even if a clock step gives it an earlier time.
    let mut has_caught_up = false;
    loop {
        let has_quorum = consensus.check_quorum().is_ok();
        let (version, entries) = {
            let map = consensus.replica.map.read().await;
            node.metrics.record_map(&map);
            (map.version(), map.list_audit(&query))
        };
        query.since = Some(version);
        for entry in
            entries.iter().filter(|it| has_caught_up || it.committed_at_ms >= started_at_ms)
        {
            tracing::info!(target: "splice_audit", version = entry.version.0, actor = entry.actor, action = entry.action, "committed a change");
        }
        has_caught_up |= has_quorum;
        node.metrics.record_status(consensus.sample_status().await.ok().as_ref());
        sleep(MAP_INTERVAL).await;
    }
}
