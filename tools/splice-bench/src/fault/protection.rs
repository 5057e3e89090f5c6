//! Follows the replicas of a run: how long services were unprotected, and why they failed over.

use std::{
    cell::RefCell,
    collections::{HashMap, HashSet},
    time::Duration,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splice_api::{AuditEntry, ReplicaState, Service, Status, path};
use tokio::time::sleep;

use super::{FaultRecord, FaultRunner};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Limits the load that listing every service puts on control.
const POLL_INTERVAL_PER_SERVICE: Duration = Duration::from_micros(250);
/// Covers the difference between the clocks of the driver and the leader.
const MAX_CLOCK_ERROR_S: f64 = 1.0;
/// A failover that an instance requested during a fault may commit this long after its end.
const MAX_FAILOVER_DELAY_S: f64 = 3.0;

/// What the replicas of one run did.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub struct ProtectionReport {
    pub failover_count: u64,
    /// Those whose holder no fault had hit.
    pub needless_failover_count: u64,
    /// The longest time in which one service had no replica in sync, or a fault had hit a copy. It
    /// is too long by up to two polls.
    pub unprotected_max_s: f64,
}

#[derive(Default)]
pub(super) struct ProtectionMonitor {
    /// By the index of each replicated service.
    services: RefCell<HashMap<usize, Observation>>,
}

struct Observation {
    state: Service,
    is_protected: bool,
    /// The start of the last poll that found it protected.
    protected_at_s: f64,
    max_unprotected_s: f64,
}

impl ProtectionMonitor {
    /// Returns whether faults have hit both copies of `service`, if it now loses `hosts`. A replica
    /// that is missing for another reason does not count.
    pub fn has_lost_both_copies(
        &self,
        service: usize,
        hosts: &[String],
        records: &[FaultRecord],
    ) -> bool {
        let services = self.services.borrow();
        let Some(Observation { state, protected_at_s, .. }) = services.get(&service) else {
            return false;
        };
        let unrepaired_records = records.iter().filter(|record| {
            record.targets.services.contains(&service)
                && record.end_s.is_none_or(|it| it >= *protected_at_s)
        });
        let earlier_hosts: Vec<_> = (unrepaired_records
            .flat_map(|record| &record.targets.instances))
        .map(|(host, _)| host)
        .filter(|host| !hosts.contains(host))
        .collect();
        let is_hit = |host: &String| hosts.contains(host) || earlier_hosts.contains(&host);
        let replica = state.replicas.iter().find(|replica| replica.state == ReplicaState::InSync);
        state.holder.as_ref().is_some_and(|holder| is_hit(&holder.host))
            && replica.map_or(!earlier_hosts.is_empty(), |replica| is_hit(&replica.host))
    }
}

impl FaultRunner<'_> {
    /// Polls the replicated services until the future is dropped.
    pub async fn follow_replicas(&self) -> Result<()> {
        let scenario = self.scenario;
        let indexes_by_name: HashMap<_, _> = (scenario.plan.services.iter().enumerate())
            .filter(|&(index, _)| scenario.get_group(index).replicas > 0)
            .map(|(index, service)| (&service.name, index))
            .collect();
        let service_count = scenario.plan.services.len() as u32;
        while !indexes_by_name.is_empty() {
            let start_s = self.clock.read_seconds();
            let states: Vec<Service> =
                scenario.client.get(path::SERVICES).send_until_served().await?;
            let states = states.into_iter();
            self.record_states(
                states.filter_map(|it| Some((*indexes_by_name.get(&it.name)?, it))),
                start_s,
            );
            sleep(MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_SERVICE * service_count)).await;
        }
        Ok(())
    }

    /// Call it at the end of the run.
    pub async fn build_protection_report(&self) -> Result<ProtectionReport> {
        let observations = self.protection.services.take();
        if observations.is_empty() {
            return Ok(ProtectionReport::default());
        }
        // The faults may have left no quorum, so these reads have a timeout.
        let client = &self.scenario.client;
        let status: Option<Status> = client.get(path::STATUS).send().await.ok();
        let entries: Vec<AuditEntry> = client.get(path::AUDIT).send().await.unwrap_or_default();
        let seen_count = observations.values().map(|it| u64::from(it.state.failover_count)).sum();
        let failover_count = status.map_or(seen_count, |status| status.failover_count);
        let ramp_end_s = std::time::UNIX_EPOCH.elapsed()?.as_secs_f64() - self.clock.read_seconds();
        let records = self.list_records();
        let is_explained = |entry: &&AuditEntry| {
            let time_s = entry.committed_at_ms as f64 / 1e3 - ramp_end_s;
            let get_name = |&service: &usize| &*self.scenario.plan.services[service].name;
            parse_failover(&entry.action).is_some_and(|(name, source_host)| {
                records.iter().any(|record| {
                    record.targets.services.iter().any(|service| get_name(service) == name)
                        && explains_failover(record, source_host, time_s)
                })
            })
        };
        let explained_count = entries.iter().filter(is_explained).count() as u64;
        Ok(ProtectionReport {
            failover_count,
            needless_failover_count: failover_count.saturating_sub(explained_count),
            unprotected_max_s: observations
                .values()
                .map(|it| it.max_unprotected_s)
                .fold(0.0, f64::max),
        })
    }

    fn record_states(&self, states: impl Iterator<Item = (usize, Service)>, start_s: f64) {
        let (records, end_s) = (self.records.borrow(), self.clock.read_seconds());
        let active_records = records.iter().filter(|(record, _)| record.end_s.is_none());
        let lost_instances: HashSet<_> = active_records
            .flat_map(|(record, _)| &record.targets.instances)
            .map(|(host, pid)| (host.as_str(), Some(*pid)))
            .collect();
        let mut services = self.protection.services.borrow_mut();
        for (index, state) in states {
            let is_protected =
                is_protected(&state, |host, pid| lost_instances.contains(&(host, pid)));
            let previous = services.remove(&index);
            let (mut protected_at_s, mut max_unprotected_s) = previous
                .as_ref()
                .map_or((start_s, 0.0), |it| (it.protected_at_s, it.max_unprotected_s));
            let was_protected = previous.is_none_or(|it| it.is_protected);
            if !is_protected || !was_protected {
                max_unprotected_s = max_unprotected_s.max(end_s - protected_at_s);
            }
            if is_protected {
                protected_at_s = start_s;
            }
            services.insert(
                index,
                Observation { state, is_protected, protected_at_s, max_unprotected_s },
            );
        }
    }
}

