//! Server names, as clients send them and as listen URLs select them.

use std::iter;

use serde::{Deserialize, Serialize};

pub(super) const MAX_NAME_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;
/// Starts the label that names one gateway. Hyphens in positions 3 and 4 would make it a reserved
/// label (RFC 5890, section 2.3.1).
const GATEWAY_LABEL_PREFIX: &str = "via--";
/// Joins the first label of a name to the label of a gateway.
const GATEWAY_LABEL_SEPARATOR: &str = "--";
/// [`GATEWAY_LABEL_SEPARATOR`] and [`GATEWAY_LABEL_PREFIX`].
const GATEWAY_LABEL_INFIX: &str = "--via--";

/// The name that a client dialled, in the one spelling that routes. Empty if it sent none.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostName(String);

impl HostName {
    /// Normalizes a TLS server name or an HTTP authority. Ignores letter case, a port, final dots
    /// and the label of [`format_gateway_label`].
    pub fn new(authority: &str) -> Self {
        let host = authority.split_once(':').map_or(authority, |(host, _port)| host);
        let name = host.trim_end_matches('.').to_ascii_lowercase();
        if name.starts_with('[') || name.len() > MAX_NAME_BYTES {
            return Self::default();
        }
        Self(split_gateway_label(&name).map(|(_label, shared_name)| shared_name).unwrap_or(name))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// Splits `LABEL.NAME` or `FIRST--LABEL.REST`, in lower case, into the label of a gateway and the
/// name like which it routes: `NAME` or `FIRST.REST`.
pub fn split_gateway_label(name: &str) -> Option<(&str, String)> {
    let (first_label, rest) = name.split_once('.')?;
    if first_label.starts_with(GATEWAY_LABEL_PREFIX) {
        return Some((first_label, rest.to_owned()));
    }
    let (stem, label) = first_label.split_at(first_label.find(GATEWAY_LABEL_INFIX)?);
    Some((&label[GATEWAY_LABEL_SEPARATOR.len()..], format!("{stem}.{rest}")))
}

/// Returns `name` with a gateway's `label` inside its first label, so that the wildcard
/// certificate of `name` covers it too. Returns `None` if the result would not route like `name`.
pub fn embed_gateway_label(name: &str, label: &str) -> Option<String> {
    let (first_label, rest) = name.split_once('.')?;
    let first_label = format!("{first_label}{GATEWAY_LABEL_SEPARATOR}{label}");
    let embedded = format!("{first_label}.{rest}");
    let is_valid = first_label.len() <= MAX_LABEL_BYTES
        && HostName::new(&embedded).as_str() == name.trim_end_matches('.');
    is_valid.then_some(embedded)
}

/// Returns the DNS label of a gateway. `LABEL.NAME` routes like `NAME` on every gateway, and a
/// certificate for `*.NAME` covers it. A gateway name that is not a valid label gets a checksum,
/// which keeps `a.b` apart from `a_b`.
pub fn format_gateway_label(gateway: &str) -> String {
    let mut stem = gateway.replace(|symbol: char| !symbol.is_ascii_alphanumeric(), "-");
    stem.make_ascii_lowercase();
    let mut label = format!("{GATEWAY_LABEL_PREFIX}{stem}");
    if stem != gateway || stem.ends_with('-') || label.len() > MAX_LABEL_BYTES {
        let suffix = format!("-{:08x}", crc32fast::hash(gateway.as_bytes()));
        label.truncate(MAX_LABEL_BYTES - suffix.len());
        label += &suffix;
    }
    label
}

/// Returns the keys that cover `key`, most specific first. A key is a name, `.DOMAIN` for
/// `*.DOMAIN`, or empty for every name.
pub(super) fn list_covering_keys(key: &str) -> impl Iterator<Item = &str> {
    let domains = key.match_indices('.').filter(|&(index, _)| index > 0);
    let any_name = (!key.is_empty()).then_some("");
    iter::once(key).chain(domains.map(|(index, _)| &key[index..])).chain(any_name)
}

/// Checks that some client could send a name that `pattern` matches.
pub(super) fn validate_pattern(pattern: &str, is_encrypted: bool) -> Result<(), &'static str> {
    let pattern = pattern.strip_suffix('.').unwrap_or(pattern);
    let is_number = |label: &str| label.bytes().all(|byte| byte.is_ascii_digit());
    if pattern.split('.').any(|label| !(1..=MAX_LABEL_BYTES).contains(&label.len())) {
        Err("each label of server_name must have 1 to 63 characters")
    } else if pattern.starts_with(GATEWAY_LABEL_PREFIX) {
        Err("a server_name that starts with via-- is reserved for per-gateway host names")
    } else if is_encrypted && pattern.rsplit('.').next().is_some_and(is_number) {
        Err("TLS clients never send an IP address as their server name")
    } else if is_encrypted && pattern.split('.').any(|label| label != label.trim_matches('-')) {
        Err("a label of a TLS server name cannot start or end with a hyphen")
    } else {
        Ok(())
    }
}
