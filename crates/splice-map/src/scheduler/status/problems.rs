//! The list of problems in the cluster's status.

mod addressing;
mod zones;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use splice_api::{
    ErrorCode, Gateway, Host, Member, Operation, Problem, ProblemKind,
    Severity::{self, Critical, Warning},
    Status, strip_process_output,
};

use crate::{
    RouteMap,
    query::{describe_queue_wait, describe_unprotected_reason},
    scheduler::Observation,
    service::ServiceRecord,
};

const MAX_PROBLEMS_PER_KIND: usize = 100;
/// A halted operation is listed for this time, unless a later one of its kind succeeds.
const HALT_LISTING_MS: u64 = 3_600_000;
/// A rebuild after a move or a failover takes less than this, and is no problem.
const UNPROTECTED_LISTING_MS: u64 = 3_000;
/// The policy is late with a service after this time, or after the longer one if it is moving.
const POLICY_DELAY_LISTING_MS: u64 = 6_000;
const ACTIVE_POLICY_DELAY_LISTING_MS: u64 = 60_000;

/// Returns the number of live voters beyond a majority.
pub(super) fn compute_quorum_margin(members: &[Member]) -> u32 {
    let (live_count, voter_count) = count_voters(members);
    live_count.saturating_sub(voter_count / 2 + 1) as u32
}

/// Returns the problems that `status` and `map` show, likely causes first.
pub(super) fn list_problems(status: &Status, observation: Observation) -> Vec<Problem> {
    let Observation { map, now_ms, .. } = observation;
    let mut list = ProblemList::default();
    list.check_members(&status.members);
    list.check_zones(status, observation);
    for gateway in &status.gateways {
        list.check_gateway(gateway, addressing::is_spare_gateway(gateway, &status.gateways), map);
    }
    list.check_groups(&status.gateways, map);
    list.check_movable_ips(&status.gateways);
    list.check_address_owners(&status.gateways, map);
    list.check_shared_routes(&status.gateways);
    status.hosts.iter().for_each(|host| list.check_host(host));
    list.check_services(status, map);
    list.check_replicas(observation);
    list.check_move_blockers(observation);
    list.check_silent_holders(observation);
    list.check_policy(map, now_ms);
    list.check_reused_addresses(map);
    list.check_crash_loops(map, now_ms);
    list.check_operations(map, now_ms);
    list.into_problems()
}

fn iter_impaired(map: &RouteMap) -> impl Iterator<Item = &ServiceRecord> {
    map.index.impaired.iter().map(|id| &*map.services[id])
}

fn count_voters(members: &[Member]) -> (usize, usize) {
    let voters = members.iter().filter(|member| member.is_voter);
    (voters.clone().filter(|voter| voter.is_live).count(), voters.count())
}

#[derive(Default)]
struct ProblemList {
    problems: Vec<Problem>,
    /// Includes the problems that are not listed.
    counts: BTreeMap<(Severity, ProblemKind), usize>,
}

impl ProblemList {
    fn add_problem(
        &mut self,
        severity: Severity,
        kind: ProblemKind,
        subject: &str,
        message: impl ToString,
    ) {
        let count = self.counts.entry((severity, kind)).or_default();
        *count += 1;
        if *count <= MAX_PROBLEMS_PER_KIND {
            let (subject, message) = (subject.to_owned(), message.to_string());
            self.problems.push(Problem { severity, kind, subject, message });
        }
    }

    fn into_problems(mut self) -> Vec<Problem> {
        for ((severity, kind), count) in self.counts {
            if count > MAX_PROBLEMS_PER_KIND {
                let message = format!("{} more of this kind", count - MAX_PROBLEMS_PER_KIND);
                self.problems.push(Problem { severity, kind, subject: String::new(), message });
            }
        }
        // By kind first, so that a hundred unavailable services do not hide the dead node.
        self.problems.sort_by_cached_key(|it| {
            // Operations have numbers, and the newest comes first.
            let id =
                it.subject.parse::<u64>().ok().filter(|_| it.kind == ProblemKind::OperationHalted);
            (it.kind, it.severity, it.subject.is_empty(), Reverse(id), it.subject.clone())
        });
        self.problems
    }

