//! The seeded assignment of connections to services, rooms, gateways and client processes.

use std::{collections::BTreeMap, net::IpAddr};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    random::{Domain, Random, select_by_share},
    time::{Interval, Micros, Phases},
    workload::{Arrival, FlowKind, Group, Profile, Protocol, Size, SizeName, SurgeKind, Workload},
};

/// The ALPN identifier of QUIC clients.
pub(crate) const QUIC_ALPN: &str = "splice-load";
const DEFAULT_FIRST_PORT: u16 = 10_000;
/// Ports of each encrypted protocol, shared by server name. Several ports multiply the source
/// ports that a client machine can use.
const SHARED_PORT_COUNT: usize = 8;
/// Leaves descriptors for sessions that are closing or have vanished.
const CONNECTIONS_PER_PROCESS: f64 = 10_000.0;
/// Keeps a client process below about half a core, so that its queueing adds little lateness.
const MESSAGES_PER_PROCESS_PER_S: f64 = 20_000.0;
/// The limit for a client process on a machine that has no core for another one.
const MAX_MESSAGES_PER_PROCESS_PER_S: f64 = 40_000.0;
const HANDSHAKES_PER_PROCESS_PER_S: f64 = 600.0;

/// Everything that a client process or test service needs to know about a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RunSpec {
    pub profiles: BTreeMap<String, Profile>,
    pub size: Size,
    pub seed: u64,
    /// The public address of each gateway.
    pub gateway_ips: Vec<IpAddr>,
    /// PEM certificates that verify the gateways' certificate for the name `localhost`.
    pub ca_pem: String,
    pub client_process_count: usize,
    /// The lowest public port. A run uses 24 ports, plus one per service for each of tcp and ws.
    pub first_port: u16,
}

impl RunSpec {
    /// Creates a specification with enough client processes for the workload.
    pub fn new(
        workload: &Workload,
        size_name: SizeName,
        seed: u64,
        gateway_ips: Vec<IpAddr>,
        ca_pem: String,
    ) -> Result<Self> {
        workload.validate()?;
        let mut spec = Self {
            profiles: workload.profiles.clone(),
            size: workload.get_size(size_name)?.clone(),
            seed,
            gateway_ips,
            ca_pem,
            client_process_count: 0,
            first_port: DEFAULT_FIRST_PORT,
        };
        spec.client_process_count = spec.count_processes(MESSAGES_PER_PROCESS_PER_S);
        let end_port = Plan::new(&spec).end_port;
        ensure!(end_port <= 1 << 16, "the services on tcp and ws need ports up to {end_port}");
        Ok(spec)
    }

    pub(crate) fn get_profile(&self, group: &Group) -> &Profile {
        &self.profiles[&group.profile]
    }

    /// Uses fewer client processes if they and the gateways would occupy all of `core_count` cores.
    /// Both have a raised priority, so an instance would then wait behind one on every core.
    pub(crate) fn limit_client_processes(&mut self, core_count: usize) {
        let min_count = self.count_processes(MAX_MESSAGES_PER_PROCESS_PER_S);
        self.client_process_count =
            (core_count * 3 / 8).clamp(min_count, self.client_process_count);
    }

    fn count_processes(&self, messages_per_process_per_s: f64) -> usize {
        let estimate = |group| self.estimate_process_count(group, messages_per_process_per_s);
        (self.size.groups.iter().map(estimate).sum::<f64>().ceil() as usize).max(1)
    }

    fn estimate_process_count(&self, group: &Group, messages_per_process_per_s: f64) -> f64 {
        let (size, profile) = (&self.size, self.get_profile(group));
        let list_surges = |kind| size.surges.iter().filter(move |it| it.applies_to(kind, group));
        let factor = list_surges(SurgeKind::Rate).filter_map(|it| it.factor).fold(1.0, f64::max);
        let join_count: usize = list_surges(SurgeKind::Join).filter_map(|it| it.connections).sum();
        let connection_count = (group.connections + join_count) as f64;
        let room_size = match profile.room_size {
            0 => connection_count / group.services as f64,
            room_size => room_size as f64,
        };
        let flow_rates = profile.flows.iter().map(|flow| {
            let message_count = match flow.kind {
                FlowKind::Up | FlowKind::Down | FlowKind::Broadcast => 1.0,
                FlowKind::Echo => 2.0,
                FlowKind::Room => room_size,
            };
            flow.per_s * message_count * if flow.arrival == Arrival::Poisson { factor } else { 1.0 }
        });
        let mut message_rate = connection_count * flow_rates.sum::<f64>();
        if size.probe_share > 0.0 {
            let probe_count = (connection_count * size.probe_share).max(group.services as f64);
            message_rate += probe_count * 2_000.0 / size.probe_interval_ms;
        }
        (message_rate / messages_per_process_per_s)
            .max(connection_count / CONNECTIONS_PER_PROCESS)
            .max(connection_count / size.ramp_s.max(1.0) / HANDSHAKES_PER_PROCESS_PER_S)
    }
}

