//! Finds the service that a client dialled. The rules are those of `splice_proto::listen`.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::{Arc, OnceLock},
};

use parking_lot::{RwLock, RwLockWriteGuard};
use serde::{Deserialize, Serialize};
use splice_api::Scheme;
use splice_proto::{
    frame::ConnectionInfo,
    id::{Generation, MapVersion, ServiceId},
    listen::{Dial, HostName, ListenTable, Preamble, RoutePath, RouteStamp},
    route::Placement,
};

use crate::{service::Service, upgrade::format::DestinationState};

/// Further ALPN identifiers of a ClientHello are ignored, which bounds a [`Destination`].
const MAX_ALPN_COUNT: usize = 64;

/// The listen URLs of all services. The control thread writes it and the workers read it.
pub struct Directory {
    public_ips: Vec<IpAddr>,
    /// Any of their addresses may become one of `public_ips`, by an evacuation.
    movable_networks: Vec<ipnet::IpNet>,
    entries: RwLock<Entries>,
    pub bans: Arc<crate::Bans>,
    pub flow_records: crate::FlowRecords,
    certificate_check: OnceLock<CertificateCheck>,
}

/// Returns whether a public certificate of the gateway covers a host name.
type CertificateCheck = Box<dyn Fn(&str) -> bool + Send + Sync>;

/// The content of a [`Directory`] at one map version.
#[derive(Default)]
pub(crate) struct Entries {
    pub(crate) map_version: MapVersion,
    /// `None` refuses the clients of a URL whose owner is changing.
    pub(crate) urls: ListenTable<Option<ServiceId>>,
    pub(crate) services: HashMap<ServiceId, Arc<Service>>,
}

/// Everything that selects a client's service.
#[derive(Clone)]
pub struct Destination {
    pub scheme: Scheme,
    pub address: SocketAddr,
    pub name: HostName,
    /// The negotiated ALPN identifier.
    pub alpn: Option<Vec<u8>>,
    /// `None` until the client has sent a request.
    pub path: Option<RoutePath>,
    offered_alpn: Vec<Box<[u8]>>,
    /// The TLS server name, if a request has replaced `name`.
    tls_name: Option<HostName>,
    /// The version of the map that the last lookup read.
    map_version: MapVersion,
}

/// Where a service was last seen.
#[derive(Serialize, Deserialize)]
pub struct FollowedHolder {
    service_id: ServiceId,
    generation: Generation,
    placement: Placement,
}

/// The result of a lookup.
pub struct Match {
    pub service: Arc<Service>,
}

/// Why a lookup found no service.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Miss {
    NoUrl,
    OwnerPending,
}

impl Directory {
    pub fn new(public_ips: Vec<IpAddr>) -> Self {
        let ips = public_ips.iter().map(IpAddr::to_canonical).filter(|ip| !ip.is_unspecified());
        Self {
            public_ips: ips.collect(),
            movable_networks: Vec::new(),
            entries: RwLock::default(),
            bans: Arc::default(),
            flow_records: crate::FlowRecords::default(),
            certificate_check: OnceLock::new(),
        }
    }

    /// Lets the IP `0.0.0.0` of a listen URL also match each address of `networks`.
    pub fn with_movable_networks(self, networks: Vec<ipnet::IpNet>) -> Self {
        Self { movable_networks: networks, ..self }
    }

    /// Only the first call has an effect.
    pub fn set_certificate_check(&self, check: CertificateCheck) {
        self.certificate_check.get_or_init(|| check);
    }

    /// Returns the addresses that the `address` of a listen URL stands for on this gateway.
    pub fn resolve_address(&self, address: SocketAddr) -> Vec<SocketAddr> {
        let own_ips = self.list_public_ips(address.ip()).filter(|_| address.ip().is_unspecified());
        let own_addresses: Vec<_> = own_ips.map(|ip| SocketAddr::new(ip, address.port())).collect();
        if own_addresses.is_empty() { vec![address] } else { own_addresses }
    }

