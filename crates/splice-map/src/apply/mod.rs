//! Applies proposals. Each command validates first, so one that fails changes nothing.

mod adoption;
mod adoption_losses;
mod adoption_nodes;
mod audit;
mod clock;
mod decisions;
mod join;
mod keys;
mod listen;
mod measurements;
mod nodes;
mod operations;
mod ownership;
mod policy;
mod power_off;
mod recovery;
mod restore;
mod restore_plan;
mod rollouts;
mod selection;
mod service_batch;
mod service_diff;
mod services;
mod templates;
mod trials;

use splice_api::{AgentReport, ApiError, Committed, ErrorCode, OperationPlan, RestartQuery};
use splice_proto::id::{InstanceId, LinkSecret, MapVersion, MoveId};

pub(crate) use self::ownership::PreviousOwnership;
pub use self::{
    clock::MIN_CLOCK_STEP_MS,
    measurements::{Measurement, StallSample},
    recovery::RecoveryStep,
    templates::TemplateCommand,
    trials::WatchStep,
};
use crate::{
    Applied, Command, FormatVersion, Proposal, Reply, RouteMap, Topic,
    service::ServiceRecord,
    state::{Cluster, CommandDigest, Random},
};

impl RouteMap {
    /// Applies a proposal that the log holds in `version`. The first in a version upgrades the map.
    pub fn apply_logged(&mut self, version: FormatVersion, proposal: Proposal) -> Applied {
        if version > self.format_version() {
            self.upgrade_format(version);
            return Applied { topics: vec![Topic::All], ..self.apply(proposal) };
        }
        self.apply(proposal)
    }

    /// Applies one committed proposal. The result depends only on the proposals applied so far.
    pub fn apply(&mut self, proposal: Proposal) -> Applied {
        // A retry of `AddJoinToken` carries a new token, which must be stored too.
        let cache_key = (proposal.idempotency_key.as_ref())
            .filter(|_| !matches!(proposal.command, Command::AddJoinToken { .. }))
            .map(|key| format!("{}/{key}", proposal.actor));
        if let Some(key) = &cache_key
            && let Some(reply) = self.cluster.history.get_reply(key, &proposal.command)
        {
            return Applied { reply, topics: Vec::new() };
        }
        // The caller retries with the same key, so this failure must not be cached.
        if let Err(error) = self.check_command(&proposal.command) {
            return Applied { reply: Err(error), topics: Vec::new() };
        }
        let cache_entry = cache_key
            .map(|key| (key, CommandDigest::new(&proposal.command, self.format_version())));
        let time_ms = proposal.time_ms;
        let reply = self.execute_proposal(proposal);
        if let Some((key, digest)) = cache_entry {
            self.cluster.history.insert_reply(&key, digest, &reply, time_ms);
        }
        let mut topics = std::mem::take(&mut self.cluster.topics);
        topics.sort_unstable();
        topics.dedup();
        Applied { reply, topics }
    }

    /// Returns the reply that a repetition of `command` with the idempotency `key` would get.
    pub fn find_recorded_reply(
        &self,
        actor: &str,
        key: &str,
        command: &Command,
    ) -> Option<Result<Reply, ApiError>> {
        self.cluster.history.get_reply(&format!("{actor}/{key}"), command)
    }

    fn execute_proposal(&mut self, proposal: Proposal) -> Result<Reply, ApiError> {
        let Proposal { time_ms, seed, actor, command, .. } = proposal;
        let previous_version = self.version();
        self.cluster.version.0 += 1;
        self.set_time(time_ms, &command);
        let cluster = &mut self.cluster;
        cluster.random = Random::from_seed(seed);
        // Every cluster that starts from a copy of one initial disk has the same first proposal.
        if cluster.is_version_4() && cluster.has_only_first_proposal() && self.services.is_empty() {
            (cluster.is_unused, cluster.quic_secret) = (true, None);
        }
        cluster.quic_secret.get_or_insert_with(|| LinkSecret(cluster.random.draw_id()));

        let action = audit::describe_command(&command);
        let safeguards = self.cluster.copy_safeguards();
        let reply = self.execute_command(command);
        if let Err(_) | Ok(Reply::Plan(OperationPlan { operation_id: None, .. })) = reply {
            self.cluster.version = previous_version;
        } else if let Some(action) = action {
            self.cluster.record_audit(&actor, action);
        }
        self.stop_halted_operations();
        if self.cluster.is_version_4() && self.cluster.copy_safeguards() != safeguards {
            self.cluster.safeguard_version = self.version();
        }
        self.extend_policy_round();
        reply
    }

