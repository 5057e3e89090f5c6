//! The measured load of each service. Only the losses of gateways are also in the map.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use splice_api::{AgentLoadReport, GatewayLoadReport, ServiceLoad};
use splice_proto::id::{Incarnation, ServiceId};

use super::{Scheduler, weights::WeightCache};
use crate::{Decision, GatewayLoss, Measurement, RouteMap};

/// The time constant of the moving averages of messages and packets.
const TRAFFIC_SMOOTHING_S: f64 = 3.0;
/// CPU time is counted in ticks of 10 ms, so it needs a longer average.
const CPU_SMOOTHING_S: f64 = 6.0;
/// A connection's weight in `Traffic::recent_arrival_count` decays with this time constant.
pub(super) const ARRIVAL_DECAY_S: f64 = 60.0;
/// A gateway's report is discarded once the next one is this late.
const REPORT_TIMEOUT_MS: u64 = 5_000;
const MAX_GATEWAY_LOSSES: usize = 256;

/// The traffic of a service on one gateway, or on all.
#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Traffic {
    pub gateway_count: u32,
    pub connection_count: f64,
    pub recent_arrival_count: f64,
    /// Recent arrivals less recent departures.
    pub recent_growth: f64,
    pub messages_per_s: f64,
    pub packets_per_s: f64,
}

#[derive(Default)]
struct GatewayTraffic {
    incarnation: Option<Incarnation>,
    expires_at_ms: u64,
    services: FxHashMap<ServiceId, Traffic>,
}

struct TrackedLoss {
    loss: GatewayLoss,
    /// The map has had this value of `loss`.
    is_stored: bool,
}

/// The connections that one gateway had when it fell silent or restarted.
pub struct LostConnections {
    pub at_ms: u64,
    pub count: u64,
    /// The gateway is still silent, and may only be paused or cut off.
    pub is_presumed: bool,
}

#[derive(Default)]
struct CpuUsage {
    cores: Option<f64>,
    measured_ms: u64,
}

#[derive(Default)]
pub(super) struct LoadTable {
    gateways: FxHashMap<String, GatewayTraffic>,
    /// The sums over `gateways` at the last [`Self::update_totals`].
    totals: FxHashMap<ServiceId, Traffic>,
    /// The gateways that `totals` includes.
    reporting_gateways: BTreeSet<String>,
    cpu_usages: FxHashMap<ServiceId, CpuUsage>,
    /// Oldest first.
    losses: VecDeque<TrackedLoss>,
    /// The gateways that ran at this leader's first plan, and have not reported to it since.
    unreported_gateways: Option<BTreeMap<String, Incarnation>>,
    pub weights: WeightCache,
}

impl LoadTable {
    /// Discards what is out of date, and sums each service's traffic over the gateways.
    pub fn update_totals(&mut self, map: &RouteMap, now_ms: u64) {
        let has_stopped =
            |name: &str| map.cluster.get_gateway(name).is_ok_and(|it| it.1.is_stopped);
        let expired =
            self.gateways.extract_if(|name, it| now_ms >= it.expires_at_ms || has_stopped(name));
        for (name, mut traffic) in expired.collect::<Vec<_>>() {
            // A gateway that stops reports its own resets. The empty loss marks the end of its events.
            traffic.services.retain(|_, _| !has_stopped(&name));
            self.record_loss(name, &traffic, now_ms);
        }
        self.cpu_usages
            .retain(|id, _| map.services.get(id).is_some_and(|it| it.route.holder.is_some()));
        self.reporting_gateways = self.gateways.keys().cloned().collect();
        self.totals.clear();
        for (&service_id, traffic) in self.gateways.values().flat_map(|it| &it.services) {
            let total = self.totals.entry(service_id).or_default();
            total.gateway_count += traffic.gateway_count;
            total.connection_count += traffic.connection_count;
            total.recent_arrival_count += traffic.recent_arrival_count;
            total.recent_growth += traffic.recent_growth;
            total.messages_per_s += traffic.messages_per_s;
            total.packets_per_s += traffic.packets_per_s;
        }
        self.weights = WeightCache::new(map, self);
    }

    /// Notes the running gateways at its first call.
    pub fn expect_gateway_reports(&mut self, map: &RouteMap) {
        self.unreported_gateways.get_or_insert_with(|| {
            iter_running_gateways(map)
                .filter(|it| !self.gateways.contains_key(&it.peer.name))
                .map(|it| (it.peer.name.clone(), it.peer.incarnation))
                .collect()
        });
    }

