//! A UDP address passes to its next owner only when every gateway has accounted for its flows, or
//! after a quarantine in which the gateways record each sender as a former flow.
//! See `journal/udp-owner-changes.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
};

use serde::{Deserialize, Serialize};
use splice_api::{
    FlowAccount, FlowReport, FormerFlowChanges, ListenUrl, OwnerChange, QUARANTINE_DELAY, Scheme,
};
use splice_proto::{
    id::{Incarnation, MapVersion, ServiceId},
    listen::to_wildcard,
};

use super::{Flows, MIN_EXPIRY_INTERVAL_MS, RENEWAL_ALLOWANCE_MS};
use crate::{RouteMap, service::ServiceRecord, state::Cluster};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Accounts {
    /// The version of the last restore, which may have lost records.
    record_epoch: MapVersion,
    /// A gateway of release 0.5.0 sends no account, and so has no entry.
    reporters: BTreeMap<String, Reporter>,
    /// By group and listen address.
    changes: BTreeMap<(String, SocketAddr), ChangeRecord>,
    /// The gateway that has last reported a flow of each public IP.
    ip_reporters: BTreeMap<IpAddr, String>,
    /// The services that have had a flow for which the map had no space.
    overflowed_services: BTreeSet<ServiceId>,
    /// The group and owner of each UDP URL in a backup, until its restore ends.
    backup_owners: Option<BTreeSet<(String, SocketAddr, ServiceId)>>,
}

#[derive(Serialize, Deserialize)]
struct Reporter {
    group: String,
    /// That of its last account.
    incarnation: Incarnation,
    idle_timeout_ms: u64,
    /// Its last account was final.
    is_stopped: bool,
    /// See [`FlowAccount::is_evacuated`].
    is_evacuated: bool,
    /// Since when it has been live, and so has renewed leases. `None` while it is silent.
    live_since_ms: Option<u64>,
    /// When it left the roster, after which it can relay no further flow.
    unregistered_at_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct ChangeRecord {
    version: MapVersion,
    /// The service that lost the address in `version`.
    loser_id: ServiceId,
    /// See [`OwnerChange::service_id`].
    service_id: ServiceId,
    exempt_ips: BTreeSet<IpAddr>,
    unaccounted_gateways: BTreeSet<String>,
    /// Those whose account the other gateways wait for, at most until the quarantine ends.
    awaited_gateways: BTreeSet<String>,
    /// Only a quarantine ends it, because the map lacks flows that were reported.
    has_overflow: bool,
    /// Set once the loser is fenced, so that no gateway can give it a further flow.
    quarantine_ends_at_ms: Option<u64>,
}

impl Reporter {
    fn can_admit_flows(&self) -> bool {
        !self.is_stopped && !self.is_evacuated
    }
}

impl ChangeRecord {
    fn record_account(&mut self, gateway_name: &str) {
        self.unaccounted_gateways.remove(gateway_name);
        self.awaited_gateways.remove(gateway_name);
    }

    fn is_blocking(&self) -> bool {
        self.has_overflow || !self.awaited_gateways.is_empty()
    }
}

impl Accounts {
    pub fn visit_timers(&mut self, visit: &impl Fn(&mut u64)) {
        for it in self.reporters.values_mut() {
            it.live_since_ms.iter_mut().chain(&mut it.unregistered_at_ms).for_each(visit);
        }
        self.changes.values_mut().flat_map(|it| &mut it.quarantine_ends_at_ms).for_each(visit);
    }

    /// Returns the time until which a lease of `duration_ms` on `ip` must be extended, because no
    /// gateway has been able to hear its client for that long.
    pub fn get_lease_floor_ms(&self, ip: IpAddr, duration_ms: u64, now_ms: u64) -> u64 {
        let reporter = self.ip_reporters.get(&ip).and_then(|name| self.reporters.get(name));
        reporter.map_or(0, |it| it.live_since_ms.unwrap_or(now_ms) + duration_ms)
    }

    pub fn record_overflow(&mut self, service_id: ServiceId) {
        self.overflowed_services.insert(service_id);
        let changes = self.changes.values_mut().filter(|it| it.loser_id == service_id);
        changes.filter(|it| it.is_blocking()).for_each(|it| it.has_overflow = true);
    }

