//! Calls about preferred gateways, and about the measured load from which they follow.

use splice_api::{AgentLoadReport, Endpoints, GatewayLoadReport, ServiceLoad};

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
    call.call_leader(LeaderRequest::ListServiceLoads).await
}

pub(super) async fn record_gateway_load(call: Call, report: GatewayLoadReport) -> JsonResult<()> {
    call.forward_heartbeat(Heartbeat::GatewayLoad(call.caller.get_name()?, report)).await
}

pub(super) async fn record_agent_load(call: Call, report: AgentLoadReport) -> JsonResult<()> {
    call.forward_heartbeat(Heartbeat::AgentLoad(call.caller.get_name()?, report)).await
}
