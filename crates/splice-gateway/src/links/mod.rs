//! The driver of a worker's links: it dials, reads and writes the sockets that the core asks for.

mod link;
mod transfer;

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    mem,
    net::SocketAddr,
    rc::Rc,
};

use link::{Link, READ_QUANTUM};
use mio::{Registry, event::Event};
use slotmap::SecondaryMap;
use splice_gateway_core::{Counter, LinkFailure, LinkKey, LinkOutput};
use splice_identity::Credentials;
use splice_io::{MAX_TLS_WRITE_LEN, Ring, Stream, prefetch::prefetch_value};
use splice_proto::{frame::MAX_MESSAGE_BYTES, route::Placement, tunnel};
pub(crate) use transfer::LinkState;

use crate::{
    leg::{Core, Leg, Tunnel},
    metrics::Metrics,
    token::Source,
};

/// The space for the link input of one turn. Client legs write their payloads from it.
pub(crate) const INPUT_BUFFER_LEN: usize = TURN_INPUT_LIMIT + MAX_READ_LEN;
/// A turn starts no further link read once it holds this much input.
const TURN_INPUT_LIMIT: usize = 128 << 10;
const MAX_READ_LEN: usize = MAX_MESSAGE_BYTES + READ_QUANTUM;
/// A batch ends with the first log chunk that passes this length, and then fits one TLS write.
const BATCH_LEN: usize = MAX_TLS_WRITE_LEN - (16 << 10);
/// The most batches that one link is written in one turn.
const MAX_BATCH_COUNT: usize = 4;
/// The memory of this many links is requested at once, so that their cache misses overlap.
const PREFETCH_BATCH_COUNT: usize = 8;

pub(crate) struct LinkDriver {
    registry: Rc<Registry>,
    ring: Option<Ring>,
    credentials: Credentials,
    proxy: Option<SocketAddr>,
    link_counter: Counter,
    links: SecondaryMap<LinkKey, Link>,
    handshake_queue: VecDeque<LinkKey>,
    read_queue: VecDeque<LinkKey>,
    batch: Vec<u8>,
    statistics: Statistics,
}

/// Counts that are added to the shared metrics at intervals, to keep atomics out of each turn.
#[derive(Default)]
struct Statistics {
    received_len: u64,
    sent_len: u64,
    write_count: u64,
}

impl LinkDriver {
    pub(crate) fn new(
        registry: Rc<Registry>,
        ring: Option<Ring>,
        credentials: Credentials,
        proxy: Option<SocketAddr>,
        link_counter: Counter,
    ) -> Self {
        Self {
            registry,
            ring,
            credentials,
            proxy,
            link_counter,
            links: SecondaryMap::new(),
            handshake_queue: VecDeque::new(),
            read_queue: VecDeque::new(),
            batch: Vec::new(),
            statistics: Statistics::default(),
        }
    }

    pub(crate) fn queue_dial(&mut self, key: LinkKey, placement: Placement) {
        self.links.insert(key, Link::new(placement, self.link_counter.acquire_permit()));
        self.queue_link(key);
    }

    pub(crate) fn close_link(&mut self, key: LinkKey) {
        self.links.remove(key);
    }

    pub(crate) fn handle_event(&mut self, key: LinkKey, event: &Event) {
        self.update_readiness(key, |stream| stream.handle_event(event));
    }

    pub(crate) fn handle_ring_input(&mut self, key: LinkKey) {
        self.update_readiness(key, Stream::mark_readable);
    }

    pub(crate) fn has_work(&self) -> bool {
        !self.read_queue.is_empty() || self.has_due_handshakes()
    }

    pub(crate) fn has_due_handshakes(&self) -> bool {
        !self.handshake_queue.is_empty()
    }

    /// Runs the next step of one dial. Returns false if none was due.
    pub(crate) fn advance_handshake(&mut self, core: &mut Core) -> bool {
        let Some(key) = self.handshake_queue.pop_front() else { return false };
        if let Err(error) = self.run_handshake_step(key, core) {
            let is_rejected = error.kind() == ErrorKind::InvalidData;
            let failure = if is_rejected { LinkFailure::Identity } else { LinkFailure::Dial };
            core.handle_link_failure(key, failure, &error);
        }
        true
    }

