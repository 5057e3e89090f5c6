//! The driver of `udp://` listeners: their sockets, around the core's `FlowTable`.

mod diversion;
mod flood_guards;
mod output;
pub(crate) mod port_marks;
mod socket;
mod transfer;

use std::{
    collections::VecDeque,
    mem,
    net::SocketAddr,
    rc::Rc,
    sync::{Arc, Weak},
    time::Instant,
};

use mio::Registry;
use rustc_hash::FxHashMap;
use slotmap::SlotMap;
use splice_gateway_core::{
    ClientKey,
    udp::{DropReason, FlowResources, FlowTable},
};
use splice_io::udp::ReceiveBatch;
use splice_net_admin::Flow;
use splice_proto::{listen::to_wildcard, tunnel::Event};

pub(crate) use self::{
    diversion::Diversion,
    socket::{Listener, UdpResources},
};
use self::{flood_guards::FloodGuards, output::Output};
use crate::{
    evacuation::{FlowKey, SharedDatagrams},
    leg::{Core, Leg},
    metrics::Metrics,
    token::{ListenerKey, Source},
};

/// The receive calls of one socket in one turn, so that a flood delays no other port for long.
const MAX_BATCH_COUNT: usize = 8;

pub(crate) struct UdpDriver {
    pub(crate) flows: FlowTable<Leg>,
    registry: Rc<Registry>,
    /// The control thread closes a socket by dropping it. The flag means that it is in `readable_keys`.
    listeners: SlotMap<ListenerKey, (Weak<Listener>, bool)>,
    keys_by_address: FxHashMap<SocketAddr, ListenerKey>,
    readable_keys: VecDeque<ListenerKey>,
    /// Allocated for the first datagram.
    batch: Option<ReceiveBatch>,
    output: Output,
    flood_guards: FloodGuards,
    /// By the public ports that an evacuation has taken.
    diversions: FxHashMap<u16, Diversion>,
    shared_datagrams: Arc<SharedDatagrams>,
    received_count: u64,
    sent_count: u64,
}

impl UdpDriver {
    pub(crate) fn new(
        registry: Rc<Registry>,
        resources: Arc<FlowResources>,
        shared_datagrams: Arc<SharedDatagrams>,
    ) -> Self {
        Self {
            flows: FlowTable::new(resources, Leg::Udp),
            registry,
            listeners: SlotMap::with_key(),
            keys_by_address: FxHashMap::default(),
            readable_keys: VecDeque::new(),
            batch: None,
            output: Output::default(),
            flood_guards: FloodGuards::default(),
            diversions: FxHashMap::default(),
            shared_datagrams,
            received_count: 0,
            sent_count: 0,
        }
    }

    pub(crate) fn add_listener(&mut self, listener: Weak<Listener>) {
        self.listeners.retain(|_, (other, _)| other.strong_count() > 0);
        self.keys_by_address.retain(|_, key| self.listeners.contains_key(*key));
        let Some(open) = listener.upgrade() else { return };
        // A predecessor's filter would outlast a flood if that process died.
        open.socket.detach_filter();
        let key = self.listeners.insert((listener, false));
        self.keys_by_address.insert(open.address, key);
        if let Err(error) = open.socket.register(&self.registry, Source::UdpListener(key).into()) {
            tracing::error!(address = %open.address, %error, "cannot poll a UDP socket");
        }
        self.handle_event(key);
    }

    #[inline]
    pub(crate) fn handle_event(&mut self, key: ListenerKey) {
        if let Some((_, is_readable @ false)) = self.listeners.get_mut(key) {
            *is_readable = true;
            self.readable_keys.push_back(key);
        }
    }

    #[inline]
    pub(crate) fn handle_tunnel_event(&mut self, key: ClientKey, event: &Event) {
        if let Some((path, data)) = self.flows.handle_tunnel_event(key, event) {
            self.output.push_datagram(path, data);
        }
    }

    /// Sends the replies of this turn, and gives the clients' datagrams to the tunnels.
    pub(crate) fn serve_clients(&mut self, core: &mut Core) {
        self.flush_output();
        // A datagram that follows the end of its stream opens the next one.
        self.flows.close_ended_streams(core);
        for _ in 0..self.readable_keys.len() {
            let Some(key) = self.readable_keys.pop_front() else { break };
            let Some((listener, is_readable)) = self.listeners.get_mut(key) else { continue };
            *is_readable = false;
            if listener.upgrade().is_some_and(|listener| self.read_socket(&listener, core)) {
                self.handle_event(key);
            }
        }
        self.flows.advance_flows(core);
        self.flood_guards.advance_guards(&mut self.flows, core.now());
    }

    pub(crate) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let input = (!self.readable_keys.is_empty()).then_some(now);
        [
            input,
            self.output.get_deadline(now),
            self.flood_guards.get_deadline(),
            self.flows.get_deadline(now),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub(crate) fn publish_statistics(&mut self, metrics: &Metrics) {
        metrics.udp_received_datagrams.inc_by(mem::take(&mut self.received_count));
        metrics.udp_sent_datagrams.inc_by(mem::take(&mut self.sent_count));
        for (reason, count) in self.flows.take_drop_counts() {
            metrics.udp_dropped_datagrams.get_or_create(&[("reason", reason.into())]).inc_by(count);
        }
    }

    /// Returns the socket that receives for this public address.
    pub(crate) fn find_listener(&self, address: SocketAddr) -> Option<Arc<Listener>> {
        let find = |address| self.listeners[*self.keys_by_address.get(&address)?].0.upgrade();
        find(address).or_else(|| find(to_wildcard(address)))
    }

    /// Returns whether more datagrams may be queued.
    fn read_socket(&mut self, listener: &Arc<Listener>, core: &mut Core) -> bool {
        let batch = self.batch.get_or_insert_default();
        let diversion = self.diversions.get(&listener.address.port());
        (0..MAX_BATCH_COUNT).all(|_| {
            let has_more = listener.socket.receive_batch(batch);
            self.flood_guards.record_batch(listener, batch, has_more, &self.flows, core.now());
            for (metadata, data) in batch.iter_datagrams() {
                let path = listener.build_path(metadata.addr, metadata.dst_ip);
                let flow =
                    Flow { client_address: metadata.addr, public_address: path.public_address };
                let is_foreign = self.shared_datagrams.is_shared(flow)
                    && !self.flows.has_flow(path)
                    && self.shared_datagrams.submit_datagram(FlowKey::Udp(flow), flow, data);
                if is_foreign || diversion.is_some_and(|it| it.divert_datagram(path, data)) {
                    continue;
                }
                self.flows.handle_datagram(path, data, core);
                self.received_count += 1;
            }
            has_more
        })
    }

    fn flush_output(&mut self) {
        let mut output = mem::take(&mut self.output);
        let (sent_count, dropped_count) = output.send_datagrams(|it| self.find_listener(it));
        self.output = output;
        self.sent_count += sent_count;
        self.flows.record_drops(DropReason::SendFailed, dropped_count);
    }
}
