//! Fails one restore, or one host around a move, which must cost no replicated service its state.

use splice_api::Service;

use crate::world::World;

const ROUND_COUNT: usize = 4;
/// Longer than any timeout between a holder and its replica.
const FAULT_DURATION_MS: u64 = 2_500;

impl World {
    pub fn run_move_fault_rounds(&mut self) {
        for _ in 0..ROUND_COUNT {
            self.heal_faults();
            let services = self.wait_for_protection();
            let service = &services[self.environment.draw_index(services.len())];
            self.fail_restore_beside_paused_holder(service);
            self.wait_for_protection();
            for service in services {
                let generation = self.get_service(service.service_id).generation;
                assert_eq!(generation, service.generation, "P9: one failure cost the state");
            }
        }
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
