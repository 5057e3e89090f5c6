//! Long-lived clients that follow a real map's endpoints, and the gateways that report them.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use splice_api::*;
use splice_proto::id::ServiceId;

use crate::{
    affinity::{create_external_service, create_fleet},
    fleet::Fleet,
};

const SESSION_MEAN_S: f64 = 600.0;

pub struct ClientModel {
    pub fleet: Fleet,
    pub services: Vec<ModelService>,
    /// Without reports, control knows only how many services each gateway has.
    pub has_reports: bool,
    /// Clients dial the first endpoint instead of a random one.
    pub dials_first: bool,
    /// How long clients use the endpoints that they have read, as with a DNS TTL.
    pub cache_duration_s: u64,
    /// Changes of a set that clients have seen.
    pub change_count: usize,
    gateways: Vec<Gateway>,
    random: ChaCha12Rng,
}

pub struct ModelService {
    /// The number of connections in the steady state.
    pub size: f64,
    pub messages_per_connection: f64,
    pub endpoints: Vec<usize>,
    id: ServiceId,
    /// The connections, and the arrivals since the last report, on each gateway.
    connections: BTreeMap<usize, (u64, u64)>,
    /// Clients that dial in the next second, besides those that replace departures.
    pending_count: f64,
}

impl ClientModel {
    /// Creates services with a mean of 500 connections, by Zipf's law with exponent 0.8. One in 15
    /// is a game with 30 messages a second for each connection, and the others have 0.5 to 4.
    pub fn new(gateway_count: usize, service_count: usize, seed: u64) -> Self {
        let mut random = ChaCha12Rng::seed_from_u64(seed);
        let mut fleet = create_fleet(gateway_count, |index| index % 8);
        let weights = (1..=service_count).map(|rank| (rank as f64).powf(-0.8));
        let scale = 500.0 * service_count as f64 / weights.clone().sum::<f64>();
        let services = weights.enumerate().map(|(index, weight)| ModelService {
            id: create_external_service(&mut fleet, index),
            size: weight * scale,
            messages_per_connection: match random.random_ratio(1, 15) {
                true => 30.0,
                false => random.random_range(0.5..4.0),
            },
            endpoints: Vec::new(),
            connections: BTreeMap::new(),
            pending_count: 0.0,
        });
        let services = services.collect();
        let mut gateways = fleet.get_status().gateways;
        gateways.sort_by_key(|gateway| parse_index(&gateway.name));
        let (has_reports, dials_first, cache_duration_s, change_count) = (true, false, 5, 0);
        let mut model = Self {
            fleet,
            services,
            has_reports,
            dials_first,
            cache_duration_s,
            change_count,
            gateways,
            random,
        };
        model.read_endpoints();
        model.change_count = 0;
        model
    }

    /// Connects all clients at an even rate.
    pub fn run_ramp(&mut self, duration_s: u64) {
        for _ in 0..duration_s {
            self.services.iter_mut().for_each(|it| it.pending_count += it.size / duration_s as f64);
            self.run_for(1);
        }
    }

    /// Adds `connection_count` clients to one service at an even rate.
    pub fn run_surge(&mut self, service: usize, connection_count: f64, duration_s: u64) {
        for _ in 0..duration_s {
            self.services[service].pending_count += connection_count / duration_s as f64;
            self.run_for(1);
        }
    }

    /// Returns the worst [`Self::measure_imbalance`] of any second.
    pub fn run_for(&mut self, duration_s: u64) -> f64 {
        let run_second = |_| {
            self.fleet.now_ms += 1_000;
            if (self.fleet.now_ms / 1_000).is_multiple_of(self.cache_duration_s) {
                self.read_endpoints();
            }
            self.replace_clients();
            self.send_reports();
            for command in self.fleet.scheduler.plan(&self.fleet.map, self.fleet.now_ms) {
                self.fleet.apply(command).unwrap();
            }
            self.measure_imbalance()
        };
        (0..duration_s).map(run_second).fold(0.0, f64::max)
    }

