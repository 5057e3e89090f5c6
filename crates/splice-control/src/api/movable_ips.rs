//! The gateways' reports and claims of movable addresses.

use splice_api::{Committed, Gateway, MovableIpClaim, MovableIpOrders, MovableIpReport};

use super::{
    body::Json,
    call::{Call, JsonResult},
};
use crate::leader_request::LeaderRequest;

pub(super) async fn reconcile_ips(
    call: Call,
    report: MovableIpReport,
) -> JsonResult<MovableIpOrders> {
    let (name, map) = (call.caller.get_name()?, &call.consensus.replica.map);
    call.consensus.wait_for_barrier().await?;
    if map.read().await.are_movable_ips_settled(&name, &report)? {
        return Ok(Json::new(&MovableIpOrders::default()));
    }
    let gateways: Vec<Gateway> = call.call_leader(LeaderRequest::ListGateways).await?.decode()?;
    let (command, orders) = map.read().await.plan_movable_ips(&name, &report, &gateways)?;
    if let Some(command) = command {
        call.propose_command::<Committed>(command, None).await?;
    }
    Ok(Json::new(&orders))
}

pub(super) async fn claim_ips(call: Call, claim: MovableIpClaim) -> JsonResult<Committed> {
    let name = call.caller.get_name()?;
    call.consensus.wait_for_barrier().await?;
    let command = call.consensus.replica.map.read().await.build_ip_claim(&name, &claim)?;
    call.propose_command(command, None).await
}