/// The services of a run. Every process derives the same plan from the specification.
#[derive(Debug, Clone)]
pub struct Plan {
    pub services: Vec<ServicePlan>,
    /// One more than the highest public port.
    end_port: usize,
}

/// One service of a run.
#[derive(Debug, Clone)]
pub struct ServicePlan {
    pub name: String,
    /// The index in `Size::groups`.
    pub group: usize,
    /// Connections at the end of the ramp, probes included.
    pub connection_count: usize,
    pub probe_count: usize,
    pub(crate) server_name: String,
    pub(crate) ports: BTreeMap<Protocol, u16>,
}

impl ServicePlan {
    /// Returns the `--listen` URLs with which to create the service.
    pub fn list_listen_urls(&self) -> Vec<String> {
        let format_url = |(&protocol, port): (&Protocol, &u16)| {
            let query = match protocol {
                Protocol::Tcp | Protocol::Ws | Protocol::Udp => String::new(),
                Protocol::Tls | Protocol::Wss => format!("?server_name={}", self.server_name),
                Protocol::Quic => format!("?server_name={}&alpn={QUIC_ALPN}", self.server_name),
            };
            format!("{}://0.0.0.0:{port}{query}", protocol.as_str())
        };
        self.ports.iter().map(format_url).collect()
    }

    /// Returns the connections that one probe stands for, in hundredths.
    pub(crate) fn get_probe_weight(&self) -> u64 {
        (100 * self.connection_count / self.probe_count.max(1)) as u64
    }
}

/// One member of the steady population. When its session ends, its next session starts.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct SlotPlan {
    /// Unique in the run.
    pub index: u32,
    pub service: u16,
    pub gateway: u16,
    pub room: u32,
    pub protocol: Protocol,
    pub is_probe: bool,
    pub first_dial: Micros,
}

impl Plan {
    pub fn new(spec: &RunSpec) -> Self {
        let end_port = usize::from(spec.first_port) + 3 * SHARED_PORT_COUNT;
        let mut plan = Self { services: Vec::new(), end_port };
        for (group_index, group) in spec.size.groups.iter().enumerate() {
            let weights: Vec<f64> =
                (1..=group.services).map(|rank| (rank as f64).powf(-group.zipf)).collect();
            for connection_count in apportion_count(group.connections, &weights) {
                plan.add_service(spec, group_index, connection_count);
            }
        }
        plan
    }

    fn add_service(&mut self, spec: &RunSpec, group: usize, connection_count: usize) {
        let protocols = &spec.get_profile(&spec.size.groups[group]).protocols;
        let ports = (protocols.iter().filter(|(_, share)| **share > 0.0))
            .map(|(&protocol, _)| (protocol, self.allocate_port(spec, protocol)))
            .collect();
        let share = spec.size.probe_share;
        let probe_count = ((connection_count as f64 * share).round() as usize)
            .max(usize::from(share > 0.0))
            .min(connection_count);
        let name = format!("load-{}", self.services.len());
        let server_name = format!("{name}.localhost");
        let service =
            ServicePlan { name, group, connection_count, probe_count, server_name, ports };
        self.services.push(service);
    }

    /// Returns the port of `protocol` for the service that is being added.
    fn allocate_port(&mut self, spec: &RunSpec, protocol: Protocol) -> u16 {
        let block = match protocol {
            Protocol::Tls => 0,
            Protocol::Wss => 1,
            Protocol::Quic => 2,
            Protocol::Tcp | Protocol::Ws | Protocol::Udp => {
                self.end_port += 1;
                return (self.end_port - 1) as u16;
            }
        };
        spec.first_port
            + (block * SHARED_PORT_COUNT + self.services.len() % SHARED_PORT_COUNT) as u16
    }

    /// Returns the slots of client process `process_index`.
    pub(crate) fn list_slots(&self, spec: &RunSpec, process_index: usize) -> Vec<SlotPlan> {
        let phases = Phases::new(&spec.size);
        let mut builder = SlotBuilder::new(spec, self, process_index);
        // The last tenth of the ramp lets the last handshakes finish.
        let ramp = Interval { start: 0, end: phases.ramp_end / 10 * 9 };
        for (index, service) in self.services.iter().enumerate() {
            builder.add_slots(index, service.connection_count, service.probe_count, ramp);
        }
        for surge in spec.size.surges.iter().filter(|surge| surge.kind == SurgeKind::Join) {
            let get_weight = |service: &ServicePlan| {
                let is_selected = surge.applies_to(surge.kind, &spec.size.groups[service.group]);
                if is_selected { service.connection_count.max(1) as f64 } else { 0.0 }
            };
            let weights: Vec<f64> = self.services.iter().map(get_weight).collect();
            let dials = phases.get_event_interval(surge.at_s, surge.for_s);
            let counts = apportion_count(surge.connections.unwrap_or_default(), &weights);
            counts.enumerate().for_each(|(index, count)| builder.add_slots(index, count, 0, dials));
        }
        builder.slots
    }
}

