//! The stored layouts of gateway profiles and load reports.

use std::net::{IpAddr, SocketAddr};

use serde_with::As;
use splice_api::*;
use splice_proto::id::*;

use super::{Stored, define_layouts};
use crate::Since3;

define_layouts! {
    struct GatewayProfile {
        public_ips: Vec<IpAddr>,
        failure_domain: Option<String>,
        is_refusing_clients: bool,
        #[serde(with = "As::<Since3>")]
        wildcard_domains: Option<Vec<String>>,
        #[serde(with = "As::<Since3<Vec<Stored>>>")]
        unbound_sockets: Vec<PublicSocket>,
        #[serde(with = "As::<crate::Since5<Option<Stored>>>")]
        outbound: Option<OutboundListener>,
    }

    struct PublicSocket {
        is_udp: bool,
        address: SocketAddr,
    }

    struct GatewayLoadReport {
        interval_ms: u64,
        #[serde(with = "As::<Vec<Stored>>")]
        services: Vec<ServiceTraffic>,
    }

    struct ServiceTraffic {
        service_id: ServiceId,
        connection_count: u64,
        arrival_count: u64,
        message_count: u64,
        packet_count: u64,
    }

    struct AgentLoadReport {
        interval_ms: u64,
        #[serde(with = "As::<Vec<Stored>>")]
        instances: Vec<InstanceUsage>,
    }

    struct InstanceUsage {
        instance_id: InstanceId,
        cpu_ms: u64,
    }
}
