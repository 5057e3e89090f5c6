//! What only the leader does: it appends proposals, confirms reads, and records heartbeats.

use bytes::Bytes;
use openraft::{Instant, ReadPolicy, async_runtime::WatchReceiver};
use splice_api::{ApiError, CreatedService, Status};
use splice_map::{Command, FormatVersion, Reply, RouteMap, Scheduler};
use tokio::sync::{MappedMutexGuard, MutexGuard};

use crate::{
    consensus::Consensus,
    error::build_unavailable_error,
    json::encode_json,
    leader_request::{Heartbeat, LeaderRequest},
    raft::{convert_raft_error, encode_proposal},
};

impl Consensus {
    /// Returns the JSON response to `request`, or `ErrorCode::Unavailable` unless this node leads.
    pub async fn handle_leader_request(&self, request: LeaderRequest) -> Result<Bytes, ApiError> {
        let json = match request {
            LeaderRequest::GetReadIndex => encode_json(&self.confirm_leadership().await?),
            LeaderRequest::Propose { actor, idempotency_key, command } => {
                self.commit_command(actor, idempotency_key, *command).await?
            }
            LeaderRequest::ProposeReports(calls) => encode_json(&self.commit_reports(calls).await?),
            LeaderRequest::RecordHeartbeats(batch) => {
                encode_json(&self.record_heartbeats(batch).await?)
            }
            LeaderRequest::GetTicketKeys { group } => {
                self.confirm_leadership().await?;
                encode_json(&self.leader_state.ticket_secrets.derive_keys(&group))
            }
            LeaderRequest::ExchangeTicketKeys { group, keys } => {
                self.confirm_leadership().await?;
                encode_json(&self.leader_state.ticket_secrets.exchange_keys(&group, keys))
            }
            LeaderRequest::Diagnose { json } => self.handle_diagnostic_request(&json).await?,
            LeaderRequest::GetStatus => encode_json(&self.get_status().await?),
            LeaderRequest::ListHosts => {
                encode_json(&self.read_scheduler(Scheduler::list_hosts).await?)
            }
            LeaderRequest::ListGateways => {
                encode_json(&self.read_scheduler(Scheduler::list_gateways).await?)
            }
            LeaderRequest::ListServiceLoads => {
                encode_json(&self.read_scheduler(Scheduler::list_service_loads).await?)
            }
            LeaderRequest::ListMembers => {
                self.confirm_leadership().await?;
                encode_json(&self.list_members())
            }
            LeaderRequest::Unused1(never) | LeaderRequest::Unused2(never) => match never {},
            LeaderRequest::ChangeMember { actor, idempotency_key, name, address } => {
                encode_json(&self.change_member(actor, idempotency_key, name, address).await?)
            }
            LeaderRequest::Rejoin(id, peer) => encode_json(&self.rejoin_member(id, &peer).await?),
            LeaderRequest::Promote(id, peer) => encode_json(&self.promote_member(id, &peer).await?),
        };
        Ok(json.into())
    }

    pub async fn sample_status(&self) -> Result<Status, ApiError> {
        self.read_scheduler(|scheduler, map, now_ms| {
            scheduler.sample_status(map, now_ms, self.name.clone(), self.list_members())
        })
        .await
    }

    async fn get_status(&self) -> Result<Status, ApiError> {
        let read_status = |scheduler: &Scheduler, map: &RouteMap, now_ms| {
            scheduler.get_status(map, now_ms, self.name.clone(), self.list_members())
        };
        let mut status = self.read_scheduler(read_status).await?;
        status.problems.extend(self.find_reboot_problem().await);
        Ok(status)
    }

    /// Confirms with a quorum that this node leads, and returns the read index once it is applied.
    pub async fn confirm_leadership(&self) -> Result<u64, ApiError> {
        Ok(self
            .raft
            .ensure_linearizable(ReadPolicy::ReadIndex)
            .await
            .map_err(convert_raft_error)?
            .index())
    }

    /// Returns the JSON reply to `command` once it is durable on a quorum and applied.
    pub async fn commit_command(
        &self,
        actor: String,
        idempotency_key: Option<String>,
        command: Command,
    ) -> Result<Vec<u8>, ApiError> {
        let version = self.get_format_version().await?;
        let command = command.restrict_to_version(version)?;
        self.replica.map.read().await.check_command(&command)?;
        if let Some(feature) = command.find_version_5_feature() {
            self.read_scheduler(|scheduler, map, now_ms| {
                crate::node_releases::check_node_releases(feature, scheduler, map, now_ms)
            })
            .await??;
        }
        if matches!(command, Command::RegisterGateway { .. } | Command::RegisterHost { .. }) {
            self.confirm_leadership().await?;
            let mut scheduler = self.lock_scheduler().await?;
            let now_ms = self.leader_state.clock.get_time_ms();
            scheduler.check_registration(&*self.replica.map.read().await, &command, now_ms)?;
        }
        let _step_guard = self.leader_state.clock.step_lock.read().await;
        self.commit_proposal(version, actor, idempotency_key, command).await
    }