/// Enumerates all slots of a run and keeps those of one client process.
struct SlotBuilder<'a> {
    spec: &'a RunSpec,
    plan: &'a Plan,
    process_index: usize,
    random: Random,
    /// A seeded offset into the gateway and protocol sequences.
    sequence_offset: usize,
    ordinary_count: usize,
    probe_count: usize,
    slot_counts_by_service: Vec<usize>,
    slots: Vec<SlotPlan>,
}

impl<'a> SlotBuilder<'a> {
    fn new(spec: &'a RunSpec, plan: &'a Plan, process_index: usize) -> Self {
        let mut random = Random::new(spec.seed, Domain::Plan, &[]);
        Self {
            spec,
            plan,
            process_index,
            sequence_offset: random.draw_below(1 << 20) as usize,
            random,
            ordinary_count: 0,
            probe_count: 0,
            slot_counts_by_service: vec![0; plan.services.len()],
            slots: Vec::new(),
        }
    }

    fn add_slots(&mut self, service: usize, count: usize, probe_count: usize, dials: Interval) {
        let probe_offset = self.random.draw_below(count as u64) as usize;
        for index in 0..count {
            self.add_slot(service, (index + probe_offset) % count < probe_count, dials);
        }
    }

    fn add_slot(&mut self, service: usize, is_probe: bool, dials: Interval) {
        let spec = self.spec;
        let index = self.ordinary_count + self.probe_count;
        let population = if is_probe { &mut self.probe_count } else { &mut self.ordinary_count };
        *population += 1;
        let index_in_service = self.slot_counts_by_service[service];
        self.slot_counts_by_service[service] += 1;
        let first_dial = self.random.draw_time(dials);
        if self.random.draw_below(spec.client_process_count as u64) != self.process_index as u64 {
            return;
        }
        let profile = spec.get_profile(&spec.size.groups[self.plan.services[service].group]);
        // A low-discrepancy sequence, so that even a few probes follow the protocol mix.
        let position = (self.sequence_offset + *population) as f64 * std::f64::consts::GOLDEN_RATIO;
        self.slots.push(SlotPlan {
            index: index as u32,
            service: service as u16,
            gateway: ((self.sequence_offset + index) % spec.gateway_ips.len()) as u16,
            room: index_in_service.checked_div(profile.room_size).unwrap_or(0) as u32,
            protocol: select_by_share(&profile.protocols, position.fract())
                .expect("a validated profile has a protocol"),
            is_probe,
            first_dial,
        });
    }
}

/// Splits `total` in proportion to `weights`. The parts add up to `total`.
fn apportion_count(total: usize, weights: &[f64]) -> impl Iterator<Item = usize> {
    let weight_sum: f64 = weights.iter().sum();
    let (mut cumulative_weight, mut assigned_count) = (0.0, 0);
    weights.iter().map(move |weight| {
        cumulative_weight += weight;
        let cumulative_count = (total as f64 * cumulative_weight / weight_sum).round() as usize;
        cumulative_count - std::mem::replace(&mut assigned_count, cumulative_count)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_spec;

    #[test]
    fn slots_follow_the_totals_and_the_mix() {
        let mut spec = create_spec(
            "protocols = { tcp = 0.25, quic = 0.75 }\nroom_size = 10",
            "surges = [{ kind = 'join', at_s = 2, for_s = 1, connections = 200 }]",
        );
        spec.client_process_count = 3;
        let plan = Plan::new(&spec);
        let counts: Vec<_> = plan.services.iter().map(|it| it.connection_count).collect();
        assert_eq!(counts, [667, 333]);
        let slots: Vec<_> = (0..3).flat_map(|index| plan.list_slots(&spec, index)).collect();
        let count_slots =
            |predicate: fn(&&SlotPlan) -> bool| slots.iter().filter(predicate).count();
        assert_eq!(slots.len(), 1_200);
        assert_eq!(count_slots(|slot| slot.is_probe), 10);
        assert_eq!(count_slots(|slot| slot.gateway == 0), 600);
        assert_eq!(count_slots(|slot| slot.first_dial >= 3_000_000), 200);
        assert_eq!(count_slots(|slot| (slot.service, slot.room) == (1, 5)), 10);
        assert!(count_slots(|slot| slot.protocol == Protocol::Tcp).abs_diff(300) <= 3);
    }
}
