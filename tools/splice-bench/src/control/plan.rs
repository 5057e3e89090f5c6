//! The simulated fleet, and the messages between the driver and its workers.

use std::{
    net::{IpAddr, SocketAddr},
    path::PathBuf,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splice_api::{AddressPool, ServiceSpec};
use splice_proto::{id::ServiceId, route::Placement};

use crate::cluster::build_spec;

pub const ZONE_COUNT: usize = 3;
/// The proportions of the fleet workload: 4,000 services have 600 hosts and a group of 40 gateways.
const SERVICES_PER_GROUP: usize = 4_000;
const SERVICES_PER_GATEWAY: usize = 100;
/// Keeps a worker below 20,000 descriptors, also once it has its share of a lost zone's instances.
const HOSTS_PER_WORKER: usize = 125;

/// All that a worker needs. Hosts, gateways and workers with equal indexes modulo [`ZONE_COUNT`]
/// share a zone.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FleetPlan {
    pub service_count: usize,
    pub uses_relay: bool,
    pub directory: PathBuf,
    pub control_addresses: Vec<SocketAddr>,
    pub driver_address: SocketAddr,
}

/// The driver's only message: the index of the zone that it has paused.
pub type LostZone = usize;

/// A line from a worker.
#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    /// The target of a move has become the holder.
    Moved,
    /// A replica has learnt of its promotion.
    Promoted { service_id: ServiceId, source_zone: usize },
    /// A gateway has a new holder for these services, whose last one was in the lost zone.
    Rerouted(Vec<ServiceId>),
    /// A replica has learnt that control has marked its host as silent.
    MarkedSilent { host: String },
}

impl FleetPlan {
    pub fn count_hosts(&self) -> usize {
        let count = (self.service_count * 3 / 20).max(3 * ZONE_COUNT);
        count.next_multiple_of(ZONE_COUNT)
    }

    pub fn count_gateways(&self) -> usize {
        (self.service_count / SERVICES_PER_GATEWAY).max(ZONE_COUNT)
    }

    pub fn count_workers(&self) -> usize {
        self.count_hosts().div_ceil(HOSTS_PER_WORKER).next_multiple_of(ZONE_COUNT)
    }

    /// Each group gets consecutive gateways, and so has some in each zone.
    pub fn get_gateway_group(&self, gateway_index: usize) -> String {
        format!("group-{}", gateway_index * self.count_groups() / self.count_gateways())
    }

    pub fn build_service(&self, index: usize) -> Result<ServiceSpec> {
        let urls = [format!("wss://0.0.0.0:443?server_name=service-{index}.test")];
        let group = Some(format!("group-{}", index % self.count_groups()));
        let spec = build_spec(&format!("service-{index}"), &urls, vec!["simulated".into()])?;
        Ok(ServiceSpec { group, replicas: 1, ..spec })
    }

    fn count_groups(&self) -> usize {
        self.service_count.div_ceil(SERVICES_PER_GROUP)
    }
}

pub fn get_zone_name(index: usize) -> String {
    format!("zone-{}", index % ZONE_COUNT)
}

/// Nothing listens on these addresses, or dials them.
pub fn build_pool(host_index: usize) -> Result<AddressPool> {
    Ok(format!("127.{}.{}.0/24:7000", 1 + host_index / 256, host_index % 256).parse()?)
}

/// The inverse of [`build_pool`], modulo [`ZONE_COUNT`].
pub fn get_placement_zone(placement: Placement) -> usize {
    let IpAddr::V4(ip) = placement.private_address.ip() else { unreachable!("pools are IPv4") };
    (usize::from(ip.octets()[1] - 1) * 256 + usize::from(ip.octets()[2])) % ZONE_COUNT
}
