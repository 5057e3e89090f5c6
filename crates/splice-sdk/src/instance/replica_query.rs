//! Responds to the query with which control chooses between a holder and its replica.
//!
//! An acknowledgement shows that the instance reaches control. If both send one, only the path
//! between them is late, and control keeps both: a rebuild would add traffic to that path. An answer
//! asks control to keep this instance alone. See `journal/replica-congestion.md`.

use std::time::{Duration, Instant};

use splice_api::InstanceReport;
use splice_proto::id::MapVersion;

use super::{Driver, Instance, Socket};
use crate::Service;

/// How long the peer may take to acknowledge a query, at the minimum timeout.
const MIN_ANSWER_DELAY: Duration = Duration::from_millis(75);
/// A peer that stays silent this long after a query is lost, even if it reaches control. It is
/// below `REQUEST_INTERVAL`, so the second request decides.
const PERSISTENT_SILENCE: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct QueryResponder {
    /// The query in the last view.
    query: Option<MapVersion>,
    /// When to answer `query`. `None` once that is done.
    pub(super) answer_time: Option<Instant>,
    /// The time of the first query since this instance has reported its peer as lost.
    first_query_time: Option<Instant>,
}

impl QueryResponder {
    pub(super) fn is_query_open(&self) -> bool {
        self.query.is_some()
    }
}

impl<S: Service, K: Socket> Instance<S, K> {
    /// Returns whether `query` is a new one.
    pub(super) fn handle_replica_query(
        &mut self,
        query: Option<MapVersion>,
        driver: &mut impl Driver,
    ) -> bool {
        let (now, delay) = (self.context.now, MIN_ANSWER_DELAY + self.get_timeout_extension() / 4);
        let (is_replica, has_failed) = (self.is_replica(), self.has_replica_connection_failed());
        let responder = &mut self.query_responder;
        if std::mem::replace(&mut responder.query, query) == query {
            return false;
        }
        responder.answer_time = None;
        let Some(query) = query else { return false };
        let is_persistent =
            *responder.first_query_time.get_or_insert(now) + PERSISTENT_SILENCE <= now;
        responder.answer_time = Some(match is_persistent || has_failed {
            // A holder that reaches control wins.
            true if is_replica => now + 2 * delay,
            true => now,
            false => {
                driver.queue_report(InstanceReport::ReplicaQueryAcknowledged { query });
                now + delay
            }
        });
        true
    }

    pub(super) fn advance_replica_query(&mut self, driver: &mut impl Driver) {
        if self.query_responder.first_query_time.is_some() && !self.is_peer_lost() {
            self.query_responder.first_query_time = None;
        }
        let QueryResponder { query, answer_time, .. } = &mut self.query_responder;
        if answer_time.take_if(|time| *time <= self.context.now).is_some()
            && let Some(query) = *query
        {
            driver.queue_report(InstanceReport::ReplicaQueryAnswered { query });
        }
    }
}
