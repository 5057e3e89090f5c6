//! Calls about hosts, gateways and instances: by operators, and by those nodes themselves.

use std::time::{Duration, Instant};

use splice_api::{
    AgedTicketKey, AgentHeartbeat, AgentInventory, AgentReport, ApiError, Committed, ErrorCode,
    ForceQuery, Gateway, GatewayHeartbeat, GatewayInventory, GatewayRegistration, GatewayStop,
    Host, HostRegistration, InstanceHeartbeat, InstanceInventory, InstanceReport, ShutdownQuery,
    ShutdownStatus, TicketKeys,
};
use splice_map::{Command, RecoveryStep, RouteMap};
use splice_proto::id::ServiceId;
use tokio::time::sleep;

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
};
use crate::diagnostics::DiagnosticRequest;
use crate::leader_request::{Heartbeat, LeaderRequest};
use crate::reports::ReportCall;

/// The time in which instances say which gateways they hear.
pub(super) const LINK_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const HEARTBEAT_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) async fn list_hosts(call: Call, _: NoBody) -> JsonResult<Vec<Host>> {
    call.call_leader(LeaderRequest::ListHosts).await
}

pub(super) async fn remove_host(call: Call<ForceQuery>, _: NoBody) -> JsonResult<Committed> {
    call.write(Command::RemoveHost { name: call.parameter.clone(), force: call.query.force }).await
}

pub(super) async fn cordon_host(call: Call, _: NoBody) -> JsonResult<Committed> {
    call.write(Command::CordonHost { name: call.parameter.clone(), is_cordoned: true }).await
}

pub(super) async fn uncordon_host(call: Call, _: NoBody) -> JsonResult<Committed> {
    call.write(Command::CordonHost { name: call.parameter.clone(), is_cordoned: false }).await
}

pub(super) async fn list_gateways(call: Call, _: NoBody) -> JsonResult<Vec<Gateway>> {
    call.call_leader(LeaderRequest::ListGateways).await
}

pub(super) async fn remove_gateway(call: Call<ForceQuery>, _: NoBody) -> JsonResult<Committed> {
    let name = &call.parameter;
    if !call.query.force && !call.consensus.read_map().await?.has_replaced_gateway(name) {
        check_no_clients(&call, name).await?;
    }
    call.write(Command::RemoveGateway { name: call.parameter.clone() }).await
}

/// Refuses a call that would reset the clients of the live gateway `name`.
///
/// Only a heartbeat that was built after the start of the call shows that it has none. A gateway
/// sends one heartbeat at a time, so that is the second to arrive.
pub(super) async fn check_no_clients(call: &Call<ForceQuery>, name: &str) -> Result<(), ApiError> {
    let mut initial_heartbeat_count = u64::MAX;
    let mut is_report_current = false;
    loop {
        let gateways: Vec<Gateway> =
            call.call_leader(LeaderRequest::ListGateways).await?.decode()?;
        let Some(gateway) = gateways.into_iter().find(|it| it.name == name) else { return Ok(()) };
        if !gateway.is_live {
            return check_no_links(call, gateway).await;
        }
        match gateway.load.map(|load| load.connection_count) {
            Some(0) if is_report_current => return Ok(()),
            Some(0) | None => {}
            Some(count) => {
                let message = format!(
                    "gateway {name} is live, and its {count} connections would be reset: drain or stop it, or use force"
                );
                return Err(ApiError::new(ErrorCode::Refused, message));
            }
        }
        sleep(HEARTBEAT_POLL_INTERVAL).await;
        let request = DiagnosticRequest::CountHeartbeats { gateway: name.to_owned() };
        let heartbeat_count: u64 =
            Json::from_text(call.consensus.call_diagnostics(&request).await?).decode()?;
        // A new leader counts from zero.
        initial_heartbeat_count = initial_heartbeat_count.min(heartbeat_count);
        is_report_current = heartbeat_count >= initial_heartbeat_count + 2;
    }
}