    fn check_members(&mut self, members: &[Member]) {
        for Member { name, address, .. } in members.iter().filter(|it| !it.is_live) {
            let message = format!("control node {name} at {address} does not answer the leader");
            self.add_problem(Warning, ProblemKind::ControlNodeSilent, name, message);
        }
        let (live_count, voter_count) = count_voters(members);
        if live_count < voter_count {
            let (severity, outlook) = match compute_quorum_margin(members) {
                0 => (Critical, "one more failure stops all moves and takeovers".to_owned()),
                margin => (Warning, format!("{margin} more may fail")),
            };
            let message = format!("{live_count} of {voter_count} voters are live: {outlook}");
            self.add_problem(severity, ProblemKind::QuorumMargin, "", message);
        }
    }

    fn add_unconfirmed_node(&mut self, role: &str, name: &str) {
        let message = format!("{role} {name} has not yet reported to this leader");
        self.add_problem(Warning, ProblemKind::NodeUnconfirmed, name, message);
    }

    fn check_gateway(&mut self, gateway: &Gateway, is_spare: bool, map: &RouteMap) {
        let name = &gateway.name;
        if !gateway.is_live {
            let (severity, state) = match gateway.is_draining {
                true => (Warning, "drained and silent"),
                false if is_spare => (Warning, "a spare and silent"),
                false => (Critical, "silent"),
            };
            let message = format!("gateway {name} is {state}");
            return self.add_problem(severity, ProblemKind::GatewaySilent, name, message);
        }
        let Some(load) = &gateway.load else { return self.add_unconfirmed_node("gateway", name) };
        if load.profile.is_refusing_clients && !gateway.is_draining && !is_spare {
            let causes = match load.addressing.is_some() && load.profile.public_ips.is_empty() {
                true => "has no public address, is shutting down",
                false => "is shutting down",
            };
            let message = format!("gateway {name} {causes}, or has no free descriptor");
            self.add_problem(Warning, ProblemKind::GatewayRefusingClients, name, message);
        }
        let find_service = |id| map.services.get(id).filter(|service| !service.is_deleted);
        for error in &load.listen_errors {
            let Some(service) = find_service(&error.service_id).map(|it| &it.spec.name) else {
                continue;
            };
            let message =
                format!("gateway {name} cannot serve service {service}: {}", error.message);
            self.add_problem(Critical, ProblemKind::BindError, service, message);
        }
        let silent_services = load.silent_services.iter().filter_map(find_service);
        for service in silent_services.filter(|it| !it.is_unavailable()).map(|it| &it.spec.name) {
            let message = format_args!("service {service} does not answer gateway {name}");
            self.add_problem(Warning, ProblemKind::ServiceUnreachable, service, message);
        }
    }

    fn check_groups(&mut self, gateways: &[Gateway], map: &RouteMap) {
        let records = map.cluster.groups.values().flat_map(|group| &group.gateways);
        let mut expired_names: BTreeSet<_> =
            records.map(|record| &record.peer.name).chain(&map.cluster.expired_gateways).collect();
        for gateway in gateways {
            expired_names.remove(&gateway.name);
        }
        for name in expired_names {
            let message = format!(
                "gateway {name} is silent and off the roster: start it, or run `splice gateway \
                 remove {name}`"
            );
            let is_drained = map.cluster.drained_expired_gateways.contains(name);
            let severity = if is_drained { Warning } else { Critical };
            self.add_problem(severity, ProblemKind::GatewaySilent, name, message);
        }
        let served_groups: BTreeSet<_> =
            gateways.iter().filter(|it| it.is_live).map(|it| it.group.as_str()).collect();
        let unserved_groups =
            map.index.group_services.keys().filter(|it| !served_groups.contains(it.as_str()));
        for group in unserved_groups {
            let message = format!("group {group} has services but no live gateway");
            self.add_problem(Critical, ProblemKind::GroupWithoutGateway, group, message);
        }
    }

    fn check_host(&mut self, host: &Host) {
        let Host { name, service_count, .. } = host;
        if let Some(reason) = &host.quarantine_reason {
            let message = format!("host {name} is quarantined: {reason}");
            self.add_problem(Warning, ProblemKind::HostQuarantined, name, message);
        }
        if !host.is_live {
            let severity = if *service_count > 0 { Critical } else { Warning };
            let message = format!("the agent of host {name} is silent (services: {service_count})");
            return self.add_problem(severity, ProblemKind::HostSilent, name, message);
        }
        let Some(load) = host.load else { return self.add_unconfirmed_node("host", name) };
        if let count @ 1.. = load.missing_address_count {
            let message = format!("host {name} cannot restore {count} of its private addresses");
            self.add_problem(Critical, ProblemKind::MissingAddresses, name, message);
        }
        if load.has_data_directory_failed {
            let message = format!("host {name} cannot write to its data directory");
            self.add_problem(Warning, ProblemKind::DataDirectoryFailed, name, message);
        }
    }

