//! Cuts one host off during a move, except from control. Its instances then answer every query, so
//! control must find out by other means which of them can serve clients.

use splice_api::{MoveMode, MoveRequest, Service};
use splice_map::Command;

use crate::{failover::MAX_STEP_MS, fault::Health, world::World};

/// A holder that reaches only control is failed over within this time.
const FAILOVER_TIMEOUT_MS: u64 = 8_000;
/// A holder that reaches no gateway is moved within this time after `unreachable_timeout_ms`.
const MOVE_TIMEOUT_MS: u64 = 12_000;
/// A service whose holder is not on the isolated host runs again within this time.
const STALL_TIMEOUT_MS: u64 = 3_000;

impl World {
    pub fn isolate_host_during_move(&mut self, service: &Service, mode: MoveMode) {
        let host = self.advance_move_randomly(service, mode);
        let start_ms = self.environment.now_ms;
        let (health, timeout_ms) = if self.environment.draw_bool(0.2) {
            self.environment.count_event("hosts that lose only the gateways");
            let timeout_ms = self.environment.control.config.unreachable_timeout_ms;
            let health = Health { gateway_cut_until_ms: u64::MAX, ..Health::default() };
            (health, timeout_ms + MOVE_TIMEOUT_MS)
        } else {
            (Health { data_cut_until_ms: u64::MAX, ..Health::default() }, FAILOVER_TIMEOUT_MS)
        };
        self.environment.print_trace("host failure", (&host, health));
        let (mut running_ms, mut has_held_service) = (start_ms, false);
        while self.environment.now_ms < start_ms + timeout_ms {
            // Control keeps starting instances on the host.
            for instance in self.instances.values_mut().filter(|it| it.launch.host == host) {
                instance.health = health;
            }
            self.run_step(MAX_STEP_MS);
            let now_ms = self.environment.now_ms;
            for instance in self.instances.values() {
                if instance.launch.service_id != service.service_id {
                } else if instance.launch.host == host {
                    has_held_service |= instance.has_been_active();
                } else if instance.is_delivering() {
                    running_ms = now_ms;
                }
            }
            assert!(
                has_held_service || now_ms < running_ms + STALL_TIMEOUT_MS,
                "P9: {} stalls although its holder is not on the isolated {host}",
                service.name
            );
        }
        let is_running = self.environment.now_ms < running_ms + STALL_TIMEOUT_MS / 2;
        // Gateways report only the holders for which they have clients.
        let is_unreported = health.gateway_cut_until_ms > 0 && !self.has_clients(service);
        assert!(is_running || is_unreported, "P9: {} stays on the isolated {host}", service.name);
        self.heal_faults();
    }

    /// The service must have a replica in sync after every step.
    pub fn move_without_fault(&mut self, service: &Service) {
        let request = MoveRequest { service: service.name.clone(), ..MoveRequest::default() };
        let command = Command::RequestMove(request);
        self.environment.commit_command(command).expect("the service has a holder");
        while !self.list_unfinished_moves().is_empty() {
            self.run_step(MAX_STEP_MS);
            let reason = self.get_service(service.service_id).unprotected_reason;
            assert_eq!(reason, None, "P9: a move cost {} its replica", service.name);
        }
        self.environment.count_event("moves without a fault");
    }

    fn has_clients(&self, service: &Service) -> bool {
        self.instances
            .values()
            .any(|it| it.launch.service_id == service.service_id && it.has_clients())
    }
}

#[test]
fn isolated_replica_replaces_only_a_holder_that_no_gateway_hears() {
    use crate::environment::{Environment, Options};

    for seed in 0..12 {
        let options = Options { has_replicas: true, ..Options::default() };
        let mut world = World::new(Environment::new(seed, options));
        let service = world.wait_for_protection().remove(0);
        let [holder_id, replica_id] = world.list_protected_instances().unwrap()[0];
        let (start_ms, is_holder_paused) = (world.environment.now_ms, seed % 4 == 3);
        let end_ms = start_ms + 5_000;
        let health = &mut world.instances.get_mut(&holder_id).unwrap().health;
        match seed % 4 {
            3 => health.paused_until_ms = end_ms,
            index => health.control_cut_until_ms = start_ms + [600, 2_000, 5_000][index as usize],
        }
        world.instances.get_mut(&replica_id).unwrap().health.data_cut_until_ms = end_ms;
        world.run_until(end_ms - 100);
        let current = world.get_service(service.service_id);
        let expected_id = if is_holder_paused { replica_id } else { holder_id };
        assert_eq!(current.holder.map(|it| it.instance_id), Some(expected_id), "seed {seed}");
        assert!(current.replicas.iter().all(|it| it.instance_id != replica_id), "seed {seed}");
    }
}
