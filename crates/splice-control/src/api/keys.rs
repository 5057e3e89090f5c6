//! Operators' calls on keys.

use std::time::SystemTime;

use splice_api::{ApiError, Committed, ErrorCode, Key, RevocationRequest};
use splice_identity::Identity;
use splice_map::Command;

use super::{
    body::NoBody,
    call::{Call, JsonResult},
};
use crate::keys::to_unix_seconds;

pub(super) async fn list_keys(call: Call, _: NoBody) -> JsonResult<Vec<Key>> {
    call.read_list(|map, _| map.keys().list_keys()).await
}

pub(super) async fn revoke_keys(
    call: Call,
    RevocationRequest { target }: RevocationRequest,
) -> JsonResult<Committed> {
    let subject = format!("splice://{target}").parse::<Identity>();
    if target.contains('/') && !subject.is_ok_and(|identity| identity.name().is_some()) {
        let message =
            format!("target {target:?} is neither a key id nor ROLE/NAME, such as operator/admin");
        return Err(ApiError::new(ErrorCode::InvalidRequest, message));
    }
    let kept_key_id = call.caller.0.as_ref().map(|certificate| certificate.key_id.clone());
    let min_issue_time_s = Some(to_unix_seconds(SystemTime::now()));
    // A repetition has another time, so it cannot share an idempotency key, and it is harmless.
    call.propose_command(Command::RevokeKeys { target, kept_key_id, min_issue_time_s }, None).await
}
