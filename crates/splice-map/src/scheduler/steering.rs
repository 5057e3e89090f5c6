//! Keeps the gateways of a group evenly loaded, by changing where new clients are steered.
//!
//! A change of a service's set moves no connection. So this balances a forecast: the load that each
//! gateway will have once new connections have replaced or outnumbered most of the current ones.
//! See `journal/gateway-affinity.md`.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use splice_api::{GatewayProfile, MIN_SET_SIZE};
use splice_proto::id::ServiceId;

use super::{
    Observation,
    balance::{Item, Limits, Load, balance_items},
    load::{ARRIVAL_DECAY_S, Traffic},
};
use crate::{
    AffinityStep, Decision, GatewayWeight,
    affinity::{GatewayPool, list_names},
    service::ServiceRecord,
};

/// Mean connections and messages a second of a gateway below which differences are noise.
const MIN_MEAN_LOAD: Load = Load(32.0, 100.0);
const LIMITS: Limits = Limits { tolerance: 0.08, min_improvement: 0.01, max_change_count: 256 };
/// The tolerance for the numbers of services, in a group with too few clients to measure.
const COUNT_TOLERANCE: f64 = 0.25;
/// The forecast counts the arrivals of this much time, up to `MAX_TURNOVER` of a service's load.
const FORECAST_HORIZON_S: f64 = 600.0;
const MAX_TURNOVER: f64 = 0.75;
/// A growing service is expected to add this many times its load.
const FORECAST_GROWTH: f64 = 3.0;
/// A service gets more gateways if it would cause more than this share of the mean load on each.
const MAX_SERVICE_SHARE: f64 = 0.25;
/// A larger set would not divide a service with fewer connections on each gateway.
const MIN_CONNECTIONS_PER_GATEWAY: f64 = 8.0;
/// A set that is twice as large as necessary shrinks after this time. It thus outlasts a takeover.
const SHRINK_DELAY_MS: u64 = 600_000;

#[derive(Default)]
pub(super) struct SteeringPlanner {
    oversized_since_ms: FxHashMap<ServiceId, u64>,
}

/// The measurements of one group. Loads are in units of `mean`.
struct GroupLoad<'a> {
    observation: Observation<'a>,
    pool: GatewayPool<'a>,
    mean: Load,
    /// The gateways have enough clients for their loads to mean something.
    is_measurable: bool,
    measured: Vec<Load>,
    /// The part of `measured` that the forecast expects to stay.
    retained: Vec<Load>,
}

impl Observation<'_> {
    /// Commits each change of a gateway's profile or liveness.
    pub(super) fn check_gateway_profiles(&self, decisions: &mut Vec<Decision>) {
        for (_, gateway) in self.map.cluster.iter_gateways() {
            let (incarnation, steering) = (gateway.peer.incarnation, &gateway.steering);
            let step = if self.is_gateway_reporting(gateway) {
                (self.get_gateway_load(gateway).map(|it| self.restrict_profile(it.profile.clone())))
                    .filter(|it| steering.is_silent || steering.profile.as_ref() != Some(it))
                    .map(|profile| AffinityStep::SetProfile(incarnation, profile))
            } else {
                (!steering.is_silent).then_some(AffinityStep::MarkSilent(incarnation))
            };
            decisions.extend(step.map(Decision::Steer));
        }
    }

    /// Drops what the map's format cannot store, or the profile would be committed without end.
    fn restrict_profile(&self, mut profile: GatewayProfile) -> GatewayProfile {
        profile.outbound.take_if(|_| !self.map.cluster.is_version_5());
        match self.map.cluster.is_version_3() {
            true => profile,
            false => GatewayProfile { wildcard_domains: None, unbound_sockets: vec![], ..profile },
        }
    }
}

impl SteeringPlanner {
    /// Plans one round for each group whose gateways have all reported. It visits every service.
    pub fn plan_assignments(&mut self, observation: Observation, decisions: &mut Vec<Decision>) {
        let map = observation.map;
        self.oversized_since_ms.retain(|service_id, _| map.services.contains_key(service_id));
        let mut groups: BTreeMap<_, _> = (map.cluster.groups.keys())
            .filter_map(|name| {
                Some((&**name, (GroupLoad::measure(observation, name)?, Vec::new())))
            })
            .collect();
        if groups.is_empty() {
            return;
        }
        for service in map.services.values().filter(|service| !service.is_deleted) {
            if let Some((group, items)) = groups.get_mut(service.spec.group_name()) {
                items.push(group.create_item(service));
            }
        }
        for (group, items) in groups.into_values() {
            decisions
                .extend(self.plan_group(&group, items).into_iter().flatten().map(Decision::Steer));
        }
    }

