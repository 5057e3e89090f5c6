//! The tokens with which new hosts and gateways join. No restore brings one back.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use splice_api::{
    ApiError, ErrorCode, JoiningRole, MAX_NODE_TOKEN_LIFETIME_MS, MAX_NODE_TOKEN_USES, NodeToken,
    validate_name,
};

use crate::{KeyRegistry, KeyUse, RouteMap, TokenHash, apply::check_range, state::not_found_error};

const MAX_TOKEN_COUNT: usize = 1_024;

/// A change to the node tokens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeTokenCommand {
    Add {
        token_hash: TokenHash,
        role: JoiningRole,
        lifetime_ms: u64,
        max_uses: u32,
        creator: KeyUse,
    },
    Revoke {
        token_id: String,
    },
    /// Records `key` as the only one of its subject, and counts a use of the token.
    Join {
        token_hash: TokenHash,
        key: KeyUse,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct NodeTokens(BTreeMap<TokenHash, TokenRecord>);

#[derive(Serialize, Deserialize)]
struct TokenRecord {
    role: JoiningRole,
    expires_at_ms: u64,
    max_uses: u32,
    /// The name of each node that has joined, by its key id.
    joined_nodes: BTreeMap<String, String>,
    /// Otherwise the tokens of a stolen operator key would outlast its revocation.
    creator: KeyUse,
}

/// Returns the public identifier of a token: the first 64 bits of its hash, in hexadecimal.
pub fn format_token_id(token_hash: &TokenHash) -> String {
    let prefix = token_hash.first_chunk().expect("a hash has 32 bytes");
    format!("{:016x}", u64::from_be_bytes(*prefix))
}

impl NodeTokenCommand {
    pub(crate) fn describe_action(&self) -> String {
        match self {
            Self::Add { token_hash, role, lifetime_ms, max_uses, .. } => format!(
                "add node token {} for role {role}, {max_uses} uses and {lifetime_ms} ms",
                format_token_id(token_hash)
            ),
            Self::Revoke { token_id } => format!("revoke node token {token_id}"),
            Self::Join { token_hash, key: KeyUse { subject, key_id, .. } } => format!(
                "join {subject} with key {key_id} and node token {}",
                format_token_id(token_hash)
            ),
        }
    }
}

impl NodeTokens {
    pub fn visit_timers(&mut self, visit: &impl Fn(&mut u64)) {
        self.0.values_mut().for_each(|token| visit(&mut token.expires_at_ms));
    }
}

impl TokenRecord {
    fn is_valid(&self, keys: &KeyRegistry, now_ms: u64) -> bool {
        now_ms < self.expires_at_ms && keys.check_key(&self.creator) == Ok(true)
    }
}

impl RouteMap {
    /// Lists the valid tokens, also those without a remaining use.
    pub fn list_node_tokens(&self, now_ms: u64) -> Vec<NodeToken> {
        (self.cluster.node_tokens.0.iter())
            .filter(|(_, token)| token.is_valid(self.keys(), now_ms))
            .map(|(token_hash, token)| NodeToken {
                token_id: format_token_id(token_hash),
                role: token.role,
                expires_at_ms: token.expires_at_ms,
                max_uses: token.max_uses,
                joined_nodes: token.joined_nodes.values().cloned().collect(),
                created_by: token.creator.subject.clone(),
            })
            .collect()
    }

    /// Returns the role of a valid token.
    pub fn get_node_token_role(
        &self,
        token_hash: &TokenHash,
        now_ms: u64,
    ) -> Result<JoiningRole, ApiError> {
        self.find_node_token(token_hash, now_ms).map(|token| token.role)
    }

    /// Returns whether `key` has already joined with the token, or the error that
    /// [`NodeTokenCommand::Join`] would give. That keeps refusals and repetitions out of the log.
    pub fn check_node_join(
        &self,
        token_hash: &TokenHash,
        key: &KeyUse,
        now_ms: u64,
    ) -> Result<bool, ApiError> {
        let refuse = |message| Err(ApiError::new(ErrorCode::Refused, message));
        let (token, keys) = (self.find_node_token(token_hash, now_ms)?, self.keys());
        // A restore may not yet know every name and revocation.
        self.cluster.check_adoption_finished(ErrorCode::Unavailable)?;
        let (KeyUse { subject, key_id, .. }, role) = (key, token.role);
        let Some(name) = subject.strip_prefix(&format!("{role}/")) else {
            return refuse(format!("the node token is for role {role}, and not for {subject}"));
        };
        validate_name("node", name)?;
        let is_own_key = keys.get_active_keys(subject).contains(key_id);
        if is_own_key && token.joined_nodes.contains_key(key_id) {
            return Ok(true);
        }
        if token.joined_nodes.len() >= token.max_uses as usize {
            return refuse(format!(
                "the node token has no use left: max_uses is {}",
                token.max_uses
            ));
        }
        // The response to a join with an earlier token may have been lost.
        if is_own_key {
            return Ok(false);
        }
        let (noun, is_registered) = match role {
            JoiningRole::Agent => ("host", self.cluster.hosts.contains_key(name)),
            JoiningRole::Gateway => {
                let is_expired = self.cluster.expired_gateways.contains(name);
                ("gateway", is_expired || self.cluster.get_gateway(name).is_ok())
            }
        };
        if is_registered {
            return refuse(format!(
                "{noun} {name} exists: choose another name, or run `splice {noun} remove {name}`"
            ));
        }
        if let Some(other_id) = keys.get_active_keys(subject).last() {
            return refuse(format!(
                "{subject} has a key: choose another name, or run `splice key revoke {other_id}`"
            ));
        }
        if keys.is_subject_revoked(subject) {
            return refuse(format!("the name {subject} is revoked: choose another name"));
        }
        if keys.is_key_known(key_id) {
            return refuse(format!("key {key_id} is revoked or has another name: use a new key"));
        }
        Ok(false)
    }

    pub(crate) fn apply_node_token_command(
        &mut self,
        command: NodeTokenCommand,
    ) -> Result<(), ApiError> {
        let now_ms = self.cluster.time_ms;
        match command {
            NodeTokenCommand::Add { token_hash, role, lifetime_ms, max_uses, creator } => {
                check_range("lifetime_ms", lifetime_ms, 1..=MAX_NODE_TOKEN_LIFETIME_MS)?;
                check_range("max_uses", max_uses, 1..=MAX_NODE_TOKEN_USES)?;
                self.keys().check_key(&creator)?;
                let (tokens, keys) = (&mut self.cluster.node_tokens.0, &self.cluster.keys);
                let valid_count = tokens.values().filter(|it| it.is_valid(keys, now_ms)).count();
                check_range("the number of node tokens", valid_count + 1, 1..=MAX_TOKEN_COUNT)?;
                tokens.retain(|_, token| token.is_valid(keys, now_ms));
                tokens.entry(token_hash).or_insert(TokenRecord {
                    role,
                    expires_at_ms: now_ms.saturating_add(lifetime_ms),
                    max_uses,
                    joined_nodes: BTreeMap::new(),
                    creator,
                });
            }
            NodeTokenCommand::Revoke { token_id } => {
                let tokens = &mut self.cluster.node_tokens.0;
                let mut matches = tokens.extract_if(.., |it, _| format_token_id(it) == token_id);
                matches.next().ok_or_else(|| not_found_error("node token", &token_id))?;
            }
            NodeTokenCommand::Join { token_hash, key } => {
                self.check_node_join(&token_hash, &key, now_ms)?;
                Arc::make_mut(&mut self.cluster.keys).record_key(key.clone())?;
                let name = key.subject.split_once('/').unwrap_or_default().1.to_owned();
                let token = self.cluster.node_tokens.0.entry(token_hash);
                token.and_modify(|token| _ = token.joined_nodes.insert(key.key_id, name));
            }
        }
        Ok(())
    }

    fn find_node_token(&self, hash: &TokenHash, now_ms: u64) -> Result<&TokenRecord, ApiError> {
        let token = self.cluster.node_tokens.0.get(hash);
        token.filter(|token| token.is_valid(self.keys(), now_ms)).ok_or_else(|| {
            let message = "the node token is unknown, expired or revoked";
            ApiError::new(ErrorCode::Unauthenticated, message)
        })
    }
}