    fn execute_command(&mut self, command: Command) -> Result<Reply, ApiError> {
        match command {
            Command::CreateService(spec) => return self.create_service(spec),
            Command::UpdateService { name, update } => return self.redefine_service(&name, update),
            Command::ApplyServices(specs) => return self.apply_services(specs),
            Command::Template(command) => return self.apply_template_command(command),
            Command::RestartService { name } => {
                return self.restart_service(&name, RestartQuery::default());
            }
            Command::RestartWithOptions { name, keep_revision, discard_state } => {
                return self.restart_service(&name, RestartQuery { keep_revision, discard_state });
            }
            Command::RequestMove(request) => return self.request_move(request),
            Command::RequestBatch(request) => return self.request_batch(request),
            Command::Reshuffle(request) => return self.request_reshuffle(&request),
            Command::Evacuate { host, request } => return self.evacuate_host(host, &request),
            Command::CancelMove(move_id) => return self.cancel_move(move_id),
            Command::CancelOperation(operation_id) => return self.cancel_operation(operation_id),
            Command::StartRollout(request) => return self.start_rollout(&request),
            Command::StartRollback(request) => return self.start_rollback(&request),
            Command::SetPolicy(update) => return self.set_policy(update),
            Command::Join { token_hash, private_address, host, replace_holder } => {
                return self.join_service(&token_hash, private_address, &host, replace_holder);
            }
            Command::DeleteService { name, expected_version } => {
                self.delete_service(&name, expected_version)?;
            }
            Command::RegisterHost { name, registration } => {
                self.register_host(name, registration)?
            }
            Command::CordonHost { name, is_cordoned } => {
                self.cordon_host(&name, is_cordoned)?;
                self.cluster.end_quarantine(&name);
            }
            Command::RemoveHost { name, force } => {
                self.remove_host(&name, force)?;
                self.revoke_keys(&format!("agent/{name}"), None, None)?;
            }
            Command::RegisterGateway { name, registration } => {
                self.register_gateway(name, registration)?;
            }
            Command::DrainGateway { name, is_draining, close_over_ms } => {
                self.drain_gateway(&name, is_draining, close_over_ms)?
            }
            Command::RemoveGateway { name } => {
                self.remove_gateway(&name)?;
                self.revoke_gateway_keys(&name)?;
            }
            Command::AgentReports { host, reports } => {
                for report in reports {
                    if let AgentReport::ProgramDiffers { instance_id, program_digest } = report {
                        self.record_program(&host, instance_id, program_digest);
                    }
                    self.update_by_instance(report.instance_id(), |service, cluster| {
                        service.handle_agent_report(&host, report, cluster);
                    });
                }
            }
            Command::InstanceReports { instance_id, reports } => {
                for report in reports {
                    self.update_by_instance(instance_id, |service, cluster| {
                        service.handle_instance_report(instance_id, report, cluster);
                    });
                }
            }
            Command::AddJoinToken { service, token_hash, lifetime_ms } => {
                self.add_join_token(&service, token_hash, lifetime_ms)?;
            }
            Command::RevokeJoinTokens { service } => self.revoke_join_tokens(&service)?,
            Command::Restore { backup } => return self.restore_backup(&backup, false),
            Command::ForceRestore { backup } => return self.restore_backup(&backup, true),
            Command::UpdateOutbound(update) => self.update_outbound_settings(update)?,
            Command::Ban(command) => self.apply_ban_command(command)?,
            Command::NodeToken(command) => self.apply_node_token_command(command)?,
            Command::Flow(command) => self.apply_flow_command(command)?,
            Command::MovableIps(command) => self.change_movable_ips(command)?,
            Command::RecordKey(key) => self.record_key(key)?,
            Command::AdmitKey { subject, key_id } => self.admit_key(subject, key_id)?,
            Command::RevokeKeys { target, kept_key_id, min_issue_time_s } => {
                self.revoke_keys(&target, kept_key_id.as_deref(), min_issue_time_s)?;
            }
            Command::RecordAudit { .. } => {}
            Command::RecordReply { json, .. } => return Ok(Reply::Json(json)),
            Command::Schedule(decision) => self.apply_decision(decision),
        }
        Ok(Reply::Committed(Committed { version: self.version() }))
    }

    /// Updates the service that has the instance, if any does.
    fn update_by_instance(
        &mut self,
        instance_id: InstanceId,
        update: impl FnOnce(&mut ServiceRecord, &mut Cluster),
    ) {
        if let Some(service_id) = self.get_instance_service(instance_id) {
            self.update_service(service_id, update);
        }
    }

    /// Updates the service that has the unfinished move, if any does.
    fn update_by_move<T>(
        &mut self,
        move_id: MoveId,
        update: impl FnOnce(&mut ServiceRecord, &mut Cluster) -> T,
    ) {
        if let Some(&service_id) = self.index.moves.get(&move_id) {
            self.update_service(service_id, update);
        }
    }
}

fn check_version(expected: Option<MapVersion>, current: MapVersion) -> Result<(), ApiError> {
    match expected {
        Some(expected) if expected != current => Err(ApiError::new(
            ErrorCode::VersionMismatch,
            format!("expected_version is {expected}, but the current version is {current}"),
        )),
        _ => Ok(()),
    }
}

pub(crate) fn check_range<T: PartialOrd + std::fmt::Display>(
    parameter: &str,
    value: T,
    range: std::ops::RangeInclusive<T>,
) -> Result<(), ApiError> {
    if range.contains(&value) {
        return Ok(());
    }
    let message = format!("{parameter} is {value}, outside {} to {}", range.start(), range.end());
    Err(ApiError::new(ErrorCode::InvalidRequest, message))
}
