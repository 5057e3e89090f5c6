//! Answers `agent --stop-instances`, which decides by these states when to send SIGTERM.

use splice_api::{ApiError, ErrorCode, MovePhase, ShutdownQuery, ShutdownState, ShutdownStatus};

use crate::{
    RouteMap,
    service::{DEFAULT_MAX_ATTEMPTS, InstanceRole, ServiceRecord},
};

impl RouteMap {
    /// Returns the state of each instance in `queries`.
    pub fn get_shutdown_status(&self, queries: &[ShutdownQuery]) -> ShutdownStatus {
        let is_budget_in_use = self.iter_in_transition().any(|service| {
            service.get_successor().is_some()
                || service.get_replica().is_some() && !service.replication.is_in_sync()
        });
        let states = queries.iter().map(|query| self.get_shutdown_state(query, is_budget_in_use));
        ShutdownStatus { can_evacuate: self.cluster.is_version_5(), states: states.collect() }
    }

    /// Fails while the map may lack running holders, whose shutdown must then wait as without control.
    pub fn check_holders_known(&self) -> Result<(), ApiError> {
        if self.may_await_restore() {
            let message = "the cluster is empty, and may be waiting for the restore of a backup";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        self.cluster.check_adoption_finished(ErrorCode::Unavailable)
    }

    fn get_shutdown_state(&self, query: &ShutdownQuery, is_budget_in_use: bool) -> ShutdownState {
        let Some(service) = self.services.get(&query.service_id) else {
            // A new cluster lists no service until a backup is restored into it.
            return match self.may_await_restore() || self.cluster.adoption.is_some() {
                true => ShutdownState::Recovering,
                false => ShutdownState::Retired,
            };
        };
        match service.find_role(query.instance_id) {
            _ if service.is_deleted => ShutdownState::Retired,
            Some(InstanceRole::Holder) => self.get_holder_state(service, is_budget_in_use),
            Some(InstanceRole::Candidate)
                if service.get_successor().is_some_and(|target| target.pid.is_some()) =>
            {
                ShutdownState::Moving
            }
            // Its holder may have died unnoticed, or may fail to move.
            Some(InstanceRole::Replica) if service.replication.is_in_sync() => {
                let is_releasing =
                    service.replication.get_query().is_some_and(|it| it.is_release_requested);
                match is_releasing || service.is_replica_last_resort() {
                    true => ShutdownState::Moving,
                    false => ShutdownState::Holding,
                }
            }
            Some(InstanceRole::Retiring) | None => {
                if service.recovery.is_finished {
                    ShutdownState::Retired
                } else if service.route.generation != query.generation {
                    ShutdownState::Lost
                } else if service.is_holder(query.instance_id) || service.is_unavailable() {
                    ShutdownState::Recovering
                } else {
                    ShutdownState::Retired
                }
            }
            Some(_) => ShutdownState::Replaceable,
        }
    }

    fn get_holder_state(&self, service: &ServiceRecord, is_budget_in_use: bool) -> ShutdownState {
        if service.recovery.is_finished {
            // It exits by itself once its clients have taken their output.
            return ShutdownState::Moving;
        } else if service.get_move_refusal().is_some() && service.is_revision_known()
            || self.cluster.hosts.len() < 2
        {
            return ShutdownState::Unmovable;
        }
        let Some(record) = service.get_deadline_move() else { return ShutdownState::Holding };
        let (attempt_count, is_queued) =
            (record.status.attempt_count, record.status.phase == MovePhase::Queued);
        let failed_count = attempt_count.saturating_sub((!is_queued).into());
        // A target that becomes ready clears `start_failure_hosts`.
        if failed_count >= DEFAULT_MAX_ATTEMPTS && !service.recovery.start_failure_hosts.is_empty()
        {
            ShutdownState::StartsFail
        } else if is_queued && !is_budget_in_use {
            ShutdownState::Blocked { attempt_count }
        } else {
            ShutdownState::Moving
        }
    }
}
