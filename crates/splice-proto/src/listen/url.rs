//! Public addresses of a service.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    str::FromStr,
};

use serde::{Deserialize, Serialize};

use super::{
    RoutePath,
    name::{MAX_NAME_BYTES, list_covering_keys, split_gateway_label, validate_pattern},
};
use crate::protocol::Protocol as Scheme;

/// `SCHEME://IP:PORT[/PATH][?server_name=NAME&alpn=ID]`.
///
/// Parsing drops the parameters that the scheme's clients do not send: both for `tcp` and `udp`, and
/// `alpn` for `ws`, whose server name is the `Host` header. It keeps a final dot and an IPv4-mapped IP, so
/// that a stored URL prints as it was written.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ListenUrl {
    pub scheme: Scheme,
    /// An unspecified IP means each gateway's own public address.
    pub address: SocketAddr,
    /// The prefix of the request paths that match. The root unless the scheme has requests.
    pub path: RoutePath,
    /// A name or `*.DOMAIN`, in lower case. `None` matches every client.
    pub server_name: Option<String>,
    pub alpn: Option<String>,
}

/// What a client sends before a gateway can route it. The URLs of one address agree on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Preamble {
    None,
    HttpHead,
    ClientHello,
}

/// The text is not a [`ListenUrl`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid listen URL {url:?}: {reason}")]
pub struct ParseListenUrlError {
    url: String,
    reason: &'static str,
}

impl ListenUrl {
    /// Checks that some client could match the URL. Parsing does not, because a stored map may
    /// contain a URL that fails this check.
    pub fn validate(&self) -> Result<(), ParseListenUrlError> {
        let ip = self.get_address().ip();
        let result = if ip.is_multicast() || ip == Ipv4Addr::BROADCAST {
            Err("clients cannot connect to a multicast or broadcast address")
        } else if self.scheme == Scheme::WebTransport && self.get_required_alpn() != b"h3" {
            Err("WebTransport clients always use alpn=h3")
        } else if self.scheme == Scheme::Wss && self.alpn.is_some() && !self.path.is_root() {
            Err("a wss URL cannot have both a path and alpn")
        } else {
            let name = self.server_name.as_deref();
            name.map_or(Ok(()), |name| validate_pattern(name, self.scheme.is_encrypted()))
        };
        result.map_err(|reason| ParseListenUrlError { url: self.to_string(), reason })
    }

    /// Returns whether `server_name` is spelled like a per-gateway host name, which no client of
    /// this URL can send.
    pub fn has_gateway_label(&self) -> bool {
        self.server_name.as_deref().and_then(split_gateway_label).is_some()
    }