    /// Blocks lookups while the caller applies one map version. Between two of its edits, a client
    /// could match a less specific URL than in either version.
    pub(crate) fn lock_entries(&self) -> RwLockWriteGuard<'_, Entries> {
        self.entries.write()
    }

    pub fn get_map_version(&self) -> MapVersion {
        self.entries.read().map_version
    }

    pub fn get_service(&self, id: ServiceId) -> Option<Arc<Service>> {
        self.entries.read().services.get(&id).cloned()
    }

    /// Returns the latest holders that workers have followed. A stale map does not have them.
    pub fn list_followed_holders(&self) -> Vec<FollowedHolder> {
        let get_holder = |service: &Arc<Service>| {
            let (generation, placement) = (*service.followed_holder.lock())?;
            Some(FollowedHolder { service_id: service.id, generation, placement })
        };
        self.entries.read().services.values().filter_map(get_holder).collect()
    }

    pub fn record_followed_holder(&self, holder: FollowedHolder) {
        if let Some(service) = self.get_service(holder.service_id) {
            service.record_followed_holder(holder.generation, holder.placement);
        }
    }

    /// Returns what the clients of the TCP `address` send first, or `None` if it has no URL.
    pub fn get_preamble(&self, address: SocketAddr) -> Option<Preamble> {
        let name = HostName::default();
        self.entries.read().urls.get_preamble(&self.build_dial(false, address, &name, &[]))
    }

    /// Selects the scheme and the ALPN identifier for a ClientHello, and the service of a client
    /// that sends no request.
    pub fn route_hello(
        &self,
        is_udp: bool,
        address: SocketAddr,
        server_name: Option<&str>,
        offered_alpn: &[&[u8]],
    ) -> Option<(Destination, Result<Match, Miss>)> {
        let (entries, name) = (self.entries.read(), HostName::new(server_name.unwrap_or_default()));
        let offered_alpn = &offered_alpn[..offered_alpn.len().min(MAX_ALPN_COUNT)];
        let dial = self.build_dial(is_udp, address, &name, offered_alpn);
        let negotiation = entries.urls.negotiate(&dial)?;
        let (scheme, alpn) = (negotiation.scheme, negotiation.alpn.map(Vec::from));
        let offered_alpn = offered_alpn.iter().map(|&alpn| alpn.into()).collect();
        let mut destination =
            Destination { name, alpn, offered_alpn, ..Destination::from_address(scheme, address) };
        let found = self.find_in_entries(&entries, &mut destination);
        scheme.is_encrypted().then_some((destination, found))
    }

    pub fn route_destination(&self, destination: &mut Destination) -> Result<Match, Miss> {
        self.find_in_entries(&self.entries.read(), destination)
    }

    /// Completes `destination` with what a request names, and finds its service.
    ///
    /// An `authority` that is empty or an IP address leaves the TLS server name in force. An unknown
    /// name must not: behind a proxy with one server name, it may be that of a deleted service.
    pub fn route_request(
        &self,
        destination: &mut Destination,
        authority: &str,
        path: &str,
    ) -> Result<Match, Miss> {
        if has_host_name(authority) || destination.name.as_str().is_empty() {
            let name = std::mem::replace(&mut destination.name, HostName::new(authority));
            destination.tls_name =
                Some(name).filter(|name| !name.as_str().is_empty() && *name != destination.name);
        }
        destination.path = Some(RoutePath::new(path));
        self.route_destination(destination)
    }

    /// Returns whether a request must not reach `service_id`, whose connection dialled `destination`.
    /// A name without an owner passes only if no browser could have sent it on that connection.
    pub fn is_misdirected(
        &self,
        destination: &Destination,
        service_id: ServiceId,
        authority: &str,
        path: &str,
    ) -> bool {
        if !has_host_name(authority) || HostName::new(authority) == destination.name {
            return false;
        }
        match self.route_request(&mut destination.clone(), authority, path) {
            Ok(found) => found.service.id != service_id,
            Err(Miss::OwnerPending) => true,
            Err(Miss::NoUrl) => {
                let host = authority.split(':').next().unwrap_or_default().trim_end_matches('.');
                self.certificate_check.get().is_none_or(|is_covered| is_covered(host))
            }
        }
    }

    fn find_in_entries(
        &self,
        entries: &Entries,
        destination: &mut Destination,
    ) -> Result<Match, Miss> {
        destination.map_version = entries.map_version;
        let Destination { scheme, address, name, offered_alpn, path, .. } = &*destination;
        let (alpn, root) =
            (Vec::from_iter(offered_alpn.iter().map(Box::as_ref)), RoutePath::default());
        let dial = self.build_dial(scheme.has_udp_port(), *address, name, alpn.as_slice());
        let owner = entries.urls.find(&dial, *scheme, path.as_ref().unwrap_or(&root));
        let service = owner.ok_or(Miss::NoUrl)?.and_then(|id| entries.services.get(&id));
        Ok(Match { service: service.ok_or(Miss::OwnerPending)?.clone() })
    }

    fn build_dial<'a>(
        &self,
        is_udp: bool,
        address: SocketAddr,
        name: &'a HostName,
        alpn: &'a [&'a [u8]],
    ) -> Dial<'a> {
        let ip = address.ip().to_canonical();
        let movable = self.movable_networks.iter().filter(|it| it.addr().is_ipv4() == ip.is_ipv4());
        let mut networks =
            self.list_public_ips(ip).map(Into::into).chain(movable.copied()).peekable();
        let is_public_ip = networks.peek().is_none() || networks.any(|it| it.contains(&ip));
        Dial { is_udp, address, is_public_ip, name, alpn }
    }

    /// Returns the configured public IPs of the family of `ip`.
    fn list_public_ips(&self, ip: IpAddr) -> impl Iterator<Item = IpAddr> {
        self.public_ips.iter().copied().filter(move |other| other.is_ipv4() == ip.is_ipv4())
    }
}

