//! Operators' calls on the cluster as a whole.

use splice_api::{
    AddMemberRequest, ApiError, AuditEntry, AuditQuery, Committed, ErrorCode, Member, Status,
};
use splice_map::{Command, RouteMap};

use super::{
    body::{Binary, NoBody},
    call::{Call, JsonResult},
};
use crate::{Peer, leader_request::LeaderRequest, replica::run_in_background};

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
    let peer = Peer { name: request.name, address: request.address };
    call.call_leader(LeaderRequest::AddMember { actor: call.caller.to_string(), peer }).await
}

pub(super) async fn remove_member(call: Call, _: NoBody) -> JsonResult<Vec<Member>> {
    let name = call.parameter.clone();
    call.call_leader(LeaderRequest::RemoveMember { actor: call.caller.to_string(), name }).await
}

pub(super) async fn get_backup(call: Call, _: NoBody) -> Result<Binary, ApiError> {
    call.consensus.wait_for_barrier().await?;
    Ok(Binary(call.consensus.replica.read_in_background(RouteMap::encode_snapshot).await.into()))
}

pub(super) async fn restore_backup(call: Call, Binary(backup): Binary) -> JsonResult<Committed> {
    let backup =
        run_in_background(move || RouteMap::decode_snapshot(&backup).map(|_| backup.into()))
            .await
            .map_err(|error| {
                ApiError::new(ErrorCode::InvalidRequest, format!("invalid backup: {error}"))
            })?;
    call.write(Command::Restore { backup }).await
}