    /// Returns whether the last owner of `address` had it by a wildcard URL, if that is known.
    pub fn was_wildcard(&self, group: &str, address: SocketAddr, id: ServiceId) -> Option<bool> {
        let is_lost = |address| {
            let change = self.changes.get(&(group.to_owned(), address));
            change.is_some_and(|it| [it.loser_id, it.service_id].contains(&id))
        };
        is_lost(to_wildcard(address)).then_some(true).or(is_lost(address).then_some(false))
    }

    fn iter_changes(&self, group: &str) -> impl Iterator<Item = (SocketAddr, &ChangeRecord)> {
        let changes = self.changes.iter().filter(move |((other, _), _)| other == group);
        changes.map(|((_, address), change)| (*address, change))
    }

    fn get_idle_timeout_ms(&self, group: &str) -> u64 {
        let reporters = self.reporters.values().filter(|it| it.group == group);
        reporters.map(|it| it.idle_timeout_ms).max().unwrap_or(0)
    }
}

impl Flows {
    /// Records that the gateway `name` has joined the roster or has left it.
    pub fn record_registration(&mut self, name: &str, is_registered: bool, now_ms: u64) {
        let Some(reporter) = self.accounts.reporters.get_mut(name) else { return };
        reporter.live_since_ms = is_registered.then_some(now_ms);
        reporter.unregistered_at_ms = (!is_registered).then_some(now_ms);
    }

    /// Frees what has waited for the gateway `name`, unless it is still registered.
    pub fn record_removal(&mut self, name: &str, now_ms: u64) {
        if self.accounts.reporters.contains_key(name) {
            self.schedule_expiry(now_ms);
        }
    }
}

impl RouteMap {
    /// Adds to `output` the owner changes at `addresses`, or all of them.
    pub(super) fn describe_owner_changes(
        &self,
        group: &str,
        addresses: Option<BTreeSet<SocketAddr>>,
        output: &mut FormerFlowChanges,
    ) {
        let accounts = &self.cluster.flows.accounts;
        if addresses.is_none() && self.cluster.is_version_6() {
            output.record_epoch = Some(accounts.record_epoch);
            let reporters = accounts.reporters.iter().filter(|(_, it)| it.group == group);
            output.running_incarnations = (reporters.filter(|(_, it)| it.can_admit_flows()))
                .map(|(name, it)| (name.clone(), it.incarnation))
                .collect();
        }
        let list_all = || accounts.iter_changes(group).map(|(address, _)| address).collect();
        for address in addresses.unwrap_or_else(list_all) {
            match accounts.changes.get(&(group.to_owned(), address)) {
                Some(change) => output.owner_changes.push(OwnerChange {
                    address,
                    version: change.version,
                    service_id: change.service_id,
                    exempt_ips: change.exempt_ips.iter().copied().collect(),
                    is_blocking: change.is_blocking(),
                    unaccounted_gateways: change.unaccounted_gateways.iter().cloned().collect(),
                }),
                None => output.finished_addresses.push(address),
            }
        }
    }

    /// Returns what keeps the service from `url` for the sake of an earlier owner's flows.
    pub(crate) fn describe_flow_wait(
        &self,
        service: &ServiceRecord,
        url: &ListenUrl,
    ) -> Option<String> {
        let change = self.find_blocking_change(service.spec.group_name(), url, service.id())?;
        let gateways = Vec::from_iter(change.awaited_gateways.iter().map(String::as_str));
        let quarantine = "the port to have had no owner for udp.idle_timeout_ms";
        Some(match change.has_overflow {
            true => format!("{quarantine}, because the map lacks flows of its last owner"),
            false => format!(
                "gateway {} to report the last owner's UDP flows, or {quarantine}",
                gateways.join(", ")
            ),
        })
    }

    /// Returns whether a new service of `group` would have to wait for `url`.
    pub(crate) fn is_changing_owner(&self, group: &str, url: &ListenUrl) -> bool {
        self.find_blocking_change(group, url, ServiceId(0)).is_some()
    }

    fn find_blocking_change(
        &self,
        group: &str,
        url: &ListenUrl,
        service_id: ServiceId,
    ) -> Option<&ChangeRecord> {
        let address = Some(url.get_address()).filter(|_| url.scheme == Scheme::Udp)?;
        let changes = &self.cluster.flows.accounts.changes;
        let mut found = [address, to_wildcard(address)]
            .into_iter()
            .filter_map(|address| changes.get(&(group.to_owned(), address)));
        found.find(|it| {
            it.is_blocking()
                && it.service_id != service_id
                && !it.exempt_ips.contains(&address.ip())
        })
    }

