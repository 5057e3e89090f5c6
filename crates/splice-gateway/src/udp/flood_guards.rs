//! Keeps a kernel filter on each flooded socket, as the core's `FloodGuard` directs.

use std::{
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Instant,
};

use rustc_hash::FxHashMap;
use splice_gateway_core::udp::{
    BACKLOG_FILL, DropReason, FloodGuard, FlowSummary, FlowTable, GUARD_INTERVAL,
};
use splice_io::udp::{ReceiveBatch, SourceFilter};
use splice_proto::listen::to_wildcard;

use super::Listener;
use crate::leg::Leg;

/// The sockets of one worker that have a backlog or a filter.
#[derive(Default)]
pub(super) struct FloodGuards {
    guards: FxHashMap<SocketAddr, (Weak<Listener>, FloodGuard)>,
    interval_end: Option<Instant>,
}

impl FloodGuards {
    /// Call it before `flows` gets the datagrams of `batch`.
    #[inline]
    pub(super) fn record_batch(
        &mut self,
        listener: &Arc<Listener>,
        batch: &ReceiveBatch,
        has_more: bool,
        flows: &FlowTable<Leg>,
        now: Instant,
    ) {
        let fill = if has_more { listener.socket.measure_queue_fill() } else { 0.0 };
        if fill < BACKLOG_FILL && !self.guards.contains_key(&listener.address) {
            return;
        }
        self.interval_end.get_or_insert(now + GUARD_INTERVAL);
        let (socket, guard) = (self.guards.entry(listener.address))
            .or_insert_with(|| (Weak::new(), FloodGuard::new(now)));
        *socket = Arc::downgrade(listener);
        let sources = batch.iter_datagrams().map(|(it, _)| {
            (it.addr, flows.get_start_time(listener.build_path(it.addr, it.dst_ip)))
        });
        if guard.record_batch(sources, fill) {
            let mut summaries = list_flows(flows, [listener.address]);
            update_filter(listener, guard, summaries.remove(&listener.address).unwrap_or_default());
        }
    }

    /// At the end of each interval, gives every filter the current flows and ratio.
    pub(super) fn advance_guards(&mut self, flows: &mut FlowTable<Leg>, now: Instant) {
        if self.interval_end.take_if(|end| *end <= now).is_none() {
            return;
        }
        let filtered = self.guards.iter().filter(|(_, (_, guard))| guard.pass_ratio < 1.0);
        let mut summaries = list_flows(flows, filtered.map(|(address, _)| *address));
        self.guards.retain(|address, (listener, guard)| {
            let Some(listener) = listener.upgrade() else { return false };
            let is_needed = guard.end_interval();
            update_filter(&listener, guard, summaries.remove(address).unwrap_or_default());
            flows.record_drops(DropReason::Overload, listener.take_drop_count());
            is_needed
        });
        self.interval_end = (!self.guards.is_empty()).then(|| now + GUARD_INTERVAL);
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.interval_end
    }

    /// Leaves the sockets unfiltered for a successor.
    pub(super) fn remove_filters(&mut self) {
        let listeners = self.guards.drain().filter_map(|(_, (listener, _))| listener.upgrade());
        listeners.for_each(|listener| listener.socket.detach_filter());
    }
}

/// Returns the flows of the sockets at `addresses`, from one pass over the table.
fn list_flows(
    flows: &FlowTable<Leg>,
    addresses: impl IntoIterator<Item = SocketAddr>,
) -> FxHashMap<SocketAddr, Vec<FlowSummary>> {
    let mut lists: FxHashMap<_, _> = addresses.into_iter().map(|it| (it, Vec::new())).collect();
    if !lists.is_empty() {
        for (public_address, summary) in flows.iter_summaries() {
            for address in [public_address, to_wildcard(public_address)] {
                lists.entry(address).and_modify(|list| list.push(summary));
            }
        }
    }
    lists
}

fn update_filter(listener: &Listener, guard: &FloodGuard, flows: Vec<FlowSummary>) {
    if guard.pass_ratio >= 1.0 {
        return listener.socket.detach_filter();
    }
    let filter = SourceFilter {
        accepted_sources: &guard.select_clients(flows),
        excluded_sources: &guard.demoted_clients,
        pass_ratio: guard.pass_ratio,
    };
    if let Err(error) = listener.socket.attach_filter(&filter, listener.address) {
        // The previous filter would keep new players out for as long as this fails.
        listener.socket.detach_filter();
        tracing::warn!(address = %listener.address, %error, "cannot filter a flooded UDP socket");
    }
}