    fn check_services(&mut self, status: &Status, map: &RouteMap) {
        if map.cluster.adoption.as_ref().is_some_and(|it| !it.losses.is_empty())
            && let Err(error) = map.cluster.check_adoption_finished(ErrorCode::Unavailable)
        {
            self.add_problem(Critical, ProblemKind::RestoreBlocked, "", error.message);
        }
        for service in &status.unavailable_services {
            let (name, reason) =
                (&service.name, service.waiting_for.as_deref().unwrap_or("a holder"));
            if map.services.get(&service.service_id).is_none_or(|record| record.is_unavailable()) {
                let message = format!("service {name} is unavailable, and waits for {reason}");
                self.add_problem(Critical, ProblemKind::ServiceUnavailable, name, message);
            }
            for url in &service.pending_listen {
                let message = format!("listen URL {url} of service {name} waits for {reason}");
                self.add_problem(Warning, ProblemKind::ListenPending, name, message);
            }
        }
        let listed_count = status.unavailable_services.len() as u32;
        if let count @ 1.. = status.unavailable_service_count - listed_count {
            self.problems.push(Problem {
                severity: Critical,
                kind: ProblemKind::ServiceUnavailable,
                subject: String::new(),
                message: format!("{count} more services are unavailable or have a pending URL"),
            });
        }
    }

    fn check_replicas(&mut self, observation: Observation) {
        let map = observation.map;
        for service in map.index.unprotected.iter().map(|id| &map.services[id]) {
            if let Some(since_ms) = service.replication.unprotected_since_ms
                && !observation.is_recent(since_ms, UNPROTECTED_LISTING_MS)
                && let Some(reason) = describe_unprotected_reason(service)
            {
                let name = &service.spec.name;
                let message = format!("service {name} is unprotected: {reason}");
                self.add_problem(Warning, ProblemKind::ServiceUnprotected, name, message);
            }
        }
        for (&instance_id, interval_ms) in &observation.heartbeats.slow_checkpoint_intervals_ms {
            if let Some((service, _)) = map.find_instance(instance_id)
                && service.is_holder(instance_id)
                && service.is_replicated()
            {
                let name = &service.spec.name;
                let message = format!(
                    "checkpoints delay the output of service {name} by up to {interval_ms} ms: move \
                     its state into parts"
                );
                self.add_problem(Warning, ProblemKind::SlowCheckpoints, name, message);
            }
        }
    }

    fn check_move_blockers(&mut self, observation: Observation) {
        for service in iter_impaired(observation.map) {
            if let Some(cause) = service.get_holder().and(service.describe_withheld_start()) {
                let name = &service.spec.name;
                let message =
                    format!("service {name} cannot move before its holder exits: {cause}");
                self.add_problem(Critical, ProblemKind::MovesBlocked, name, message);
            }
            if let Some(cause) = service.find_any_refusal() {
                let name = &service.spec.name;
                let message = format!("service {name} moves only with --force: {cause}");
                self.add_problem(Warning, ProblemKind::MovesBlocked, name, message);
            }
        }
    }

    /// Lists the holders for which no silent agent is listed, because they have none.
    fn check_silent_holders(&mut self, observation: Observation) {
        let Observation { map, config, .. } = observation;
        for service in map.index.unsupervised.iter().map(|id| &map.services[id]) {
            if let Some(holder) = service.get_holder()
                && !service.has_agent()
                && !service.is_unavailable()
                && observation.is_instance_silent_for(holder, config.node_timeout_ms)
            {
                let (name, host) = (&service.spec.name, &holder.host);
                let message = format!(
                    "service {name} cannot move or renew its certificate: its holder on host {host} \
                     does not reach control"
                );
                self.add_problem(Warning, ProblemKind::MovesBlocked, name, message);
            }
        }
    }