    /// Silences a gateway. Its clients dial again.
    pub fn crash_gateway(&mut self, index: usize) {
        self.fleet.silent_nodes.insert(self.gateways[index].name.clone());
        for service in &mut self.services {
            service.pending_count +=
                service.connections.remove(&index).unwrap_or_default().0 as f64;
        }
    }

    /// Returns the busiest gateway over the mean, by the worse of connections and messages.
    pub fn measure_imbalance(&self) -> f64 {
        self.measure_loads().into_iter().fold(0.0, f64::max)
    }

    /// Returns each gateway's load over the mean, by the higher of connections and messages.
    pub fn measure_loads(&self) -> Vec<f64> {
        let (mut loads, mut total) = (vec![(0.0, 0.0); self.gateways.len()], (0.0, 0.0));
        for service in &self.services {
            for (&index, &(count, _)) in &service.connections {
                for load in [&mut loads[index], &mut total] {
                    load.0 += count as f64;
                    load.1 += count as f64 * service.messages_per_connection;
                }
            }
        }
        let live_count = (loads.len() - self.fleet.silent_nodes.len()) as f64;
        loads.iter().map(|load| f64::max(load.0 / total.0, load.1 / total.1) * live_count).collect()
    }

    pub fn count_links_per_service(&self) -> f64 {
        let link_count: usize = self.services.iter().map(|it| it.connections.len()).sum();
        link_count as f64 / self.services.len() as f64
    }

    fn read_endpoints(&mut self) {
        for endpoints in self.fleet.map.list_endpoints() {
            let service = &mut self.services[parse_index(&endpoints.service)];
            let current: Vec<_> =
                endpoints.gateways.iter().map(|it| parse_index(&it.name)).collect();
            let is_changed =
                BTreeSet::from_iter(&current) != BTreeSet::from_iter(&service.endpoints);
            self.change_count += usize::from(is_changed);
            service.endpoints = current;
        }
    }

    fn replace_clients(&mut self) {
        let Self { services, random, fleet, .. } = self;
        let silent: Vec<_> = fleet.silent_nodes.iter().map(|name| parse_index(name)).collect();
        for service in services {
            service.connections.retain(|_, (count, _)| {
                let departure_count =
                    (*count as f64 / SESSION_MEAN_S + random.random::<f64>()) as u64;
                service.pending_count += departure_count as f64;
                *count -= departure_count;
                *count > 0
            });
            service.endpoints.retain(|index| !silent.contains(index));
            let choice_count = if self.dials_first { 1 } else { service.endpoints.len() };
            for _ in 0..service.pending_count as u64 {
                let gateway = service.endpoints[random.random_range(0..choice_count)];
                let counts = service.connections.entry(gateway).or_default();
                *counts = (counts.0 + 1, counts.1 + 1);
            }
            service.pending_count = service.pending_count.fract();
        }
    }

    fn send_reports(&mut self) {
        let mut reports = vec![Vec::new(); self.gateways.len()];
        for service in &mut self.services {
            for (&index, (connection_count, arrival_count)) in &mut service.connections {
                // The variance of a Poisson process.
                let mean = *connection_count as f64 * service.messages_per_connection;
                let noise = self.random.random_range(-1.0..1.0) * (3.0 * mean).sqrt();
                reports[index].push(ServiceTraffic {
                    service_id: service.id,
                    connection_count: *connection_count,
                    arrival_count: std::mem::take(arrival_count),
                    message_count: (mean + noise).round() as u64,
                    packet_count: 0,
                });
            }
        }
        let Fleet { scheduler, gateway_loads, silent_nodes, now_ms, .. } = &mut self.fleet;
        for (&Gateway { ref name, incarnation, .. }, services) in self.gateways.iter().zip(reports)
        {
            if !silent_nodes.contains(name) {
                let heartbeat = GatewayHeartbeat { incarnation, ..gateway_loads[name].clone() };
                scheduler.record_gateway_heartbeat(name, heartbeat, *now_ms);
                if self.has_reports {
                    let report = GatewayLoadReport { interval_ms: 1_000, services };
                    scheduler.record_gateway_load(name, &report, *now_ms);
                }
            }
        }
    }
}

fn parse_index(name: &str) -> usize {
    name[1..].parse().unwrap()
}