    fn plan_group(
        &mut self,
        group: &GroupLoad,
        mut items: Vec<Item<ServiceId>>,
    ) -> [Option<AffinityStep>; 2] {
        let mut forecast = group.retained.clone();
        items.iter().for_each(|item| item.charge_nodes(&mut forecast, 1.0));
        items.iter_mut().for_each(|item| self.resize_set(group, item, &mut forecast));
        let (active, mut idle): (Vec<_>, Vec<_>) =
            items.into_iter().partition(|item| group.get_traffic(item.key).connection_count > 0.0);
        let active_per_gateway = group.count_per_gateway(&active);
        let (mut growing, mut steady): (Vec<_>, Vec<_>) =
            active.into_iter().partition(|item| is_growing(&group.get_traffic(item.key)));
        group.balance_sets(&mut forecast, &mut steady, group.get_tolerance());
        group.balance_growing_sets(&mut growing);
        group.balance_idle_sets(&mut idle, active_per_gateway);

        let assignments: Vec<_> =
            (steady.iter().chain(&growing).chain(&idle).filter(|item| item.is_changed))
                .map(|item| (item.key, list_names(&group.pool, &item.nodes)))
                .collect();
        [
            (!assignments.is_empty()).then_some(AffinityStep::AssignGateways(assignments)),
            group.plan_weights(&idle, active_per_gateway),
        ]
    }

    fn resize_set(&mut self, group: &GroupLoad, item: &mut Item<ServiceId>, forecast: &mut [Load]) {
        let (traffic, now_ms) = (group.get_traffic(item.key), group.observation.now_ms);
        let necessary_size = (group.normalize_traffic(&traffic).get_peak() / MAX_SERVICE_SHARE)
            .min(traffic.connection_count / MIN_CONNECTIONS_PER_GATEWAY);
        let size = (necessary_size.ceil() as usize).clamp(MIN_SET_SIZE, group.pool.len());
        let should_shrink = if item.nodes.len() as f64 > (2.0 * necessary_size).max(size as f64) {
            let since_ms = *self.oversized_since_ms.entry(item.key).or_insert(now_ms);
            !group.observation.is_recent(since_ms, SHRINK_DELAY_MS)
        } else {
            self.oversized_since_ms.remove(&item.key);
            false
        };
        if size == MIN_SET_SIZE && !should_shrink {
            return;
        }
        item.charge_nodes(forecast, -1.0);
        let previous = item.nodes.clone();
        item.nodes.retain(|_| !should_shrink);
        group.pool.extend_set(&mut item.nodes, size, |index| {
            (!previous.contains(&index), (forecast[index].get_peak() * 1e6) as u64)
        });
        if size == group.pool.len() {
            group.omit_busy_gateways(&mut item.nodes, &previous);
        }
        item.charge_nodes(forecast, 1.0);
        item.is_changed = item.nodes != previous;
    }
}

impl<'a> GroupLoad<'a> {
    /// Returns `None` if there is no choice of gateways, or if the load of one is unknown.
    fn measure(observation: Observation<'a>, group: &str) -> Option<Self> {
        let pool = observation.map.cluster.build_gateway_pool(group);
        if pool.len() <= MIN_SET_SIZE {
            return None;
        }
        let reports: Vec<_> = (pool.iter())
            .map(|gateway| observation.loads.get_gateway_traffic(&gateway.peer.name))
            .collect::<Option<_>>()?;
        let total: Load = reports.iter().flat_map(|report| report.values()).map(get_load).sum();
        let mean = total * (1.0 / pool.len() as f64);
        let mut group = Self {
            observation,
            mean: mean.raise_to(MIN_MEAN_LOAD),
            is_measurable: mean.0 >= MIN_MEAN_LOAD.0,
            measured: vec![Load::default(); pool.len()],
            retained: vec![Load::default(); pool.len()],
            pool,
        };
        for (index, report) in reports.into_iter().enumerate().filter(|_| group.is_measurable) {
            for (&service_id, traffic) in report {
                let load = group.normalize_traffic(traffic);
                let turnover = estimate_turnover(&group.get_traffic(service_id));
                group.measured[index] = group.measured[index] + load;
                group.retained[index] = group.retained[index] + load * (1.0 - turnover);
            }
        }
        Some(group)
    }

    fn get_traffic(&self, service_id: ServiceId) -> Traffic {
        match self.is_measurable {
            true => self.observation.loads.get_traffic(service_id),
            false => Traffic::default(),
        }
    }

    fn normalize_traffic(&self, traffic: &Traffic) -> Load {
        get_load(traffic).normalize(self.mean)
    }

    /// Adds half of the standard deviation that random arrivals give a gateway's connection count.
    fn get_tolerance(&self) -> f64 {
        match self.is_measurable {
            true => LIMITS.tolerance + 0.5 / self.mean.0.sqrt(),
            false => COUNT_TOLERANCE,
        }
    }

    fn count_per_gateway(&self, items: &[Item<ServiceId>]) -> f64 {
        items.iter().map(|item| item.nodes.len()).sum::<usize>() as f64 / self.pool.len() as f64
    }

