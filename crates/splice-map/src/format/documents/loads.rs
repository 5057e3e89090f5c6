//! The stored layouts of gateway profiles and load reports.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::*;
use splice_proto::id::*;

use super::{Stored, register_layout};

#[derive(Serialize, Deserialize)]
#[serde(remote = "GatewayProfile")]
struct StoredGatewayProfile {
    public_ips: Vec<IpAddr>,
    failure_domain: Option<String>,
    is_refusing_clients: bool,
}
register_layout!(GatewayProfile, StoredGatewayProfile);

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
