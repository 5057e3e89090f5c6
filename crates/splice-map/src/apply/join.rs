//! Instances that an orchestrator starts with a join token.

use std::net::SocketAddr;

use splice_api::{AddressPolicy, ApiError, ErrorCode, OperationId};
use splice_proto::id::ServiceId;

use super::check_range;
use crate::{
    Reply, RouteMap, TokenHash,
    service::{DepartureCause, Location, MoveRecord, ServiceRecord},
};

const MAX_TOKENS_PER_SERVICE: usize = 256;
const MAX_HOST_LABEL_BYTES: usize = 253;

impl RouteMap {
    /// Returns the error that [`Command::Join`](crate::Command::Join) would give, so that invalid
    /// tokens and standby instances stay out of the log.
    pub fn check_join(
        &self,
        token_hash: &TokenHash,
        replace_holder: bool,
        now_ms: u64,
    ) -> Result<(), ApiError> {
        // The tokens of a backup are unknown until its services are adopted.
        self.cluster.check_adoption_finished(ErrorCode::Unavailable)?;
        if self.may_await_restore() {
            let message =
                "the cluster has had no service, so it knows no join token: restore its backup";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        self.find_joinable_service(token_hash, replace_holder, now_ms).map(drop)
    }

    /// Returns the service of a join token.
    pub fn get_token_service(&self, token_hash: &TokenHash) -> Option<ServiceId> {
        self.index.join_tokens.get(token_hash).copied()
    }

    pub(super) fn add_join_token(
        &mut self,
        name: &str,
        token_hash: TokenHash,
        lifetime_ms: Option<u64>,
    ) -> Result<(), ApiError> {
        let service = self.find_service(name)?;
        if service.has_agent() {
            let message = format!("service {name} has a command, so agents start its instances");
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        let now_ms = self.cluster.time_ms;
        let mut tokens = service.join_tokens.clone();
        tokens.retain(|_, expires_at_ms| now_ms < *expires_at_ms);
        tokens.insert(token_hash, now_ms.saturating_add(lifetime_ms.unwrap_or(u64::MAX)));
        check_range("the number of join tokens", tokens.len(), 1..=MAX_TOKENS_PER_SERVICE)?;
        self.update_definition(service.id(), |service, _| service.join_tokens = tokens);
        Ok(())
    }

    pub(super) fn revoke_join_tokens(&mut self, name: &str) -> Result<(), ApiError> {
        let service_id = self.find_service(name)?.id();
        self.record_revoked_tokens(service_id);
        self.update_definition(service_id, |service, _| service.join_tokens.clear());
        Ok(())
    }

    pub(super) fn join_service(
        &mut self,
        token_hash: &TokenHash,
        address: SocketAddr,
        host: &str,
        replace_holder: bool,
    ) -> Result<Reply, ApiError> {
        check_range("the length of host", host.len(), 1..=MAX_HOST_LABEL_BYTES)?;
        if address.ip().is_unspecified() || address.port() == 0 {
            let message = format!("gateways cannot dial private_address {address}");
            return Err(ApiError::new(ErrorCode::InvalidRequest, message));
        }
        let service_id =
            self.find_joinable_service(token_hash, replace_holder, self.cluster.time_ms)?.id();
        let due_move = self.find_due_move(&self.services[&service_id], self.cluster.time_ms);
        let due_move_id = due_move.map(MoveRecord::id).filter(|_| self.cluster.is_version_4());
        let location = Location::Joined { host, address };
        let launch = self.update_service(service_id, |service, cluster| {
            if service.needs_first_instance() {
                service.add_instance(location, AddressPolicy::default(), cluster);
            } else if let Some(move_id) = due_move_id {
                service.admit_move(move_id, location, cluster);
            } else {
                service.ensure_move_requested(DepartureCause::Replacement, None, cluster);
                service.admit_move(service.get_admissible_move()?.id(), location, cluster);
            }
            service.get_successor().map(|instance| service.describe_launch(instance, cluster))
        });
        let launch = launch.flatten().expect("find_joinable_service found the service idle");
        Ok(Reply::Launch(Box::new(launch)))
    }

    /// Returns a move that waits only for an instance to join.
    fn find_due_move<'a>(&self, service: &'a ServiceRecord, now_ms: u64) -> Option<&'a MoveRecord> {
        let is_due = |record: &&MoveRecord| record.due_at_ms <= now_ms;
        if !self.cluster.is_version_4() {
            return service.get_admissible_move().filter(is_due);
        }
        // A holder that got SIGTERM exits before long, and no preemption would make room for it.
        let mut due_moves = service.iter_admissible_moves().filter(is_due);
        due_moves
            .find(|it| it.is_terminating() || self.has_move_budget(service, it.status.operation_id))
    }

    /// Returns whether the fleet, the group of `service` and the operation allow one more move.
    fn has_move_budget(&self, service: &ServiceRecord, operation_id: Option<OperationId>) -> bool {
        let (mut fleet_count, mut group_count, mut operation_count) = (0, 0, 0);
        for other in self.iter_in_transition() {
            let Some(record) = other.get_active_move() else { continue };
            fleet_count += 1;
            group_count += u32::from(other.spec.group_name() == service.spec.group_name());
            operation_count += u32::from(record.status.operation_id == operation_id);
        }
        let operation = operation_id.and_then(|id| self.cluster.operations.get(&id));
        let budgets = self.cluster.move_budgets;
        fleet_count < budgets.max_active_moves.get()
            && group_count < budgets.max_moves_per_gateway.get()
            && operation
                .and_then(|it| it.max_concurrent_moves)
                .is_none_or(|it| operation_count < it)
    }

    fn find_joinable_service(
        &self,
        token_hash: &TokenHash,
        replace_holder: bool,
        now_ms: u64,
    ) -> Result<&ServiceRecord, ApiError> {
        let service = (self.index.join_tokens.get(token_hash))
            .map(|service_id| &*self.services[service_id])
            .filter(|service| service.join_tokens.get(token_hash) > Some(&now_ms))
            .filter(|_| !self.keys().revoked_tokens.contains(token_hash))
            .ok_or_else(|| {
                ApiError::new(ErrorCode::Unauthenticated, "the join token is unknown or expired")
            })?;
        let is_launch_due =
            service.recovery.launch_due_at_ms <= now_ms || self.cluster.is_version_1();
        let needs_instance = (service.needs_first_instance() && is_launch_due)
            || self.find_due_move(service, now_ms).is_some()
            || (replace_holder
                && service.is_idle()
                && (!self.cluster.is_version_4() || self.has_move_budget(service, None)));
        needs_instance.then_some(service).ok_or_else(|| {
            let message = format!("service {} needs no new instance now", service.spec.name);
            ApiError::new(ErrorCode::NoVacancy, message)
        })
    }
}