    /// Begins the owner change of a `url` that the service has lost.
    pub(super) fn record_url_loss(&mut self, service_id: ServiceId, url: &ListenUrl) {
        let Some(service) = self.services.get(&service_id) else { return };
        // A URL that never took effect has no flows.
        let is_pending = service.ownership.pending_urls.iter().any(|it| it.url == *url);
        let (group, address) = (service.spec.group_name().to_owned(), url.get_address());
        let was_blocked = self.find_blocking_change(&group, url, service_id).is_some();
        if !(is_pending && was_blocked) {
            self.begin_owner_change(group, address, service_id);
        }
    }

    fn begin_owner_change(&mut self, group: String, address: SocketAddr, loser_id: ServiceId) {
        let (accounts, now_ms) = (&self.cluster.flows.accounts, self.cluster.time_ms);
        let reporters = accounts.reporters.iter();
        let reporters = reporters.filter(|(_, it)| it.group == group && it.can_admit_flows());
        let may_have_recent_flows = |it: &Reporter| {
            it.unregistered_at_ms.is_none_or(|at_ms| now_ms < at_ms + it.idle_timeout_ms)
        };
        let awaited = reporters.clone().filter(|(_, it)| may_have_recent_flows(it));
        let mut change = ChangeRecord {
            version: self.version(),
            loser_id,
            service_id: loser_id,
            exempt_ips: BTreeSet::new(),
            awaited_gateways: awaited.map(|(name, _)| name.clone()).collect(),
            unaccounted_gateways: reporters.map(|(name, _)| name.clone()).collect(),
            has_overflow: accounts.overflowed_services.contains(&loser_id),
            quarantine_ends_at_ms: None,
        };
        if change.unaccounted_gateways.is_empty() {
            return;
        }
        if address.ip().is_unspecified() {
            let owners = iter_udp_owners(self.services.values().map(|it| &**it));
            let specific = owners.filter(|&(other_group, other, _)| {
                other_group == group && other != address && to_wildcard(other) == address
            });
            change.exempt_ips = specific.map(|(_, other, _)| other.ip()).collect();
        }
        let (flows, key) = (&mut self.cluster.flows, (group, address));
        if let Some(mut previous) = flows.accounts.changes.remove(&key) {
            if previous.service_id != loser_id {
                change.service_id = create_unused_service_id(change.version);
            }
            change.exempt_ips.retain(|ip| previous.exempt_ips.contains(ip));
            change.has_overflow |= previous.has_overflow;
            change.unaccounted_gateways.append(&mut previous.unaccounted_gateways);
            change.awaited_gateways.append(&mut previous.awaited_gateways);
        }
        flows.accounts.changes.insert(key.clone(), change);
        flows.schedule_expiry(now_ms + MIN_EXPIRY_INTERVAL_MS);
        self.publish_owner_change(&key.0, address);
    }

    /// Applies the `account` that the gateway `name` has sent with `report`.
    pub(super) fn record_account(
        &mut self,
        name: String,
        group: &str,
        report: &FlowReport,
        account: FlowAccount,
    ) {
        let gateway = self.cluster.get_gateway(&name);
        let is_current = gateway.is_ok_and(|(_, it)| it.peer.incarnation == report.incarnation);
        let (accounts, now_ms) = (&mut self.cluster.flows.accounts, self.cluster.time_ms);
        for (binding, _) in &report.flows {
            accounts.ip_reporters.entry(binding.public_address.ip()).or_default().clone_from(&name);
        }
        // It was built before the gateway knew that a restore has lost its earlier reports, or by
        // a process that has been replaced.
        let previous = accounts.reporters.get(&name);
        if account.record_epoch != accounts.record_epoch
            || !is_current
            || previous.is_some_and(|it| it.is_stopped && it.incarnation == report.incarnation)
        {
            return;
        }
        let reporter = Reporter {
            group: group.to_owned(),
            incarnation: report.incarnation,
            idle_timeout_ms: report.idle_timeout_ms.min(u32::MAX.into()),
            is_stopped: account.is_final,
            is_evacuated: account.is_evacuated,
            live_since_ms: match account.is_final {
                true => None,
                false => previous.and_then(|it| it.live_since_ms).or(Some(now_ms)),
            },
            unregistered_at_ms: None,
        };
        accounts.reporters.insert(name.clone(), reporter);
        let mut accounted = account.owner_changes;
        if account.is_final || account.is_evacuated {
            accounted = accounts.iter_changes(group).map(|(at, it)| (at, it.version)).collect();
        }
        for (address, version) in accounted {
            self.update_owner_change(group, address, |change| {
                if change.version == version {
                    change.record_account(&name);
                }
            });
        }
    }

