//! Fails one of three zones at a time, with or without the leader and during moves.

mod oracle;

use std::collections::BTreeSet;

use splice_api::{MoveMode, MoveRequest};
use splice_map::{Command, RecoveryStep};

use self::oracle::ZoneOracle;
use crate::{
    environment::Options,
    failover::MAX_STEP_MS,
    fault::{Direction, Health},
    network::Partition,
    world::{SERVICE_COUNT, World},
};

pub const ZONE_COUNT: usize = 3;
const ROUND_COUNT: usize = 2;
/// An election takes 0.9 to 1.2 s by default.
const MAX_ELECTION_MS: usize = 1_200;
/// The length of a step while no replica's timeout depends on it.
const MAX_LONG_STEP_MS: usize = 60;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum FaultKind {
    /// The processes are killed, and no peer gets a reset.
    Crash,
    Pause,
    /// The nodes still reach each other. Packets also pass in the given direction.
    Partition(Option<Direction>),
    /// The nodes lose only control.
    ControlPartition,
    /// The nodes reach each other and control, but no other zone.
    DataPartition,
}

#[derive(Debug)]
struct ZoneFault {
    kind: FaultKind,
    zone: String,
    /// The hosts and the gateway that it hits.
    members: BTreeSet<String>,
    /// `members` are not the whole zone.
    is_partial: bool,
    start_ms: u64,
    /// When control has a leader again.
    available_ms: u64,
}

impl ZoneFault {
    /// Returns whether neither control nor another zone hears its members.
    fn is_silent(&self) -> bool {
        !matches!(self.kind, FaultKind::ControlPartition | FaultKind::DataPartition)
    }
}

/// Returns the zone of the host or gateway `name`, which ends with its index.
pub fn get_zone(name: &str, options: Options) -> Option<String> {
    let index: usize = name.trim_start_matches(char::is_alphabetic).parse().ok()?;
    options.has_zones.then(|| format!("zone{}", index % ZONE_COUNT))
}

impl World {
    pub fn run_zone_fault_rounds(&mut self) {
        let config = &mut self.environment.control.config;
        config.fence_command = vec!["simulated".into()];
        config.max_fenced_hosts_per_hour = std::num::NonZero::<u32>::MAX;
        config.max_fenced_zones_per_hour = std::num::NonZero::<u32>::MAX;
        if self.environment.draw_bool(0.7) {
            self.environment.control.config.zone_fence_command = vec!["simulated".into()];
        }
        self.heal_faults();
        for _ in 0..ROUND_COUNT {
            self.wait_for_stable_cluster();
            self.start_random_moves();
            let fault = self.draw_zone_fault();
            let has_replicas = self.environment.options.has_replicas;
            let max_duration_ms = match self.environment.draw_index(3) {
                0 => 1_500,
                _ if has_replicas => [6_000, 22_000][self.environment.draw_index(2)],
                _ => 45_000,
            };
            let duration_ms = self.environment.draw_index(max_duration_ms) as u64;
            self.run_zone_fault(&fault, duration_ms, |_| {});
        }
        let config = &mut self.environment.control.config;
        (config.fence_command, config.zone_fence_command) = Default::default();
    }

    /// Waits until no earlier fault or move has an effect.
    fn wait_for_stable_cluster(&mut self) {
        if self.environment.options.has_replicas {
            self.wait_for_protection();
            return;
        }
        let end_ms = self.environment.now_ms + 6_000;
        while self.environment.now_ms < end_ms || !self.list_unfinished_moves().is_empty() {
            assert!(self.environment.now_ms < end_ms + 30_000, "P7: a move never finishes");
            self.run_step(MAX_LONG_STEP_MS);
        }
    }

    /// Requests a move of most services, and runs for a random part of their duration.
    fn start_random_moves(&mut self) {
        for index in 0..SERVICE_COUNT {
            let mode = match self.environment.draw_index(6) {
                0 | 1 => continue,
                2 => MoveMode::Readdress,
                _ => MoveMode::Move,
            };
            let service = format!("service{index}");
            let request = MoveRequest { service, mode, ..MoveRequest::default() };
            let command = Command::RequestMove(request);
            self.environment.commit_command(command).expect("the service has a holder");
        }
        for _ in 0..self.environment.draw_index(80) {
            self.run_step(MAX_STEP_MS);
        }
        if !self.list_unfinished_moves().is_empty() {
            self.environment.count_event("zone faults during a move");
        }
    }