    /// Returns whether some gateway could not tell the clients of the two URLs apart.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        if !self.overlaps_address(other) {
            return false;
        }
        self.get_preamble() != other.get_preamble()
            || (self.get_address().ip() == other.get_address().ip()
                && self.get_name_key() == other.get_name_key()
                && self.get_required_alpn() == other.get_required_alpn()
                && (self.scheme != other.scheme || self.path == other.path))
    }

    /// Returns whether one client could match both URLs. It may offer both ALPN identifiers.
    pub fn overlaps(&self, other: &Self) -> bool {
        let has_common_name =
            self.covers_name(other.get_name_key()) || other.covers_name(self.get_name_key());
        let has_common_path =
            self.path.is_prefix_of(&other.path) || other.path.is_prefix_of(&self.path);
        self.overlaps_address(other) && has_common_name && has_common_path
    }

    /// Returns whether `self` takes some of the clients that match `other`.
    pub fn shadows(&self, other: &Self) -> bool {
        let is_longer = self.path.as_str().len() > other.path.as_str().len();
        // Between two required identifiers, the client's order decides.
        let wins_tie = is_longer || self.get_required_alpn() != other.get_required_alpn();
        self.overlaps(other) && (self.get_rank(), wins_tie) > (other.get_rank(), false)
    }

    /// Returns whether the URL has a path or a wildcard name, which release 0.1.0 cannot parse.
    pub fn has_extended_syntax(&self) -> bool {
        !self.path.is_root() || self.server_name.as_ref().is_some_and(|name| name.starts_with('*'))
    }

    /// Returns the address, with an IPv4-mapped IP as IPv4.
    pub fn get_address(&self) -> SocketAddr {
        let mut address = self.address;
        address.set_ip(address.ip().to_canonical());
        address
    }

    pub(super) fn get_preamble(&self) -> Preamble {
        match self.scheme {
            Scheme::Tcp | Scheme::Udp => Preamble::None,
            Scheme::Ws => Preamble::HttpHead,
            _ => Preamble::ClientHello,
        }
    }

    /// Returns the server name in the form of [`list_covering_keys`].
    pub(super) fn get_name_key(&self) -> &str {
        match self.server_name.as_deref().unwrap_or_default() {
            // An invalid name in a stored map must not act as a wildcard. No client's has a colon.
            name if name.starts_with('.') => ":",
            name => name.trim_start_matches('*').trim_end_matches('.'),
        }
    }

    /// Returns the identifier that a client must offer, which is empty if any will do.
    pub(super) fn get_required_alpn(&self) -> &[u8] {
        let implied_alpn = if self.scheme == Scheme::WebTransport { "h3" } else { "" };
        self.alpn.as_deref().unwrap_or(implied_alpn).as_bytes()
    }

    pub(super) fn accepts_alpn(&self, negotiated_alpn: &[u8]) -> bool {
        [b"", negotiated_alpn].contains(&self.get_required_alpn())
    }

    /// Orders the URLs that match one client by what precedes the path. The greatest wins.
    pub(super) fn get_rank(&self) -> (bool, usize, bool) {
        let has_alpn = !self.get_required_alpn().is_empty();
        (!self.get_address().ip().is_unspecified(), self.get_name_key().len(), has_alpn)
    }

    pub(super) fn covers_name(&self, key: &str) -> bool {
        list_covering_keys(key).any(|key| key == self.get_name_key())
    }

    pub(super) fn overlaps_ip(&self, ip: IpAddr) -> bool {
        let own_ip = self.get_address().ip();
        own_ip == ip || own_ip == to_unspecified(ip) || ip == to_unspecified(own_ip)
    }

    pub(super) fn overlaps_address(&self, other: &Self) -> bool {
        self.scheme.has_udp_port() == other.scheme.has_udp_port()
            && self.address.port() == other.address.port()
            && self.overlaps_ip(other.get_address().ip())
    }
}

impl FromStr for ListenUrl {
    type Err = ParseListenUrlError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_url(text).map_err(|reason| ParseListenUrlError { url: text.to_owned(), reason })
    }
}

impl fmt::Display for ListenUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}://{}{}", self.scheme.as_str(), self.address, self.path.as_str())?;
        let mut separator = '?';
        for (key, value) in [("server_name", &self.server_name), ("alpn", &self.alpn)] {
            if let Some(value) = value {
                write!(formatter, "{separator}{key}={value}")?;
                separator = '&';
            }
        }
        Ok(())
    }
}

impl TryFrom<String> for ListenUrl {
    type Error = ParseListenUrlError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<ListenUrl> for String {
    fn from(url: ListenUrl) -> Self {
        url.to_string()
    }
}

#[cfg(feature = "openapi")]
impl utoipa::PartialSchema for ListenUrl {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        String::schema()
    }
}

#[cfg(feature = "openapi")]
impl utoipa::ToSchema for ListenUrl {}

/// Returns the unspecified address with the family and port of `address`.
pub fn to_wildcard(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(to_unspecified(address.ip()), address.port())
}

pub(super) fn to_unspecified(ip: IpAddr) -> IpAddr {
    if ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

fn parse_url(text: &str) -> Result<ListenUrl, &'static str> {
    let (scheme, rest) = text.split_once("://").ok_or("expected SCHEME://IP:PORT")?;
    let scheme = Scheme::ALL
        .into_iter()
        .find(|candidate| candidate.as_str().eq_ignore_ascii_case(scheme))
        .ok_or("the scheme must be tcp, tls, ws, wss, quic, webtransport or udp")?;
    let (address, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (address, path) = address.split_once('/').unwrap_or((address, ""));
    let address: SocketAddr = address
        .parse()
        .map_err(|_| "the address must be IP:PORT, with an IPv6 address in brackets")?;
    if address.port() == 0 {
        return Err("the port must not be 0");
    }
    let path = RoutePath::parse_prefix(path)?;
    if !path.is_root() && !scheme.has_requests() {
        return Err("only ws, wss and webtransport URLs can have a path");
    }
    let mut url = ListenUrl { scheme, address, path, server_name: None, alpn: None };
    for parameter in query.split_terminator('&') {
        let previous = match parameter.split_once('=') {
            Some(("server_name", name)) => url.server_name.replace(parse_name_pattern(name)?),
            Some(("alpn", id)) if is_token(id, "-._/+") => url.alpn.replace(id.to_owned()),
            _ => return Err("the parameters must be server_name=DNS_NAME and alpn=ID"),
        };
        if previous.is_some() {
            return Err("a parameter is repeated");
        }
    }
    url.server_name.take_if(|_| matches!(scheme, Scheme::Tcp | Scheme::Udp));
    url.alpn.take_if(|_| !scheme.is_encrypted());
    Ok(url)
}

fn parse_name_pattern(text: &str) -> Result<String, &'static str> {
    if !is_token(text.strip_prefix("*.").unwrap_or(text), "-._") {
        return Err("server_name must be a DNS name or *.DOMAIN, with non-ASCII labels as xn--");
    }
    Ok(text.to_ascii_lowercase())
}

