//! The headers in which a proxy describes its client.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

/// Every header whose name starts with one of these belongs to a proxy.
const PROXY_HEADER_PREFIXES: [&str; 3] = ["forwarded-", "x-forwarded", "x-original-forwarded"];
/// Further headers from which common servers and libraries take a client's address or scheme.
const PROXY_HEADERS: [&str; 24] = [
    "cf-connecting-ip",
    "cf-connecting-ipv6",
    "cf-pseudo-ipv4",
    "client-ip",
    "cloudfront-viewer-address",
    "fastly-client-ip",
    "fly-client-ip",
    "forwarded",
    "front-end-https",
    "proxy-client-ip",
    "true-client-ip",
    "wl-proxy-client-ip",
    "x-appengine-remote-addr",
    "x-appengine-user-ip",
    "x-azure-clientip",
    "x-azure-socketip",
    "x-client-ip",
    "x-cluster-client-ip",
    "x-envoy-external-address",
    "x-originating-ip",
    "x-real-ip",
    "x-remote-addr",
    "x-remote-ip",
    "x-url-scheme",
];

/// What the gateway knows of a client.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ClientOrigin {
    pub ip: IpAddr,
    pub has_tls: bool,
}

impl ClientOrigin {
    pub(super) fn list_headers(&self) -> [(&'static str, String); 4] {
        let (ip, scheme) = (self.ip.to_canonical(), if self.has_tls { "https" } else { "http" });
        // See RFC 7239, section 6.
        let node = if ip.is_ipv6() { format!("\"[{ip}]\"") } else { ip.to_string() };
        [
            ("Forwarded", format!("for={node};proto={scheme}")),
            ("X-Forwarded-For", ip.to_string()),
            ("X-Forwarded-Proto", scheme.to_owned()),
            ("X-Real-IP", ip.to_string()),
        ]
    }
}

/// Any punctuation matches a hyphen, because CGI, WSGI and Rack map both to an underscore.
pub(super) fn is_proxy_header(name: &[u8]) -> bool {
    let normalize_byte =
        |byte: &u8| if byte.is_ascii_alphanumeric() { byte.to_ascii_lowercase() } else { b'-' };
    let name = Vec::from_iter(name.iter().map(normalize_byte));
    PROXY_HEADER_PREFIXES.iter().any(|prefix| name.starts_with(prefix.as_bytes()))
        || PROXY_HEADERS.iter().any(|header| name == header.as_bytes())
}
