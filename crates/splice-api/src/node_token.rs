//! Tokens with which a new host or gateway gets its certificate from control.

use std::{fmt, net::SocketAddr, str::FromStr};

use serde::{Deserialize, Serialize};

pub const DEFAULT_NODE_TOKEN_LIFETIME_MS: u64 = 3_600_000;
pub const MAX_NODE_TOKEN_LIFETIME_MS: u64 = 24 * 3_600_000;
pub const MAX_NODE_TOKEN_USES: u32 = 10_000;

/// The roles that can join. A control node needs the intermediate's key, which no token gives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum JoiningRole {
    Agent,
    Gateway,
}

/// Creates a node token.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct NodeTokenRequest {
    pub role: JoiningRole,
    /// Default: one hour. At most 24 hours.
    pub lifetime_ms: Option<u64>,
    /// The number of nodes that may join. Default: 1. At most 10,000.
    pub max_uses: Option<u32>,
}

/// A new node token. Control stores only a hash, so it cannot show `token` again.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CreatedNodeToken {
    /// The argument of `splice init --join`.
    pub token: String,
    pub token_id: String,
}

/// A node token that has neither expired nor been revoked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NodeToken {
    pub token_id: String,
    pub role: JoiningRole,
    pub expires_at_ms: u64,
    pub max_uses: u32,
    /// The name of the node of each use.
    pub joined_nodes: Vec<String>,
    /// The `ROLE/NAME` of the key whose revocation also revokes the token.
    pub created_by: String,
}

/// Asks for the first certificate of a node. A repetition with the same name and key is no new use.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct NodeJoinRequest {
    pub token: String,
    pub name: String,
    pub csr_pem: String,
}

/// What a new node needs besides its key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NodeJoinResponse {
    pub certificate_chain_pem: String,
    /// The roots that are trusted now. A rotation may have added one since the token's creation.
    pub ca_pem: String,
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub control_addresses: Vec<SocketAddr>,
}

impl fmt::Display for JoiningRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Agent => "agent",
            Self::Gateway => "gateway",
        })
    }
}

impl FromStr for JoiningRole {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut roles = [Self::Agent, Self::Gateway].into_iter();
        roles.find(|role| role.to_string() == text).ok_or("expected agent or gateway")
    }
}
