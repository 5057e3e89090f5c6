//! Operators' calls on the cluster as a whole.

use std::net::SocketAddr;

use splice_api::{
    AddMemberRequest, ApiError, AuditEntry, AuditQuery, Committed, ErrorCode, Member, RestoreQuery,
    RestoreResult, Status,
};
use splice_map::{Command, RecoveryStep, RouteMap};

use super::{
    body::{Binary, Json, NoBody},
    call::{Call, JsonResult},
};
use crate::{leader_request::LeaderRequest, replica::run_in_background};

pub(super) async fn get_status(call: Call, _: NoBody) -> JsonResult<Status> {
    call.call_leader(LeaderRequest::GetStatus).await
}

pub(super) async fn list_audit(call: Call<AuditQuery>, _: NoBody) -> JsonResult<Vec<AuditEntry>> {
    call.read_list(|map, query| map.list_audit(query)).await
}

pub(super) async fn list_members(call: Call, _: NoBody) -> JsonResult<Vec<Member>> {
    call.call_leader(LeaderRequest::ListMembers).await
}

pub(super) async fn add_member(call: Call, request: AddMemberRequest) -> JsonResult<Vec<Member>> {
    change_member(&call, request.name, Some(request.address)).await
}

pub(super) async fn remove_member(call: Call, _: NoBody) -> JsonResult<Vec<Member>> {
    change_member(&call, call.parameter.clone(), None).await
}

async fn change_member(
    call: &Call,
    name: String,
    address: Option<SocketAddr>,
) -> JsonResult<Vec<Member>> {
    let (actor, idempotency_key) = (call.caller.to_string(), call.idempotency_key.clone());
    call.call_leader(LeaderRequest::ChangeMember { actor, idempotency_key, name, address }).await
}

pub(super) async fn get_outbound(call: Call, _: NoBody) -> JsonResult<splice_api::ClusterOutbound> {
    Ok(Json::new(&call.consensus.read_map().await?.get_outbound_settings()))
}

pub(super) async fn update_outbound(
    call: Call,
    update: splice_api::OutboundUpdate,
) -> JsonResult<splice_api::Committed> {
    call.write(Command::UpdateOutbound(update)).await
}

pub(super) async fn get_backup(call: Call, _: NoBody) -> Result<Binary, ApiError> {
    call.consensus.wait_for_barrier().await?;
    Ok(Binary(call.consensus.replica.read_in_background(RouteMap::encode_snapshot).await.into()))
}

pub(super) async fn restore_backup(
    call: Call<RestoreQuery>,
    Binary(backup): Binary,
) -> JsonResult<RestoreResult> {
    let RestoreQuery { dry_run, force } = call.query;
    let backup: Vec<u8> =
        run_in_background(move || RouteMap::decode_snapshot(&backup).map(|_| backup.into()))
            .await
            .map_err(|error| {
                ApiError::new(ErrorCode::InvalidRequest, format!("invalid backup: {error}"))
            })?;
    if dry_run {
        let preview = move |map: &RouteMap| map.preview_restore(backup, force);
        return Ok(Json::new(&call.consensus.replica.read_in_background(preview).await?));
    }
    let command = match force {
        true => Command::ForceRestore { backup },
        false => Command::Restore { backup },
    };
    let result = call.write(command).await?;
    if let Some(key) = call.caller.describe_key()
        && call.consensus.read_map().await?.check_revocations_known(Some(&key)).is_err()
    {
        let step = RecoveryStep::AdmitRestoringKey { key_id: key.key_id };
        call.propose_command::<Committed>(step.into(), None).await?;
    }
    Ok(result)
}