/// Returns whether `service` has a holder and a replica in sync, and neither `is_lost`.
fn is_protected(service: &Service, is_lost: impl Fn(&str, Option<u32>) -> bool) -> bool {
    service.holder.as_ref().is_some_and(|holder| !is_lost(&holder.host, holder.pid))
        && (service.replicas.iter())
            .any(|it| it.state == ReplicaState::InSync && !is_lost(&it.host, it.pid))
}

/// Returns the service and the source's host, if the audit entry `action` describes a failover.
fn parse_failover(action: &str) -> Option<(&str, &str)> {
    let (service, rest) = action.strip_prefix("fail service ")?.split_once(" over from ")?;
    Some((service, rest.split_once(" to ")?.0))
}

fn explains_failover(record: &FaultRecord, source_host: &str, time_s: f64) -> bool {
    record.targets.instances.iter().any(|(host, _)| host == source_host)
        && record.start_s - MAX_CLOCK_ERROR_S <= time_s
        && record.end_s.is_none_or(|end_s| time_s <= end_s + MAX_FAILOVER_DELAY_S)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::{fault::Targets, workload::FaultKind};

    fn build_record(host: &str, start_s: f64, end_s: f64) -> FaultRecord {
        let instances = vec![(host.to_owned(), 1)];
        let targets = Targets { services: vec![0], instances, ..Targets::default() };
        FaultRecord {
            fault_index: None,
            kind: FaultKind::HostCrash,
            targets,
            start_s,
            end_s: Some(end_s),
        }
    }

    /// The holder is on host `a`, and the service was last protected at 10 s.
    fn create_monitor(replica_host: Option<&str>) -> ProtectionMonitor {
        let id = "1".repeat(32);
        let replica =
            replica_host.map(|host| json!({"instance_id": id, "host": host, "state": "in_sync"}));
        let state = json!({
            "name": "s", "service_id": id, "version": 1, "generation": 1, "epoch": 1,
            "failure_count": 0, "listen": [], "command": [], "labels": {}, "group": "default",
            "holder": {"instance_id": id, "host": "a", "private_address": "127.0.0.1:1"},
            "replicas": Vec::from_iter(replica),
        });
        let state = serde_json::from_value(state).unwrap();
        let observation =
            Observation { state, is_protected: true, protected_at_s: 10.0, max_unprotected_s: 0.0 };
        ProtectionMonitor { services: RefCell::new([(0, observation)].into()) }
    }

    #[test]
    fn only_faults_on_both_copies_excuse_a_replicated_service() {
        for (replica_host, hosts, earlier_end_s, expected) in [
            (Some("b"), &["a"][..], None, false),
            (Some("b"), &["a", "b"], None, true),
            (Some("b"), &["a"], Some(12.0), true),
            (None, &["a"], Some(12.0), true),
            // The product has dropped the replica, after it had repaired the earlier fault or without one.
            (None, &["a"], Some(8.0), false),
            (None, &["a"], None, false),
        ] {
            let hosts: Vec<_> = hosts.iter().map(|&host| host.to_owned()).collect();
            let records = Vec::from_iter(earlier_end_s.map(|end_s| build_record("b", 5.0, end_s)));
            let result = create_monitor(replica_host).has_lost_both_copies(0, &hosts, &records);
            assert_eq!(result, expected, "{replica_host:?}, {hosts:?}, {earlier_end_s:?}");
        }
    }

    #[test]
    fn failover_is_explained_only_by_a_current_fault_on_its_source() {
        let (service, host) = parse_failover("fail service s over from a to b: silence").unwrap();
        assert_eq!((service, host), ("s", "a"));
        let record = build_record("a", 5.0, 7.0);
        for (host, time_s, expected) in
            [("a", 6.0, true), ("b", 6.0, false), ("a", 3.0, false), ("a", 11.0, false)]
        {
            assert_eq!(explains_failover(&record, host, time_s), expected, "{host} at {time_s} s");
        }
    }
}