    /// Stops waiting for the gateway `name`, which has returned to a release without accounts.
    pub(super) fn forget_reporter(&mut self, name: &str) {
        let accounts = &mut self.cluster.flows.accounts;
        let Some(Reporter { group, .. }) = accounts.reporters.remove(name) else { return };
        for address in Vec::from_iter(accounts.iter_changes(&group).map(|(address, _)| address)) {
            self.update_owner_change(&group, address, |change| change.record_account(name));
        }
    }

    /// Records which gateways cannot renew leases, and ends the quarantines that are over.
    /// Returns when it is due again.
    pub(super) fn advance_owner_changes(&mut self, silent_gateways: &[String]) -> Option<u64> {
        let roster =
            BTreeSet::from_iter(self.cluster.iter_gateways().map(|it| it.1.peer.name.clone()));
        let Cluster { flows, expired_gateways, time_ms, .. } = &mut self.cluster;
        let (accounts, now_ms) = (&mut flows.accounts, *time_ms);
        // No gateway could renew a lease while control had no quorum.
        let is_late = flows.next_expiry_at_ms.is_some_and(|it| it + RENEWAL_ALLOWANCE_MS < now_ms);
        let mut due_times_ms = Vec::new();
        accounts.reporters.retain(|name, it| {
            // A restore can change the roster without a registration.
            it.unregistered_at_ms =
                it.unregistered_at_ms.or(Some(now_ms)).filter(|_| !roster.contains(name));
            let is_live = it.unregistered_at_ms.is_none() && !silent_gateways.contains(name);
            let live_since_ms = it.live_since_ms.filter(|_| !is_late).unwrap_or(now_ms);
            it.live_since_ms = is_live.then_some(live_since_ms);
            let removed_at_ms = it.unregistered_at_ms.filter(|_| !expired_gateways.contains(name));
            let ends_at_ms = removed_at_ms.map(|at_ms| at_ms + it.idle_timeout_ms);
            due_times_ms.extend(ends_at_ms.filter(|&at_ms| at_ms > now_ms));
            ends_at_ms.is_none_or(|at_ms| at_ms > now_ms)
        });
        let has_records = flows.record_count > 0;
        accounts.ip_reporters.retain(|_, it| has_records && accounts.reporters.contains_key(it));
        accounts.overflowed_services.retain(|id| self.services.contains_key(id));
        let names = BTreeSet::from_iter(accounts.reporters.keys().cloned());
        let is_affected =
            |it: &ChangeRecord| it.is_blocking() || !it.unaccounted_gateways.is_subset(&names);
        let changes = accounts.changes.iter().filter(|(_, it)| is_affected(it));
        let changes = Vec::from_iter(changes.map(|(key, it)| (key.clone(), it.loser_id)));
        for ((group, address), loser_id) in changes {
            let is_fenced = self.services.get(&loser_id).is_none_or(|it| it.ownership.is_fenced());
            let duration_ms = QUARANTINE_DELAY.as_millis() as u64
                + self.cluster.flows.accounts.get_idle_timeout_ms(&group);
            self.update_owner_change(&group, address, |change| {
                let ends_at_ms = &mut change.quarantine_ends_at_ms;
                if is_fenced && (is_late || ends_at_ms.is_none()) {
                    *ends_at_ms = Some(now_ms + duration_ms);
                }
                if ends_at_ms.is_some_and(|at_ms| at_ms <= now_ms) {
                    (change.awaited_gateways, change.has_overflow) = (BTreeSet::new(), false);
                }
                change.unaccounted_gateways.retain(|name| names.contains(name));
                let due_at_ms = change.quarantine_ends_at_ms.unwrap_or(now_ms);
                due_times_ms.extend(change.is_blocking().then_some(due_at_ms));
            });
        }
        due_times_ms.into_iter().min()
    }

