//! Operators' calls on rollouts.

use splice_api::{OperationPlan, RollbackRequest, RolloutRequest, RolloutStatus, Selection};
use splice_map::Command;

use super::{
    body::Json,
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
