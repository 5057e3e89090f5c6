//! Fails one host at a time while every replica is in sync, which must cost no service its state.

use std::collections::BTreeSet;

use splice_api::{EvacuateRequest, MoveMode, MoveRequest, ReplicaState, Service, WatchEvent};
use splice_map::Command;
use splice_proto::id::{InstanceId, ServiceId};

use crate::{
    fault::{Direction, Health},
    world::World,
};

const ROUND_COUNT: usize = 3;
/// Steps are short against the timeouts of replicas.
pub const MAX_STEP_MS: usize = 12;
/// Every replica is in sync within this time after the last fault.
const PROTECTION_TIMEOUT_MS: u64 = 30_000;
/// After this long with the same instances, no earlier fault still has an effect.
const SETTLE_TIME_MS: u64 = 300;
/// Every tunnel has a link again within this time after an outage.
const ATTACH_TIMEOUT_MS: u64 = 3_000;
/// Every service runs outside a failed host within this time after control is available.
const FAILOVER_TIMEOUT_MS: u64 = 1_500;
/// The most that earlier delays may add to the instances' timeout, which grows from 0.2 to 1 s.
const MAX_EXTENSION_MS: u64 = 800;
/// A replica that answers only probes is dropped within this time after a checkpoint.
const STALL_TIMEOUT_MS: u64 = 2_800;
/// The same for a replica whose event loop is blocked.
const HANG_TIMEOUT_MS: u64 = FAILOVER_TIMEOUT_MS;
/// A holder without acknowledgements handles events for at most this long.
const MAX_UNACKNOWLEDGED_MS: u64 = 350;

const SPIKE_COUNT: usize = 12;
/// By then the timeouts have adapted to the spikes.
const MAX_SPIKE_REPLACEMENT_COUNT: usize = 4;
/// The same for queries, each of which costs control three commits and every gateway a handshake.
const MAX_SPIKE_QUERY_COUNT: usize = 9;
/// A shorter outage of a holder is below every timeout.
const MIN_FAILOVER_SPIKE_MS: u64 = 200;

impl World {
    pub fn run_failover_rounds(&mut self) {
        let mut outage_count = 0;
        for _ in 0..ROUND_COUNT {
            self.run_moves_and_gateway_faults();
            let services = self.wait_for_protection();
            let service = &services[self.environment.draw_index(services.len())];
            match self.environment.draw_index(14) {
                0 => self.block_event_loop(service),
                1 => self.lose_replica_without_quorum(service),
                2 => self.crash_holder_twice(service.service_id),
                3 => {
                    outage_count += 1;
                    // Three outages exceed the timeout of a tunnel that attaches in neither gap.
                    if outage_count == 3 {
                        self.run_until(self.environment.now_ms + ATTACH_TIMEOUT_MS);
                    }
                    self.cut_off_all_hosts();
                }
                4 => self.inject_delay_spikes(service.service_id),
                5 => self.lose_segments(service.service_id),
                6 => self.stall_checkpoints(service),
                _ => self.fail_host(&services),
            }
        }
    }

    /// Returns the holder and the replica of each service, if all run and are in sync.
    pub fn list_protected_instances(&self) -> Option<Vec<[InstanceId; 2]>> {
        let list_instances = |service: &Service| {
            let replica = service.replicas.first().filter(|it| it.state == ReplicaState::InSync)?;
            let holder_id = service.holder.as_ref()?.instance_id;
            // An open query belongs to an earlier fault, and may still replace either instance.
            let map = &self.environment.control.map;
            let Ok(WatchEvent::Snapshot { view, .. }) = map.watch_instance(holder_id, None) else {
                return None;
            };
            let is_running = view.replica_query.is_none()
                && self.instances.get(&holder_id)?.is_gated()
                && !self.instances.get(&replica.instance_id)?.has_exited;
            is_running.then_some([holder_id, replica.instance_id])
        };
        self.environment.control.map.list_services().iter().map(list_instances).collect()
    }

    fn run_moves_and_gateway_faults(&mut self) {
        self.heal_faults();
        for _ in 0..30 {
            if self.environment.draw_bool(0.04) {
                self.request_move();
            }
            if self.environment.draw_bool(0.02) {
                self.inject_gateway_fault();
            }
            self.run_step(MAX_STEP_MS);
        }
    }

    fn inject_gateway_fault(&mut self) {
        let environment = &mut self.environment;
        let index = environment.draw_index(self.gateways.len());
        let (gateway, until_ms) =
            (&mut self.gateways[index], environment.now_ms + environment.draw_index(1_500) as u64);
        match environment.draw_index(5) {
            0 => gateway.health.paused_until_ms = until_ms,
            1 => gateway.health.control_cut_until_ms = until_ms,
            2 => gateway.health.data_cut_until_ms = until_ms,
            3 => gateway.health.should_break_links = true,
            _ => gateway.restart_process(environment),
        }
    }

