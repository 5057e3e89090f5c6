//! The record of what clients and services sent and received, checked against the promises.
//!
//! It is outside every node, so neither a crash nor a checkpoint can roll it back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use splice_proto::{
    id::{Epoch, Generation, ServiceId},
    route::Placement,
};

use crate::history::History;

/// The sender of one direction of a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Client,
    Service,
}

#[derive(Default)]
pub struct Checker {
    pub connections: Vec<Connection>,
    pub history: History,
    /// Each generation that has been active, with the epoch that it is released to, if any.
    generations: BTreeMap<(ServiceId, Generation), Option<Epoch>>,
    releases: BTreeSet<((ServiceId, Generation), Epoch)>,
    /// The epoch at which the instance that holds each generation was activated.
    pub active_epochs: BTreeMap<(ServiceId, Generation), Epoch>,
}

#[derive(Debug)]
pub struct Connection {
    pub service_id: ServiceId,
    pub generation: Generation,
    /// Its gateway crashed, or one side aborted it on purpose.
    pub is_reset_planned: bool,
    /// What the service sends first, if the connection is an HTTP exchange.
    pub response_head: Vec<u8>,
    /// It is a QUIC connection whose stream has the next index. Only its client ends it.
    pub has_stream: bool,
    directions: [Direction; 2],
    /// The client's byte count when a later generation became active.
    fence_offset: Option<usize>,
}

#[derive(Debug, Default)]
pub struct Direction {
    pub sent: Vec<u8>,
    pub received_count: usize,
    pub datagrams: VecDeque<Vec<u8>>,
    pub received_datagram_count: usize,
    pub is_finished: bool,
    pub is_end_received: bool,
}

impl Connection {
    pub fn direction_from(&mut self, sender: Side) -> &mut Direction {
        &mut self.directions[sender as usize]
    }

    pub fn check_data(&mut self, sender: Side, data: &[u8]) {
        let fence_offset = self.fence_offset.filter(|_| sender == Side::Client);
        let direction = self.direction_from(sender);
        let expected = &direction.sent[direction.received_count..];
        assert!(expected.starts_with(data), "P2: wrong bytes from the {sender:?}");
        direction.received_count += data.len();
        assert!(
            fence_offset.is_none_or(|offset| direction.received_count <= offset),
            "P1: a fenced generation got bytes that were sent after the takeover"
        );
    }

    pub fn check_datagram(&mut self, sender: Side, data: &[u8]) {
        let direction = self.direction_from(sender);
        let expected = direction.datagrams.get(direction.received_datagram_count);
        assert!(
            expected.is_some_and(|it| it == data),
            "P2: a logged datagram was lost or repeated"
        );
        direction.received_datagram_count += 1;
    }

    pub fn check_end(&mut self, sender: Side) {
        let direction = self.direction_from(sender);
        let is_complete = direction.received_count == direction.sent.len();
        assert!(direction.is_finished && is_complete, "P2: early end of stream");
        let has_all_datagrams = direction.received_datagram_count == direction.datagrams.len();
        assert!(has_all_datagrams, "P2: a logged datagram was lost");
        direction.is_end_received = true;
    }
}

impl Checker {
    /// Returns the index of a new connection.
    pub fn add_connection(&mut self, service_id: ServiceId) -> usize {
        self.connections.push(Connection {
            service_id,
            generation: Generation(0),
            is_reset_planned: false,
            response_head: Vec::new(),
            has_stream: false,
            directions: Default::default(),
            fence_offset: None,
        });
        self.connections.len() - 1
    }

    /// Records the generation that a connection's gateway followed when it opened the stream.
    pub fn record_open(&mut self, connection_index: usize, generation: Generation) {
        let connection = &mut self.connections[connection_index];
        let is_fenced =
            self.generations.keys().any(|key| key.0 == connection.service_id && key.1 > generation);
        (connection.generation, connection.fence_offset) = (generation, is_fenced.then_some(0));
    }

    /// Returns whether the activation starts a generation.
    pub fn check_activation(&mut self, lineage: (ServiceId, Generation), epoch: Epoch) -> bool {
        for connection in &mut self.connections {
            if connection.service_id == lineage.0 && connection.generation < lineage.1 {
                let offset = connection.direction_from(Side::Client).sent.len();
                connection.fence_offset.get_or_insert(offset);
            }
        }
        self.active_epochs.insert(lineage, epoch);
        let previous = self.generations.insert(lineage, None);
        assert!(
            previous.is_none_or(|it| it == Some(epoch)),
            "P1: a target is active before release"
        );
        previous.is_none()
    }

    /// Checks that control has promoted the replica `instance_id`, and nothing else may activate.
    pub fn check_promotion(&mut self, lineage: (ServiceId, Generation), placement: &Placement) {
        let is_named = self.history.named_holders.contains(&placement.instance_id);
        assert!(is_named, "P9: a replica is active without its promotion");
        let released_epoch = self.generations.insert(lineage, Some(placement.epoch)).flatten();
        // Only the target's own replica, which has the next epoch, may replace it.
        assert!(
            released_epoch.is_none_or(|epoch| epoch.0 + 1 == placement.epoch.0),
            "P9: a replica and a move's target both hold a service"
        );
    }

    /// Returns whether the release is new. A source and its replica both report it.
    pub fn record_release(&mut self, lineage: (ServiceId, Generation), epoch: Epoch) -> bool {
        let is_new = self.releases.insert((lineage, epoch));
        if is_new {
            self.active_epochs.remove(&lineage);
            self.generations.insert(lineage, Some(epoch));
        }
        is_new
    }
}
