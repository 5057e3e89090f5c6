//! The halts and refusals of a cluster, which a restore takes from its backup and from the gateways.

use splice_api::ClusterSafeguards;

use super::Cluster;

impl Cluster {
    pub fn copy_safeguards(&self) -> ClusterSafeguards {
        ClusterSafeguards {
            policy_halt_reason: self.policy.halt_reason.clone(),
            is_rebalancing_halted: self.is_rebalancing_halted,
            failed_program_digests: self.failed_programs.clone(),
            irreversible_deployments: self.history.irreversible_deployments.clone(),
            expired_gateways: self.expired_gateways.clone(),
            drained_expired_gateways: self.drained_expired_gateways.clone(),
        }
    }

    /// Replaces the safeguards by the `later` ones, as `merge_safeguards` adds them.
    pub fn replace_safeguards(&mut self, later: ClusterSafeguards) {
        self.is_rebalancing_halted = false;
        self.failed_programs.clear();
        self.history.irreversible_deployments.clear();
        self.expired_gateways.clear();
        self.drained_expired_gateways.clear();
        self.merge_safeguards(later);
    }

    /// Adds the safeguards of another cluster, except for the halt, which belongs to its policy.
    pub fn merge_safeguards(&mut self, other: ClusterSafeguards) {
        self.is_rebalancing_halted |= other.is_rebalancing_halted;
        self.failed_programs.extend(other.failed_program_digests);
        for version in other.irreversible_deployments {
            self.record_irreversible_deployment(Some(version));
        }
        for name in other.expired_gateways {
            if self.get_gateway(&name).is_err() {
                if other.drained_expired_gateways.contains(&name) {
                    self.drained_expired_gateways.insert(name.clone());
                }
                self.expired_gateways.insert(name);
            }
        }
    }
}
