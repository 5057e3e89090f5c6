//! The gateways' UDP flows in the map. See `journal/bugs/udp-former-owner.md`.
//!
//! A record is a lease that its gateway renews. Gateways see it only once it is *former*: from the
//! commit in which its service loses the address, and so before the address has another owner.

mod owner_changes;

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
};

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{
    ApiError, FLOW_RENEWAL_INTERVAL, FlowAccount, FlowBinding, FlowRecord, FlowReport, FlowStatus,
    FormerFlow, FormerFlowChanges, ListenUrl, MAX_FLOW_REPORT_LEN, Scheme,
};
use splice_proto::{
    id::{Incarnation, MapVersion, ServiceId},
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
    Report {
        gateway: String,
        report: FlowReport,
    },
    Expire,
    Account {
        gateway: String,
        report: FlowReport,
        account: FlowAccount,
    },
    /// Like `Expire`, but it keeps the leases that `silent_gateways` cannot renew. No account is
    /// awaited from `old_gateways`, which run release 0.5.0.
    Advance {
        silent_gateways: Vec<String>,
        old_gateways: Vec<String>,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Flows {
    /// A deleted service stays here until its last record ends.
    services: BTreeMap<ServiceId, ServiceFlows>,
    record_count: usize,
    /// When the scheduler next proposes [`FlowCommand::Expire`].
    next_expiry_at_ms: Option<u64>,
    #[serde(with = "As::<crate::Since6>")]
    accounts: owner_changes::Accounts,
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
        self.accounts.visit_timers(visit);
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
        self.schedule_expiry(lease.expires_at_ms);
    }

    fn schedule_expiry(&mut self, at_ms: u64) {
        self.next_expiry_at_ms = Some(self.next_expiry_at_ms.unwrap_or(u64::MAX).min(at_ms));
    }

    /// Returns whether the service of `binding`, which has lost its address, had a wildcard URL.
    fn was_wildcard(&self, group: &str, binding: FlowBinding) -> bool {
        let FlowBinding { client_address, public_address, service_id } = binding;
        let lowest = FlowBinding { public_address: (Ipv4Addr::UNSPECIFIED, 0).into(), ..binding };
        let start = FlowRecord { binding: lowest, incarnation: Incarnation(0) };
        let former =
            self.services.get(&service_id).into_iter().flat_map(|it| it.former.range(start..));
        let mut same_client =
            former.take_while(|(it, _)| it.binding.client_address == client_address);
        let cause = same_client.find(|(it, lease)| {
            let other = it.binding.public_address;
            other == public_address
                || lease.is_wildcard && to_wildcard(other) == to_wildcard(public_address)
        });
        (cause.map(|(_, lease)| lease.is_wildcard))
            .or_else(|| self.accounts.was_wildcard(group, public_address, service_id))
            .unwrap_or(true)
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
        let addresses = since.and_then(|since| self.owner_changes.get_changes(group, since));
        let (records, addresses) = records.zip(addresses).unzip();
        changes.is_complete = since.is_some() && records.is_none();
        self.describe_owner_changes(group, addresses, &mut changes);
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
        match command {
            FlowCommand::Report { gateway, report } => {
                return self.record_report(&gateway, &report);
            }
            FlowCommand::Account { gateway, report, account } => {
                self.record_report(&gateway, &report)?;
                let group = self.get_gateway_group(&gateway)?.to_owned();
                self.record_account(gateway, &group, &report, account);
            }
            FlowCommand::Expire => self.expire_flows(None),
            FlowCommand::Advance { silent_gateways, old_gateways } => {
                old_gateways.iter().for_each(|name| self.forget_reporter(name));
                let due_at_ms = self.advance_owner_changes(&silent_gateways);
                self.expire_flows(due_at_ms);
            }
        }
        Ok(())
    }

    fn record_report(&mut self, gateway: &str, report: &FlowReport) -> Result<(), ApiError> {
        check_range("the number of flows", report.flows.len(), 0..=MAX_FLOW_REPORT_LEN)?;
        let group = self.get_gateway_group(gateway)?.to_owned();
        let short_duration_ms =
            report.idle_timeout_ms.min(u32::MAX.into()) * 2 + RENEWAL_ALLOWANCE_MS;
        for &(binding, status) in &report.flows {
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
        if url.scheme == Scheme::Udp {
            self.retire_flow_records(service_id, url.get_address());
            self.record_url_loss(service_id, url);
        }
    }

    fn retire_flow_records(&mut self, service_id: ServiceId, listen_address: SocketAddr) {
        let Some(flows) = self.cluster.flows.services.get(&service_id) else { return };
        let records = flows.current.keys().filter(|it| {
            let address = it.binding.public_address;
            [address, to_wildcard(address)].contains(&listen_address)
        });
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
        let is_version_6 = self.cluster.is_version_6();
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
            if is_version_6 && urls.is_empty() {
                is_wildcard = flows.was_wildcard(group, record.binding);
            }
            if let Some((lease, _)) = previous {
                is_wildcard = lease.is_wildcard;
                // The report of an unconfirmed flow may follow that of its confirmation.
                expires_at_ms = expires_at_ms.max(if is_former { 0 } else { lease.expires_at_ms });
            }
            let lease = Lease { expires_at_ms, short_duration_ms, is_wildcard };
            flows.insert_record(group, record, lease, is_former);
        } else if is_version_6 && status != FlowStatus::Removed {
            flows.accounts.record_overflow(service_id);
        }
        if is_former != previous.is_some_and(|(_, was_former)| was_former) {
            self.publish_flow(group, record);
        }
    }

    /// Also schedules the next expiry for `due_at_ms`.
    fn expire_flows(&mut self, due_at_ms: Option<u64>) {
        let (now_ms, all_flows) = (self.cluster.time_ms, &mut self.cluster.flows);
        let mut expired = Vec::new();
        for flows in all_flows.services.values_mut().filter(|it| it.next_expiry_at_ms <= now_ms) {
            let is_due = |record: &FlowRecord, lease: &mut Lease| {
                if lease.expires_at_ms <= now_ms {
                    let (ip, accounts) = (record.binding.public_address.ip(), &all_flows.accounts);
                    lease.expires_at_ms =
                        accounts.get_lease_floor_ms(ip, lease.short_duration_ms, now_ms);
                }
                lease.expires_at_ms <= now_ms
            };
            let former: Vec<_> = flows.former.extract_if(.., is_due).map(|it| it.0).collect();
            all_flows.record_count -= former.len() + flows.current.extract_if(.., is_due).count();
            let leases = flows.current.values().chain(flows.former.values());
            flows.next_expiry_at_ms = leases.map(|it| it.expires_at_ms).min().unwrap_or(u64::MAX);
            expired.push((flows.group.clone(), former));
        }
        all_flows.services.retain(|_, it| !(it.current.is_empty() && it.former.is_empty()));
        let next_at_ms =
            all_flows.services.values().map(|it| it.next_expiry_at_ms).chain(due_at_ms).min();
        all_flows.next_expiry_at_ms = next_at_ms.map(|it| it.max(now_ms + MIN_EXPIRY_INTERVAL_MS));
        for (group, records) in expired {
            records.into_iter().for_each(|record| self.publish_flow(&group, record));
        }
    }

    fn publish_group(&mut self, group: &str) {
        if !matches!(self.cluster.topics.last(), Some(Topic::Group(last)) if last == group) {
            self.cluster.topics.push(Topic::Group(group.to_owned()));
        }
    }

    fn publish_flow(&mut self, group: &str, record: FlowRecord) {
        self.publish_group(group);
        let cluster = &self.cluster;
        let entry_count = cluster.flows.record_count + MAX_FLOW_REPORT_LEN;
        self.flow_changes.record_change(group, entry_count, cluster.version, record);
    }
}

/// Returns whether `url` can route the datagrams that are sent to `address`.
fn is_covered(address: SocketAddr, url: &ListenUrl) -> bool {
    url.scheme == Scheme::Udp && [address, to_wildcard(address)].contains(&url.get_address())
}
