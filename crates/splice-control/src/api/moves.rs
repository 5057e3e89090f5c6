//! Operators' calls on moves, operations and the reshuffle policy.

use splice_api::{
    EvacuateRequest, Move, MoveBatchRequest, MovePhase, MoveQuery, MoveRequest, Operation,
    OperationPlan, PolicyStatus, PolicyUpdate, ReshuffleRequest, WaitQuery,
};
use splice_map::{Command, Topic};
use splice_proto::id::{MapVersion, MoveId};

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
};

pub(super) async fn list_moves(call: Call<MoveQuery>, _: NoBody) -> JsonResult<Vec<Move>> {
    call.read_list(|map, query| map.list_moves(query)).await
}

pub(super) async fn request_move(call: Call, request: MoveRequest) -> JsonResult<Move> {
    call.write(Command::RequestMove(request)).await
}

pub(super) async fn get_move(call: Call<WaitQuery>, _: NoBody) -> JsonResult<Move> {
    let id = MoveId(call.parse_id()?);
    call.poll_value(
        |map| map.get_move(id),
        |record| (record.phase != MovePhase::Finished).then_some(Topic::Move(id)),
    )
    .await
}

pub(super) async fn cancel_move(call: Call, _: NoBody) -> JsonResult<Move> {
    call.write(Command::CancelMove(MoveId(call.parse_id()?))).await
}

pub(super) async fn request_batch(
    call: Call,
    request: MoveBatchRequest,
) -> JsonResult<OperationPlan> {
    call.write(Command::RequestBatch(request)).await
}

pub(super) async fn request_reshuffle(
    call: Call,
    request: ReshuffleRequest,
) -> JsonResult<OperationPlan> {
    call.write(Command::Reshuffle(request)).await
}

pub(super) async fn evacuate_host(
    call: Call,
    request: EvacuateRequest,
) -> JsonResult<OperationPlan> {
    call.write(Command::Evacuate { host: call.parameter.clone(), request }).await
}

pub(super) async fn get_policy(call: Call, _: NoBody) -> JsonResult<PolicyStatus> {
    Ok(Json::new(&call.consensus.read_map().await?.get_policy()))
}

pub(super) async fn set_policy(call: Call, update: PolicyUpdate) -> JsonResult<PolicyStatus> {
    call.write(Command::SetPolicy(update)).await
}

pub(super) async fn list_operations(call: Call, _: NoBody) -> JsonResult<Vec<Operation>> {
    call.read_list(|map, _| map.list_operations()).await
}

pub(super) async fn get_operation(call: Call<WaitQuery>, _: NoBody) -> JsonResult<Operation> {
    let id = MapVersion(call.parse_id()?);
    call.poll_value(
        |map| map.get_operation(id),
        |operation| operation.finished_at_ms.is_none().then_some(Topic::Operation(id)),
    )
    .await
}

pub(super) async fn cancel_operation(call: Call, _: NoBody) -> JsonResult<Operation> {
    call.write(Command::CancelOperation(MapVersion(call.parse_id()?))).await
}
