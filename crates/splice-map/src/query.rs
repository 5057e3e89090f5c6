//! Reads: API documents built from the records.

use std::cmp::Reverse;

use splice_api::{
    ApiError, AuditEntry, AuditQuery, Directive, ErrorCode, Instance, Launch, Move, MoveMode,
    MovePhase, MoveQuery, Operation, OperationId, PolicyStatus, Replica, Service,
    strip_process_output,
};
use splice_proto::id::{InstanceId, MoveId, ServiceId};

use crate::{
    RouteMap,
    service::{MoveRecord, ServiceRecord},
    state::not_found_error,
};

impl RouteMap {
    /// Returns a service. One from a backup is unavailable until its holder is verified, because
    /// its epoch and generation may be out of date.
    pub fn get_service(&self, name: &str) -> Result<Service, ApiError> {
        self.cluster.check_adoption_finished(ErrorCode::Unavailable)?;
        let service = self.find_service(name)?;
        if service.recovery.is_unverified {
            let message = format!("the restored holder of service {name} is not yet verified");
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        Ok(describe_service(service))
    }

    /// Returns all services, ordered by name.
    pub fn list_services(&self) -> Vec<Service> {
        if let Some(adoption) = &self.cluster.adoption {
            let waiting_for = self.cluster.describe_adoption_wait();
            let mut services: Vec<_> = (adoption.services.values())
                .map(|service| Service {
                    holder: None,
                    target: None,
                    waiting_for: waiting_for.clone(),
                    ..describe_service(service)
                })
                .collect();
            services.sort_by(|first, second| first.name.cmp(&second.name));
            return services;
        }
        self.index.names.values().map(|id| describe_service(&self.services[id])).collect()
    }

    /// Returns the number of services, and those at `range` of [`Self::list_services`].
    pub fn list_service_range(&self, range: std::ops::Range<usize>) -> (usize, Vec<Service>) {
        if self.cluster.adoption.is_some() {
            let services = self.list_services();
            return (
                services.len(),
                services.into_iter().skip(range.start).take(range.len()).collect(),
            );
        }
        let ids = self.index.names.values().skip(range.start).take(range.len());
        (self.index.names.len(), ids.map(|id| describe_service(&self.services[id])).collect())
    }

    /// Returns an unfinished or recently finished move.
    pub fn get_move(&self, move_id: MoveId) -> Result<Move, ApiError> {
        let status = match self.find_move(move_id) {
            Some((_, record)) => Some(&record.status),
            None => self.cluster.history.moves.get(&move_id).map(Box::as_ref),
        };
        status
            .map(|found| self.describe_move(found))
            .ok_or_else(|| not_found_error("move", move_id))
    }

    /// Returns the matching moves, ordered by id.
    pub fn list_moves(&self, query: &MoveQuery) -> Vec<Move> {
        let limit = query.limit.unwrap_or(usize::MAX);
        let is_match = |status: &&Move| {
            query.service.as_ref().is_none_or(|name| *name == status.service)
                && query.operation_id.is_none_or(|id| Some(id) == status.operation_id)
        };
        let mut moves: Vec<&Move> = Vec::new();
        if query.is_finished != Some(false) {
            let finished = self.cluster.history.moves.values().map(Box::as_ref);
            moves.extend(finished.rev().filter(is_match).take(limit));
        }
        if query.is_finished != Some(true) {
            let unfinished = self.iter_unfinished_moves().map(|record| &record.status);
            moves.extend(unfinished.rev().filter(is_match).take(limit));
        }
        moves.sort_by_key(|status| Reverse(status.move_id));
        moves.iter().take(limit).rev().map(|status| self.describe_move(status)).collect()
    }

    /// Returns an unfinished or recently finished operation.
    pub fn get_operation(&self, operation_id: OperationId) -> Result<Operation, ApiError> {
        let operation = self.cluster.operations.get(&operation_id);
        operation.cloned().ok_or_else(|| not_found_error("operation", operation_id))
    }

    /// Returns the unfinished and recently finished operations, oldest first.
    pub fn list_operations(&self) -> Vec<Operation> {
        self.cluster.operations.values().cloned().collect()
    }

    /// Returns the recurring reshuffle.
    pub fn get_policy(&self) -> PolicyStatus {
        self.cluster.policy.clone()
    }

    /// Returns the matching audit entries, oldest first.
    pub fn list_audit(&self, query: &AuditQuery) -> Vec<AuditEntry> {
        let newest_first = self.cluster.history.audit.iter().rev();
        let mut entries: Vec<_> = newest_first
            .take_while(|entry| Some(entry.version) > query.since)
            .take(query.limit.unwrap_or(usize::MAX))
            .map(|entry| AuditEntry {
                action: strip_process_output(&entry.action).to_owned(),
                ..entry.clone()
            })
            .collect();
        entries.reverse();
        entries
    }

    /// Returns whether the service exists, or is deleted and may still have an instance.
    /// During an adoption any service may, and in a new cluster that may still get a backup.
    pub fn has_service(&self, service_id: ServiceId) -> bool {
        let awaits_restore =
            self.cluster.is_unused && self.version() < splice_api::MIN_RESTORED_VERSION;
        self.services.contains_key(&service_id) || self.cluster.adoption.is_some() || awaits_restore
    }

    /// Returns the launch of an instance that the agent of `host` has yet to start.
    pub fn get_launch(&self, host: &str, instance_id: InstanceId) -> Result<Launch, ApiError> {
        let (service, instance) = self
            .find_instance(instance_id)
            .ok_or_else(|| not_found_error("instance", instance_id))?;
        if !service.has_agent() || instance.host != host {
            let message = format!("instance {instance_id} is not assigned to host {host}");
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        if instance.directive != Directive::Run || instance.pid.is_some() {
            let message = format!("instance {instance_id} has already started or must stop");
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        Ok(service.describe_launch(instance, &self.cluster))
    }

    /// Returns whether the instance is committed and not known to have exited.
    pub fn contains_instance(&self, instance_id: InstanceId) -> bool {
        self.index.instances.contains_key(&instance_id)
    }

    /// Iterates over those that were launched before `time_ms`, each with its service's name.
    pub fn iter_holders_and_replicas(
        &self,
        time_ms: u64,
    ) -> impl Iterator<Item = (&str, InstanceId)> {
        self.services.values().flat_map(move |service| {
            (service.get_holder().into_iter().chain(service.get_replica()))
                .filter(move |instance| instance.launched_at_ms < time_ms)
                .map(|instance| (service.spec.name.as_str(), instance.id()))
        })
    }

    /// Returns the service that the instance belongs to.
    pub fn get_instance_service(&self, instance_id: InstanceId) -> Option<ServiceId> {
        self.index.instances.get(&instance_id).copied()
    }

    /// Returns the service of `instance_id`, if the agent of `host` runs that instance.
    pub fn get_hosted_service(&self, host: &str, instance_id: InstanceId) -> Option<ServiceId> {
        let (service, instance) = self.find_instance(instance_id)?;
        (service.has_agent() && instance.host == host).then(|| service.id())
    }

    pub(crate) fn describe_move(&self, status: &Move) -> Move {
        let waiting_for = status.waiting_for.clone().or_else(|| self.describe_move_wait(status));
        Move { waiting_for, ..status.clone() }
    }

    fn describe_move_wait(&self, status: &Move) -> Option<String> {
        let get_host = |instance: &Option<Instance>| Some(instance.as_ref()?.host.clone());
        Some(match (status.phase, status.mode) {
            (MovePhase::Finished, _) => return None,
            (MovePhase::Queued, _) => describe_queue_wait(self.find_service(&status.service).ok()?),
            (MovePhase::Starting, _)
                if self.find_service(&status.service).ok()?.replication.get_query().is_some() =>
            {
                format!("the source on host {} to release its replica", get_host(&status.source)?)
            }
            (MovePhase::Starting, _)
                if self.find_service(&status.service).ok()?.get_ungranted_target().is_some() =>
            {
                let service = self.find_service(&status.service).ok()?;
                let replica = service.get_next_replica().or(service.get_replica())?;
                format!("the replica on host {} to be ready", replica.host)
            }
            (MovePhase::Starting, MoveMode::Move) => {
                format!("the target on host {} to start", get_host(&status.target)?)
            }
            (MovePhase::Starting, MoveMode::Readdress) => {
                format!("host {} to add the new address", get_host(&status.target)?)
            }
            (MovePhase::Granted, _) => {
                format!("the source on host {} to release or abort", get_host(&status.source)?)
            }
            (MovePhase::Retiring, MoveMode::Move) => {
                format!("the source on host {} to exit", get_host(&status.source)?)
            }
            (MovePhase::Retiring, MoveMode::Readdress) => {
                format!("host {} to remove the old address", get_host(&status.source)?)
            }
        })
    }
}

pub(crate) fn describe_service(service: &ServiceRecord) -> Service {
    let active_move = service.get_active_move();
    let target = active_move
        .and_then(MoveRecord::target)
        .or_else(|| service.get_successor().map(|instance| instance.first_placement));
    let recovery = &service.recovery;
    let holder =
        service.route.holder.filter(|_| !recovery.is_unverified && !recovery.is_holder_missing());
    Service {
        name: service.spec.name.clone(),
        service_id: service.id(),
        version: service.version,
        generation: service.route.generation,
        epoch: service.holder_epoch,
        holder: holder.and_then(|placement| service.describe_placement(placement)),
        target: target.and_then(|placement| service.describe_placement(placement)),
        move_id: active_move.map(MoveRecord::id),
        waiting_for: describe_holder_wait(service).or_else(|| service.ownership.describe_wait()),
        pending_listen: service.ownership.list_pending_urls(),
        listen_version: service.ownership.version,
        failure_count: service.recovery.failure_count,
        last_failure: service.recovery.last_failure.clone(),
        listen: service.spec.listen.clone(),
        command: service.spec.command.clone(),
        labels: service.spec.labels.clone(),
        group: service.spec.group_name().to_owned(),
        working_directory: service.spec.working_directory.clone(),
        revision: service.revisions.running.revision_index + 1,
        pending_revision: service.revisions.get_pending_index().map(|index| index + 1),
        is_hung: service.recovery.is_holder_hung(),
        is_on_trial: service.get_open_trial().is_some(),
        replica_count: service.spec.replicas,
        outbound: service.spec.outbound.clone(),
        replicas: describe_replica(service).into_iter().collect(),
        unprotected_reason: describe_unprotected_reason(service),
        replica_refusal: get_replica_refusal(service).cloned(),
        failover_count: service.replication.failover_count,
        is_pending_revision_failed: service.revisions.has_failed_pending(),
        move_refusal: service.find_any_refusal().map(str::to_owned),
    }
}

fn describe_replica(service: &ServiceRecord) -> Option<Replica> {
    let (instance, state) = (service.get_replica()?, service.replication.replica.as_ref()?.state);
    Some(Replica {
        instance_id: instance.id(),
        host: instance.host.clone(),
        pid: instance.pid,
        state,
    })
}

fn get_replica_refusal(service: &ServiceRecord) -> Option<&String> {
    let support = service.get_holder()?.replica_support.as_ref()?;
    support.as_ref().err().filter(|_| service.is_replicated())
}

/// Returns `None` if a replica is in sync, or the service asks for none.
pub(crate) fn describe_unprotected_reason(service: &ServiceRecord) -> Option<String> {
    let replication = service.is_unprotected().then_some(&service.replication)?;
    if let Some(refusal) = get_replica_refusal(service) {
        return Some(format!("the holder cannot replicate: {refusal}"));
    }
    let waiting_for = match (describe_replica(service), service.get_active_move()) {
        (Some(Replica { host, pid: None, .. }), _) => {
            format!("the replica on host {host} to start")
        }
        (Some(Replica { host, .. }), _) => format!("the replica on host {host} to copy the state"),
        (None, Some(record)) => format!("move {}", record.id()),
        _ if !service.is_idle() => "an active holder".to_owned(),
        _ if !service.needs_replica() => {
            "the holder to report that it can replicate, which needs an SDK of release 0.3.0"
                .to_owned()
        }
        _ => replication.waiting_for.clone().unwrap_or_else(|| "a host".to_owned()),
    };
    Some(match replication.last_failure.as_deref().map(strip_process_output) {
        Some(failure) => format!("waiting for {waiting_for}; {failure}"),
        None => format!("waiting for {waiting_for}"),
    })
}

/// Describes what the queued moves of `service` wait for, as far as the map knows.
pub(crate) fn describe_queue_wait(service: &ServiceRecord) -> String {
    match service.get_active_move() {
        Some(record) => format!("move {} of the same service", record.id()),
        None if service.replication.get_query().is_some() => {
            "the holder or its replica to answer".to_owned()
        }
        None if !service.is_idle() => "the service to get a holder".to_owned(),
        None if service.has_agent() => "its scheduled time and admission".to_owned(),
        None => "an instance to join".to_owned(),
    }
}

/// Returns `None` if the service has a holder that serves.
pub(crate) fn describe_holder_wait(service: &ServiceRecord) -> Option<String> {
    if let Some(fault) = &service.recovery.holder_fault {
        return Some(fault.get_waiting_for().to_owned());
    }
    if let Some(query) = service.recovery.query {
        let host = &service.get_instance(query.instance_id)?.host;
        return Some(format!("the instance on host {host} to answer whether it is active"));
    }
    if service.is_recall_pending() {
        return Some("every gateway to drop the lost target of its move".to_owned());
    }
    if service.replication.deposed_id.is_some() {
        return Some(format!("the replica on host {} to activate", service.get_holder()?.host));
    }
    if service.route.holder.is_some() {
        return None;
    }
    if service.recovery.fence_version.is_some() {
        return Some(describe_fence_wait(service, "every gateway"));
    }
    if let Some(cause) = service.describe_withheld_start() {
        return Some(format!("another program, because {cause}"));
    }
    if let Some(description) = service.describe_file_wait() {
        return Some(description);
    }
    Some(match (service.get_successor(), service.recovery.failure_count) {
        (Some(instance), _) => format!("the instance on host {} to start", instance.host),
        _ if !service.has_agent() => "an instance to join".to_owned(),
        (None, 0 | 1) => "a live, uncordoned host with a free address".to_owned(),
        (None, count) => format!("a host, and the restart backoff after {count} failures"),
    })
}

pub(crate) fn describe_fence_wait(service: &ServiceRecord, gateways: &str) -> String {
    let by_gateways = format!("{gateways} to drop the old generation");
    if service.recovery.has_unknown_instances {
        return by_gateways;
    }
    let instances = service.instances.iter().filter(|instance| instance.may_be_active);
    let hosts: Vec<_> = instances.map(|instance| instance.host.as_str()).collect();
    format!("the old instance on host {} to stop, or {by_gateways}", hosts.join(" and host "))
}
