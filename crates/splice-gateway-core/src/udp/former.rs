//! Keeps the clients of an address's earlier owners out, without taking space from new flows.
//! See `journal/bugs/udp-former-flows-fill-gateway.md`.
//!
//! Former flows have their own limit. Beyond it only a fingerprint of each client remains, in a
//! *summary* of its public address. That may mistake a new client for a former one, never the reverse.

use std::{
    mem,
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use splice_api::FlowStatus;
use splice_proto::{id::ServiceId, listen::to_wildcard};

use super::{
    FlowPath, FlowTable,
    flow::{FlowKey, ReturnPath, queue_status},
};
use crate::admission::check_source_share;

/// Bounds a summary to 1 MiB. It refuses 0.4% of new clients for each 16,384 former ones.
const FINGERPRINT_BITS: u32 = 22;

/// What an entry of the flow table stands for.
pub(super) enum FlowKind {
    /// Its service has the public address.
    Current,
    /// Its service has lost the public address.
    Former,
    /// Many former flows. The entry's `start_time` is that of the summary's current interval.
    Summary(Box<Summary>),
}

/// The fingerprints that were heard in the current interval of one idle timeout, and in the previous.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "[Vec<u32>; 2]", into = "[Vec<u32>; 2]")]
pub(super) struct Summary([RoaringBitmap; 2]);

impl<L: Copy> FlowTable<L> {
    /// Frees the space that an ended flow takes in `max_flows`, after its service has lost the address.
    pub(super) fn retire_flow(&mut self, key: FlowKey, now: Instant) {
        let flow = &self.flows[key];
        let (path, service_id) = (flow.path, flow.service_id);
        if self.has_former_space(path, service_id) {
            self.set_flow_kind(key, FlowKind::Former);
        } else if self.add_to_summary(path, service_id, now) {
            self.forget_flow(key);
        }
    }

    /// Makes this gateway measure the silence of a client that the map binds to `service_id`, and
    /// renew that record.
    pub(super) fn adopt_former_flow(
        &mut self,
        path: FlowPath,
        service_id: ServiceId,
        return_path: ReturnPath,
        now: Instant,
    ) {
        if self.has_former_space(path, service_id) {
            let key = self.insert_flow(path, service_id, FlowKind::Former, return_path, [now; 2]);
            self.report_flow(key, now);
        } else {
            self.add_to_summary(path, service_id, now);
        }
    }

    /// Returns whether a summary has the client of `path`, and if so records that it was heard.
    pub(super) fn renew_summarized_client(&mut self, path: FlowPath, now: Instant) -> bool {
        let summary_path = build_summary_path(path);
        // An evacuation can bring a second summary of an address.
        let mut keys = self.keys_by_path.iter_hash(self.hash_path(summary_path)).copied();
        let idle_timeout = self.resources.get_idle_timeout();
        let found_key = keys.find(|&key| {
            let flow = &mut self.flows[key];
            let FlowKind::Summary(summary) = &mut flow.kind else { return false };
            summary.advance_interval(&mut flow.start_time, idle_timeout, now);
            let fingerprint = compute_fingerprint(path.client_address);
            flow.path == summary_path && summary.0.iter().any(|it| it.contains(fingerprint))
        });
        found_key.is_some_and(|key| self.record_fingerprint(key, path, now))
    }

    /// Near the limit, only services with few flows get an entry for each.
    fn has_former_space(&self, path: FlowPath, service_id: ServiceId) -> bool {
        let max_count = self.resources.options.max_flows;
        let free_count = max_count.saturating_sub(self.resources.count_former_flows());
        let held_count = self.flow_counts.get(&(path.public_address, service_id));
        free_count > 0
            && check_source_share(*held_count.unwrap_or(&0), free_count, max_count).is_ok()
    }

    /// Fails only if the address needs a new summary, and summaries alone fill the limit again.
    fn add_to_summary(&mut self, path: FlowPath, service_id: ServiceId, now: Instant) -> bool {
        let summary_path = build_summary_path(path);
        let has_space = self.resources.count_former_flows() < 2 * self.resources.options.max_flows;
        let key = self.find_flow(summary_path).or_else(|| {
            let (kind, return_path) = (FlowKind::Summary(Box::default()), ReturnPath::Confirmed);
            has_space
                .then(|| self.insert_flow(summary_path, service_id, kind, return_path, [now; 2]))
        });
        key.is_some_and(|key| self.record_fingerprint(key, path, now))
    }

    /// Returns whether `key` is a summary.
    fn record_fingerprint(&mut self, key: FlowKey, path: FlowPath, now: Instant) -> bool {
        let flow = &mut self.flows[key];
        let FlowKind::Summary(summary) = &mut flow.kind else { return false };
        summary.advance_interval(&mut flow.start_time, self.resources.get_idle_timeout(), now);
        flow.input_time = now;
        if summary.0[0].insert(compute_fingerprint(path.client_address)) {
            let records = &self.resources.directory.flow_records;
            queue_status(records, path, flow.service_id, FlowStatus::Ended, true);
        }
        true
    }
}

impl Summary {
    /// Forgets a fingerprint after between one and two times `idle_timeout` of silence.
    fn advance_interval(&mut self, start_time: &mut Instant, idle_timeout: Duration, now: Instant) {
        let age = now.saturating_duration_since(*start_time);
        if age >= 2 * idle_timeout {
            (*self, *start_time) = (Self::default(), now);
        } else if age >= idle_timeout {
            self.0[1] = mem::take(&mut self.0[0]);
            *start_time += idle_timeout;
        }
    }
}

impl From<[Vec<u32>; 2]> for Summary {
    fn from(lists: [Vec<u32>; 2]) -> Self {
        Self(lists.map(|list| list.into_iter().filter(|it| it >> FINGERPRINT_BITS == 0).collect()))
    }
}

impl From<Summary> for [Vec<u32>; 2] {
    fn from(summary: Summary) -> Self {
        summary.0.map(|bitmap| bitmap.iter().collect())
    }
}

/// Its client address is one that no flow can have.
fn build_summary_path(FlowPath { public_address, .. }: FlowPath) -> FlowPath {
    let client_address = SocketAddr::new(to_wildcard(public_address).ip(), 0);
    FlowPath { client_address, public_address }
}

/// Summaries pass between processes, so this function is part of the transfer format. It has no key:
/// whoever knows a victim's address can also forge that very address.
fn compute_fingerprint(client_address: SocketAddr) -> u32 {
    let ip = match client_address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().to_bits(),
        IpAddr::V6(ip) => ip.to_bits(),
    };
    let words = [(ip >> 64) as u64, ip as u64, client_address.port().into()];
    let hash = words
        .into_iter()
        .fold(0_u64, |hash, word| (hash ^ (hash >> 32) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    (hash >> (u64::BITS - FINGERPRINT_BITS)) as u32
}
