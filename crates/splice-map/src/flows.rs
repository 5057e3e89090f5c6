//! The gateways' UDP flows in the map. See `journal/bugs/udp-former-owner.md`.
//!
//! A record is a lease that its gateway renews. Gateways see it only once it is *former*: from the
//! commit in which its service loses the address, and so before the address has another owner.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};
use splice_api::{
    ApiError, FLOW_RENEWAL_INTERVAL, FlowRecord, FlowReport, FlowStatus, FormerFlow,
    FormerFlowChanges, ListenUrl, MAX_FLOW_REPORT_LEN, Scheme,
};
use splice_proto::{
    id::{MapVersion, ServiceId},
    listen::to_wildcard,
};

use crate::{RouteMap, Topic, apply::check_range};

const MAX_RECORD_COUNT: usize = 1_000_000;
/// Only services with fewer than [`SMALL_SERVICE_RECORD_COUNT`] records get this many last ones.
const RESERVED_RECORD_COUNT: usize = MAX_RECORD_COUNT / 4;
const SMALL_SERVICE_RECORD_COUNT: usize = 256;
/// How late a renewal may be committed, beyond one idle timeout.
const RENEWAL_ALLOWANCE_MS: u64 = 10_000;
/// Expiry visits every service, so it runs at most this often.
const MIN_EXPIRY_INTERVAL_MS: u64 = 2_000;

