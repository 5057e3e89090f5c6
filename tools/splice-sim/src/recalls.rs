//! Fails a move's target around its activation. The source must get the service back if the target
//! was never active, and must never get it back after a client has seen the target.

use splice_api::{Launch, MovePhase, MoveRequest, Service};
use splice_map::Command;
use splice_proto::id::InstanceId;

use crate::{
    environment::Environment, failover::MAX_STEP_MS, fault::Health, gateway::Gateway, world::World,
};

const ROUND_COUNT: usize = 4;
/// Longer than control waits for a silent host.
const FAULT_DURATION_MS: u64 = 9_000;
/// Every earlier fault has had its effect after this time.
const SETTLE_TIME_MS: u64 = 3_000;
/// Control has a heartbeat of each gateway after this time.
const HEARTBEAT_TIME_MS: u64 = 1_000;
/// A round is skipped if its move has not been released after this time.
const RELEASE_TIMEOUT_MS: u64 = 5_000;

impl Environment {
    /// Rolls the record back to the `step_count` steps that the source of `launch` has. Whatever the
    /// target sends from now on is wrong for every client.
    pub fn check_recall(&mut self, launch: &Launch, step_count: usize) {
        let (lineage, epoch) = ((launch.service_id, launch.generation), launch.placement.epoch);
        assert!(
            self.control.is_holder(launch.placement.instance_id)
                || self
                    .control
                    .map
                    .list_services()
                    .iter()
                    .all(|service| { (service.service_id, service.generation) != lineage }),
            "P1: a source has resumed, but another instance holds its generation"
        );
        if self.checker.check_failover(lineage, epoch, step_count) > 0 {
            self.count_event("recalls that undo steps");
        }
        self.checker.record_release(lineage, epoch);
        self.checker.check_activation(lineage, epoch);
        self.count_event("recalls");
    }
}

impl World {
    pub fn run_recall_rounds(&mut self) {
        self.heal_faults();
        for _ in 0..ROUND_COUNT {
            self.heal_nodes();
            self.run_coarse_steps(SETTLE_TIME_MS);
            // A gateway cannot answer for a process that has run since the move's admission, or without control.
            let can_gateways_answer = self.gateways.iter().all(Gateway::has_one_process)
                && !self.environment.options.has_peer_routes;
            self.run_coarse_steps(HEARTBEAT_TIME_MS);
            let services = self.environment.control.map.list_services();
            let index = self.environment.draw_index(services.len());
            if let Some(service) = services.get(index).filter(|it| it.holder.is_some())
                && self.list_unfinished_moves().is_empty()
                && let Some(target_id) = self.move_until_release(service)
            {
                self.fail_target(service, target_id, can_gateways_answer);
            }
        }
    }

    /// Returns the target of a move of `service`, in the step in which its source has released.
    fn move_until_release(&mut self, service: &Service) -> Option<InstanceId> {
        let request = MoveRequest { service: service.name.clone(), ..MoveRequest::default() };
        self.environment.commit_command(Command::RequestMove(request)).ok()?;
        let source_id = service.holder.as_ref()?.instance_id;
        let (end_ms, is_slow) =
            (self.environment.now_ms + RELEASE_TIMEOUT_MS, self.environment.draw_bool(0.7));
        while self.environment.now_ms < end_ms {
            self.run_step(MAX_STEP_MS);
            let moves = self.list_unfinished_moves();
            let Some(granted) = moves.iter().find(|it| it.phase == MovePhase::Granted) else {
                continue;
            };
            let target_id = granted.target.as_ref()?.instance_id;
            if is_slow {
                self.instances.get_mut(&target_id)?.delay_activation();
            }
            if self.instances.get(&source_id)?.is_released() {
                return Some(target_id);
            }
        }
        None
    }

    fn fail_target(&mut self, service: &Service, target_id: InstanceId, can_gateways_answer: bool) {
        for _ in 0..self.environment.draw_index(6).saturating_sub(2) {
            self.run_step(MAX_STEP_MS);
        }
        let Self { environment, agents, gateways, instances, disturbed_services, .. } = self;
        let Some(target) = instances.get_mut(&target_id) else { return };
        disturbed_services.insert(service.service_id);
        let (kind, until_ms) = (environment.draw_index(5), environment.now_ms + FAULT_DURATION_MS);
        let health = match kind {
            0 | 1 => Health::default(),
            2 => Health {
                control_cut_until_ms: until_ms,
                data_cut_until_ms: until_ms,
                ..Health::default()
            },
            _ => Health { paused_until_ms: until_ms, ..Health::default() },
        };
        environment.print_trace("target failure", (target_id, kind));
        let is_killed = matches!(kind, 0 | 1 | 4);
        (target.health, target.has_exited) = (health, target.has_exited || is_killed);
        let (host, was_active) = (target.launch.host.clone(), target.has_been_active());
        let source_host = service.holder.as_ref().map(|holder| &holder.host);
        // The loss of a shared host would be that of the source too.
        let has_own_host = source_host != Some(&host);
        agents
            .iter_mut()
            .filter(|it| it.host == host && has_own_host)
            .for_each(|it| it.health = health);
        let has_gateway_fault = environment.draw_bool(0.3);
        if has_gateway_fault {
            let index = environment.draw_index(gateways.len());
            match environment.draw_index(3) {
                0 => gateways[index].start_upgrade(environment),
                1 => gateways[index].restart_process(environment),
                _ => gateways[index].health.control_cut_until_ms = until_ms,
            }
        }
        let recall_count = environment.coverage.get("recalls").copied();
        self.run_coarse_steps(FAULT_DURATION_MS);
        let services = self.environment.control.map.list_services();
        let is_kept = (services.iter())
            .any(|it| (it.service_id, it.generation) == (service.service_id, service.generation));
        let environment = &mut self.environment;
        if !is_killed && environment.coverage.get("recalls").copied() > recall_count {
            environment.count_event("recalls from a live target");
        }
        if !is_kept {
            environment.count_event("takeovers of a lost target");
        }
        if !was_active && !has_gateway_fault && can_gateways_answer {
            assert!(is_kept, "P7: a target that was never active has cost the state");
            environment.count_event("losses of a target before its activation");
        }
    }

    fn run_coarse_steps(&mut self, duration_ms: u64) {
        let end_ms = self.environment.now_ms + duration_ms;
        while self.environment.now_ms < end_ms {
            self.run_step(60);
        }
    }
}
