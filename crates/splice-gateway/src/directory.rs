//! Finds the service that a client dialled, by address, server name and ALPN.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
};

use parking_lot::RwLock;
use splice_api::{ListenUrl, Scheme};

use crate::service::Service;

/// What a client speaks first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Transport {
    Tcp,
    Tls,
    Quic,
}

/// The first bytes of a TCP client, which carry its server name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Preamble {
    ClientHello,
    HttpHead,
}

/// The result of a lookup.
pub(crate) struct Match {
    pub(crate) service: Arc<Service>,
    pub(crate) scheme: Scheme,
    /// The ALPN identifier to negotiate.
    pub(crate) alpn: Option<Vec<u8>>,
}

/// The listen URLs of all services. The control thread writes it and the workers read it.
pub(crate) struct Directory {
    public_ips: Vec<IpAddr>,
    endpoints: RwLock<HashMap<(Transport, SocketAddr), Endpoint>>,
}

/// The bindings of one address by server name. The empty name holds those that have none.
type Endpoint = HashMap<String, Vec<Binding>>;

struct Binding {
    service: Arc<Service>,
    scheme: Scheme,
    alpn: Option<String>,
}

impl From<Scheme> for Transport {
    fn from(scheme: Scheme) -> Self {
        match scheme {
            Scheme::Tcp | Scheme::Ws => Self::Tcp,
            Scheme::Tls | Scheme::Wss => Self::Tls,
            Scheme::Quic | Scheme::WebTransport => Self::Quic,
        }
    }
}

impl Directory {
    pub(crate) fn new(public_ips: Vec<IpAddr>) -> Self {
        Self { public_ips, endpoints: RwLock::default() }
    }

    /// Returns the addresses that the `address` of a listen URL stands for on this gateway.
    pub(crate) fn resolve_address(&self, address: SocketAddr) -> Vec<SocketAddr> {
        let own_addresses: Vec<_> = (self.public_ips.iter())
            .filter(|ip| address.ip().is_unspecified() && ip.is_ipv4() == address.is_ipv4())
            .map(|&ip| SocketAddr::new(ip, address.port()))
            .collect();
        if own_addresses.is_empty() { vec![address] } else { own_addresses }
    }

    pub(crate) fn insert_url(&self, url: &ListenUrl, service: &Arc<Service>) {
        for address in self.resolve_address(url.address) {
            let binding =
                Binding { service: service.clone(), scheme: url.scheme, alpn: url.alpn.clone() };
            let mut endpoints = self.endpoints.write();
            let endpoint = endpoints.entry((url.scheme.into(), address)).or_default();
            endpoint.entry(url.server_name.clone().unwrap_or_default()).or_default().push(binding);
        }
    }

    pub(crate) fn remove_url(&self, url: &ListenUrl, service: &Service) {
        let server_name = url.server_name.as_deref().unwrap_or_default();
        for address in self.resolve_address(url.address) {
            let key = (url.scheme.into(), address);
            let mut endpoints = self.endpoints.write();
            let Some(endpoint) = endpoints.get_mut(&key) else { continue };
            let Some(bindings) = endpoint.get_mut(server_name) else { continue };
            bindings.retain(|binding| binding.service.id != service.id || binding.alpn != url.alpn);
            if bindings.is_empty() {
                endpoint.remove(server_name);
            }
            if endpoint.is_empty() {
                endpoints.remove(&key);
            }
        }
    }

    /// Returns what selects among the most specific listen URLs of the TCP address `local_address`,
    /// or `None` if the address alone does.
    pub(crate) fn get_preamble(&self, local_address: SocketAddr) -> Option<Preamble> {
        let endpoints = self.endpoints.read();
        for (_, address) in list_keys(Transport::Tcp, local_address) {
            if endpoints.contains_key(&(Transport::Tls, address)) {
                return Some(Preamble::ClientHello);
            } else if let Some(endpoint) = endpoints.get(&(Transport::Tcp, address)) {
                return endpoint.keys().any(|name| !name.is_empty()).then_some(Preamble::HttpHead);
            }
        }
        None
    }