    fn draw_zone_fault(&mut self) -> ZoneFault {
        let zone_index = self.environment.draw_index(ZONE_COUNT);
        let (name, kind) = [
            ("zone crashes", FaultKind::Crash),
            ("zone crashes", FaultKind::Crash),
            ("zone pauses", FaultKind::Pause),
            ("zone partitions", FaultKind::Partition(None)),
            ("one-way zone partitions", FaultKind::Partition(Some(Direction::Inbound))),
            ("one-way zone partitions", FaultKind::Partition(Some(Direction::Outbound))),
            ("zones that lose only control", FaultKind::ControlPartition),
            ("zones that keep only control", FaultKind::DataPartition),
        ][self.environment.draw_index(8)];
        self.environment.count_event(name);
        let mut fault = self.build_zone_fault(kind, zone_index);
        let environment = &mut self.environment;
        if environment.draw_bool(0.25) {
            let member_count = fault.members.len();
            let spared = fault.members.iter().nth(environment.draw_index(member_count)).cloned();
            fault.is_partial = spared.is_some_and(|name| fault.members.remove(&name));
            environment.count_event("partial zone faults");
        }
        if environment.draw_bool(0.5) {
            fault.available_ms += 1 + environment.draw_index(MAX_ELECTION_MS) as u64;
            environment.count_event("zone faults with the leader");
        }
        fault
    }

    fn build_zone_fault(&self, kind: FaultKind, zone_index: usize) -> ZoneFault {
        let hosts = (zone_index..self.agents.len()).step_by(ZONE_COUNT);
        let members = hosts.map(|index| format!("host{index}"));
        ZoneFault {
            kind,
            zone: format!("zone{zone_index}"),
            members: members.chain([format!("gateway{zone_index}")]).collect(),
            is_partial: false,
            start_ms: self.environment.now_ms,
            available_ms: self.environment.now_ms,
        }
    }

    /// Keeps `fault` in force for `duration_ms`, and checks the cluster until it has recovered.
    /// `add_fault` runs right after the injection.
    fn run_zone_fault(&mut self, fault: &ZoneFault, duration_ms: u64, add_fault: fn(&mut Self)) {
        self.environment.print_trace("zone fault", (fault, duration_ms));
        let mut oracle = ZoneOracle::new(self, fault);
        if fault.available_ms > fault.start_ms {
            self.environment.control.replace_leader(fault.available_ms);
        }
        self.inject_zone_fault(fault.kind, &fault.members);
        add_fault(self);
        let has_replicas = self.environment.options.has_replicas;
        while self.environment.now_ms < fault.start_ms + duration_ms {
            let step_start_ms = self.environment.now_ms + 1;
            self.run_step(if has_replicas { MAX_STEP_MS } else { MAX_LONG_STEP_MS });
            self.run_fence_commands(step_start_ms, &mut oracle);
            oracle.check_recovery(self);
        }
        self.environment.print_trace("zone fault", "ends");
        self.heal_nodes();
        self.wait_for_stable_cluster();
        oracle.check_losses(self);
    }

    fn inject_zone_fault(&mut self, kind: FaultKind, members: &BTreeSet<String>) {
        let Self { environment, gateways, agents, instances, disturbed_services, .. } = self;
        let open_direction = if let FaultKind::Partition(it) = kind { it } else { None };
        if kind != FaultKind::ControlPartition {
            let mut all_members = std::mem::take(&mut environment.partition.members);
            all_members.extend(members.iter().cloned());
            environment.partition = Partition { members: all_members, open_direction };
        }
        let is_stopped = matches!(kind, FaultKind::Crash | FaultKind::Pause);
        let health = Health {
            paused_until_ms: if is_stopped { u64::MAX } else { 0 },
            control_cut_until_ms: if kind == FaultKind::DataPartition { 0 } else { u64::MAX },
            open_direction,
            ..Health::default()
        };
        for (index, gateway) in gateways.iter_mut().enumerate() {
            if members.contains(&format!("gateway{index}")) {
                if kind == FaultKind::Crash {
                    gateway.restart_process(environment);
                }
                gateway.health = health;
            }
        }
        for agent in agents.iter_mut().filter(|it| members.contains(&it.host)) {
            agent.health = health;
            if kind == FaultKind::Crash {
                agent.lose_power();
            }
        }
        for instance in instances.values_mut().filter(|it| members.contains(&it.launch.host)) {
            instance.health = health;
            instance.has_exited |= kind == FaultKind::Crash;
            disturbed_services.insert(instance.launch.service_id);
        }
    }

    /// Powers off each host and zone whose fence command has started since `start_ms`.
    fn run_fence_commands(&mut self, start_ms: u64, oracle: &mut ZoneOracle) {
        let zones = (0..ZONE_COUNT).map(|index| {
            let ZoneFault { zone, members, .. } = self.build_zone_fault(FaultKind::Crash, index);
            (RecoveryStep::BeginZonePowerOff { zone }, members)
        });
        let hosts = self.agents.iter().map(|agent| {
            (RecoveryStep::BeginPowerOff { host: agent.host.clone() }, [agent.host.clone()].into())
        });
        for (start, members) in Vec::from_iter(zones.chain(hosts)) {
            let map = &self.environment.control.map;
            if let Some(confirmation) = map.prepare_confirmation(&start, start_ms) {
                oracle.check_power_off(self, &members);
                self.inject_zone_fault(FaultKind::Crash, &members);
                self.environment.commit_command(confirmation.into()).expect("it is never refused");
                let is_zone = members.len() > 1;
                self.environment.count_event(if is_zone { "fenced zones" } else { "fenced hosts" });
            }
        }
    }
}

#[cfg(test)]
mod tests;
