//! Certificates and join tokens. A node signs only for what the committed map lists.

use aws_lc_rs::digest::{SHA256, digest};
use splice_api::{
    ApiError, Committed, ErrorCode, JoinRequest, JoinToken, JoinTokenRequest, Launch,
    LaunchRequest, LaunchResponse, RenewalRequest, RenewalResponse,
};
use splice_identity::{CertificateInfo, Identity};
use splice_map::{Command, TokenHash};
use splice_proto::id::{InstanceId, ServiceId};

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
};
use crate::leader_request::Heartbeat;

pub(super) async fn launch_instance(
    call: Call,
    request: LaunchRequest,
) -> JsonResult<LaunchResponse> {
    let host = call.caller.get_name()?;
    let launch = call
        .consensus
        .read_records(move |map| map.get_launch(&host, request.instance_id))
        .await??;
    sign_launch(&call, launch, &request.csr_pem)
}

pub(super) async fn create_join_token(
    mut call: Call,
    request: JoinTokenRequest,
) -> JsonResult<JoinToken> {
    // A repeated key would acknowledge a new token whose hash was never stored.
    call.idempotency_key = None;
    let token = hex::encode(rand::random::<[u8; 32]>());
    let command = Command::AddJoinToken {
        service: call.parameter.clone(),
        token_hash: hash_text(&token),
        lifetime_ms: request.lifetime_ms,
    };
    call.write::<Committed>(command).await?;
    Ok(Json::new(&JoinToken { token }))
}

pub(super) async fn revoke_join_tokens(call: Call, _: NoBody) -> JsonResult<Committed> {
    call.write(Command::RevokeJoinTokens { service: call.parameter.clone() }).await
}

pub(super) async fn join_service(
    mut call: Call,
    request: JoinRequest,
) -> JsonResult<LaunchResponse> {
    // Otherwise a repeated key could certify a second process as the same instance.
    let csr_hash = hex::encode(hash_text(&request.csr_pem));
    call.idempotency_key = call.idempotency_key.map(|key| key + &csr_hash);
    let JoinRequest { token, csr_pem, private_address, host, replace_holder } = request;
    let token_hash = hash_text(&token);
    let command = Command::Join { token_hash, private_address, host, replace_holder };
    check_join(&call, &command, &token_hash, replace_holder).await?;
    // A request that cannot be signed must not commit a launch.
    let placeholder = Identity::Instance { service_id: ServiceId(0), instance_id: InstanceId(0) };
    call.node.certificates.sign_request(&csr_pem, &placeholder)?;
    sign_launch(&call, call.write::<Launch>(command).await?.decode()?, &csr_pem)
}

/// Tells the leader of a process that must wait, because a takeover needs a replacement.
async fn check_join(
    call: &Call,
    command: &Command,
    token_hash: &TokenHash,
    replace_holder: bool,
) -> Result<(), ApiError> {
    let map = call.consensus.read_map().await?;
    let now_ms = call.consensus.leader_state.clock.get_time_ms();
    let result = map.check_join(token_hash, replace_holder, now_ms);
    if result.as_ref().is_err_and(|error| error.code == ErrorCode::NoVacancy)
        && let Some(service_id) = map.get_token_service(token_hash)
    {
        // The caller may have filled the vacancy itself, and lost the response.
        if let Some(key) = &call.idempotency_key
            && let Some(Ok(_)) = map.find_recorded_reply(&call.caller.to_string(), key, command)
        {
            return Ok(());
        }
        drop(map);
        call.forward_heartbeat(Heartbeat::Standby(service_id)).await?;
    }
    result
}

pub(super) async fn renew_certificate(
    call: Call,
    request: RenewalRequest,
) -> JsonResult<RenewalResponse> {
    let identity = call.caller.get_identity()?;
    let map = call.consensus.read_map().await?;
    let is_registered = match identity {
        // A leaked key must expire, and must not certify further keys.
        Identity::Operator { .. } | Identity::Viewer { .. } | Identity::Matchmaker { .. } => {
            let message = format!("{identity} gets a new key only from `splice key issue`");
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        // Control nodes sign their own certificates.
        Identity::Control { .. } => false,
        Identity::Gateway { name } => map.get_gateway_group(name).is_ok(),
        Identity::Agent { name } => map.watch_agent(name, Some(map.version())).is_ok(),
        Identity::Instance { service_id, instance_id } => {
            map.get_instance_service(*instance_id) == Some(*service_id)
        }
    };
    drop(map);
    if !is_registered {
        return Err(ApiError::new(
            ErrorCode::Forbidden,
            format!("the map does not list {identity}"),
        ));
    }
    let certificate_chain_pem = call.node.certificates.sign_request(&request.csr_pem, identity)?;
    // The request may name another key, and a removal revokes only those that are recorded.
    let certificate = CertificateInfo::parse_chain(&certificate_chain_pem);
    call.consensus.admit_key(&certificate.expect("this node has just encoded it")).await?;
    call.caller.check_key(&call.consensus).await?;
    Ok(Json::new(&RenewalResponse { certificate_chain_pem }))
}

pub(super) fn hash_text(text: &str) -> [u8; 32] {
    digest(&SHA256, text.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn sign_launch(call: &Call, launch: Launch, csr_pem: &str) -> JsonResult<LaunchResponse> {
    let identity = Identity::Instance {
        service_id: launch.service_id,
        instance_id: launch.placement.instance_id,
    };
    // A reload changes the signer first, so `issuer_id` is never newer than the certificate's.
    let issuer_id = call.node.certificates.issuer_id.borrow().clone();
    let certificate_chain_pem = call.node.certificates.sign_request(csr_pem, &identity)?;
    call.node.instance_certificates.record_issuer(&identity, issuer_id, Default::default());
    Ok(Json::new(&LaunchResponse { launch, certificate_chain_pem }))
}
