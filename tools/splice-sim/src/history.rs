//! What each service has handled and sent, in order, so that a failover can undo the uncommitted
//! part. P9 holds if no client has seen any of that part.

use std::collections::{BTreeMap, BTreeSet};

use splice_api::Service;
use splice_proto::id::{Epoch, Generation, InstanceId, ServiceId};

use crate::checker::{Checker, Side};

pub type Lineage = (ServiceId, Generation);

#[derive(Default)]
pub struct History {
    steps: BTreeMap<Lineage, Vec<Step>>,
    /// The epoch of the last replica that has activated.
    promoted_epochs: BTreeMap<Lineage, Epoch>,
    failover_counts: BTreeMap<Lineage, u32>,
    /// When each service last handled an event of a client.
    pub event_times_ms: BTreeMap<Lineage, u64>,
    /// Every instance that a route has named as the holder.
    pub named_holders: BTreeSet<InstanceId>,
}

/// The service's side of one connection, before an event or an action.
struct Step {
    connection_index: usize,
    sent_bytes: usize,
    sent_datagram_count: usize,
    is_finished: bool,
    received_bytes: usize,
    received_datagram_count: usize,
}

impl Checker {
    /// Call it after each command. A holder that a promotion replaces no longer counts as active.
    pub fn record_holders(&mut self, services: &[Service]) {
        for (service, holder) in services.iter().filter_map(|it| Some((it, it.holder.as_ref()?))) {
            self.history.named_holders.insert(holder.instance_id);
            let lineage = (service.service_id, service.generation);
            let previous = self.history.failover_counts.insert(lineage, service.failover_count);
            if previous.is_some_and(|count| count < service.failover_count) {
                self.active_epochs.remove(&lineage);
            }
        }
    }

    /// Call it before the service's side of a connection changes.
    pub fn record_step(&mut self, lineage: Lineage, connection_index: usize) {
        let connection = &mut self.connections[connection_index];
        let input = connection.direction_from(Side::Client);
        let (received_bytes, received_datagram_count) =
            (input.received_count, input.received_datagram_count);
        let output = connection.direction_from(Side::Service);
        self.history.steps.entry(lineage).or_default().push(Step {
            connection_index,
            sent_bytes: output.sent.len(),
            sent_datagram_count: output.datagrams.len(),
            is_finished: output.is_finished,
            received_bytes,
            received_datagram_count,
        });
    }

    /// Returns whether a later replica has activated. Whatever the instance of `epoch` then sends is
    /// not recorded, so a client that receives it gets wrong bytes.
    pub fn is_deposed(&self, lineage: Lineage, epoch: Epoch) -> bool {
        self.history.promoted_epochs.get(&lineage).is_some_and(|promoted| epoch < *promoted)
    }

    /// Rolls the record back to the `step_count` steps that a replica's restored state covers.
    /// Returns the number of steps undone.
    pub fn check_failover(&mut self, lineage: Lineage, epoch: Epoch, step_count: usize) -> usize {
        self.history.promoted_epochs.insert(lineage, epoch);
        let undone_steps = self.history.steps.entry(lineage).or_default().split_off(step_count);
        for step in undone_steps.iter().rev() {
            let connection = &mut self.connections[step.connection_index];
            let input = connection.direction_from(Side::Client);
            input.received_count = step.received_bytes;
            input.received_datagram_count = step.received_datagram_count;
            let output = connection.direction_from(Side::Service);
            let is_unseen = output.received_count <= step.sent_bytes
                && output.received_datagram_count <= step.sent_datagram_count
                && (step.is_finished || !output.is_end_received);
            assert!(is_unseen, "P9: a client has output that the promoted replica lacks");
            output.sent.truncate(step.sent_bytes);
            output.datagrams.truncate(step.sent_datagram_count);
            output.is_finished = step.is_finished;
        }
        undone_steps.len()
    }
}
