//! Announces which services the loss of some hosts affects, and for how long.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use splice_api::Service;
use tokio::time::{Instant, interval, sleep, timeout_at};

use super::{FaultRunner, Targets};
use crate::{
    coordinator::InstanceProcess,
    workload::{FaultKind, ServiceRuntime},
};

/// Shorter than a move, so that a target is seen before it can become the holder and be lost.
const INSTANCE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const SERVICE_POLL_INTERVAL: Duration = Duration::from_millis(200);
const READ_TIMEOUT: Duration = Duration::from_millis(400);

/// Hosts under one crash or pause of hosts or a zone.
pub(super) struct HostLoss<'a> {
    runner: &'a FaultRunner<'a>,
    fault_index: Option<usize>,
    kind: FaultKind,
    hosts: &'a [String],
    /// The host and process id of each instance that has been announced.
    known_instances: HashSet<(String, u32)>,
}

pub(super) struct Announcement {
    service: usize,
    /// Its instances on the lost hosts.
    pids: Vec<u32>,
    record_index: usize,
}

impl<'a> HostLoss<'a> {
    pub fn new(
        runner: &'a FaultRunner<'a>,
        fault_index: Option<usize>,
        kind: FaultKind,
        hosts: &'a [String],
    ) -> Self {
        Self { runner, fault_index, kind, hosts, known_instances: HashSet::new() }
    }

    /// Announces each service that has gained an instance on the hosts since the last call.
    pub async fn announce_services(&mut self) -> Vec<Announcement> {
        let mut services = BTreeMap::<_, Vec<_>>::new();
        let mut instances = self.runner.coordinator.list_instances_on(self.hosts);
        instances.extend(self.list_forwarded_instances().await);
        for instance in instances {
            if self.known_instances.insert((instance.host.clone(), instance.pid)) {
                services.entry(instance.service).or_default().push((instance.host, instance.pid));
            }
        }
        let records = if services.is_empty() { Vec::new() } else { self.runner.list_records() };
        let announce = |(service, instances): (usize, Vec<(String, u32)>)| {
            let is_excused = self.runner.is_loss_excused(service, self.hosts, &records);
            let kind = select_kind(self.kind, is_excused);
            let pids = instances.iter().map(|(_, pid)| *pid).collect();
            let targets = Targets { services: vec![service], instances, ..Targets::default() };
            let record_index = self.runner.begin_record(self.fault_index, kind, &targets);
            Announcement { service, pids, record_index }
        };
        services.into_iter().map(announce).collect()
    }

    /// A plain server knows neither its host nor its sidecar, so this asks control.
    async fn list_forwarded_instances(&self) -> Vec<InstanceProcess> {
        let scenario = self.runner.scenario;
        let list_instances = async |service| {
            let request = scenario.client.get(scenario.get_service_path(service));
            let state: Option<Service> = request.timeout(READ_TIMEOUT).send().await.ok();
            (state.into_iter().flat_map(|state| state.holder.into_iter().chain(state.target)))
                .filter(|instance| self.hosts.contains(&instance.host))
                .filter_map(move |it| {
                    Some(InstanceProcess { service, pid: it.pid?, host: it.host })
                })
        };
        let services = (0..scenario.plan.services.len()).filter(|&service| {
            !self.hosts.is_empty() && scenario.get_group(service).runtime == ServiceRuntime::Forward
        });
        join_all(services.map(list_instances)).await.into_iter().flatten().collect()
    }

    /// Announces further services until `end`. Ends each service's record once it has left the
    /// hosts or has only new instances there, and at `record_end` at the latest.
    pub async fn follow_services(
        mut self,
        mut announcements: Vec<Announcement>,
        end: Instant,
        record_end: Instant,
    ) {
        let (runner, hosts) = (self.runner, self.hosts);
        let follow_service = async |Announcement { service, pids, record_index }| {
            let wait_for_recovery = async {
                loop {
                    sleep(SERVICE_POLL_INTERVAL).await;
                    let Ok(state) = runner.scenario.read_service(service).await else { continue };
                    let is_lost = |host: &String, pid: Option<u32>| {
                        hosts.contains(host)
                            && (Instant::now() < end || pid.is_some_and(|it| pids.contains(&it)))
                    };
                    if has_recovered(&state, is_lost) {
                        // The new holder learns of its role after control does.
                        return sleep(SERVICE_POLL_INTERVAL).await;
                    }
                }
            };
            _ = timeout_at(record_end, wait_for_recovery).await;
            runner.end_record(record_index);
        };
        let (mut followers, mut ticks) =
            (FuturesUnordered::new(), interval(INSTANCE_POLL_INTERVAL));
        loop {
            followers.extend(announcements.drain(..).map(&follow_service));
            tokio::select! {
                Some(()) = followers.next() => {}
                _ = ticks.tick(), if !hosts.is_empty() && Instant::now() < end => {
                    announcements = self.announce_services().await;
                }
                else => return,
            }
        }
    }
}

/// Returns the kind under which a crash or pause of an instance is announced: that of a source if it
/// `is_excused` to reset the service's clients, and otherwise that of a host.
pub(super) fn select_kind(kind: FaultKind, is_excused: bool) -> FaultKind {
    use FaultKind::*;
    match (matches!(kind, HostPause | ZonePause | SourcePause), is_excused) {
        (true, true) => SourcePause,
        (true, false) => HostPause,
        (false, true) => SourceCrash,
        (false, false) => HostCrash,
    }
}

/// Returns whether `service` has a holder, and no instance whose host and process id `is_lost`.
fn has_recovered(service: &Service, is_lost: impl Fn(&String, Option<u32>) -> bool) -> bool {
    let mut instances = service.holder.iter().chain(&service.target);
    service.holder.is_some()
        && !instances.any(|it| is_lost(&it.host, it.pid))
        && !service.replicas.iter().any(|it| is_lost(&it.host, it.pid))
}
