//! Operators' calls on keys.

use std::time::{Duration, SystemTime};

use splice_api::{
    ApiError, Committed, ErrorCode, ForceQuery, Key, KeyAdmission, RevocationRequest,
};
use splice_identity::{CLOCK_SKEW_ALLOWANCE, Identity};
use splice_map::Command;
use tokio::time::sleep;

use super::{
    body::NoBody,
    call::{Call, JsonResult},
    nodes::check_no_clients,
};
use crate::keys::to_unix_seconds;

/// Certificates state whole seconds.
const ISSUE_TIME_RESOLUTION: Duration = Duration::from_secs(1);

pub(super) async fn list_keys(call: Call, _: NoBody) -> JsonResult<Vec<Key>> {
    call.read_list(|map, _| map.keys().list_keys()).await
}

pub(super) async fn admit_key(
    call: Call,
    KeyAdmission { subject, key_id }: KeyAdmission,
) -> JsonResult<Committed> {
    let own_key_id = call.caller.0.as_ref().map_or("", |certificate| &certificate.key_id);
    let is_key_id =
        key_id.len() == own_key_id.len() && key_id.bytes().all(|it| it.is_ascii_hexdigit());
    if !is_subject(&subject) || !is_key_id {
        let message = format!(
            "expected ROLE/NAME and a key id of {} hexadecimal digits, got {subject:?} and {key_id:?}",
            own_key_id.len()
        );
        return Err(ApiError::new(ErrorCode::InvalidRequest, message));
    }
    call.write(Command::AdmitKey { subject, key_id: key_id.to_ascii_lowercase() }).await
}

fn is_subject(text: &str) -> bool {
    format!("splice://{text}").parse::<Identity>().is_ok_and(|identity| identity.name().is_some())
}

pub(super) async fn revoke_keys(
    call: Call<ForceQuery>,
    RevocationRequest { target }: RevocationRequest,
) -> JsonResult<Committed> {
    if target.contains('/') && !is_subject(&target) {
        let message =
            format!("target {target:?} is neither a key id nor ROLE/NAME, such as operator/admin");
        return Err(ApiError::new(ErrorCode::InvalidRequest, message));
    }
    // A node uses its newest key.
    let keys = call.consensus.read_map().await?.keys().clone();
    let is_in_use = |key: &Key| {
        (key.subject == target || key.key_id == target)
            && keys.get_active_keys(&key.subject).last() == Some(&key.key_id)
    };
    let used_key = keys.list_keys().into_iter().find(is_in_use);
    let subject = used_key.as_ref().map_or(&target, |key| &key.subject);
    // The other nodes would go on replicating to it.
    if let Some(name) = subject.strip_prefix("control/")
        && call.consensus.list_members().iter().any(|member| member.name == name)
    {
        let message = format!(
            "control node {name} is a member and uses that key: run `splice member remove {name}`, \
             which revokes it"
        );
        return Err(ApiError::new(ErrorCode::Refused, message));
    }
    if let Some(key) = used_key.filter(|_| !call.query.force)
        && let Some(name) = key.subject.strip_prefix("gateway/")
    {
        check_no_clients(&call, name).await?;
    }
    let kept_key_id = call.caller.0.as_ref().map(|certificate| certificate.key_id.clone());
    // The caller's certificate or time may show that the clock of the issuing machine is ahead.
    let now = SystemTime::now();
    let issued_at = call.caller.0.as_ref().map_or(now, |certificate| certificate.issued_at);
    let issuer_time =
        issued_at.max(call.date.unwrap_or(now)).clamp(now, now + CLOCK_SKEW_ALLOWANCE);
    let min_issue_time_s = Some(to_unix_seconds(issuer_time + ISSUE_TIME_RESOLUTION));
    // A key that is issued after the reply must have a later issue time.
    let delay = sleep(if target.contains('/') { ISSUE_TIME_RESOLUTION } else { Duration::ZERO });
    let command = Command::RevokeKeys { target, kept_key_id, min_issue_time_s };
    let committed = call.write(command).await?;
    delay.await;
    Ok(committed)
}
