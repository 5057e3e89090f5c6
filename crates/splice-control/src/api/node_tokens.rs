//! Node tokens, and the join of a new host or gateway.

use std::net::SocketAddr;

use splice_api::{
    Committed, CreatedNodeToken, DEFAULT_NODE_TOKEN_LIFETIME_MS, JoiningRole, NodeJoinRequest,
    NodeJoinResponse, NodeToken, NodeTokenRequest, validate_name,
};
use splice_identity::{CertificateInfo, Identity};
use splice_map::{Command, NodeTokenCommand, format_token_id};

use super::{
    body::{Json, NoBody},
    call::{Call, JsonResult},
    issuance::hash_text,
};
use crate::{NodeTokenContents, keys::describe_key};

pub(super) async fn create_token(
    mut call: Call,
    NodeTokenRequest { role, lifetime_ms, max_uses }: NodeTokenRequest,
) -> JsonResult<CreatedNodeToken> {
    // A repeated key would acknowledge a new token whose hash was never stored.
    call.idempotency_key = None;
    let contents = NodeTokenContents {
        secret: hex::encode(rand::random::<[u8; 32]>()),
        role,
        control_addresses: list_control_addresses(&call),
        ca_pem: call.node.certificates.credentials.get_ca_pem(),
    };
    let token = contents.encode();
    let token_hash = hash_text(&token);
    let command = NodeTokenCommand::Add {
        token_hash,
        role,
        lifetime_ms: lifetime_ms.unwrap_or(DEFAULT_NODE_TOKEN_LIFETIME_MS),
        max_uses: max_uses.unwrap_or(1),
        creator: call.caller.describe_key().expect("an operator has a named key"),
    };
    call.write::<Committed>(Command::NodeToken(command)).await?;
    Ok(Json::new(&CreatedNodeToken { token, token_id: format_token_id(&token_hash) }))
}

pub(super) async fn list_tokens(call: Call, _: NoBody) -> JsonResult<Vec<NodeToken>> {
    let tokens = call.consensus.read_map().await?.list_node_tokens(get_time_ms(&call));
    Ok(Json::new(&tokens))
}

pub(super) async fn revoke_token(call: Call, _: NoBody) -> JsonResult<Committed> {
    let token_id = call.parameter.clone();
    call.write(Command::NodeToken(NodeTokenCommand::Revoke { token_id })).await
}

/// Returns a certificate only after the log has its key, so a removal of the node revokes that.
pub(super) async fn join_node(
    call: Call,
    NodeJoinRequest { token, name, csr_pem }: NodeJoinRequest,
) -> JsonResult<NodeJoinResponse> {
    let token_hash = hash_text(&token);
    let now_ms = get_time_ms(&call);
    let role = call.consensus.read_map().await?.get_node_token_role(&token_hash, now_ms)?;
    validate_name("node", &name)?;
    let identity = match role {
        JoiningRole::Agent => Identity::Agent { name },
        JoiningRole::Gateway => Identity::Gateway { name },
    };
    let certificate_chain_pem = call.node.certificates.sign_request(&csr_pem, &identity)?;
    let certificate = CertificateInfo::parse_chain(&certificate_chain_pem);
    let key = describe_key(&certificate.expect("this node has just encoded it"));
    let key = key.expect("a node has a name");
    let has_joined = call.consensus.read_map().await?.check_node_join(&token_hash, &key, now_ms)?;
    if !has_joined {
        // The command is idempotent, and callers without a certificate would share their keys.
        let command = Command::NodeToken(NodeTokenCommand::Join { token_hash, key });
        call.propose_command::<Committed>(command, None).await?;
    }
    Ok(Json::new(&NodeJoinResponse {
        certificate_chain_pem,
        ca_pem: call.node.certificates.credentials.get_ca_pem(),
        control_addresses: list_control_addresses(&call),
    }))
}

fn list_control_addresses(call: &Call) -> Vec<SocketAddr> {
    call.consensus.list_members().iter().map(|member| member.address).collect()
}

fn get_time_ms(call: &Call) -> u64 {
    call.consensus.leader_state.clock.get_time_ms()
}