    /// Returns the version in which this leader must encode proposals.
    pub async fn get_format_version(&self) -> Result<FormatVersion, ApiError> {
        // A new leader may not have applied the upgrade yet.
        if !self.replica.has_current_format() {
            self.confirm_leadership().await?;
            // Every peer reads version 4, so the first proposal upgrades an older stored map.
            return Ok(self.replica.map.read().await.format_version().max(FormatVersion::V4));
        }
        Ok(FormatVersion::CURRENT)
    }

    /// Commits `command` unchecked. The caller must hold `ClusterClock::step_lock`.
    pub async fn commit_proposal(
        &self,
        version: FormatVersion,
        actor: String,
        idempotency_key: Option<String>,
        command: Command,
    ) -> Result<Vec<u8>, ApiError> {
        let time_ms = self.leader_state.clock.get_time_ms();
        let is_creation = matches!(command, Command::CreateService(_) | Command::Template(_));
        let proposal = encode_proposal(version, time_ms, actor, idempotency_key, command);
        let response = self.raft.client_write(proposal).await.map_err(convert_raft_error)?;
        match response.data.expect("the state machine answers each proposal")? {
            Reply::Service(service) if is_creation => {
                let endpoints = self.replica.map.read().await.get_endpoints(&service.name).ok();
                Ok(encode_json(&CreatedService { service: *service, endpoints }))
            }
            reply => Ok(reply.to_json()),
        }
    }

    async fn record_heartbeats(&self, heartbeats: Vec<Heartbeat>) -> Result<(), ApiError> {
        let mut scheduler = self.lock_scheduler().await?;
        // Locked once, because each acquisition may wait for a batch of applied entries.
        let map = self.replica.map.read().await;
        let now_ms = self.leader_state.clock.get_time_ms();
        for heartbeat in heartbeats {
            match heartbeat {
                Heartbeat::Gateway(name, load) => {
                    scheduler.record_gateway_heartbeat(&name, load, now_ms);
                    self.leader_state.gateway_heartbeat.notify_one();
                }
                Heartbeat::GatewayLoad(name, report) => {
                    scheduler.record_gateway_load(&name, &report, now_ms)
                }
                Heartbeat::AgentLoad(host, report) => {
                    scheduler.record_agent_load(&map, &host, &report)
                }
                Heartbeat::Standby(service_id) => scheduler.record_standby(service_id, now_ms),
                Heartbeat::Agent(host, load) => {
                    scheduler.record_agent_heartbeat(&host, load, now_ms)
                }
                Heartbeat::Instance(id, load) => {
                    if let Some(service_id) = map.get_instance_service(id) {
                        scheduler.record_instance_errors(service_id, &load, now_ms);
                    }
                    scheduler.record_instance_heartbeat(id, load, now_ms)
                }
            }
        }
        Ok(())
    }

    /// Fails on a leader that is cut off from its quorum. Otherwise that leader would absorb the
    /// heartbeats that its successor needs, and count the other nodes as silent.
    pub async fn lock_scheduler(&self) -> Result<MappedMutexGuard<'_, Scheduler>, ApiError> {
        let acknowledged_at = self.raft.data_metrics().borrow_watched().last_quorum_acked;
        let is_stale =
            acknowledged_at.is_none_or(|instant| instant.elapsed() > self.election_timeout);
        // A sole voter gets no acknowledgements.
        if is_stale && self.raft.voter_ids().count() > 1 {
            return Err(build_unavailable_error(format!(
                "no quorum follows control node {:?}",
                self.name
            )));
        }
        MutexGuard::try_map(self.leader_state.scheduler.lock().await, Option::as_mut).map_err(
            |_| build_unavailable_error(format!("control node {:?} is not the leader", self.name)),
        )
    }

    pub async fn read_scheduler<T>(
        &self,
        read: impl FnOnce(&Scheduler, &RouteMap, u64) -> T,
    ) -> Result<T, ApiError> {
        self.confirm_leadership().await?;
        let scheduler = self.lock_scheduler().await?;
        Ok(read(&scheduler, &*self.replica.map.read().await, self.leader_state.clock.get_time_ms()))
    }
}