/// A change to the flow records. The log stores the variants by position.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlowCommand {
    Report { gateway: String, report: FlowReport },
    Expire,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Flows {
    /// A deleted service stays here until its last record ends.
    services: BTreeMap<ServiceId, ServiceFlows>,
    record_count: usize,
    /// When the scheduler next proposes [`FlowCommand::Expire`].
    next_expiry_at_ms: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
struct ServiceFlows {
    group: String,
    current: BTreeMap<FlowRecord, Lease>,
    former: BTreeMap<FlowRecord, Lease>,
    /// No lease ends earlier.
    next_expiry_at_ms: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Lease {
    expires_at_ms: u64,
    /// The lease's duration for a flow that is not open.
    short_duration_ms: u64,
    is_wildcard: bool,
}

impl Flows {
    pub fn is_expiry_due(&self, now_ms: u64) -> bool {
        self.next_expiry_at_ms.is_some_and(|at_ms| at_ms <= now_ms)
    }

    pub fn visit_timers(&mut self, visit: &impl Fn(&mut u64)) {
        self.next_expiry_at_ms.iter_mut().for_each(visit);
        for flows in self.services.values_mut() {
            visit(&mut flows.next_expiry_at_ms);
            let leases = flows.current.values_mut().chain(flows.former.values_mut());
            leases.for_each(|lease| visit(&mut lease.expires_at_ms));
        }
    }

    fn get_former_flow(&self, record: FlowRecord) -> Option<FormerFlow> {
        let lease = self.services.get(&record.binding.service_id)?.former.get(&record)?;
        Some(FormerFlow { record, is_wildcard: lease.is_wildcard })
    }

    /// Returns the lease, and whether the flow was former.
    fn remove_record(&mut self, record: &FlowRecord) -> Option<(Lease, bool)> {
        let flows = self.services.get_mut(&record.binding.service_id)?;
        let former = flows.former.remove(record);
        let lease = former.or_else(|| flows.current.remove(record))?;
        self.record_count -= 1;
        Some((lease, former.is_some()))
    }

    /// Adds a record that the map lacks.
    fn insert_record(&mut self, group: &str, record: FlowRecord, lease: Lease, is_former: bool) {
        let flows = self.services.entry(record.binding.service_id).or_insert_with(|| {
            ServiceFlows { group: group.to_owned(), next_expiry_at_ms: u64::MAX, ..<_>::default() }
        });
        if is_former { &mut flows.former } else { &mut flows.current }.insert(record, lease);
        flows.next_expiry_at_ms = flows.next_expiry_at_ms.min(lease.expires_at_ms);
        self.record_count += 1;
        self.next_expiry_at_ms =
            Some(self.next_expiry_at_ms.unwrap_or(u64::MAX).min(lease.expires_at_ms));
    }

    fn has_space(&self, service_id: ServiceId) -> bool {
        let flows = self.services.get(&service_id);
        let own_count = flows.map_or(0, |it| it.current.len() + it.former.len());
        let is_small = own_count < SMALL_SERVICE_RECORD_COUNT;
        self.record_count + if is_small { 0 } else { RESERVED_RECORD_COUNT } < MAX_RECORD_COUNT
    }
}

impl RouteMap {
    /// Returns what a gateway of `group` that has applied `since` lacks.
    pub(crate) fn get_former_flow_changes(
        &self,
        group: &str,
        since: Option<MapVersion>,
    ) -> FormerFlowChanges {
        let (flows, mut changes) = (&self.cluster.flows, FormerFlowChanges::default());
        let records = since.and_then(|since| self.flow_changes.get_changes(group, since));
        changes.is_complete = since.is_some() && records.is_none();
        let list_records = || {
            let services = flows.services.values().filter(|it| it.group == group);
            services.flat_map(|it| it.former.keys().copied()).collect()
        };
        for record in records.unwrap_or_else(list_records) {
            match flows.get_former_flow(record) {
                Some(flow) => changes.added.push(flow),
                None => changes.removed.push(record),
            }
        }
        changes
    }

    pub(crate) fn apply_flow_command(&mut self, command: FlowCommand) -> Result<(), ApiError> {
        let FlowCommand::Report { gateway, report } = command else {
            self.expire_flows();
            return Ok(());
        };
        check_range("the number of flows", report.flows.len(), 0..=MAX_FLOW_REPORT_LEN)?;
        let group = self.get_gateway_group(&gateway)?.to_owned();
        let short_duration_ms =
            report.idle_timeout_ms.min(u32::MAX.into()) * 2 + RENEWAL_ALLOWANCE_MS;
        for (binding, status) in report.flows {
            let (binding, incarnation) = (binding.to_canonical(), report.incarnation);
            self.record_flow(
                &group,
                FlowRecord { binding, incarnation },
                status,
                short_duration_ms,
            );
        }
        Ok(())
    }

    /// Makes the flows former that `url`, which the service has lost, could have routed.
    pub(crate) fn record_former_flows(&mut self, service_id: ServiceId, url: &ListenUrl) {
        let Some(flows) = self.cluster.flows.services.get(&service_id) else { return };
        let records = flows.current.keys().filter(|it| is_covered(it.binding.public_address, url));
        let (group, records) = (flows.group.clone(), Vec::from_iter(records.copied()));
        for record in records {
            let Some((mut lease, _)) = self.cluster.flows.remove_record(&record) else { continue };
            lease.expires_at_ms = self.cluster.time_ms + lease.short_duration_ms;
            self.cluster.flows.insert_record(&group, record, lease, true);
            self.publish_flow(&group, record);
        }
    }

    fn record_flow(
        &mut self,
        group: &str,
        record: FlowRecord,
        status: FlowStatus,
        short_duration_ms: u64,
    ) {
        let (service_id, address) = (record.binding.service_id, record.binding.public_address);
        let (service, flows) = (self.services.get(&service_id), &mut self.cluster.flows);
        let known_group = (flows.services.get(&service_id).map(|it| &*it.group))
            .or(service.map(|it| it.spec.group_name()));
        if known_group.is_some_and(|it| it != group) {
            return;
        }
        let previous = flows.remove_record(&record);
        let mut is_former = false;
        if status != FlowStatus::Removed && (previous.is_some() || flows.has_space(service_id)) {
            let urls = service.into_iter().flat_map(|it| it.get_listen_urls());
            let urls: Vec<_> = urls.filter(|url| is_covered(address, url)).collect();
            // A report may arrive after the loss, from a gateway that has not applied that yet.
            let is_shadowed = || {
                let url = |it: &&ListenUrl| ListenUrl { address, ..(*it).clone() };
                let owners = urls.first().map(|it| self.index.listen_urls.list_conflicts(&url(it)));
                owners
                    .into_iter()
                    .flatten()
                    .any(|id| *id != service_id && self.services[id].spec.group_name() == group)
            };
            is_former = status == FlowStatus::Ended || urls.is_empty() || is_shadowed();
            let mut expires_at_ms = self.cluster.time_ms + short_duration_ms;
            if !is_former && status == FlowStatus::Open {
                expires_at_ms += FLOW_RENEWAL_INTERVAL.as_millis() as u64;
            }
            let mut is_wildcard = urls.iter().all(|url| url.get_address() != address);
            if let Some((lease, _)) = previous {
                is_wildcard = lease.is_wildcard;
                // The report of an unconfirmed flow may follow that of its confirmation.
                expires_at_ms = expires_at_ms.max(if is_former { 0 } else { lease.expires_at_ms });
            }
            let lease = Lease { expires_at_ms, short_duration_ms, is_wildcard };
            flows.insert_record(group, record, lease, is_former);
        }
        if is_former != previous.is_some_and(|(_, was_former)| was_former) {
            self.publish_flow(group, record);
        }
    }

    fn expire_flows(&mut self) {
        let (now_ms, all_flows) = (self.cluster.time_ms, &mut self.cluster.flows);
        let mut expired = Vec::new();
        for flows in all_flows.services.values_mut().filter(|it| it.next_expiry_at_ms <= now_ms) {
            let is_due = |_: &FlowRecord, lease: &mut Lease| lease.expires_at_ms <= now_ms;
            let former: Vec<_> = flows.former.extract_if(.., is_due).map(|it| it.0).collect();
            all_flows.record_count -= former.len() + flows.current.extract_if(.., is_due).count();
            let leases = flows.current.values().chain(flows.former.values());
            flows.next_expiry_at_ms = leases.map(|it| it.expires_at_ms).min().unwrap_or(u64::MAX);
            expired.push((flows.group.clone(), former));
        }
        all_flows.services.retain(|_, it| !(it.current.is_empty() && it.former.is_empty()));
        let next_at_ms = all_flows.services.values().map(|it| it.next_expiry_at_ms).min();
        all_flows.next_expiry_at_ms = next_at_ms.map(|it| it.max(now_ms + MIN_EXPIRY_INTERVAL_MS));
        for (group, records) in expired {
            records.into_iter().for_each(|record| self.publish_flow(&group, record));
        }
    }

    fn publish_flow(&mut self, group: &str, record: FlowRecord) {
        let cluster = &mut self.cluster;
        if !matches!(cluster.topics.last(), Some(Topic::Group(last)) if last == group) {
            cluster.topics.push(Topic::Group(group.to_owned()));
        }
        let entry_count = cluster.flows.record_count + MAX_FLOW_REPORT_LEN;
        self.flow_changes.record_change(group, entry_count, cluster.version, record);
    }
}

/// Returns whether `url` can route the datagrams that are sent to `address`.
fn is_covered(address: SocketAddr, url: &ListenUrl) -> bool {
    url.scheme == Scheme::Udp && [address, to_wildcard(address)].contains(&url.get_address())
}
