//! A worker's links, and the queues of those that have work.

use std::{collections::VecDeque, io::ErrorKind, mem, sync::Arc, time::Instant};

use mio::{Registry, event::Event};
use slab::Slab;
use splice_proto::{id::LinkId, route::Placement};

use super::{Backend, ServiceKey, link::Link};
use crate::shared::Shared;

pub(super) struct Links {
    shared: Arc<Shared>,
    registry: Registry,
    pub(super) table: Slab<Link>,
    handshake_queue: VecDeque<usize>,
    pub(super) read_queue: VecDeque<usize>,
}

impl Links {
    pub(super) fn new(shared: Arc<Shared>, registry: Registry) -> Self {
        let (handshake_queue, read_queue) = Default::default();
        Self { shared, registry, table: Slab::new(), handshake_queue, read_queue }
    }

    /// Queues a dial, and returns the link's index.
    pub(super) fn add_link(&mut self, key: ServiceKey, id: LinkId, placement: Placement) -> usize {
        let index = self.table.insert(Link::new(key, id, placement, &self.shared));
        self.shared.metrics.links.inc();
        self.queue_link(index);
        index
    }

    pub(super) fn remove_link(&mut self, index: usize) {
        let link = self.table.remove(index);
        self.shared.metrics.links.dec();
        if link.is_queued {
            self.select_queue(link.is_established).retain(|&queued| queued != index);
        }
    }

    pub(super) fn handle_event(&mut self, index: usize, event: &Event) {
        if let Some(stream) = self.table.get_mut(index).and_then(|link| link.stream.as_mut()) {
            stream.handle_event(event);
            self.queue_link(index);
        }
    }

    pub(super) fn queue_link(&mut self, index: usize) {
        let link = &mut self.table[index];
        let is_established = link.is_established;
        if !mem::replace(&mut link.is_queued, true) {
            self.select_queue(is_established).push_back(index);
        }
    }

    pub(super) fn has_work(&self) -> bool {
        !self.read_queue.is_empty() || !self.handshake_queue.is_empty()
    }

    fn select_queue(&mut self, is_established: bool) -> &mut VecDeque<usize> {
        if is_established { &mut self.read_queue } else { &mut self.handshake_queue }
    }
}

impl Backend {
    pub(crate) fn has_due_handshakes(&self) -> bool {
        !self.links.handshake_queue.is_empty()
    }

    /// Runs one handshake step, and more until `end`.
    pub(crate) fn advance_handshakes(&mut self, end: Instant) {
        while let Some(index) = self.links.handshake_queue.pop_front() {
            self.advance_handshake(index);
            if Instant::now() >= end {
                break;
            }
        }
    }

    fn advance_handshake(&mut self, index: usize) {
        let link = &mut self.links.table[index];
        link.is_queued = false;
        let (key, id, instance_id, now) = (link.key, link.id, link.placement.instance_id, self.now);
        match link.advance_handshake(index, &self.links.registry, &self.shared) {
            Ok(false) => {}
            Ok(true) => {
                self.links.queue_link(index);
                if let Some(follower) = &mut self.mark_dirty(key).follower {
                    // The TLS verifier accepts the certificate of no other instance.
                    follower.handle_link_established(id, instance_id, now);
                }
                self.notices.push_back(super::Notice::Ready(key));
            }
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                self.fail_link(key, id, "identity", &error)
            }
            Err(error) => self.fail_link(key, id, "dial", &error),
        }
    }
}