    /// Takes the records of another cluster's `backup`, which has `services`.
    pub(crate) fn restore_flows<'a>(
        &mut self,
        backup: &mut Cluster,
        services: impl Iterator<Item = &'a ServiceRecord>,
    ) {
        if !self.cluster.is_version_6() {
            return;
        }
        let (mut restored, now_ms) = (std::mem::take(&mut backup.flows), self.cluster.time_ms);
        let step_ms = now_ms.wrapping_sub(backup.time_ms).cast_signed();
        restored.visit_timers(&|at_ms| *at_ms = at_ms.saturating_add_signed(step_ms));
        let flows = &mut self.cluster.flows;
        for service in restored.services.into_values() {
            for (leases, is_former) in [(service.current, false), (service.former, true)] {
                for (record, lease) in leases {
                    flows.remove_record(&record);
                    flows.insert_record(&service.group, record, lease, is_former);
                }
            }
        }
        let (accounts, mut restored) = (&mut flows.accounts, restored.accounts);
        for (name, reporter) in restored.reporters {
            // It may have run again since the backup.
            let reporter = Reporter {
                is_stopped: false,
                is_evacuated: false,
                live_since_ms: None,
                ..reporter
            };
            accounts.reporters.insert(name, reporter);
        }
        accounts.changes.append(&mut restored.changes);
        accounts.ip_reporters.append(&mut restored.ip_reporters);
        accounts.overflowed_services.append(&mut restored.overflowed_services);
        let owners = iter_udp_owners(services).map(|(group, at, id)| (group.to_owned(), at, id));
        accounts.backup_owners = restored.backup_owners.or(Some(owners.collect()));
        flows.schedule_expiry(now_ms);
    }

    /// Makes the gateways report all flows again, and account for each address whose owner is not
    /// that of the backup. The caller invalidates all views.
    pub(crate) fn finish_flow_restore(&mut self) {
        let version = self.version();
        let Some(previous) = self.cluster.flows.accounts.backup_owners.take() else { return };
        self.cluster.flows.accounts.record_epoch = version;
        let owners = iter_udp_owners(self.services.values().map(|it| &**it));
        let current = BTreeSet::from_iter(owners.map(|(group, at, id)| (group.to_owned(), at, id)));
        for (group, address, service_id) in previous.difference(&current).cloned() {
            self.retire_flow_records(service_id, address);
            self.begin_owner_change(group, address, service_id);
        }
        // These may have had other owners since the backup.
        for (group, address, _) in current.difference(&previous).cloned() {
            self.begin_owner_change(group, address, create_unused_service_id(version));
        }
    }

    /// Publishes only what gateways act on. Each knows its own accounts.
    fn update_owner_change(
        &mut self,
        group: &str,
        address: SocketAddr,
        update: impl FnOnce(&mut ChangeRecord),
    ) {
        let (changes, key) = (&mut self.cluster.flows.accounts.changes, (group.into(), address));
        let Some(change) = changes.get_mut(&key) else { return };
        let was_blocking = change.is_blocking();
        update(change);
        if !change.is_blocking() && change.unaccounted_gateways.is_empty() {
            changes.remove(&key);
        } else if change.is_blocking() == was_blocking {
            return;
        }
        self.publish_owner_change(group, address);
    }

    fn publish_owner_change(&mut self, group: &str, address: SocketAddr) {
        self.publish_group(group);
        let entry_count = self.cluster.flows.accounts.changes.len() + self.services.len();
        self.owner_changes.record_change(group, entry_count, self.cluster.version, address);
    }
}

/// Stands for several or unknown owners. The id of a real service is 128 random bits.
fn create_unused_service_id(version: MapVersion) -> ServiceId {
    ServiceId(version.0.into())
}

/// Iterates over the group, address and owner of each UDP URL.
fn iter_udp_owners<'a>(
    services: impl Iterator<Item = &'a ServiceRecord>,
) -> impl Iterator<Item = (&'a str, SocketAddr, ServiceId)> {
    services.flat_map(|service| {
        let urls = service.get_listen_urls().iter().filter(|url| url.scheme == Scheme::Udp);
        urls.map(|url| (service.spec.group_name(), url.get_address(), service.id()))
    })
}
