//! What the leader collects from nodes for operators, outside the log.

mod events;
mod logs;
pub(crate) mod state;

use serde::{Deserialize, Serialize};
use splice_api::{ApiError, EventDetail, GatewayEventReport, LogAnswer, LogRequest, ServiceLoad};
use splice_map::{Scheduler, StallSample};
use splice_proto::{
    frame::AbortReason,
    id::{Incarnation, InstanceId},
};
use std::collections::BTreeMap;

use self::{events::ResetCount, state::Diagnostics};
use crate::{consensus::Consensus, error::build_internal_error, leader_request::LeaderRequest};

/// It travels as JSON, since it contains API types.
#[derive(Serialize, Deserialize)]
pub(crate) enum DiagnosticRequest {
    RecordEvents { gateway: String, report: GatewayEventReport },
    Measure(MeasurementQuery),
    ReadLogs { service: String, request: LogRequest },
    PollLogQueries { host: String, answer: LogAnswer, wait_ms: u64 },
    GetLinkAge(Incarnation),
    CountHeartbeats { gateway: String },
    GetTime,
    RecordIssuer { issuer_id: String, instance_ids: Vec<InstanceId> },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MeasurementQuery {
    /// Limits the resets to one service, and asks for its connections.
    pub service: Option<String>,
    /// The services whose load is needed, in order.
    pub listed_services: Vec<String>,
    /// A leader of release 0.4.0 requires this list.
    #[serde(skip_deserializing)]
    pub targets: [(); 0],
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Measurements {
    pub loads: Vec<ServiceLoad>,
    pub resets: Vec<ResetCount>,
    /// The leader's election, while `resets` may lack those of gateways that ended before it.
    #[serde(default)]
    pub resets_complete_since_ms: Option<u64>,
    /// By gateway.
    pub connection_counts: BTreeMap<String, u64>,
    /// A follower of release 0.4.0 requires this list. The stalls are now in the map.
    #[serde(skip_deserializing)]
    pub gateway_stalls_us: [(); 0],
}

impl Consensus {
    /// Has the leader handle `request`, and returns JSON.
    pub async fn call_diagnostics(
        &self,
        request: &DiagnosticRequest,
    ) -> Result<bytes::Bytes, ApiError> {
        let json = serde_json::to_string(request).map_err(build_internal_error)?;
        self.call_leader(LeaderRequest::Diagnose { json }).await
    }

    pub async fn handle_diagnostic_request(&self, json: &str) -> Result<Vec<u8>, ApiError> {
        drop(self.lock_scheduler().await?);
        let Diagnostics { events, logs } = &self.leader_state.diagnostics;
        let response = match serde_json::from_str(json).map_err(build_internal_error)? {
            DiagnosticRequest::RecordEvents { gateway, report } => {
                let now_ms = self.leader_state.clock.get_time_ms();
                let mut scheduler = self.lock_scheduler().await?;
                let map = self.replica.map.read().await;
                let record_event = |detail: &EventDetail, at_ms| match *detail {
                    EventDetail::Resets {
                        service: Some(ref name),
                        ref reason,
                        connection_count,
                    } if reason == AbortReason::Service(0).as_str() => {
                        scheduler.record_resets(&map, name, connection_count, at_ms);
                    }
                    EventDetail::Resets { .. } => {}
                    EventDetail::Stall {
                        instance_id,
                        epoch,
                        stall_us,
                        includes_freeze,
                        silence_us,
                    } => {
                        scheduler.record_stall(StallSample {
                            instance_id,
                            epoch,
                            stall_us,
                            includes_freeze,
                            silence_us,
                        });
                    }
                };
                serde_json::to_vec(&events.lock().record_report(
                    gateway,
                    report,
                    now_ms,
                    record_event,
                ))
            }
            DiagnosticRequest::Measure(query) => {
                serde_json::to_vec(&self.collect_measurements(query).await?)
            }
            DiagnosticRequest::GetLinkAge(incarnation) => serde_json::to_vec(
                &self
                    .read_scheduler(|it, _, now_ms| it.get_link_age_ms(incarnation, now_ms))
                    .await?,
            ),
            DiagnosticRequest::CountHeartbeats { gateway } => serde_json::to_vec(
                &self.read_scheduler(|it, _, _| it.count_gateway_heartbeats(&gateway)).await?,
            ),
            DiagnosticRequest::GetTime => {
                serde_json::to_vec(&self.leader_state.clock.get_time_ms())
            }
            DiagnosticRequest::RecordIssuer { issuer_id, instance_ids } => {
                let issuers = instance_ids.into_iter().map(|id| (id, issuer_id.clone()));
                self.leader_state.reported_issuers.lock().extend(issuers);
                serde_json::to_vec(&())
            }
            DiagnosticRequest::ReadLogs { service, request } => {
                let hosts = self.read_scheduler(Scheduler::list_hosts).await?;
                serde_json::to_vec(&logs.collect_page(&hosts, service, request).await)
            }
            DiagnosticRequest::PollLogQueries { host, answer, wait_ms } => {
                serde_json::to_vec(&logs.poll_query(&host, answer, wait_ms).await)
            }
        };
        response.map_err(build_internal_error)
    }

    async fn collect_measurements(
        &self,
        query: MeasurementQuery,
    ) -> Result<Measurements, ApiError> {
        let service = query.service.as_deref();
        self.read_scheduler(|scheduler, map, now_ms| {
            let loads = scheduler.describe_service_loads(map, now_ms, &query.listed_services);
            let events = self.leader_state.diagnostics.events.lock();
            let service_id = service.and_then(|name| Some(map.get_service(name).ok()?.service_id));
            let mut losses = scheduler.list_lost_connections(service_id);
            losses.retain(|_| service.is_some() == service_id.is_some());
            Measurements {
                loads,
                resets: events.count_resets(service, &losses, now_ms),
                resets_complete_since_ms: scheduler
                    .find_event_gap_ms(map, now_ms)
                    .filter(|time_ms| now_ms < time_ms + events::RETENTION_MS),
                connection_counts: service_id
                    .map(|id| scheduler.count_connections(id))
                    .unwrap_or_default(),
                gateway_stalls_us: [],
            }
        })
        .await
    }
}