    /// Takes over the losses that earlier leaders have stored, and notes which of its own are stored.
    fn synchronize_losses(&mut self, map: &RouteMap, now_ms: u64) {
        for stored in map.cluster.losses.gateways.iter().rev().take(MAX_GATEWAY_LOSSES) {
            match self.losses.iter_mut().find(|it| it.loss.is_same_event(stored)) {
                Some(own) => {
                    own.is_stored = own.is_stored || stored.is_settled || own.loss == *stored
                }
                None if stored.is_expired(now_ms) => {}
                None => {
                    self.losses.push_front(TrackedLoss { loss: stored.clone(), is_stored: true })
                }
            }
        }
        self.losses.retain(|it| !it.loss.is_expired(now_ms));
    }

    pub fn iter_unstored_losses(&self) -> impl Iterator<Item = Decision> {
        let losses = self.losses.iter().filter(|it| !it.is_stored);
        losses.map(|it| Decision::Record(Measurement::GatewayLoss(it.loss.clone())))
    }

    /// Returns `None` if `gateway` has sent no recent report.
    pub fn get_gateway_traffic(&self, gateway: &str) -> Option<&FxHashMap<ServiceId, Traffic>> {
        self.gateways.get(gateway).map(|gateway| &gateway.services)
    }

    pub fn get_traffic(&self, service_id: ServiceId) -> Traffic {
        self.totals.get(&service_id).copied().unwrap_or_default()
    }

    pub fn get_cpu_cores(&self, service_id: ServiceId) -> f64 {
        self.cpu_usages.get(&service_id).and_then(|usage| usage.cores).unwrap_or_default()
    }

    /// Returns for how long agents have reported the service's holders to this leader.
    pub fn get_measured_ms(&self, service_id: ServiceId) -> u64 {
        self.cpu_usages.get(&service_id).map_or(0, |usage| usage.measured_ms)
    }

    fn record_loss(&mut self, gateway: String, traffic: &GatewayTraffic, at_ms: u64) {
        let counts = traffic.services.iter().map(|(&id, it)| (id, it.connection_count as u64));
        let loss = GatewayLoss {
            gateway,
            incarnation: traffic.incarnation,
            at_ms,
            connection_counts: counts.filter(|&(_, count)| count > 0).collect(),
            is_settled: false,
            is_count_unknown: false,
        };
        self.push_loss(loss);
    }

    /// Records the loss of `gateway`, if it has never reported to this leader.
    fn record_unreported_loss(&mut self, gateway: &str, at_ms: u64) {
        let incarnation = self.unreported_gateways.as_mut().and_then(|it| it.remove(gateway));
        let is_open = |it: &TrackedLoss| it.loss.gateway == gateway && !it.loss.is_settled;
        if incarnation.is_some() && !self.losses.iter().any(is_open) {
            self.push_loss(GatewayLoss {
                gateway: gateway.to_owned(),
                incarnation,
                at_ms,
                connection_counts: BTreeMap::new(),
                is_settled: false,
                is_count_unknown: true,
            });
        }
    }

    fn push_loss(&mut self, loss: GatewayLoss) {
        self.losses.push_back(TrackedLoss { loss, is_stored: false });
        self.losses.drain(..self.losses.len().saturating_sub(MAX_GATEWAY_LOSSES));
    }

    /// Takes the first `report` of the gateway `name` after its silence or restart.
    fn settle_loss(
        &mut self,
        name: &str,
        report: &GatewayLoadReport,
        incarnation: Option<Incarnation>,
    ) {
        let is_open = |it: &&mut TrackedLoss| it.loss.gateway == name && !it.loss.is_settled;
        for TrackedLoss { loss, is_stored } in self.losses.iter_mut().filter(is_open) {
            (loss.is_settled, *is_stored) = (true, false);
            // A process that has kept running reports the ends of its connections itself.
            loss.connection_counts.retain(|_, _| loss.incarnation != incarnation);
            loss.is_count_unknown &= loss.incarnation != incarnation;
            for sample in &report.services {
                let kept_count = sample.connection_count.saturating_sub(sample.arrival_count);
                // Only an upgrade in place passes connections to the next process.
                loss.is_count_unknown &= kept_count == 0;
                (loss.connection_counts.entry(sample.service_id))
                    .and_modify(|count| *count = count.saturating_sub(kept_count));
            }
            loss.connection_counts.retain(|_, count| *count > 0);
        }
    }
}