    pub fn wait_for_protection(&mut self) -> Vec<Service> {
        let start_ms = self.environment.now_ms;
        let (mut instance_ids, mut change_ms) = (None, start_ms);
        while instance_ids.is_none() || self.environment.now_ms < change_ms + SETTLE_TIME_MS {
            let is_on_time = self.environment.now_ms < start_ms + PROTECTION_TIMEOUT_MS;
            assert!(is_on_time, "P9: a service stays unprotected");
            self.run_step(MAX_STEP_MS);
            let is_idle = self.list_unfinished_moves().is_empty();
            let current_ids = self.list_protected_instances().filter(|_| is_idle);
            if std::mem::replace(&mut instance_ids, current_ids.clone()) != current_ids {
                change_ms = self.environment.now_ms;
            }
        }
        self.environment.control.map.list_services()
    }

    fn fail_host(&mut self, services: &[Service]) {
        if self.environment.draw_bool(0.3) {
            self.detach_tunnels();
        }
        let Self { environment, agents, instances, .. } = self;
        let leader_delay_ms =
            if environment.draw_bool(0.2) { environment.draw_index(1_000) } else { 0 };
        let available_ms = environment.now_ms + leader_delay_ms as u64;
        if leader_delay_ms > 0 {
            environment.control.replace_leader(available_ms);
        }
        // A short pause or cut may end before any timeout. A killed host stays away for longer.
        let kind = environment.draw_index(5);
        let extension = instances.values().map(|it| it.get_timeout_extension()).max();
        // A holder that can only send restarts its replica's timeout, so the two timeouts add up.
        let extension = extension.filter(|_| kind == 4);
        let timeout_ms = FAILOVER_TIMEOUT_MS
            + MAX_EXTENSION_MS.min(extension.unwrap_or_default().as_millis() as u64);
        let max_extra_ms = [2_000, 5_500][usize::from(kind != 0 && environment.draw_bool(0.6))];
        let extra_ms = environment.draw_index(max_extra_ms) as u64;
        let until_ms = available_ms + extra_ms + if kind == 0 { timeout_ms } else { 0 };
        let cut = |open_direction| Health {
            control_cut_until_ms: until_ms,
            data_cut_until_ms: until_ms,
            open_direction,
            ..Health::default()
        };
        let health = match kind {
            0 | 1 => Health { paused_until_ms: until_ms, ..Health::default() },
            2 => cut(None),
            3 => cut(Some(Direction::Inbound)),
            _ => cut(Some(Direction::Outbound)),
        };
        let index = environment.draw_index(agents.len());
        let host = agents[index].host.clone();
        environment.print_trace("host failure", (&host, kind, health));
        agents[index].health = health;
        for instance in instances.values_mut().filter(|it| it.launch.host == host) {
            (instance.health, instance.has_exited) = (health, instance.has_exited || kind == 0);
        }
        // Control may admit a move before anything has noticed the loss of its source.
        for service in services {
            let is_lost = service.holder.as_ref().is_some_and(|holder| holder.host == host);
            if is_lost && environment.draw_bool(0.3) {
                let mode = [MoveMode::Move, MoveMode::Readdress][environment.draw_index(2)];
                let (service, max_attempts) = (service.name.clone(), Some(1));
                let request = MoveRequest { service, mode, max_attempts, ..MoveRequest::default() };
                let _ = environment.commit_command(Command::RequestMove(request));
            }
        }
        // An evacuation releases a replica, which must stay until its holder has answered.
        let evacuated_host = (services.iter())
            .find(|it| it.holder.as_ref().is_some_and(|holder| holder.host == host))
            .filter(|_| environment.options.has_replica_releases)
            .map(|service| service.replicas[0].host.clone());
        if let Some(host) = evacuated_host {
            let request = EvacuateRequest { force: true, ..EvacuateRequest::default() };
            let _ = environment.commit_command(Command::Evacuate { host: host.clone(), request });
            let _ =
                environment.commit_command(Command::CordonHost { name: host, is_cordoned: false });
        }
        let deadline_ms = available_ms + timeout_ms;
        self.run_until(deadline_ms.min(until_ms));
        for service in services.iter().filter(|_| deadline_ms <= until_ms) {
            let holder = self.get_service(service.service_id).holder;
            let holder = holder.and_then(|holder| self.instances.get(&holder.instance_id));
            let is_running = holder.is_some_and(|it| it.launch.host != host && it.is_active());
            assert!(is_running, "P9: {} has no holder outside the failed {host}", service.name);
        }
        self.run_until(until_ms);
        self.wait_for_protection();
        for service in services {
            let generation = self.get_service(service.service_id).generation;
            assert_eq!(generation, service.generation, "P9: the loss of one host cost the state");
        }
        self.environment.count_event("host failures in sync");
    }