/// Asks the instances whether the silent `gateway` is only cut off from control, and fails if so.
async fn check_no_links(call: &Call<ForceQuery>, gateway: Gateway) -> Result<(), ApiError> {
    let Gateway { name, group, incarnation, .. } = gateway;
    let started_at = Instant::now();
    call.propose_command::<Committed>(RecoveryStep::QueryLinks { group }.into(), None).await?;
    sleep(LINK_ANSWER_TIMEOUT).await;
    let answer =
        call.consensus.call_diagnostics(&DiagnosticRequest::GetLinkAge(incarnation)).await?;
    let age_ms: Option<u64> = Json::from_text(answer).decode()?;
    // The answer to a previous try counts too, so that one late answer removes no gateway.
    if age_ms
        .is_none_or(|it| Duration::from_millis(it) > started_at.elapsed() + LINK_ANSWER_TIMEOUT * 2)
    {
        return Ok(());
    }
    let message = format!(
        "gateway {name} is cut off from control, but instances still hear it, and its clients \
         would be reset: stop it, or use force"
    );
    Err(ApiError::new(ErrorCode::Refused, message))
}

pub(super) async fn start_drain(call: Call, _: NoBody) -> JsonResult<Committed> {
    call.write(Command::DrainGateway {
        name: call.parameter.clone(),
        is_draining: true,
        close_over_ms: None,
    })
    .await
}

pub(super) async fn start_paced_drain(
    call: Call,
    drain: splice_api::PacedDrain,
) -> JsonResult<Committed> {
    let (name, close_over_ms) = (call.parameter.clone(), Some(drain.close_over_ms));
    call.write(Command::DrainGateway { name, is_draining: true, close_over_ms }).await
}

pub(super) async fn end_drain(call: Call, _: NoBody) -> JsonResult<Committed> {
    call.write(Command::DrainGateway {
        name: call.parameter.clone(),
        is_draining: false,
        close_over_ms: None,
    })
    .await
}

pub(super) async fn register_gateway(
    call: Call,
    registration: GatewayRegistration,
) -> JsonResult<Committed> {
    call.write(Command::RegisterGateway { name: call.caller.get_name()?, registration }).await
}

pub(super) async fn confirm_gateway_stop(call: Call, stop: GatewayStop) -> JsonResult<Committed> {
    let (name, incarnation) = (call.caller.get_name()?, stop.incarnation);
    call.write(RecoveryStep::ConfirmGatewayStop { name, incarnation }.into()).await
}

pub(super) async fn register_host(
    call: Call,
    registration: HostRegistration,
) -> JsonResult<Committed> {
    call.write(Command::RegisterHost { name: call.caller.get_name()?, registration }).await
}

pub(super) async fn record_gateway_inventory(
    call: Call,
    inventory: GatewayInventory,
) -> JsonResult<()> {
    let name = call.caller.get_name()?;
    if call.consensus.read_map().await?.needs_gateway_inventory(&name) {
        let step = RecoveryStep::RecordGatewayInventory { name, inventory };
        call.propose_command::<Committed>(step.into(), None).await?;
    }
    Ok(Json::new(&()))
}

pub(super) async fn record_agent_inventory(
    call: Call,
    inventory: AgentInventory,
) -> JsonResult<()> {
    let host = call.caller.get_name()?;
    if call.consensus.read_map().await?.needs_agent_inventory(&host) {
        let step = RecoveryStep::RecordAgentInventory { host, inventory };
        call.propose_command::<Committed>(step.into(), None).await?;
    }
    Ok(Json::new(&()))
}

pub(super) async fn record_instance_inventory(
    call: Call,
    inventory: InstanceInventory,
) -> JsonResult<()> {
    let (service_id, instance_id) = call.caller.get_instance()?;
    if call.consensus.read_map().await?.needs_instance_inventory(instance_id) {
        let step = RecoveryStep::RecordInstanceInventory { service_id, instance_id, inventory };
        call.propose_command::<Committed>(step.into(), None).await?;
    }
    Ok(Json::new(&()))
}

