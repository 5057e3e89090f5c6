//! Calls about preferred gateways, and about the measured load from which they follow.

use splice_api::{AgentLoadReport, Endpoints, GatewayLoadReport, ServiceLoad};
use splice_map::FormatVersion;

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
};
use crate::leader_request::{Heartbeat, LeaderRequest};

pub(super) async fn get_endpoints(call: Call, _: NoBody) -> JsonResult<Endpoints> {
    let map = call.consensus.read_map().await?;
    call.check_service_access(&map)?;
    Ok(Json::new(&map.get_endpoints(&call.parameter)?))
}

pub(super) async fn list_endpoints(call: Call, _: NoBody) -> JsonResult<Vec<Endpoints>> {
    call.read_list(|map, _| map.list_endpoints()).await
}

pub(super) async fn list_service_loads(call: Call, _: NoBody) -> JsonResult<Vec<ServiceLoad>> {
    call.consensus.wait_for_barrier().await?;
    match is_load_supported(&call).await {
        true => call.call_leader(LeaderRequest::ListServiceLoads).await,
        false => Ok(Json::new(&Vec::new())),
    }
}

pub(super) async fn record_gateway_load(call: Call, report: GatewayLoadReport) -> JsonResult<()> {
    forward_load(&call, Heartbeat::GatewayLoad(call.caller.get_name()?, report)).await
}

pub(super) async fn record_agent_load(call: Call, report: AgentLoadReport) -> JsonResult<()> {
    forward_load(&call, Heartbeat::AgentLoad(call.caller.get_name()?, report)).await
}

async fn forward_load(call: &Call, report: Heartbeat) -> JsonResult<()> {
    match is_load_supported(call).await {
        true => call.forward_heartbeat(report).await,
        false => Ok(Json::new(&())),
    }
}

/// A leader of release 0.1.0 would reject a whole batch of heartbeats that contains a report.
async fn is_load_supported(call: &Call) -> bool {
    call.consensus.replica.map.read().await.format_version() > FormatVersion::V1
}