    /// Lets output gather in logs that no link reads, until after the next failure.
    fn detach_tunnels(&mut self) {
        let now_ms = self.environment.now_ms;
        let index = self.environment.draw_index(self.gateways.len());
        self.gateways[index].health.should_break_links = true;
        self.run_step(MAX_STEP_MS);
        self.gateways[index].health.data_cut_until_ms = now_ms + 500;
        self.run_until(now_ms + 300);
    }

    fn block_event_loop(&mut self, service: &Service) {
        let holder_id = service.holder.as_ref().expect("the service is protected").instance_id;
        let until_ms = self.environment.now_ms + 1_000;
        self.instances.get_mut(&holder_id).expect("the holder runs").health.busy_until_ms =
            until_ms;
        self.run_until(until_ms);
        let failover_count = self.get_service(service.service_id).failover_count;
        assert_eq!(failover_count, service.failover_count, "P9: a slow handler caused a failover");
        self.environment.count_event("slow handlers");
    }

    fn lose_replica_without_quorum(&mut self, service: &Service) {
        let until_ms = self.environment.now_ms + 1_500;
        self.environment.control.replace_leader(until_ms);
        let replica = self.instances.get_mut(&service.replicas[0].instance_id);
        replica.expect("the replica runs").health.paused_until_ms = until_ms;
        let (lineage, mut first_event_ms) = ((service.service_id, service.generation), None);
        let start_ms = self.environment.now_ms;
        while self.environment.now_ms + (MAX_STEP_MS as u64) < until_ms {
            self.run_step(MAX_STEP_MS);
            let event_ms = self.environment.checker.history.event_times_ms.get(&lineage);
            if let Some(&event_ms) = event_ms.filter(|&&time_ms| time_ms > start_ms) {
                let duration_ms = event_ms - *first_event_ms.get_or_insert(event_ms);
                assert!(
                    duration_ms <= MAX_UNACKNOWLEDGED_MS,
                    "P9: a blocked holder handles events"
                );
            }
        }
        self.environment.count_event("blocked holders");
    }

    /// No replica may be promoted: its host may be the one that never returns. The loss oracle
    /// checks that.
    fn cut_off_all_hosts(&mut self) {
        let until_ms = self.environment.now_ms + 25_000;
        let health = Health {
            control_cut_until_ms: until_ms,
            data_cut_until_ms: until_ms,
            ..Health::default()
        };
        self.agents.iter_mut().for_each(|agent| agent.health = health);
        for instance in self.instances.values_mut() {
            instance.health = health;
            self.disturbed_services.insert(instance.launch.service_id);
        }
        while self.environment.now_ms < until_ms {
            self.run_step(300);
        }
    }

    /// Stalls a service's private connections again and again, as a congested network does. In half
    /// of the series the holder does not reach control either.
    fn inject_delay_spikes(&mut self, service_id: ServiceId) {
        let (mut instance_ids, should_cut_control) =
            (BTreeSet::new(), self.environment.now_ms.is_multiple_of(2));
        let failover_count = self.get_service(service_id).failover_count;
        let initial_ids: BTreeSet<_> = self.instances.keys().copied().collect();
        let mut query_count = 0;
        for _ in 0..SPIKE_COUNT {
            let duration_ms = 100 + self.environment.draw_index(900) as u64;
            let until_ms = self.environment.now_ms + duration_ms;
            let previous_count = self.get_service(service_id).failover_count;
            for (id, instance) in &mut self.instances {
                if instance.launch.service_id == service_id {
                    instance.health.data_cut_until_ms = until_ms;
                    if should_cut_control && instance.is_active() {
                        instance.health.control_cut_until_ms = until_ms;
                    }
                    instance_ids.insert(*id);
                }
            }
            query_count += usize::from(self.detect_query_until(service_id, until_ms + 300));
            assert!(
                duration_ms >= MIN_FAILOVER_SPIKE_MS
                    || self.get_service(service_id).failover_count == previous_count,
                "P9: a delay of {duration_ms} ms deposed a holder"
            );
        }
        assert!(
            should_cut_control || self.get_service(service_id).failover_count == failover_count,
            "P9: a delay deposed a holder that reaches control"
        );
        let replacement_count = instance_ids.difference(&initial_ids).count();
        // Even without a cut, a report to control can be late.
        let max_count = if should_cut_control { MAX_SPIKE_REPLACEMENT_COUNT } else { 1 };
        assert!(replacement_count <= max_count, "P9: replicas flap under delays");
        assert!(query_count <= MAX_SPIKE_QUERY_COUNT, "P9: the timeouts do not adapt to delays");
        self.environment.count_event("series of delay spikes");
    }

