//! Finds the instance that has replaced an unreachable holder, without control.
//!
//! The replicas and a move's target take turns on the standby link. That link sends no `Attach`, which
//! would promote a replica, and an instance attaches it only once it holds the service.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::{Dialer, Upstream};
use crate::route::Placement;

/// A link that is only reset is dialled again within this time.
const SEARCH_DELAY: Duration = Duration::from_millis(250);
/// The holder's replica, and that of its target.
const MAX_REPLICA_COUNT: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Search {
    /// What the holder has announced.
    pub replicas: Vec<Placement>,
    /// The placements that wait for the standby link.
    queue: VecDeque<Placement>,
    /// When the next of them gets it. `None` while the tunnel is attached.
    pub next_dial_time: Option<Instant>,
}

impl Search {
    pub fn handle_holder_loss(&mut self, now: Instant) {
        if self.next_dial_time.is_none() && !self.replicas.is_empty() {
            (self.queue, self.next_dial_time) =
                (self.replicas.clone().into(), Some(now + SEARCH_DELAY));
        }
    }

    /// A replica stays through a readdress. After a move, only that of the target is left.
    pub fn handle_holder_change(&mut self, previous: &Placement, holder: &Placement) {
        let is_readdress = previous.instance_id == holder.instance_id;
        self.replicas.retain(|replica| is_readdress || replica.epoch > holder.epoch);
        self.next_dial_time = None;
    }
}

impl<T> Upstream<T> {
    pub(super) fn handle_replicas(&mut self, payload: &[u8]) {
        if let Ok((replicas, _)) = postcard::take_from_bytes::<Vec<Placement>>(payload) {
            let replicas = replicas.into_iter().filter(|replica| self.is_in_pools(replica));
            self.search.replicas = replicas.take(MAX_REPLICA_COUNT).collect();
        }
    }

    /// Closes the link to a replica, because the holder has attached the tunnel.
    pub(super) fn end_search(&mut self) {
        self.search.next_dial_time = None;
        if self.standby.as_ref().is_some_and(|it| self.search.replicas.contains(&it.placement)) {
            self.drop_standby();
        }
    }

    pub(super) fn advance_search(&mut self, now: Instant) {
        if self.search.next_dial_time.is_none_or(|time| now < time) {
            return;
        }
        self.search.next_dial_time = Some(now + self.settings.dial_timeout);
        if self.has_holder_link() || self.prepare_deadline.is_some() {
            return;
        }
        let current = self.standby.as_ref().map(|standby| standby.placement).or(self.lost_standby);
        let queue = &mut self.search.queue;
        queue.retain(|placement| Some(*placement) != current);
        if let Some(next) = queue.pop_front() {
            queue.extend(current.into_iter().chain([next]));
            self.drop_standby();
            self.standby = Some(Dialer::new(next, now));
        }
    }
}
