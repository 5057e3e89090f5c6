//! Bans, which keep client addresses away from every gateway.

use std::net::IpAddr;

pub use ipnet::IpNet;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use splice_proto::id::ServiceId;

use crate::{ApiError, ErrorCode};

/// The most bans that a cluster stores.
pub const MAX_BAN_COUNT: usize = 500_000;
/// The most prefixes in one request.
pub const MAX_BAN_REQUEST_PREFIXES: usize = 10_000;
/// The length of `::ffff:0:0/96`.
const MAPPED_PREFIX_LEN: u8 = 96;

/// A client prefix that gateways refuse.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Ban {
    pub prefix: String,
    /// Null for a ban from every service.
    pub service: Option<String>,
    /// Null for a ban that lasts until it is removed.
    pub expires_at_ms: Option<u64>,
}

/// Adds bans, or replaces their duration.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct AddBansRequest {
    /// Addresses, or prefixes such as `198.51.100.0/24`. At most 10,000.
    pub prefixes: Vec<String>,
    /// Default: every service.
    pub service: Option<String>,
    /// Default: until they are removed.
    pub duration_ms: Option<u64>,
}

/// Removes bans. It fails if one of them does not exist.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct RemoveBansRequest {
    pub prefixes: Vec<String>,
    pub service: Option<String>,
}

/// A ban as gateways know it: its service, unless it is for all, and its prefix.
pub type BanKey = (Option<ServiceId>, IpNet);

/// The changes of the bans in a gateway's view.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct BanChanges {
    /// `added` lists every ban, as it does in each snapshot.
    pub is_complete: bool,
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<Vec<Option<String>>>))]
    pub added: Vec<BanKey>,
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<Vec<Option<String>>>))]
    pub removed: Vec<BanKey>,
}

impl BanChanges {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Parses an address or a prefix. An IPv4-mapped one becomes IPv4, as a client's address does.
pub fn parse_client_prefix(text: &str) -> Result<IpNet, ApiError> {
    let build_error = |cause: String| {
        ApiError::new(ErrorCode::InvalidRequest, format!("prefix {text:?} {cause}"))
    };
    // `IpNet` alone accepts leading zeros, which other programs read as octal.
    let ip_text = text.split_once('/').map_or(text, |(ip_text, _)| ip_text);
    let prefix = (ip_text.parse::<IpAddr>().ok())
        .and_then(|ip| if ip_text == text { Some(ip.into()) } else { text.parse::<IpNet>().ok() })
        .ok_or_else(|| build_error("is neither an IP address nor ADDRESS/LENGTH".to_owned()))?;
    if prefix != prefix.trunc() {
        return Err(build_error(format!("has bits beyond its length: use {}", prefix.trunc())));
    }
    Ok(match (prefix, prefix.addr().to_canonical()) {
        (IpNet::V6(_), IpAddr::V4(ip)) => {
            Ipv4Net::new_assert(ip, prefix.prefix_len() - MAPPED_PREFIX_LEN).into()
        }
        _ => prefix,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_has_one_form_or_is_refused() {
        for (text, expected) in [
            ("192.0.2.1", Some("192.0.2.1/32")),
            ("2001:DB8::/32", Some("2001:db8::/32")),
            ("::ffff:192.0.2.0/120", Some("192.0.2.0/24")),
            ("::ffff:0:0/96", Some("0.0.0.0/0")),
            ("::ffff:0:0/95", None),
            ("192.0.2.1/24", None),
            ("192.0.2.010/32", None),
            ("192.0.2.0/33", None),
            ("example.com", None),
        ] {
            let prefix = parse_client_prefix(text).ok().map(|it| it.to_string());
            assert_eq!(prefix.as_deref(), expected, "{text}");
        }
    }
}