    /// Returns the part of the load of `service` that follows its set.
    fn create_item(&self, service: &ServiceRecord) -> Item<ServiceId> {
        let traffic = self.get_traffic(service.id());
        let load = self.normalize_traffic(&traffic) * estimate_turnover(&traffic);
        Item::new(
            service.id(),
            load,
            self.pool.resolve_set(service.id(), &service.preferred_gateways),
        )
    }

    /// Balances a service that needs every gateway, and so has none to exchange for a busy one.
    fn omit_busy_gateways(&self, set: &mut Vec<usize>, previous: &[usize]) {
        let mut size = set.len();
        set.retain(|index| {
            let tolerance = self.get_tolerance() * if previous.contains(index) { 1.5 } else { 0.5 };
            let is_omitted =
                size > MIN_SET_SIZE && self.measured[*index].get_peak() > 1.0 + tolerance;
            size -= usize::from(is_omitted);
            !is_omitted
        });
    }

    fn balance_sets(&self, loads: &mut [Load], items: &mut [Item<ServiceId>], tolerance: f64) {
        balance_items(loads, items, Limits { tolerance, ..LIMITS }, |set, source, target| {
            self.pool.preserves_domains(set, source, target)
        });
    }

    /// Balances the services in a ramp or surge against the present load of the others, whose sets
    /// take minutes to have an effect.
    fn balance_growing_sets(&self, items: &mut [Item<ServiceId>]) {
        let get_growth = |id| self.normalize_traffic(&self.get_traffic(id)) * FORECAST_GROWTH;
        let growth: Load = items.iter().map(|item| get_growth(item.key)).sum();
        let mean = Load(1.0, 1.0) + growth * (1.0 / self.pool.len() as f64);
        let mut loads: Vec<_> = self.measured.iter().map(|load| load.normalize(mean)).collect();
        for item in items.iter_mut() {
            item.load = get_growth(item.key).normalize(mean);
            item.charge_nodes(&mut loads, 1.0);
        }
        self.balance_sets(&mut loads, items, self.get_tolerance());
    }

    /// Balances the services without clients, as if each were about to become an average one.
    /// Together they count for no more than the measured load, since most may stay idle.
    fn balance_idle_sets(&self, items: &mut [Item<ServiceId>], active_per_gateway: f64) {
        if items.is_empty() {
            return;
        }
        let idle_per_gateway = self.count_per_gateway(items);
        let measured_weight = match self.is_measurable {
            true => active_per_gateway.max(idle_per_gateway),
            false => 0.0,
        };
        let share = 1.0 / (measured_weight + idle_per_gateway);
        let mut loads: Vec<_> =
            self.measured.iter().map(|&load| load * (measured_weight * share)).collect();
        for item in items.iter_mut() {
            item.load = Load(share, share) * item.nodes.len() as f64;
            item.charge_nodes(&mut loads, 1.0);
        }
        self.balance_sets(&mut loads, items, self.get_tolerance() + 2.0 * share);
    }

    /// Returns new weights if the committed ones are out of date.
    fn plan_weights(
        &self,
        idle: &[Item<ServiceId>],
        active_per_gateway: f64,
    ) -> Option<AffinityStep> {
        let create_weight = |load: &Load| GatewayWeight {
            load_percent: (load.get_peak() * 100.0).round() as u32,
            service_count: (load.get_peak() * active_per_gateway).round() as u32,
        };
        let mut weights: Vec<_> = self.measured.iter().map(create_weight).collect();
        if !self.is_measurable {
            idle.iter().flat_map(|item| &item.nodes).for_each(|&it| weights[it].service_count += 1);
        }
        let max_percent_error = (self.get_tolerance() * 100.0 / 3.0) as u32;
        let is_outdated = self.pool.iter().zip(&weights).any(|(gateway, current)| {
            let committed = gateway.steering.weight;
            committed.load_percent.abs_diff(current.load_percent) > max_percent_error
                || committed.service_count.abs_diff(current.service_count)
                    > 1 + current.service_count / 16
        });
        let incarnations = self.pool.iter().map(|gateway| gateway.peer.incarnation);
        is_outdated.then(|| AffinityStep::SetWeights(incarnations.zip(weights).collect()))
    }
}

/// Connections cost a gateway memory and descriptors, and messages cost it CPU time.
fn get_load(traffic: &Traffic) -> Load {
    Load(traffic.connection_count, traffic.messages_per_s)
}

fn is_growing(traffic: &Traffic) -> bool {
    traffic.recent_growth > traffic.connection_count / 3.0
}

/// Returns the share of a steady service's load that its future clients will cause.
fn estimate_turnover(traffic: &Traffic) -> f64 {
    if is_growing(traffic) {
        return 0.0;
    }
    let arrival_count = traffic.recent_arrival_count * FORECAST_HORIZON_S / ARRIVAL_DECAY_S;
    (arrival_count / traffic.connection_count.max(1.0)).min(MAX_TURNOVER)
}
