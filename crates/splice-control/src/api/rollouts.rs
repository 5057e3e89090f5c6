//! Operators' calls on rollouts.

use splice_api::{
    OperationPlan, RollbackRequest, RolloutRequest, RolloutStatus, Selection, ServiceRevision,
};
use splice_map::Command;

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
};

pub(super) async fn start_rollout(
    call: Call,
    request: RolloutRequest,
) -> JsonResult<OperationPlan> {
    call.write(Command::StartRollout(request)).await
}

pub(super) async fn get_status(call: Call, selection: Selection) -> JsonResult<RolloutStatus> {
    Ok(Json::new(&call.consensus.read_map().await?.get_rollout_status(&selection)?))
}

pub(super) async fn start_rollback(
    call: Call,
    request: RollbackRequest,
) -> JsonResult<OperationPlan> {
    call.write(Command::StartRollback(request)).await
}

pub(super) async fn list_revisions(call: Call, _: NoBody) -> JsonResult<Vec<ServiceRevision>> {
    Ok(Json::new(&call.consensus.read_map().await?.list_revisions(&call.parameter)?))
}
