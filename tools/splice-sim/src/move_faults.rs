//! Fails one restore, or one host around a move, which must cost no replicated service its state.

use splice_api::{MoveMode, MovePhase, MoveRequest, Service};
use splice_map::Command;

use crate::{failover::MAX_STEP_MS, fault::Health, instance::Instance, world::World};

const ROUND_COUNT: usize = 4;
/// Longer than any timeout between a holder and its replica.
const FAULT_DURATION_MS: u64 = 2_500;
/// Longer than the pause of a retried move.
const SAMPLING_PERIOD_MS: u64 = 500;

impl World {
    pub fn run_move_fault_rounds(&mut self) {
        for _ in 0..ROUND_COUNT {
            self.heal_faults();
            let services = self.wait_for_protection();
            let service = &services[self.environment.draw_index(services.len())];
            match self.environment.draw_index(11) {
                0 if self.environment.options.has_isolated_hosts => {
                    self.move_without_fault(service)
                }
                index if self.environment.options.has_isolated_hosts => {
                    let mode = if index < 3 { MoveMode::Readdress } else { MoveMode::Move };
                    self.isolate_host_during_move(service, mode);
                }
                0 => self.fail_restore_beside_paused_holder(service),
                10 => self.lose_replica_without_control(service),
                1 | 2 => self.fail_host_during_move(service, MoveMode::Readdress),
                _ => self.fail_host_during_move(service, MoveMode::Move),
            }
            self.wait_for_protection();
            for service in services {
                let generation = self.get_service(service.service_id).generation;
                assert_eq!(generation, service.generation, "P9: one failure cost the state");
            }
        }
    }

    /// Runs one or two moves up to a random step, and returns the host of a random instance.
    pub fn advance_move_randomly(&mut self, service: &Service, mode: MoveMode) -> String {
        if self.environment.options.has_replica_readdresses {
            return self.advance_replica_readdress(service);
        }
        let host_index = self.environment.draw_index(2 * self.agents.len());
        let to = self
            .agents
            .get(host_index)
            .filter(|_| mode == MoveMode::Move)
            .map(|it| it.host.clone());
        let request =
            MoveRequest { service: service.name.clone(), mode, to, ..MoveRequest::default() };
        for _ in 0..=self.environment.draw_index(2) {
            let command = Command::RequestMove(request.clone());
            self.environment.commit_command(command).expect("the service has a holder");
        }
        // The steps around the release are short, so half of the faults are timed from the freeze.
        let mut max_step_count = 100;
        if mode == MoveMode::Move && self.environment.draw_bool(0.5) {
            while !self.instances.values().any(Instance::is_frozen)
                && !self.list_unfinished_moves().is_empty()
            {
                self.run_step(MAX_STEP_MS);
            }
            max_step_count = 30;
        }
        for _ in 0..self.environment.draw_index(max_step_count) {
            self.run_step(MAX_STEP_MS);
        }
        let phase = self
            .list_unfinished_moves()
            .iter()
            .map(|it| it.phase)
            .find(|it| *it != MovePhase::Queued);
        let Self { environment, instances, .. } = self;
        environment.count_event(match phase {
            _ if instances.values().any(Instance::is_frozen) => "host failures in a pause",
            Some(MovePhase::Starting) => "host failures before a grant",
            Some(MovePhase::Granted) => "host failures during a grant",
            _ => "host failures after a release",
        });
        let own_instances =
            instances.values().filter(|it| it.launch.service_id == service.service_id);
        let hosts: Vec<_> = own_instances.map(|it| it.launch.host.clone()).collect();
        hosts[environment.draw_index(hosts.len())].clone()
    }

    fn fail_host_during_move(&mut self, service: &Service, mode: MoveMode) {
        let host = &self.advance_move_randomly(service, mode);
        let Self { environment, agents, instances, .. } = self;
        let (kind, until_ms) = (environment.draw_index(4), environment.now_ms + FAULT_DURATION_MS);
        let health = match kind {
            0 => Health {
                control_cut_until_ms: until_ms,
                data_cut_until_ms: until_ms,
                ..Health::default()
            },
            _ => Health { paused_until_ms: until_ms, ..Health::default() },
        };
        environment.print_trace("host failure", (host, kind, health));
        agents.iter_mut().filter(|it| it.host == *host).for_each(|it| it.health = health);
        for instance in instances.values_mut().filter(|it| it.launch.host == *host) {
            (instance.health, instance.has_exited) = (health, instance.has_exited || kind > 1);
        }
        let (host, mut is_running) = (host.clone(), false);
        self.run_until(until_ms - SAMPLING_PERIOD_MS);
        while self.environment.now_ms + (MAX_STEP_MS as u64) < until_ms {
            self.run_step(MAX_STEP_MS);
            is_running |= self.instances.values().any(|it| {
                it.launch.service_id == service.service_id
                    && it.launch.host != host
                    && it.is_active()
            });
        }
        assert!(is_running, "P9: {} has no holder outside the failed {host}", service.name);
    }

    fn lose_replica_without_control(&mut self, service: &Service) {
        let holder_id = service.holder.as_ref().expect("the service is protected").instance_id;
        let until_ms = self.environment.now_ms + FAULT_DURATION_MS;
        self.instances.get_mut(&holder_id).expect("the holder runs").health.control_cut_until_ms =
            until_ms + SAMPLING_PERIOD_MS;
        self.instances
            .get_mut(&service.replicas[0].instance_id)
            .expect("the replica runs")
            .has_exited = true;
        self.run_until(until_ms);
        assert!(
            !self.instances[&holder_id].is_gated(),
            "P6: the holder waits for a dropped replica"
        );
        self.environment.count_event("relayed drops");
    }

    fn fail_restore_beside_paused_holder(&mut self, service: &Service) {
        let holder_id = service.holder.as_ref().expect("the service is protected").instance_id;
        let until_ms = self.environment.now_ms + FAULT_DURATION_MS;
        self.instances.get_mut(&holder_id).expect("the holder runs").health.paused_until_ms =
            until_ms;
        let replica = self.instances.get_mut(&service.replicas[0].instance_id);
        replica.expect("the replica runs").inject_restore_failure();
        self.run_until(until_ms);
    }
}
