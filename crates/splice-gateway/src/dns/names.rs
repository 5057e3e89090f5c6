//! The names of a group's services, and the addresses to which each resolves.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use hickory_proto::rr::Name;
use rustc_hash::FxHashMap;
use splice_api::{
    GatewayPool, GatewayService, GatewayView, ListenUrl, PublicGateway, PublicSocket,
};
use splice_proto::{
    id::ServiceId,
    listen::{format_gateway_label, split_gateway_label},
};

/// The services that have one name, by the IP of their listen URL.
type Owners = BTreeMap<IpAddr, BTreeSet<ServiceId>>;

/// Why a service has a name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    ServerName,
    /// `SERVICE.ZONE`, which control does not keep apart from the names of other services.
    ServiceName,
}

pub(super) struct NameTable {
    /// In the canonical order of DNS, in which a name's descendants follow it.
    owners: BTreeMap<(Name, Claim), Owners>,
    services: FxHashMap<ServiceId, ServiceEntry>,
    pool: GatewayPool<PublicGateway>,
    /// The index in `pool` for the label of each gateway, or `None` if it is unavailable.
    labels: FxHashMap<String, Option<usize>>,
}

struct ServiceEntry {
    names: BTreeSet<((Name, Claim), IpAddr)>,
    sockets: Vec<PublicSocket>,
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
            let labels = self.pool.iter().map(|it| format_gateway_label(&it.name));
            let all_labels =
                group.public_gateways.iter().map(|it| (format_gateway_label(&it.name), None));
            self.labels = all_labels.chain(labels.zip((0..).map(Some))).collect();
        }
        delta.removed_services.iter().for_each(|&service_id| self.remove_service(service_id));
        for service in &delta.services {
            let (service_id, names) = (service.route.service_id, list_names(service, zones));
            self.remove_service(service_id);
            for (key, ip) in names.clone() {
                self.owners.entry(key).or_default().entry(ip).or_default().insert(service_id);
            }
            let preferred_gateways = service.preferred_gateways.clone();
            let sockets = service.listen.iter().map(PublicSocket::from).collect();
            self.services.insert(service_id, ServiceEntry { names, sockets, preferred_gateways });
        }
    }

    /// Returns the addresses of `name`, which is in `zone`, or `None` if it does not exist.
    pub fn resolve_name(&self, name: &Name, zone: &Name) -> Option<BTreeSet<IpAddr>> {
        let text = name.to_lowercase().to_ascii();
        let Some((label, shared_name)) = split_gateway_label(&text).filter(|_| name != zone) else {
            return self.resolve_shared_name(name, zone, None);
        };
        let gateway = self.labels.get(label).copied();
        let shared_ips = parse_name(&shared_name)
            .and_then(|it| self.resolve_shared_name(&it, zone, gateway.flatten()));
        if !self.owners.contains_key(&(name.clone(), Claim::ServiceName)) {
            return shared_ips;
        }
        // If a service's name is also a per-gateway name, only an address of both is right.
        let mut ips = self.resolve_shared_name(name, zone, None)?;
        if let Some(shared_ips) = shared_ips.filter(|it| gateway.is_some() && !it.is_empty()) {
            ips.retain(|ip| shared_ips.contains(ip));
        }
        Some(ips)
    }

    /// Resolves `name` as it is spelled, on `gateway` or else on the preferred ones.
    fn resolve_shared_name(
        &self,
        name: &Name,
        zone: &Name,
        gateway: Option<usize>,
    ) -> Option<BTreeSet<IpAddr>> {
        let Some(owners) = self.find_owners(name) else {
            // NXDOMAIN would deny its descendants too (RFC 8020).
            let next = self.owners.range((name.clone(), Claim::ServerName)..).next();
            let exists = name == zone || next.is_some_and(|((next, _), _)| name.zone_of(next));
            let ips = gateway.into_iter().flat_map(|index| &self.pool[index].public_ips);
            return exists.then(|| ips.copied().collect());
        };
        let resolve = |gateway| {
            let ips = owners.iter().flat_map(|(it, ids)| self.list_addresses(*it, ids, gateway));
            BTreeSet::from_iter(ips)
        };
        // A URL that names a lost gateway keeps working, through the others.
        let ips = gateway.map(|index| resolve(Some(index))).filter(|ips| !ips.is_empty());
        Some(ips.unwrap_or_else(|| resolve(None)))
    }

    /// Returns the owners of the most specific `server_name`. Those of `SERVICE.ZONE` count only
    /// where they send no client of another service to another IP.
    fn find_owners(&self, name: &Name) -> Option<&Owners> {
        let get_owners = |name, claim| self.owners.get(&(name, claim));
        let is_owned_by = |owners: &Owners, id| owners.values().flatten().all(|it| Some(it) == id);
        let exact = get_owners(name.clone(), Claim::ServerName);
        let mut wildcards =
            (1..=name.iter().len()).rev().map(|it| name.trim_to(it).into_wildcard());
        let claimed = exact.or_else(|| wildcards.find_map(|it| get_owners(it, Claim::ServerName)));
        let implied = get_owners(name.clone(), Claim::ServiceName).filter(|implied| {
            let id = implied.values().flatten().next();
            // Service names that differ in letter case are one DNS name.
            (is_owned_by(implied, id) || implied.keys().all(IpAddr::is_unspecified))
                && claimed.is_none_or(|claimed| {
                    is_owned_by(claimed, id)
                        || (exact.is_none() && claimed.keys().eq(implied.keys()))
                })
        });
        implied.or(claimed)
    }

    /// Returns the IPs that `listen_ip` stands for, on `gateway` or else on the preferred ones.
    fn list_addresses(
        &self,
        listen_ip: IpAddr,
        service_ids: &BTreeSet<ServiceId>,
        gateway: Option<usize>,
    ) -> Vec<IpAddr> {
        if !listen_ip.is_unspecified() {
            return vec![listen_ip];
        }
        let only_id = service_ids.first().filter(|_| service_ids.len() == 1);
        let set = match (gateway, only_id) {
            (Some(index), _) => vec![index],
            (_, Some(id)) => self.pool.resolve_set(*id, &self.services[id].preferred_gateways),
            _ => (0..self.pool.len()).collect(),
        };
        let sockets = only_id.map_or(&[][..], |id| &self.services[id].sockets);
        let count_unbound = |gateway: &PublicGateway| {
            sockets.iter().filter(|it| it.overlaps_any(&gateway.unbound_sockets)).count()
        };
        // A socket that no gateway can bind must not take the service's other URLs out of DNS.
        let min_count = self.pool.iter().map(count_unbound).min().filter(|&it| it < sockets.len());
        let gateways = set.into_iter().map(|index| &self.pool[index]);
        let ips = (gateways.filter(|it| count_unbound(it) <= min_count.unwrap_or_default()))
            .flat_map(|gateway| gateway.public_ips.iter().copied());
        ips.filter(|ip| ip.is_ipv4() == listen_ip.is_ipv4()).collect()
    }

    fn remove_service(&mut self, service_id: ServiceId) {
        for (key, ip) in self.services.remove(&service_id).into_iter().flat_map(|it| it.names) {
            let Some(owners) = self.owners.get_mut(&key) else { continue };
            if owners.get_mut(&ip).is_some_and(|it| it.remove(&service_id) && it.is_empty()) {
                owners.remove(&ip);
            }
            if owners.is_empty() {
                self.owners.remove(&key);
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
fn list_names(service: &GatewayService, zones: &[Name]) -> BTreeSet<((Name, Claim), IpAddr)> {
    let own_names = (zones.iter())
        .filter_map(|zone| parse_name(&service.name)?.append_domain(zone).ok())
        .map(|name| (name, Claim::ServiceName));
    let list_url_names = |url: &ListenUrl| {
        let server_name = url.server_name.as_deref().and_then(parse_name);
        let keys = own_names.clone().chain(server_name.map(|name| (name, Claim::ServerName)));
        keys.zip(std::iter::repeat(url.get_address().ip()))
    };
    service.listen.iter().chain(&service.pending_listen).flat_map(list_url_names).collect()
}

fn parse_name(text: &str) -> Option<Name> {
    Name::from_labels(text.split_terminator('.').map(str::as_bytes)).ok()
}
