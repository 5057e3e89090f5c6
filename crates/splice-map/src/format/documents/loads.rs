//! The stored layouts of gateway profiles and load reports.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::*;
use splice_proto::id::*;

use super::{Stored, register_layout};
use crate::Since3;

#[derive(Serialize, Deserialize)]
#[serde(remote = "GatewayProfile")]
struct StoredGatewayProfile {
    public_ips: Vec<IpAddr>,
    failure_domain: Option<String>,
    is_refusing_clients: bool,
    #[serde(with = "As::<Since3>")]
    wildcard_domains: Option<Vec<String>>,
    #[serde(with = "As::<Since3<Vec<Stored>>>")]
    unbound_sockets: Vec<PublicSocket>,
}
register_layout!(GatewayProfile, StoredGatewayProfile);

#[derive(Serialize, Deserialize)]
#[serde(remote = "PublicSocket")]
struct StoredPublicSocket {
    is_udp: bool,
    address: SocketAddr,
}
register_layout!(PublicSocket, StoredPublicSocket);

#[derive(Serialize, Deserialize)]
#[serde(remote = "GatewayLoadReport")]
struct StoredGatewayLoadReport {
    interval_ms: u64,
    #[serde(with = "As::<Vec<Stored>>")]
    services: Vec<ServiceTraffic>,
}
register_layout!(GatewayLoadReport, StoredGatewayLoadReport);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ServiceTraffic")]
struct StoredServiceTraffic {
    service_id: ServiceId,
    connection_count: u64,
    arrival_count: u64,
    message_count: u64,
    packet_count: u64,
}
register_layout!(ServiceTraffic, StoredServiceTraffic);

#[derive(Serialize, Deserialize)]
#[serde(remote = "AgentLoadReport")]
struct StoredAgentLoadReport {
    interval_ms: u64,
    #[serde(with = "As::<Vec<Stored>>")]
    instances: Vec<InstanceUsage>,
}
register_layout!(AgentLoadReport, StoredAgentLoadReport);

#[derive(Serialize, Deserialize)]
#[serde(remote = "InstanceUsage")]
struct StoredInstanceUsage {
    instance_id: InstanceId,
    cpu_ms: u64,
}
register_layout!(InstanceUsage, StoredInstanceUsage);