    /// Runs until `time_ms`, and returns whether control has queried the service's holder meanwhile.
    fn detect_query_until(&mut self, service_id: ServiceId, time_ms: u64) -> bool {
        let holder_id = self.get_service(service_id).holder.expect("it has a holder").instance_id;
        let mut was_queried = false;
        while self.environment.now_ms < time_ms {
            self.run_step(MAX_STEP_MS);
            let event = self.environment.control.map.watch_instance(holder_id, None);
            was_queried |= matches!(event, Ok(WatchEvent::Snapshot { view, .. }) if view.replica_query.is_some());
        }
        was_queried
    }

    /// Delays checkpoints or acknowledgements by one to three retransmissions, again and again.
    fn lose_segments(&mut self, service_id: ServiceId) {
        let instance_ids = self.list_protected_instances();
        let mut query_count = 0;
        for _ in 0..SPIKE_COUNT / 3 {
            let until_ms =
                self.environment.now_ms + [200, 600, 1_400][self.environment.draw_index(3)];
            for instance in self.instances.values_mut().filter(|_| self.environment.draw_bool(0.5))
            {
                instance.health.retransmission_time_ms = until_ms;
            }
            query_count += usize::from(self.detect_query_until(service_id, until_ms + 100));
        }
        // Losses that follow each other closely can add up to the timeout once.
        assert!(query_count <= 1, "P9: lost segments cause queries");
        assert_eq!(
            self.list_protected_instances(),
            instance_ids,
            "P9: a lost segment had an effect"
        );
        self.environment.count_event("series of lost segments");
    }

    /// Hangs the event loop of a replica, or loses every segment of its connection but no probe.
    fn stall_checkpoints(&mut self, service: &Service) {
        let (replica_id, start_ms) = (service.replicas[0].instance_id, self.environment.now_ms);
        let health = &mut self.instances.get_mut(&replica_id).expect("the replica runs").health;
        let (end_time_ms, timeout_ms) = match start_ms % 2 {
            0 => (&mut health.busy_until_ms, HANG_TIMEOUT_MS),
            _ => (&mut health.retransmission_time_ms, STALL_TIMEOUT_MS),
        };
        *end_time_ms = u64::MAX;
        let holder_id = service.holder.as_ref().expect("the service is protected").instance_id;
        // An acknowledgement in flight can end the first wait, so the second has its own deadline.
        let (mut deadline_ms, mut idle_since_ms, mut wait_count) = (None, start_ms, 0);
        // The gate opens at the drop. A later wait is for the next replica.
        while self.instances.contains_key(&replica_id) && self.instances[&holder_id].is_gated() {
            let (holder, now_ms) = (&self.instances[&holder_id], self.environment.now_ms);
            if holder.is_awaiting_replica() {
                let extension_ms =
                    MAX_EXTENSION_MS.min(holder.get_timeout_extension().as_millis() as u64);
                if deadline_ms.is_none() && wait_count < 2 {
                    deadline_ms = Some(now_ms + timeout_ms + 2 * extension_ms);
                    wait_count += 1;
                }
                assert!(Some(now_ms) < deadline_ms, "P9: a hung replica is not dropped");
            } else if deadline_ms.take().is_some() {
                idle_since_ms = now_ms;
            } else if now_ms > idle_since_ms + FAILOVER_TIMEOUT_MS {
                return self.heal_faults();
            }
            self.run_step(MAX_STEP_MS);
        }
        self.heal_faults();
        self.environment.count_event("hung replicas");
    }

    /// Stands for input that crashes every instance that handles it.
    fn crash_holder_twice(&mut self, service_id: ServiceId) {
        let generation = self.get_service(service_id).generation;
        self.disturbed_services.insert(service_id);
        for _ in 0..2 {
            let holder = self.get_service(service_id).holder.expect("the service is protected");
            self.instances.get_mut(&holder.instance_id).expect("the holder runs").has_exited = true;
            self.wait_for_protection();
        }
        assert!(self.get_service(service_id).generation > generation, "P9: failovers can loop");
        self.environment.count_event("repeated crashes");
    }

    pub fn get_service(&self, service_id: ServiceId) -> Service {
        let mut services = self.environment.control.map.list_services().into_iter();
        services.find(|service| service.service_id == service_id).expect("no round deletes one")
    }

    pub fn run_until(&mut self, time_ms: u64) {
        while self.environment.now_ms < time_ms {
            self.run_step(MAX_STEP_MS);
        }
    }
}

#[test]
fn failover_at_the_longest_timeout_is_on_time() {
    let options = crate::environment::Options { has_replicas: true, ..Default::default() };
    crate::world::run_simulation(940_002_969, options);
}

#[test]
fn evacuation_keeps_the_replica_of_a_lost_holder() {
    let options = crate::environment::Options {
        has_replicas: true,
        has_replica_releases: true,
        ..Default::default()
    };
    crate::run_seeds(0..30, options).expect("seed failed");
}