pub(super) async fn record_gateway_heartbeat(
    call: Call,
    heartbeat: GatewayHeartbeat,
) -> JsonResult<()> {
    call.forward_heartbeat(Heartbeat::Gateway(call.caller.get_name()?, heartbeat)).await
}

pub(super) async fn record_agent_heartbeat(
    call: Call,
    heartbeat: AgentHeartbeat,
) -> JsonResult<()> {
    call.forward_heartbeat(Heartbeat::Agent(call.caller.get_name()?, heartbeat)).await
}

pub(super) async fn record_instance_heartbeat(
    call: Call,
    heartbeat: InstanceHeartbeat,
) -> JsonResult<()> {
    let (_, instance_id) = call.caller.get_instance()?;
    call.forward_heartbeat(Heartbeat::Instance(instance_id, heartbeat)).await
}

pub(super) async fn commit_agent_reports(
    call: Call,
    reports: Vec<AgentReport>,
) -> JsonResult<Committed> {
    let host = call.caller.get_name()?;
    call.propose_command(Command::AgentReports { host, reports }, None).await
}

pub(super) async fn commit_instance_reports(
    call: Call,
    reports: Vec<InstanceReport>,
) -> JsonResult<Committed> {
    let (_, instance_id) = call.caller.get_instance()?;
    // Every instance answers each query of links, which would cost one log entry for each.
    if reports.iter().all(|report| matches!(report, InstanceReport::RosterApplied { .. })) {
        let reports = reports.clone();
        let find_version = move |map: &RouteMap| {
            map.are_reports_redundant(instance_id, &reports).then(|| map.version())
        };
        if let Some(version) = call.consensus.read_records(find_version).await? {
            return Ok(Json::new(&Committed { version }));
        }
    }
    // The answer of an instance must not overtake the deferral of its peer.
    let is_urgent = (reports.iter())
        .any(|it| it.is_urgent() || matches!(it, InstanceReport::ReplicaQueryDeferred { .. }));
    let started_at = Instant::now();
    let report_call = ReportCall {
        actor: call.caller.to_string(),
        idempotency_key: call.idempotency_key,
        command: Command::InstanceReports { instance_id, reports },
    };
    let result = call.consensus.reports.commit_call(report_call, is_urgent).await;
    call.node.metrics.write_seconds.observe(started_at.elapsed().as_secs_f64());
    Ok(Json::new(&result?))
}

pub(super) async fn find_unknown_services(
    call: Call,
    mut service_ids: Vec<ServiceId>,
) -> JsonResult<Vec<ServiceId>> {
    let map = call.consensus.read_map().await?;
    service_ids.retain(|&service_id| !map.has_service(service_id));
    Ok(Json::new(&service_ids))
}

pub(super) async fn get_shutdown_status(
    call: Call,
    queries: Vec<ShutdownQuery>,
) -> JsonResult<ShutdownStatus> {
    let map = call.consensus.read_map().await?;
    map.check_holders_known()?;
    Ok(Json::new(&map.get_shutdown_status(&queries)))
}

pub(super) async fn get_ticket_keys(call: Call, _: NoBody) -> JsonResult<TicketKeys> {
    exchange_ticket_keys(call, Vec::new()).await
}

pub(super) async fn exchange_ticket_keys(
    call: Call,
    keys: Vec<AgedTicketKey>,
) -> JsonResult<TicketKeys> {
    let name = call.caller.get_name()?;
    // A gateway asks while it is still registering, and then has to retry.
    let group = (call.consensus.read_map().await?.get_gateway_group(&name).map(str::to_owned))
        .map_err(crate::error::build_unavailable_error)?;
    call.call_leader(LeaderRequest::ExchangeTicketKeys { group, keys }).await
}
