//! Builds the documents that tell clients where to connect.

use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use splice_api::{
    ApiError, Endpoints, ErrorCode, GatewayEndpoint, GatewayProfile, ListenUrl, PublicSocket,
    Scheme,
};
use splice_proto::listen::{embed_gateway_label, format_gateway_label};

use super::GatewayPool;
use crate::{RouteMap, service::ServiceRecord, state::GatewayRecord};

impl RouteMap {
    /// Returns the preferred live gateways of the service `name`.
    pub fn get_endpoints(&self, name: &str) -> Result<Endpoints, ApiError> {
        self.cluster.check_adoption_finished(ErrorCode::Unavailable)?;
        let service = self.find_service(name)?;
        Ok(describe_endpoints(service, &self.cluster.build_gateway_pool(service.spec.group_name())))
    }

    /// Returns the endpoints of all services, ordered by name.
    pub fn list_endpoints(&self) -> Vec<Endpoints> {
        let mut pools = FxHashMap::default();
        (self.index.names.values().map(|service_id| &self.services[service_id]))
            .map(|service| {
                let entry = pools.entry(service.spec.group_name());
                let pool = entry.or_insert_with_key(|group| self.cluster.build_gateway_pool(group));
                describe_endpoints(service, pool)
            })
            .collect()
    }
}

fn describe_endpoints(service: &ServiceRecord, pool: &GatewayPool) -> Endpoints {
    let mut set = pool.resolve_set(service.id(), &service.preferred_gateways);
    set.sort_by_key(|&index| pool[index].steering.weight.load_percent);
    let gateways = set.iter().filter_map(|&index| describe_gateway(service, pool[index]));
    Endpoints { service: service.spec.name.clone(), gateways: gateways.collect() }
}

/// Returns `None` if the gateway could bind none of the service's URLs.
fn describe_gateway(service: &ServiceRecord, gateway: &GatewayRecord) -> Option<GatewayEndpoint> {
    let profile = gateway.steering.profile.clone().unwrap_or_default();
    let (name, host_label) = (gateway.peer.name.clone(), format_gateway_label(&gateway.peer.name));
    let bound_urls = (service.spec.listen.iter())
        .filter(|&url| !PublicSocket::from(url).overlaps_any(&profile.unbound_sockets));
    if !service.spec.listen.is_empty() && bound_urls.clone().next().is_none() {
        return None;
    }
    let urls = bound_urls.flat_map(|url| {
        let authorities = list_authorities(url, &host_label, &profile);
        authorities.into_iter().map(|authority| format_client_url(url, &authority))
    });
    let urls = urls.collect();
    let GatewayProfile { public_ips, failure_domain, .. } = profile;
    Some(GatewayEndpoint { urls, name, public_ips, failure_domain, host_label })
}

/// Returns each `HOST:PORT` by which a client reaches `url` on one gateway.
fn list_authorities(url: &ListenUrl, host_label: &str, profile: &GatewayProfile) -> Vec<String> {
    let address = url.get_address();
    let (port, is_steerable) = (address.port(), address.ip().is_unspecified());
    let is_covered = |domain: &str| {
        let domains = profile.wildcard_domains.as_ref().filter(|_| url.scheme.is_encrypted());
        domains.is_none_or(|domains| domains.iter().any(|it| it == domain.trim_end_matches('.')))
    };
    match url.server_name.as_deref() {
        Some(name) if name.starts_with('*') => Vec::new(),
        Some(name) if is_steerable && is_covered(name) => {
            vec![format!("{host_label}.{name}:{port}")]
        }
        Some(name) => {
            let is_embeddable =
                is_steerable && name.split_once('.').is_some_and(|(_, parent)| is_covered(parent));
            let host = is_embeddable.then(|| embed_gateway_label(name, host_label)).flatten();
            vec![format!("{}:{port}", host.as_deref().unwrap_or(name))]
        }
        None if is_steerable => (profile.public_ips.iter())
            .filter(|ip| ip.is_ipv4() == address.is_ipv4())
            .map(|&ip| SocketAddr::new(ip, port).to_string())
            .collect(),
        None => vec![address.to_string()],
    }
}

fn format_client_url(url: &ListenUrl, authority: &str) -> String {
    let (scheme, path) = (url.scheme.as_str(), url.path.as_str());
    match (url.scheme, &url.alpn) {
        (Scheme::WebTransport, _) => format!("https://{authority}{path}"),
        (Scheme::Tls | Scheme::Quic, Some(alpn)) => format!("{scheme}://{authority}?alpn={alpn}"),
        _ => format!("{scheme}://{authority}{path}"),
    }
}