    fn check_policy(&mut self, map: &RouteMap, now_ms: u64) {
        let is_late = |due_at_ms: u64| now_ms.saturating_sub(due_at_ms) > POLICY_DELAY_LISTING_MS;
        let late_services =
            map.services.values().filter(|it| it.policy_due_at_ms.is_some_and(is_late));
        for service in late_services.filter(|it| !it.is_unavailable()) {
            let delay_ms = service.policy_due_at_ms.map_or(0, |it| now_ms.saturating_sub(it));
            let max_delay_ms = match service.get_active_move() {
                Some(_) => ACTIVE_POLICY_DELAY_LISTING_MS,
                None => POLICY_DELAY_LISTING_MS,
            };
            if delay_ms > max_delay_ms {
                let blocker = service.moves.iter().find_map(|it| it.status.waiting_for.clone());
                let blocker = blocker.unwrap_or_else(|| describe_queue_wait(service));
                let name = &service.spec.name;
                let message = format!(
                    "the reshuffle policy has not changed the address of service {name}, which \
                     waits for {blocker}"
                );
                self.add_problem(Warning, ProblemKind::MovesBlocked, name, message);
            }
        }
    }

    /// Lists the services without agents that the policy has moved back to a recent address.
    fn check_reused_addresses(&mut self, map: &RouteMap) {
        const RECENT_MOVE_COUNT: usize = 16;
        if map.index.unsupervised.iter().all(|id| map.services[id].has_agent()) {
            return;
        }
        let is_policy_round = |id| {
            id > map.cluster.policy.version
                && map
                    .cluster
                    .operations
                    .get(&id)
                    .is_some_and(|it| it.kind == splice_api::OperationKind::PolicyRound)
        };
        let mut move_counts = std::collections::BTreeMap::<_, usize>::new();
        for status in map.cluster.history.moves.values().rev() {
            if status.committed_version.is_some()
                && status.operation_id.is_some_and(is_policy_round)
                && let Some(service) =
                    map.index.names.get(&status.service).map(|id| &map.services[id])
                && let Some(holder) = service.route.holder.filter(|_| !service.has_agent())
                && let count = move_counts.entry(&status.service).or_default()
                && *count < RECENT_MOVE_COUNT
            {
                *count += 1;
                let (name, address) = (&status.service, holder.private_address);
                if status.source.as_ref().is_some_and(|it| it.private_address == address) {
                    *count = RECENT_MOVE_COUNT;
                    let message = format!(
                        "the reshuffle policy has returned service {name} to its earlier address \
                         {address}: use port 0 in SPLICE_PRIVATE_ADDRESS"
                    );
                    self.add_problem(Warning, ProblemKind::AddressReused, name, message);
                }
            }
        }
    }

    fn check_crash_loops(&mut self, map: &RouteMap, now_ms: u64) {
        for service in iter_impaired(map).filter(|it| it.recovery.is_crash_looping(now_ms)) {
            let (name, recovery) = (&service.spec.name, &service.recovery);
            if let Some(reason) =
                recovery.last_failure.as_ref().filter(|_| !service.is_unavailable())
            {
                let (count, reason) = (recovery.failure_count, strip_process_output(reason));
                let message = format!("service {name} has failed {count} times in a row: {reason}");
                self.add_problem(Critical, ProblemKind::CrashLoop, name, message);
            }
        }
    }

    fn check_operations(&mut self, map: &RouteMap, now_ms: u64) {
        let mut succeeded_kinds = Vec::new();
        for operation in map.cluster.operations.values().rev() {
            let Operation { operation_id, kind, finished_at_ms, lost_count, .. } = operation;
            if succeeded_kinds.contains(kind)
                || finished_at_ms.is_some_and(|at_ms| at_ms + HALT_LISTING_MS < now_ms)
            {
                continue;
            }
            if let Some(reason) = &operation.halt_reason {
                let mut message = format!(
                    "operation {operation_id} halted (targets lost: {lost_count}): {reason}"
                );
                let rollback = operation.rollback_id.and_then(|id| map.cluster.operations.get(&id));
                if let Some(rollback) = rollback.filter(|it| it.failed_count > 0) {
                    message += &format!(
                        "; its rollback {} could not move {} services. `splice rollout undo \
                         --force` restarts those that still run the new revision",
                        rollback.operation_id, rollback.failed_count
                    );
                }
                let subject = operation_id.to_string();
                self.add_problem(Warning, ProblemKind::OperationHalted, &subject, message);
            } else if finished_at_ms.is_some() && operation.has_succeeded() {
                succeeded_kinds.push(*kind);
            }
        }
        if let Some(reason) = &map.cluster.policy.halt_reason {
            let message =
                format!("the reshuffle policy only readdresses until it is set again: {reason}");
            self.add_problem(Warning, ProblemKind::OperationHalted, "", message);
        }
    }
}
