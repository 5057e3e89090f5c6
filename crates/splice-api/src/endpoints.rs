//! Where the clients of a service should connect.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::Service;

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
    /// wildcard name has no entry, because the client chooses its name.
    pub urls: Vec<String>,
}

/// The response to the creation of a service.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CreatedService {
    #[serde(flatten)]
    pub service: Service,
    /// `None` from a leader of release 0.1.0.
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
}