fn is_token(text: &str, punctuation: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&text.len())
        && text.chars().all(|symbol| symbol.is_ascii_alphanumeric() || punctuation.contains(symbol))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn parses_ipv6_address_and_parameters() {
        let url: ListenUrl = "wss://[::1]:443/?alpn=http/1.1&server_name=A.test".parse().unwrap();
        assert_eq!(url.to_string(), "wss://[::1]:443?server_name=a.test&alpn=http/1.1");
    }

    #[test]
    fn drops_parameters_that_plaintext_clients_do_not_send() {
        for (scheme, expected) in [("tcp", ""), ("udp", ""), ("ws", "?server_name=a")] {
            let text = format!("{scheme}://0.0.0.0:80?server_name=a&alpn=b");
            let url: ListenUrl = text.parse().unwrap();
            assert_eq!(url.to_string(), format!("{scheme}://0.0.0.0:80{expected}"));
        }
    }

    #[test]
    fn rejects_malformed_urls() {
        for text in [
            "http://0.0.0.0:80",
            "tcp://localhost:80",
            "tcp://0.0.0.0:0",
            "tcp://0.0.0.0:80?name=a",
            "tls://0.0.0.0:80?name=a",
            "tls://0.0.0.0:80?alpn=",
            "tls://0.0.0.0:80/path",
            "wss://0.0.0.0:80/match/*",
            "wss://0.0.0.0:80?server_name=*",
            "wss://0.0.0.0:80?server_name=a.*.test",
            "wss://0.0.0.0:80?server_name=bücher.test",
            "tls://0.0.0.0:80?alpn=a&alpn=b",
        ] {
            assert!(text.parse::<ListenUrl>().is_err(), "{text}");
        }
    }

    #[test]
    fn equivalent_spellings_conflict() {
        for (text, other) in [
            ("TCP://[::ffff:192.0.2.1]:80/", "tcp://192.0.2.1:80"),
            ("tcp://[::ffff:0.0.0.0]:80", "tcp://0.0.0.0:80"),
            ("UDP://0.0.0.0:80", "quic://192.0.2.1:80?server_name=a.test"),
            ("tls://[0:0::0]:1?server_name=*.A.Test.", "tls://[::]:1?server_name=*.a.test"),
            ("ws://0.0.0.0:80//x/../%6datch/./a%2fb/é/", "ws://0.0.0.0:80/match/a%2Fb/%C3%A9"),
        ] {
            assert!(
                text.parse::<ListenUrl>().unwrap().conflicts_with(&other.parse().unwrap()),
                "{text}"
            );
        }
    }

    #[test]
    fn urls_that_no_client_could_match_parse_but_are_invalid() {
        for text in [
            "tcp://224.0.0.1:80",
            "tls://0.0.0.0:443?server_name=192.0.2.1",
            "tls://0.0.0.0:443?server_name=a..test",
            "tls://0.0.0.0:443?server_name=.test",
            "tls://0.0.0.0:443?server_name=.",
            "tls://0.0.0.0:443?server_name=-a.test",
            "ws://0.0.0.0:80?server_name=via--a.test",
            "wss://0.0.0.0:443/match?alpn=h2",
            "webtransport://0.0.0.0:443?alpn=game",
        ] {
            assert!(text.parse::<ListenUrl>().unwrap().validate().is_err(), "{text}");
        }
    }

    proptest! {
        #[test]
        fn accepted_text_round_trips(
            text in r".*|(tcp|wss|quic)://(0\.0\.0\.0|\[::\]):[0-9]{1,5}(/.{0,3}){0,2}(\?((alpn|server_name)=.{0,3}&?){0,3})?"
        ) {
            if let Ok(url) = text.parse::<ListenUrl>() {
                prop_assert_eq!(url.to_string().parse(), Ok(url));
            }
        }
    }
}
