//! Builds the documents that tell clients where to connect.

use std::net::{IpAddr, SocketAddr};

use rustc_hash::FxHashMap;
use splice_api::{
    ApiError, Endpoints, ErrorCode, GatewayEndpoint, GatewayProfile, ListenUrl, Scheme,
};
use splice_proto::listen::format_gateway_label;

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
    let gateways = set.iter().map(|&index| describe_gateway(service, pool[index])).collect();
    Endpoints { service: service.spec.name.clone(), gateways }
}

fn describe_gateway(service: &ServiceRecord, gateway: &GatewayRecord) -> GatewayEndpoint {
    let GatewayProfile { public_ips, failure_domain, .. } =
        gateway.steering.profile.clone().unwrap_or_default();
    let (name, host_label) = (gateway.peer.name.clone(), format_gateway_label(&gateway.peer.name));
    let urls = service.spec.listen.iter().flat_map(|url| {
        let authorities = list_authorities(url, &host_label, &public_ips).into_iter();
        authorities.map(|authority| format_client_url(url, &authority))
    });
    GatewayEndpoint { urls: urls.collect(), name, public_ips, failure_domain, host_label }
}

/// Returns each `HOST:PORT` by which a client reaches `url` on one gateway.
fn list_authorities(url: &ListenUrl, host_label: &str, public_ips: &[IpAddr]) -> Vec<String> {
    let address = url.get_address();
    let (port, is_steerable) = (address.port(), address.ip().is_unspecified());
    match url.server_name.as_deref() {
        Some(name) if name.starts_with('*') => Vec::new(),
        Some(name) if is_steerable => vec![format!("{host_label}.{name}:{port}")],
        Some(name) => vec![format!("{name}:{port}")],
        None if is_steerable => (public_ips.iter().filter(|ip| ip.is_ipv4() == address.is_ipv4()))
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
