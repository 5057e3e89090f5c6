//! The text of a node token. Beside its secret, it has what a new machine needs to authenticate control.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize};
use splice_api::JoiningRole;

/// Names the format, and lets a scanner for secrets recognize a token.
const PREFIX: &str = "splice-node-1.";

/// Control stores the hash of the whole text, so it refuses a token in which any field has changed.
#[derive(Serialize, Deserialize)]
pub struct NodeTokenContents {
    pub secret: String,
    pub role: JoiningRole,
    pub control_addresses: Vec<SocketAddr>,
    pub ca_pem: String,
}

impl NodeTokenContents {
    pub fn encode(&self) -> String {
        PREFIX.to_owned() + &URL_SAFE_NO_PAD.encode(crate::json::encode_json(self))
    }

    /// The error quotes no part of `token`.
    pub fn decode(token: &str) -> Result<Self> {
        let text = token.strip_prefix(PREFIX).with_context(|| {
            format!("the token does not start with {PREFIX:?}: create one with `splice key token`")
        })?;
        let json = URL_SAFE_NO_PAD.decode(text).ok();
        (json.and_then(|json| serde_json::from_slice::<Self>(&json).ok()))
            .filter(|contents| !contents.control_addresses.is_empty())
            .context("the token is truncated or damaged")
    }
}
