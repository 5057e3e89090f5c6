//! The names of a group's services, and the addresses to which each resolves.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use hickory_proto::rr::Name;
use rustc_hash::FxHashMap;
use splice_api::{GatewayPool, GatewayService, GatewayView, PublicGateway};
use splice_proto::{
    id::ServiceId,
    listen::{GATEWAY_LABEL_PREFIX, format_gateway_label},
};

/// The services that have one name, by the IP of their listen URL.
type Owners = BTreeMap<IpAddr, BTreeSet<ServiceId>>;

pub(super) struct NameTable {
    /// In the canonical order of DNS, in which a name's descendants follow it.
    owners: BTreeMap<Name, Owners>,
    services: FxHashMap<ServiceId, ServiceEntry>,
    pool: GatewayPool<PublicGateway>,
    /// The index in `pool` for the label of each gateway.
    labels: FxHashMap<Vec<u8>, usize>,
}

struct ServiceEntry {
    names: BTreeSet<(Name, IpAddr)>,
    preferred_gateways: Vec<String>,
}

impl NameTable {
    pub fn new() -> Self {
        let (owners, services, labels) = Default::default();
        Self { owners, services, pool: build_pool(&[]), labels }
    }

    pub fn apply_delta(&mut self, delta: &GatewayView, zones: &[Name]) {
        if let Some(group) = &delta.group {
            self.pool = build_pool(&group.public_gateways);
            let labels = self.pool.iter().map(|it| format_gateway_label(&it.name).into_bytes());
            self.labels = labels.zip(0..).collect();
        }
        delta.removed_services.iter().for_each(|&service_id| self.remove_service(service_id));
        for service in &delta.services {
            let (service_id, names) = (service.route.service_id, list_names(service, zones));
            self.remove_service(service_id);
            for (name, ip) in names.clone() {
                self.owners.entry(name).or_default().entry(ip).or_default().insert(service_id);
            }
            let preferred_gateways = service.preferred_gateways.clone();
            self.services.insert(service_id, ServiceEntry { names, preferred_gateways });
        }
    }

    /// Returns the addresses of `name`, which is in `zone`, or `None` if it does not exist.
    pub fn resolve_name(&self, name: &Name, zone: &Name) -> Option<BTreeSet<IpAddr>> {
        let label = name.iter().next()?.to_ascii_lowercase();
        if name == zone || !label.starts_with(GATEWAY_LABEL_PREFIX.as_bytes()) {
            return self.resolve_shared_name(name, zone);
        }
        // A URL that names a lost gateway keeps working, through the others.
        let addresses = self.resolve_shared_name(&name.base_name(), zone)?;
        let gateway = self.labels.get(&label).map(|&index| &self.pool[index]);
        Some(gateway.map_or(addresses, |gateway| gateway.public_ips.iter().copied().collect()))
    }

    fn resolve_shared_name(&self, name: &Name, zone: &Name) -> Option<BTreeSet<IpAddr>> {
        let wildcards = (1..=name.iter().len()).rev().map(|len| name.trim_to(len).into_wildcard());
        let mut patterns = [name.clone()].into_iter().chain(wildcards);
        if let Some(owners) = patterns.find_map(|pattern| self.owners.get(&pattern)) {
            return Some(
                owners.iter().flat_map(|(&ip, ids)| self.list_addresses(ip, ids)).collect(),
            );
        }
        // NXDOMAIN would deny its descendants too (RFC 8020).
        let next = self.owners.range(name..).next();
        (name == zone || next.is_some_and(|(next, _)| name.zone_of(next))).then(BTreeSet::new)
    }

    fn list_addresses(&self, listen_ip: IpAddr, service_ids: &BTreeSet<ServiceId>) -> Vec<IpAddr> {
        if !listen_ip.is_unspecified() {
            return vec![listen_ip];
        }
        let set = match service_ids.first().filter(|_| service_ids.len() == 1) {
            Some(id) => self.pool.resolve_set(*id, &self.services[id].preferred_gateways),
            None => (0..self.pool.len()).collect(),
        };
        let ips = set.into_iter().flat_map(|index| self.pool[index].public_ips.iter().copied());
        ips.filter(|ip| ip.is_ipv4() == listen_ip.is_ipv4()).collect()
    }

    fn remove_service(&mut self, service_id: ServiceId) {
        for (name, ip) in self.services.remove(&service_id).into_iter().flat_map(|it| it.names) {
            let Some(owners) = self.owners.get_mut(&name) else { continue };
            if owners.get_mut(&ip).is_some_and(|ids| ids.remove(&service_id) && ids.is_empty()) {
                owners.remove(&ip);
            }
            if owners.is_empty() {
                self.owners.remove(&name);
            }
        }
    }
}

/// Uses all gateways if none is available: they may only be cut off from control.
fn build_pool(gateways: &[PublicGateway]) -> GatewayPool<PublicGateway> {
    let has_available = gateways.iter().any(|gateway| gateway.is_available);
    let members = gateways.iter().filter(|gateway| gateway.is_available || !has_available);
    GatewayPool::new(members.cloned().collect(), |it| (&it.name, it.failure_domain.as_deref()))
}

/// Returns each listen IP of `service` with the URL's server name, and with `SERVICE.ZONE`.
fn list_names(service: &GatewayService, zones: &[Name]) -> BTreeSet<(Name, IpAddr)> {
    let parse_name =
        |text: &str| Name::from_labels(text.split_terminator('.').map(str::as_bytes)).ok();
    let own_names =
        zones.iter().filter_map(|zone| parse_name(&service.name)?.append_domain(zone).ok());
    let names = service.listen.iter().chain(&service.pending_listen).flat_map(|url| {
        let server_name = url.server_name.as_deref().and_then(parse_name);
        own_names.clone().chain(server_name).map(|name| (name, url.get_address().ip()))
    });
    names.collect()
}
