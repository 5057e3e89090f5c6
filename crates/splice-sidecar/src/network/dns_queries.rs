//! The child's DNS queries that await an answer. An answer reaches only the host that has sent the
//! query, so a move's target repeats them. See `journal/bugs/move-loses-dns-answer.md`.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    time::{Duration, Instant},
};

use hickory_proto::op::Message;
use serde::{Deserialize, Serialize};

use super::Flow;

/// The longest timeout of glibc's resolver.
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
/// A further query replaces the oldest one.
const MAX_QUERY_COUNT: usize = 4096;
const MAX_QUERY_BYTES: usize = 1232;
const RESPONSE_FLAG: u8 = 0x80;

/// Its encoding is part of an image, so a change needs a new `image::FORMAT_VERSION`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Query {
    pub(super) flow: Flow,
    #[serde(with = "serde_bytes")]
    pub(super) payload: Vec<u8>,
    /// At the time that is stored with it, or at the move's pause.
    age: Duration,
}

#[derive(Default)]
pub(super) struct QueryTable {
    /// With the time at which this host has sent each.
    unanswered: VecDeque<(Query, Instant)>,
    /// With the time of each answer, which a child that was already frozen has not received.
    answered: VecDeque<(Query, Instant)>,
}

impl Query {
    /// Returns `None` unless `payload` is a standard query, which has no effect. Any port may serve DNS.
    pub(super) fn parse(flow: Flow, payload: &[u8]) -> Option<Self> {
        // No response flag, opcode 0, one question, and neither answers nor authorities.
        let is_query = matches!(payload, [_, _, 0..8, _, 0, 1, 0, 0, 0, 0, ..])
            && payload.len() <= MAX_QUERY_BYTES
            && Message::from_vec(payload).is_ok();
        is_query.then(|| Self::new(flow, payload))
    }

    /// An image also carries, in this form, the datagrams that its source has not sent.
    pub(super) fn new(flow: Flow, payload: &[u8]) -> Self {
        Self { flow, payload: payload.into(), age: Duration::ZERO }
    }
}

impl QueryTable {
    pub fn add_query(&mut self, query: Query, now: Instant) {
        push_entry(&mut self.unanswered, query, now);
    }

    /// Returns whether `payload`, which was delivered on `flow` before `now`, answers a query.
    pub fn handle_answer(&mut self, flow: Flow, payload: &[u8], now: Instant) -> bool {
        let (id, query_flow) = match payload {
            [high, low, flags, ..] if flags & RESPONSE_FLAG != 0 => {
                ([*high, *low], Flow { source: flow.destination, destination: flow.source })
            }
            _ => return false,
        };
        let index = (self.unanswered.iter())
            .rposition(|(it, _)| it.flow == query_flow && it.payload.starts_with(&id));
        let entry = index.and_then(|index| self.unanswered.remove(index));
        entry.map(|(query, _)| push_entry(&mut self.answered, query, now)).is_some()
    }

    pub fn has_unanswered_query(&self, child_address: SocketAddr) -> bool {
        self.unanswered.iter().any(|(query, _)| query.flow.source == child_address)
    }

    /// Returns the queries whose answer a child that has stopped after `freeze_time` may lack.
    pub fn list_queries(&self, freeze_time: Instant) -> Vec<Query> {
        let answered = self.answered.iter().rev().take_while(|(_, time)| *time >= freeze_time);
        let update_age = |(query, time): &(Query, Instant)| {
            let age = query.age + freeze_time.saturating_duration_since(*time);
            (age < QUERY_TIMEOUT).then(|| Query { age, ..query.clone() })
        };
        self.unanswered.iter().chain(answered).filter_map(update_age).collect()
    }
}

fn push_entry(entries: &mut VecDeque<(Query, Instant)>, query: Query, now: Instant) {
    while entries.len() >= MAX_QUERY_COUNT
        || entries.front().is_some_and(|(_, time)| now - *time > QUERY_TIMEOUT)
    {
        entries.pop_front();
    }
    entries.push_back((query, now));
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUERY: &[u8] = b"id\x01\0\0\x01\0\0\0\0\0\0\x04test\0\0\x01\0\x01";

    fn create_flow(source_port: u16, destination_port: u16) -> Flow {
        let ip = [127, 0, 0, 1];
        Flow { source: (ip, source_port).into(), destination: (ip, destination_port).into() }
    }

    #[test]
    fn only_a_standard_query_is_repeatable() {
        let update = [b"id\x28", &QUERY[3..]].concat();
        assert!(Query::parse(create_flow(1, 5353), QUERY).is_some());
        for payload in [&update, &QUERY[..14], b"counter:1|c"] {
            assert!(Query::parse(create_flow(1, 53), payload).is_none());
        }
    }

    #[test]
    fn query_is_listed_until_it_expires_or_is_answered_before_the_freeze() {
        let (mut table, start_time) = (QueryTable::default(), Instant::now());
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        table.add_query(Query::parse(create_flow(1, 53), QUERY).unwrap(), start_time);
        assert!(!table.handle_answer(create_flow(53, 1), b"no\x81", get_time(1)));
        assert!(!table.handle_answer(create_flow(53, 2), b"id\x81", get_time(1)));
        assert_eq!(table.list_queries(get_time(29))[0].age, Duration::from_secs(29));
        assert!(table.list_queries(get_time(30)).is_empty());

        assert!(table.handle_answer(create_flow(53, 1), b"id\x81", get_time(2)));
        assert_eq!(table.list_queries(get_time(1)).len(), 1);
        assert!(table.list_queries(get_time(3)).is_empty());
    }
}