impl Destination {
    /// Returns what is known of a plaintext client before its first byte.
    pub fn from_address(scheme: Scheme, address: SocketAddr) -> Self {
        let (name, alpn, path, offered_alpn, tls_name, map_version) = Default::default();
        Self { scheme, address, name, alpn, path, offered_alpn, tls_name, map_version }
    }

    pub fn export_state(&self) -> DestinationState {
        let Self { scheme, address, name, alpn, path, offered_alpn, map_version, .. } =
            self.clone();
        DestinationState { scheme, address, name, alpn, path, offered_alpn, map_version }
    }

    pub fn import_state(state: DestinationState) -> Box<Self> {
        let DestinationState { scheme, address, name, alpn, path, offered_alpn, map_version } =
            state;
        Box::new(Self {
            scheme,
            address,
            name,
            alpn,
            path,
            offered_alpn,
            tls_name: None,
            map_version,
        })
    }

    /// Returns how the last lookup, which found `service_id`, routed the client.
    pub fn create_stamp(&self, service_id: ServiceId) -> Box<RouteStamp> {
        let (name, path, tls_name) = (self.name.clone(), self.path.clone(), self.tls_name.clone());
        Box::new(RouteStamp { service_id, map_version: self.map_version, name, path, tls_name })
    }

    /// Returns what the service learns about a client.
    pub fn describe_connection(&self, client_address: SocketAddr) -> ConnectionInfo {
        ConnectionInfo {
            protocol: self.scheme,
            client_address,
            public_address: self.address,
            server_name: Some(self.name.as_str().to_owned()).filter(|name| !name.is_empty()),
            alpn: self.alpn.as_deref().map(|alpn| String::from_utf8_lossy(alpn).into()),
            path: None,
            origin: None,
        }
    }
}

impl std::fmt::Display for Destination {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let path = self.path.as_ref().map_or("", RoutePath::as_str);
        write!(formatter, "{}{path} server_name={}", self.address, self.name.as_str())
    }
}

fn has_host_name(authority: &str) -> bool {
    let host = authority.split(':').next().unwrap_or_default();
    !host.is_empty() && !host.starts_with('[') && host.parse::<IpAddr>().is_err()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_service;

    fn create_directory(urls: &[&str]) -> Directory {
        let directory = Directory::new(vec!["::ffff:192.0.2.1".parse().unwrap()]);
        for (index, url) in urls.iter().enumerate() {
            let (service, mut entries) = (create_service(index as u128), directory.lock_entries());
            entries.urls.insert(&url.parse().unwrap(), Some(service.id));
            entries.services.insert(service.id, service);
        }
        directory
    }

    #[test]
    fn unspecified_ip_matches_only_public_ips_of_its_family_and_yields_to_a_specific_ip() {
        let urls = ["tcp://0.0.0.0:1", "tcp://[::]:1", "tcp://0.0.0.0:2", "tcp://192.0.2.1:2"];
        let directory = create_directory(&urls);
        for (address, expected_id) in [
            ("192.0.2.1:1", Some(0)),
            ("192.0.2.2:1", None),
            ("[2001:db8::1]:1", Some(1)),
            ("192.0.2.1:2", Some(3)),
        ] {
            let mut destination = Destination::from_address(Scheme::Tcp, address.parse().unwrap());
            let found = directory.route_destination(&mut destination).ok();
            assert_eq!(found.map(|found| found.service.id.0), expected_id, "{address}");
        }
    }

    #[test]
    fn authority_selects_the_service_unless_it_has_no_host_name() {
        let directory = create_directory(&[
            "wss://0.0.0.0:1",
            "wss://0.0.0.0:1?server_name=a.test",
            "wss://0.0.0.0:1?server_name=b.test",
            "wss://0.0.0.0:1/match?server_name=c.test",
            "tls://0.0.0.0:1?server_name=d.test",
        ]);
        for (authority, expected_id) in [
            ("B.test.:1", Some(2)),
            ("", Some(1)),
            ("192.0.2.1:1", Some(1)),
            ("[2001:db8::1]:1", Some(1)),
            ("unknown.test", Some(0)),
            (&"a".repeat(300), Some(0)),
            ("c.test", Some(0)),
            ("d.test", None),
        ] {
            let address = "192.0.2.1:1".parse().unwrap();
            let (mut destination, _) =
                directory.route_hello(false, address, Some("a.test"), &[]).unwrap();
            let found = directory.route_request(&mut destination, authority, "/");
            assert_eq!(found.ok().map(|found| found.service.id.0), expected_id, "{authority}");
        }
    }
}