fn iter_running_gateways(map: &RouteMap) -> impl Iterator<Item = &crate::state::GatewayRecord> {
    map.cluster.iter_gateways().map(|(_, gateway)| gateway).filter(|gateway| !gateway.is_stopped)
}

impl Scheduler {
    /// Notes the gateways of `map` before the first plan, which a restarted one may overtake.
    pub fn expect_gateway_reports(&mut self, map: &RouteMap) {
        self.loads.expect_gateway_reports(map);
    }

    /// Takes over the stored losses, and adds those of gateways that failed with the last leader.
    pub(super) fn update_gateway_losses(&mut self, map: &RouteMap, now_ms: u64) {
        self.loads.synchronize_losses(map, now_ms);
        let Some(unreported) = &mut self.loads.unreported_gateways else { return };
        unreported.retain(|name, _| map.cluster.get_gateway(name).is_ok_and(|it| !it.1.is_stopped));
        if unreported.is_empty() || now_ms < self.started_at_ms + REPORT_TIMEOUT_MS {
            return;
        }
        let observation = self.observe(map, now_ms);
        let silent: Vec<_> =
            iter_running_gateways(map).filter(|it| !observation.is_gateway_live(it)).collect();
        for gateway in silent {
            self.loads.record_unreported_loss(&gateway.peer.name, now_ms);
        }
    }

    /// Returns the measured load of every service, ordered by name.
    pub fn list_service_loads(&self, map: &RouteMap, now_ms: u64) -> Vec<ServiceLoad> {
        self.collect_loads(map, now_ms, map.index.names.iter())
    }

    /// Returns the load of each of `names` that is a service.
    pub fn describe_service_loads(
        &self,
        map: &RouteMap,
        now_ms: u64,
        names: &[String],
    ) -> Vec<ServiceLoad> {
        let services = names.iter().filter_map(|name| map.index.names.get_key_value(name));
        self.collect_loads(map, now_ms, services)
    }

