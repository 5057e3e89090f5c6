//! Lets the reshuffle policy change a replica's address, up to a random step of that change.

use splice_api::{MoveMode, PolicyUpdate, ReshufflePolicy, Service};
use splice_map::Command;

use crate::{failover::MAX_STEP_MS, world::World};

const POLICY_INTERVAL_MS: u64 = 2_000;
const START_TIMEOUT_MS: u64 = 20_000;
const MAX_STEP_COUNT: usize = 60;

impl World {
    /// Returns the host of the holder or of the replica. Until then neither may be replaced.
    pub fn advance_replica_readdress(&mut self, service: &Service) -> String {
        let (holder, replica) = (service.holder.as_ref().expect("protected"), &service.replicas[0]);
        let instance_ids = self.list_protected_instances();
        let (mode, interval_ms) = (MoveMode::Readdress, POLICY_INTERVAL_MS);
        self.set_policy(Some(ReshufflePolicy { mode, interval_ms, ..Default::default() }));
        let deadline_ms = self.environment.now_ms + START_TIMEOUT_MS;
        while self.count_listeners(service) < 2 {
            assert!(self.environment.now_ms < deadline_ms, "a replica keeps its address");
            self.run_step(MAX_STEP_MS);
        }
        self.set_policy(None);
        for _ in 0..self.environment.draw_index(MAX_STEP_COUNT) {
            self.run_step(MAX_STEP_MS);
        }
        assert_eq!(self.list_protected_instances(), instance_ids, "P9: a readdress cost a replica");
        let event = match self.count_listeners(service) {
            2 => "host failures while a replica has two addresses",
            _ => "host failures after a replica's readdress",
        };
        self.environment.count_event(event);
        [&holder.host, &replica.host][self.environment.draw_index(2)].clone()
    }

    fn set_policy(&mut self, policy: Option<ReshufflePolicy>) {
        let command = Command::SetPolicy(PolicyUpdate { policy, expected_version: None });
        self.environment.commit_command(command).expect("the policy is valid");
    }

    /// Counts the addresses on which the replica of `service` listens.
    fn count_listeners(&self, service: &Service) -> usize {
        let listeners = self.environment.network.values();
        listeners.filter(|it| it.instance_id == service.replicas[0].instance_id).count()
    }
}
