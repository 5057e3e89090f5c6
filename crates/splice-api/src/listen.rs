//! Public addresses of a service.

use std::{fmt, net::SocketAddr, str::FromStr};

use serde::{Deserialize, Serialize};

const MAX_PARAMETER_LENGTH: usize = 253;

/// `SCHEME://IP:PORT[?server_name=NAME&alpn=ID]`.
///
/// Parsing drops the parameters that the scheme's clients do not send: both for `tcp`, and `alpn`
/// for `ws`, whose server name is the `Host` header.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ListenUrl {
    pub scheme: Scheme,
    /// An unspecified IP means each gateway's own public address.
    pub address: SocketAddr,
    /// Lower case. `None` matches the clients that match no other service on this address.
    pub server_name: Option<String>,
    pub alpn: Option<String>,
}

/// The protocol of a client leg.
pub use splice_proto::frame::Protocol as Scheme;

/// The text is not a [`ListenUrl`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid listen URL {url:?}: {reason}")]
pub struct ParseListenUrlError {
    url: String,
    reason: &'static str,
}

impl FromStr for ListenUrl {
    type Err = ParseListenUrlError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_url(text).map_err(|reason| ParseListenUrlError { url: text.to_owned(), reason })
    }
}

impl fmt::Display for ListenUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}://{}", self.scheme.as_str(), self.address)?;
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

fn parse_url(text: &str) -> Result<ListenUrl, &'static str> {
    let (scheme, rest) = text.split_once("://").ok_or("expected SCHEME://IP:PORT")?;
    let scheme = Scheme::ALL
        .into_iter()
        .find(|candidate| candidate.as_str() == scheme)
        .ok_or("the scheme must be tcp, tls, ws, wss, quic or webtransport")?;
    let (address, query) = rest.split_once('?').unwrap_or((rest, ""));
    let address: SocketAddr = address
        .strip_suffix('/')
        .unwrap_or(address)
        .parse()
        .map_err(|_| "the address must be IP:PORT, with an IPv6 address in brackets")?;
    if address.port() == 0 {
        return Err("the port must not be 0");
    }
    let mut url = ListenUrl { scheme, address, server_name: None, alpn: None };
    for parameter in query.split_terminator('&') {
        let previous = match parameter.split_once('=') {
            Some(("server_name", name)) if is_token(name, "-._") => {
                url.server_name.replace(name.to_ascii_lowercase())
            }
            Some(("alpn", id)) if is_token(id, "-._/+") => url.alpn.replace(id.to_owned()),
            _ => return Err("the parameters must be server_name=DNS_NAME and alpn=ID"),
        };
        if previous.is_some() {
            return Err("a parameter is repeated");
        }
    }
    url.server_name.take_if(|_| scheme == Scheme::Tcp);
    url.alpn.take_if(|_| !scheme.is_encrypted());
    Ok(url)
}

fn is_token(text: &str, punctuation: &str) -> bool {
    (1..=MAX_PARAMETER_LENGTH).contains(&text.len())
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
        for (scheme, expected) in [("tcp", ""), ("ws", "?server_name=a")] {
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
            "tls://0.0.0.0:80?alpn=a&alpn=b",
        ] {
            assert!(text.parse::<ListenUrl>().is_err(), "{text}");
        }
    }

    proptest! {
        #[test]
        fn accepted_text_round_trips(
            text in r".*|(tcp|quic)://(0\.0\.0\.0|\[::\]):[0-9]{1,5}(\?((alpn|server_name)=.{0,3}&?){0,3})?"
        ) {
            if let Ok(url) = text.parse::<ListenUrl>() {
                prop_assert_eq!(url.to_string().parse(), Ok(url));
            }
        }
    }
}
