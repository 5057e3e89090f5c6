//! The measured load of each service. It lives only in the leader's memory.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use splice_api::{AgentLoadReport, GatewayLoadReport, ServiceLoad};
use splice_proto::id::ServiceId;

use super::{Scheduler, weights::WeightCache};
use crate::RouteMap;

/// The time constant of the moving averages of messages and packets.
const TRAFFIC_SMOOTHING_S: f64 = 3.0;
/// CPU time is counted in ticks of 10 ms, so it needs a longer average.
const CPU_SMOOTHING_S: f64 = 6.0;
/// A connection's weight in `Traffic::recent_arrival_count` decays with this time constant.
pub(super) const ARRIVAL_DECAY_S: f64 = 60.0;
/// A gateway's report is discarded once the next one is this late.
const REPORT_TIMEOUT_MS: u64 = 5_000;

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
    expires_at_ms: u64,
    services: FxHashMap<ServiceId, Traffic>,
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
    cpu_usages: FxHashMap<ServiceId, CpuUsage>,
    pub weights: WeightCache,
}

impl LoadTable {
    /// Discards what is out of date, and sums each service's traffic over the gateways.
    pub fn update_totals(&mut self, map: &RouteMap, now_ms: u64) {
        self.gateways.retain(|_, gateway| now_ms < gateway.expires_at_ms);
        self.cpu_usages
            .retain(|id, _| map.services.get(id).is_some_and(|it| it.route.holder.is_some()));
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
}

impl Scheduler {
    /// Returns the measured load of every service, ordered by name.
    pub fn list_service_loads(&self, map: &RouteMap) -> Vec<ServiceLoad> {
        let describe_load = |(name, &service_id): (&String, &ServiceId)| {
            let traffic = self.loads.get_traffic(service_id);
            ServiceLoad {
                service: name.clone(),
                host: map.services[&service_id].get_holder().map(|holder| holder.host.clone()),
                gateway_count: traffic.gateway_count,
                connection_count: traffic.connection_count as u64,
                messages_per_s: traffic.messages_per_s,
                packets_per_s: traffic.packets_per_s,
                cpu_cores: self.loads.get_cpu_cores(service_id),
            }
        };
        map.index.names.iter().map(describe_load).collect()
    }

    /// Returns the number of the service's connections on each gateway that has any.
    pub fn count_connections(&self, service_id: ServiceId) -> BTreeMap<String, u64> {
        let counts = self.loads.gateways.iter().filter_map(|(name, gateway)| {
            Some((name.clone(), gateway.services.get(&service_id)?.connection_count as u64))
        });
        counts.filter(|(_, count)| *count > 0).collect()
    }

    /// Records a report from the gateway `name`.
    pub fn record_gateway_load(&mut self, name: &str, report: &GatewayLoadReport, now_ms: u64) {
        let gateway = self.loads.gateways.entry(name.to_owned()).or_default();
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
