//! Where the clients of a service should connect.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::{ListenUrl, Service};

/// The preferred gateways of a service. They are a hint: every gateway of the group serves it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Endpoints {
    pub service: String,
    /// Live gateways that accept clients, the least loaded first.
    pub gateways: Vec<GatewayEndpoint>,
}

/// One preferred gateway of a service.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayEndpoint {
    pub name: String,
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub public_ips: Vec<IpAddr>,
    pub failure_domain: Option<String>,
    /// `HOST_LABEL.NAME` resolves to this gateway, and routes like `NAME`.
    pub host_label: String,
    /// The service's listen URLs as a client dials them to reach this gateway. A URL with a
    /// wildcard name has no entry, because the client chooses its name. Nor has one whose port
    /// this gateway could not bind.
    pub urls: Vec<String>,
}

/// The response to the creation of a service.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CreatedService {
    #[serde(flatten)]
    pub service: Service,
    /// `None` if the service was deleted again before the response.
    pub endpoints: Option<Endpoints>,
}

/// What control needs to know of a gateway to steer clients to it.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct GatewayProfile {
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub public_ips: Vec<IpAddr>,
    /// Gateways with equal values fail together.
    pub failure_domain: Option<String>,
    /// It is shutting down, or has no descriptor for another client.
    pub is_refusing_clients: bool,
    /// Each `DOMAIN` for which it has a certificate of `*.DOMAIN`. `None` in a map that release 0.2.0 stored.
    pub wildcard_domains: Option<Vec<String>>,
    /// It could not bind these, so they may belong to another program.
    pub unbound_sockets: Vec<PublicSocket>,
    /// `None` if it carries no outbound connections, as in release 0.4.0.
    pub outbound: Option<crate::OutboundListener>,
}

/// An address on which a gateway listens for clients.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PublicSocket {
    pub is_udp: bool,
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub address: SocketAddr,
}

impl From<&ListenUrl> for PublicSocket {
    fn from(url: &ListenUrl) -> Self {
        Self { is_udp: url.scheme.has_udp_port(), address: url.get_address() }
    }
}

impl PublicSocket {
    /// Returns whether a client of this socket could reach one of `others`.
    pub fn overlaps_any(self, others: &[Self]) -> bool {
        let get_port = |it: &Self| (it.is_udp, it.address.is_ipv4(), it.address.port());
        others.iter().filter(|other| get_port(other) == get_port(&self)).any(|other| {
            let ips = [self.address.ip(), other.address.ip()];
            ips[0] == ips[1] || ips.iter().any(IpAddr::is_unspecified)
        })
    }
}

/// A gateway, as the name servers of its group see it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PublicGateway {
    pub name: String,
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub public_ips: Vec<IpAddr>,
    pub failure_domain: Option<String>,
    /// It is live and accepts clients.
    pub is_available: bool,
    #[serde(default)]
    pub unbound_sockets: Vec<PublicSocket>,
}
