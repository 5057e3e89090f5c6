//! Operators' calls about zones.

use std::collections::BTreeSet;

use splice_api::{ApiError, Committed, ErrorCode, Status, Zone, ZoneState};
use splice_map::RecoveryStep;
use tokio::time::sleep;

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
    nodes::LINK_ANSWER_TIMEOUT,
};
use crate::leader_request::LeaderRequest;

pub(super) async fn list_zones(call: Call, _: NoBody) -> JsonResult<Vec<Zone>> {
    Ok(Json::new(&get_status(&call).await?.zones))
}

pub(super) async fn confirm_power_off(call: Call, _: NoBody) -> JsonResult<Committed> {
    let name = &call.parameter;
    // A process that starts after this read is not covered.
    let confirmation = call.consensus.read_map().await?.prepare_zone_confirmation(name);
    let gateways = require_silent_zone(&call).await?.gateways.into_iter();
    let members = gateways.filter(|gateway| gateway.failure_domain.as_ref() == Some(name));
    let groups: BTreeSet<_> = members.map(|gateway| gateway.group).collect();
    if !groups.is_empty() {
        for group in groups {
            let query = RecoveryStep::QueryLinks { group };
            call.propose_command::<Committed>(query.into(), None).await?;
        }
        sleep(LINK_ANSWER_TIMEOUT).await;
        require_silent_zone(&call).await?;
    }
    // A retry lists other processes, so it cannot share an idempotency key. Repeating it is harmless.
    call.propose_command(confirmation.into(), None).await
}

async fn get_status(call: &Call) -> Result<Status, ApiError> {
    call.call_leader(LeaderRequest::GetStatus).await?.decode()
}

/// Returns the status, unless it contradicts a power-off of the zone that `call` names.
async fn require_silent_zone(call: &Call) -> Result<Status, ApiError> {
    let (name, status) = (&call.parameter, get_status(call).await?);
    let Some(zone) = status.zones.iter().find(|zone| zone.name == *name) else {
        return Err(ApiError::new(ErrorCode::NotFound, format!("zone {name} does not exist")));
    };
    let Zone { live_host_count, live_gateway_count, live_voter_count, .. } = zone;
    let evidence = match live_host_count + live_gateway_count + live_voter_count {
        _ if zone.state == ZoneState::Silent => return Ok(status),
        0 => "its nodes do not reach control, but some of its processes are still heard".to_owned(),
        _ => format!(
            "{live_host_count} of its hosts, {live_gateway_count} of its gateways and \
             {live_voter_count} of its control nodes are live"
        ),
    };
    Err(ApiError::new(ErrorCode::Refused, format!("zone {name} is not powered off: {evidence}")))
}