    fn collect_loads<'a>(
        &self,
        map: &RouteMap,
        now_ms: u64,
        services: impl Iterator<Item = (&'a String, &'a ServiceId)>,
    ) -> Vec<ServiceLoad> {
        let observation = self.observe(map, now_ms);
        let partial_groups: BTreeSet<_> = (map.cluster.iter_gateways())
            .filter(|(_, it)| !it.is_stopped)
            .filter(|(_, it)| {
                !observation.is_gateway_live(it)
                    || !self.loads.reporting_gateways.contains(&it.peer.name)
            })
            .map(|(group, _)| group)
            .collect();
        let describe_load = |(name, &service_id): (&String, &ServiceId)| {
            let traffic = self.loads.get_traffic(service_id);
            let service = &map.services[&service_id];
            let is_cpu_measured = self.loads.get_measured_ms(service_id) > 0
                && service
                    .get_holder()
                    .is_some_and(|it| !service.is_unsupervised(it, &map.cluster));
            ServiceLoad {
                service: name.clone(),
                host: service.get_holder().map(|holder| holder.host.clone()),
                is_traffic_partial: partial_groups.contains(service.spec.group_name()),
                is_cpu_unknown: !is_cpu_measured,
                gateway_count: traffic.gateway_count,
                connection_count: traffic.connection_count as u64,
                messages_per_s: traffic.messages_per_s,
                packets_per_s: traffic.packets_per_s,
                cpu_cores: self.loads.get_cpu_cores(service_id),
            }
        };
        services.map(describe_load).collect()
    }

    /// Returns the number of the service's connections on each gateway that has any.
    pub fn count_connections(&self, service_id: ServiceId) -> BTreeMap<String, u64> {
        let counts = self.loads.gateways.iter().filter_map(|(name, gateway)| {
            Some((name.clone(), gateway.services.get(&service_id)?.connection_count as u64))
        });
        counts.filter(|(_, count)| *count > 0).collect()
    }

    /// Returns the connections of `service`, or of all services, that each crashed or silent gateway
    /// has taken with it in the last hour.
    pub fn list_lost_connections(&self, service: Option<ServiceId>) -> Vec<LostConnections> {
        let count_connections = |loss: &GatewayLoss| {
            let counts = loss.connection_counts.iter();
            counts
                .filter(|(id, _)| service.is_none_or(|it| it == **id))
                .map(|(_, count)| count)
                .sum()
        };
        let losses = self.loads.losses.iter().map(|TrackedLoss { loss, .. }| LostConnections {
            at_ms: loss.at_ms,
            count: count_connections(loss),
            is_presumed: !loss.is_settled,
        });
        losses.filter(|it| it.count > 0).collect()
    }

    /// Returns when this leader began to observe the nodes, if a gateway's process ended before it
    /// could report its events to this leader, or its report may still arrive.
    pub fn find_event_gap_ms(&self, map: &RouteMap, now_ms: u64) -> Option<u64> {
        let observation = self.observe(map, now_ms);
        let is_unheard = |(_, gateway): (&str, &crate::state::GatewayRecord)| {
            observation.get_gateway_load(gateway).is_none() && !observation.is_gateway_live(gateway)
        };
        (now_ms < self.started_at_ms + REPORT_TIMEOUT_MS
            || self.loads.losses.iter().any(|it| it.loss.at_ms < self.started_at_ms)
            || map.cluster.iter_gateways().any(is_unheard))
        .then_some(self.started_at_ms)
    }

    /// Records a report from the gateway `name`.
    pub fn record_gateway_load(&mut self, name: &str, report: &GatewayLoadReport, now_ms: u64) {
        let incarnation =
            self.heartbeats.gateways.get(name).and_then(|it| it.keys().max().copied());
        let is_replaced =
            |it: &GatewayTraffic| it.incarnation.is_some_and(|old| Some(old) < incarnation);
        if self.loads.gateways.get(name).is_some_and(is_replaced)
            && let Some(traffic) = self.loads.gateways.remove(name)
        {
            self.loads.record_loss(name.to_owned(), &traffic, now_ms);
        }
        if let Some(unreported) = &mut self.loads.unreported_gateways
            && incarnation.is_some()
        {
            match unreported.get(name).is_some_and(|&old| Some(old) < incarnation) {
                true => self.loads.record_unreported_loss(name, now_ms),
                false => _ = unreported.remove(name),
            }
        }
        self.loads.settle_loss(name, report, incarnation);
        let gateway = self.loads.gateways.entry(name.to_owned()).or_default();
        gateway.incarnation = incarnation;
        let interval_s = report.interval_ms.max(1) as f64 / 1_000.0;
        let [decay, arrival_decay] =
            [TRAFFIC_SMOOTHING_S, ARRIVAL_DECAY_S].map(|time_s| (-interval_s / time_s).exp());
        let services = report.services.iter().map(|sample| {
            let previous = gateway.services.get(&sample.service_id);
            let smooth_rate = |count: u64, get_rate: fn(&Traffic) -> f64| {
                update_average(previous.map(get_rate), count as f64 / interval_s, decay)
            };
            let traffic = Traffic {
                gateway_count: (sample.connection_count > 0).into(),
                connection_count: sample.connection_count as f64,
                recent_arrival_count: sample.arrival_count as f64
                    + previous.map_or(0.0, |it| it.recent_arrival_count * arrival_decay),
                recent_growth: sample.connection_count as f64
                    + previous
                        .map_or(0.0, |it| it.recent_growth * arrival_decay - it.connection_count),
                messages_per_s: smooth_rate(sample.message_count, |it| it.messages_per_s),
                packets_per_s: smooth_rate(sample.packet_count, |it| it.packets_per_s),
            };
            (sample.service_id, traffic)
        });
        gateway.services = services.collect();
        gateway.expires_at_ms = (now_ms + REPORT_TIMEOUT_MS).saturating_add(report.interval_ms);
    }

    /// Records a report from the agent of `host`. Only the holders on that host count.
    pub fn record_agent_load(&mut self, map: &RouteMap, host: &str, report: &AgentLoadReport) {
        let interval_ms = report.interval_ms.max(1) as f64;
        let decay = (-interval_ms / 1_000.0 / CPU_SMOOTHING_S).exp();
        for usage in &report.instances {
            // The work of a move is not part of a service's load.
            if let Some((service, instance)) = map.find_instance(usage.instance_id)
                && instance.host == host
                && service.route.holder.is_some_and(|it| it.instance_id == usage.instance_id)
                && service.get_active_move().is_none()
            {
                let average = self.loads.cpu_usages.entry(service.id()).or_default();
                let cores = usage.cpu_ms as f64 / interval_ms;
                average.cores = Some(update_average(average.cores, cores, decay));
                average.measured_ms = average.measured_ms.saturating_add(report.interval_ms);
            }
        }
    }
}

fn update_average(previous: Option<f64>, sample: f64, decay: f64) -> f64 {
    previous.map_or(sample, |previous| sample + (previous - sample) * decay)
}
