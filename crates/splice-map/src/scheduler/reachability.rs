//! Holders that run, but that gateways cannot reach. They are reported and moved, never fenced.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;
use splice_proto::id::{Epoch, ServiceId};

use super::{Observation, loss::set_fault, status::describe_gateways};
use crate::{
    Decision, RecoveryStep,
    service::{HolderFault, InstanceRecord, ServiceRecord},
    state::GatewayRecord,
};

#[derive(Default)]
pub(super) struct ReachabilityMonitor {
    /// For each holder that some gateway does not hear, the time since when.
    reported_since_ms: BTreeMap<(ServiceId, Epoch), u64>,
}

/// What the live gateways report about one holder.
struct Report<'a> {
    holder: &'a InstanceRecord,
    gateways: Vec<&'a GatewayRecord>,
    /// One of `gateways` reaches most hosts, so the fault is probably not its own.
    is_host_fault: bool,
}

impl ReachabilityMonitor {
    pub fn check_holders(&mut self, observation: Observation, decisions: &mut Vec<Decision>) {
        let Observation { map, config, now_ms, .. } = observation;
        let reports = collect_reports(observation);
        for service in map.iter_in_transition() {
            if let Some(HolderFault::Unreachable { .. }) = service.recovery.holder_fault
                && !reports.contains_key(&service.id())
                && observation.is_heard_by_gateway(service)
            {
                decisions.extend(set_fault(service, None));
            }
        }
        let previous = std::mem::take(&mut self.reported_since_ms);
        for (service_id, Report { holder, gateways, is_host_fault }) in reports {
            let service = &map.services[&service_id];
            let epoch = service.holder_epoch;
            let mut since_ms = previous.get(&(service_id, epoch)).copied().unwrap_or(now_ms);
            match service.recovery.holder_fault {
                None if observation.has_elapsed(since_ms, config.holder_timeout_ms) => {
                    let gateways = describe_gateways(gateways).unwrap_or_default();
                    let waiting_for = format!(
                        "the unreachable holder on host {} to answer {gateways}",
                        holder.host
                    );
                    decisions
                        .extend(set_fault(service, Some(HolderFault::Unreachable { waiting_for })));
                }
                Some(HolderFault::Unreachable { .. })
                    if observation.has_elapsed(since_ms, config.unreachable_timeout_ms)
                        && is_host_fault
                        && can_move(observation, service, holder) =>
                {
                    since_ms = now_ms;
                    decisions
                        .push(RecoveryStep::MoveUnreachableHolder { service_id, epoch }.into());
                }
                _ => {}
            }
            self.reported_since_ms.insert((service_id, epoch), since_ms);
        }
    }
}

fn collect_reports(observation: Observation) -> BTreeMap<ServiceId, Report> {
    let map = observation.map;
    let (mut reports, mut host_counts) = (BTreeMap::new(), BTreeMap::new());
    for (group, gateway) in map.cluster.iter_gateways() {
        let load = observation.get_gateway_load(gateway);
        let Some(load) = load.filter(|_| observation.is_gateway_live(gateway)) else { continue };
        let holders: Vec<_> = (load.silent_services.iter())
            .filter_map(|id| map.services.get(id))
            .filter_map(|service| Some((service, service.get_holder()?)))
            .collect();
        let mut is_minority = |has_agent| {
            let holders = holders.iter().filter(|(service, _)| service.has_agent() == has_agent);
            let mut is_within_limit = |count: usize| {
                let entry = host_counts.entry((group, has_agent));
                count <= 1
                    || count
                        <= *entry.or_insert_with(|| count_hosts(observation, group, has_agent)) / 2
            };
            is_within_limit(holders.clone().count())
                || is_within_limit(holders.map(|(_, it)| &it.host).collect::<FxHashSet<_>>().len())
        };
        let is_host_fault = is_minority(true) && is_minority(false);
        for (service, holder) in holders {
            let report = Report { holder, gateways: Vec::new(), is_host_fault };
            let report = reports.entry(service.id()).or_insert(report);
            report.gateways.push(gateway);
            report.is_host_fault |= is_host_fault;
        }
    }
    reports
}

/// Counts the agents or, without `has_agent`, also the host labels of the holders that joined `group`.
fn count_hosts(Observation { map, .. }: Observation, group: &str, has_agent: bool) -> usize {
    let services = map.index.unsupervised.iter().map(|id| &map.services[id]);
    let labels: BTreeSet<_> = services
        .filter(|service| !has_agent && !service.has_agent() && service.spec.group_name() == group)
        .filter_map(|service| Some(&service.get_holder()?.host))
        .collect();
    map.cluster.hosts.len() + labels.len()
}

/// The move of a hung holder would occupy budgets and never finish. Only a running event loop
/// acknowledges the roster that the holder got when it became unreachable.
fn can_move(observation: Observation, service: &ServiceRecord, holder: &InstanceRecord) -> bool {
    let has_target = || match service.has_agent() {
        true => observation.iter_healthy_hosts().any(|(name, _)| *name != holder.host),
        false => observation.has_standby(service),
    };
    holder.roster_version >= service.recovery.fault_version
        && holder.move_refusal.is_none()
        && service.is_idle()
        && has_target()
}