    /// Returns the most specific match: by address first, then server name, then ALPN.
    pub(crate) fn find_service(
        &self,
        transport: Transport,
        local_address: SocketAddr,
        server_name: Option<&str>,
        offered_alpn: &[&[u8]],
    ) -> Option<Match> {
        let endpoints = self.endpoints.read();
        (list_keys(transport, local_address).iter())
            .filter_map(|key| endpoints.get(key))
            .flat_map(|endpoint| {
                server_name.into_iter().chain([""]).filter_map(|name| endpoint.get(name))
            })
            .find_map(|bindings| select_binding(bindings, offered_alpn))
    }
}

impl Binding {
    fn get_required_alpn(&self) -> Option<&[u8]> {
        let implied_alpn = (self.scheme == Scheme::WebTransport).then_some("h3");
        self.alpn.as_deref().or(implied_alpn).map(str::as_bytes)
    }

    fn to_match(&self, alpn: Option<&[u8]>) -> Match {
        Match { service: self.service.clone(), scheme: self.scheme, alpn: alpn.map(Vec::from) }
    }
}

/// Returns the wildcard address with the family and port of `address`.
pub(crate) fn to_wildcard(address: SocketAddr) -> SocketAddr {
    match address {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, address.port()).into(),
    }
}

fn list_keys(transport: Transport, address: SocketAddr) -> [(Transport, SocketAddr); 2] {
    // Rebuilding the address drops the IPv6 flow label and scope.
    let address = SocketAddr::new(address.ip().to_canonical(), address.port());
    [(transport, address), (transport, to_wildcard(address))]
}

fn select_binding(bindings: &[Binding], offered_alpn: &[&[u8]]) -> Option<Match> {
    let find_binding = |alpn| bindings.iter().find(|binding| binding.get_required_alpn() == alpn);
    for &alpn in offered_alpn {
        if let Some(binding) = find_binding(Some(alpn)) {
            return Some(binding.to_match(Some(alpn)));
        }
    }
    let binding = find_binding(None)?;
    Some(binding.to_match(match binding.scheme {
        // A QUIC handshake fails unless it selects one of the offered identifiers (RFC 9001, 8.1).
        Scheme::Quic => offered_alpn.first().copied(),
        Scheme::Wss => offered_alpn.iter().copied().find(|alpn| alpn == b"http/1.1"),
        _ => None,
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::service::tests::create_service;

    fn create_directory(urls: &[&str]) -> Directory {
        let directory = Directory::new(vec!["192.0.2.1".parse().unwrap()]);
        for (index, url) in urls.iter().enumerate() {
            directory.insert_url(&url.parse().unwrap(), &create_service(index as u128));
        }
        directory
    }

    fn find_id(directory: &Directory, address: &str, name: &str, alpn: &[&[u8]]) -> Option<u128> {
        let address = address.parse().unwrap();
        Some(directory.find_service(Transport::Tls, address, Some(name), alpn)?.service.id.0)
    }

    #[test]
    fn most_specific_url_matches() {
        let directory = create_directory(&[
            "tls://0.0.0.0:443",
            "wss://0.0.0.0:443?server_name=a.test",
            "tls://192.0.2.1:443?server_name=a.test&alpn=game",
            "tls://0.0.0.0:443?server_name=b.test&alpn=game",
        ]);
        let find = |name, alpn| find_id(&directory, "192.0.2.1:443", name, alpn);
        assert_eq!(find("other.test", &[]), Some(0));
        assert_eq!(find("a.test", &[b"h2"]), Some(1));
        assert_eq!(find("a.test", &[b"h2", b"game"]), Some(2));
        assert_eq!(find("b.test", &[b"game"]), Some(3));
        assert_eq!(find("b.test", &[]), Some(0));
    }

    #[test]
    fn unspecified_ip_matches_only_public_ips_of_its_family() {
        let directory = create_directory(&["tls://0.0.0.0:443", "tls://[::]:443"]);
        assert_eq!(find_id(&directory, "192.0.2.2:443", "a.test", &[]), None);
        assert_eq!(find_id(&directory, "[2001:db8::1]:443", "a.test", &[]), Some(1));
    }

    #[test]
    fn removal_leaves_no_entry() {
        let url = "tls://0.0.0.0:443?server_name=a.test";
        let directory = create_directory(&[url]);
        directory.remove_url(&url.parse().unwrap(), &create_service(0));
        assert!(directory.endpoints.read().is_empty());
    }
}