    /// Reads each ready link once into `buffer`, which the payloads of the events borrow.
    pub(crate) fn read_links<'a>(
        &mut self,
        mut buffer: &'a mut [u8],
        core: &mut Core,
        mut handle_event: impl FnMut(Leg, tunnel::Event<'a>, &mut Tunnel),
    ) {
        for index in 0..self.read_queue.len() {
            if index % PREFETCH_BATCH_COUNT == 0 {
                self.prefetch_links();
            }
            let has_space = buffer.len() > MAX_READ_LEN;
            let Some(key) = self.read_queue.pop_front_if(|_| has_space) else { break };
            let Some(link) = self.links.get_mut(key) else { continue };
            link.is_queued = false;
            if let (Some(ring), Some(stream)) = (&self.ring, &mut link.stream) {
                stream.attach_ring(ring, Source::Link(key).into());
            }
            match link.read_input(buffer) {
                Ok(0) => {}
                Ok(read_len) => {
                    self.statistics.received_len += read_len as u64;
                    let input;
                    (input, buffer) = buffer.split_at_mut(link.partial_input.len() + read_len);
                    let mut input = &*input;
                    core.handle_link_input(key, &mut input, &mut handle_event);
                    link.partial_input = input.to_vec();
                    if link.stream.as_ref().is_some_and(Stream::is_readable) {
                        self.queue_link(key);
                    }
                }
                Err(error) => core.handle_link_failure(key, LinkFailure::Closed, &error),
            }
        }
    }

    /// Returns whether output remains that the socket would accept.
    pub(crate) fn write_link(
        &mut self,
        key: LinkKey,
        mut output: LinkOutput<Leg>,
    ) -> io::Result<bool> {
        let Some(link) = self.links.get_mut(key) else { return Ok(false) };
        for _ in 0..MAX_BATCH_COUNT {
            self.batch.clear();
            if !link.flush_output()? || !output.poll_batch(&mut self.batch, BATCH_LEN) {
                return Ok(false);
            }
            link.write_batch(&self.batch)?;
            self.statistics.sent_len += self.batch.len() as u64;
            self.statistics.write_count += 1;
        }
        Ok(true)
    }

    pub(crate) fn publish_statistics(&mut self, metrics: &Metrics) {
        let statistics = mem::take(&mut self.statistics);
        metrics.link_received_bytes.inc_by(statistics.received_len);
        metrics.link_sent_bytes.inc_by(statistics.sent_len);
        metrics.link_writes.inc_by(statistics.write_count);
    }

    fn run_handshake_step(&mut self, key: LinkKey, core: &mut Core) -> io::Result<()> {
        let Some(link) = self.links.get_mut(key) else { return Ok(()) };
        link.is_queued = false;
        if link.stream.is_none() {
            let stream = link.connect(self.proxy, &self.credentials)?;
            Source::Link(key).register_socket(&self.registry, stream)?;
        }
        if link.advance_handshake()? {
            // The TLS verifier accepts the certificate of no other instance.
            core.handle_link_established(key, link.placement.instance_id);
            self.queue_link(key);
        }
        Ok(())
    }

    fn prefetch_links(&self) {
        let keys = self.read_queue.iter().take(PREFETCH_BATCH_COUNT);
        let links = keys.filter_map(|&key| self.links.get(key));
        links.clone().for_each(prefetch_value);
        links.filter_map(|link| link.stream.as_ref()).for_each(Stream::prefetch_state);
    }

    fn update_readiness(&mut self, key: LinkKey, update: impl FnOnce(&mut Stream)) {
        if let Some(stream) = self.links.get_mut(key).and_then(|link| link.stream.as_mut()) {
            update(stream);
            self.queue_link(key);
        }
    }

    fn queue_link(&mut self, key: LinkKey) {
        let link = &mut self.links[key];
        match (mem::replace(&mut link.is_queued, true), link.is_established) {
            (true, _) => {}
            (false, true) => self.read_queue.push_back(key),
            (false, false) => self.handshake_queue.push_back(key),
        }
    }
}
