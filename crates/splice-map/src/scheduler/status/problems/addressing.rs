//! The problems with the public addresses that evacuations move or withdraw.

use std::collections::BTreeMap;

use splice_api::{
    Gateway, GatewayAddressing, ProblemKind,
    Severity::{Critical, Warning},
    SharedRouteState,
};

use super::ProblemList;
use crate::{RouteMap, movable_ips::has_ip};

impl ProblemList {
    pub(super) fn check_shared_routes(&mut self, gateways: &[Gateway]) {
        for (Gateway { name, .. }, addressing) in iter_addressings(gateways) {
            let (severity, message) = match (addressing.route_state, &addressing.route_error) {
                (_, Some(error)) => {
                    (Critical, format!("gateway {name} cannot set up its shared networks: {error}"))
                }
                (SharedRouteState::Withdrawn, None) => (
                    Warning,
                    format!(
                        "gateway {name} is evacuated: `splice gateway uncordon {name}` announces its routes"
                    ),
                ),
                _ => continue,
            };
            self.add_problem(severity, ProblemKind::RouteNotAnnounced, name, message);
        }
    }

    pub(super) fn check_address_owners(&mut self, gateways: &[Gateway], map: &RouteMap) {
        for (group, ip, owner) in map.cluster.movable_ips.iter_owners() {
            // The heartbeat of an evacuation's target may lag behind its source's.
            let may_have_ip = |gateway: &Gateway| {
                let is_passing =
                    |it: &GatewayAddressing| it.is_evacuating && it.movable_ips.is_empty();
                has_ip(gateway, ip)
                    || gateway
                        .load
                        .as_ref()
                        .is_none_or(|it| it.addressing.as_ref().is_some_and(is_passing))
            };
            if gateways.iter().any(|it| it.is_live && it.group == group && may_have_ip(it)) {
                continue;
            }
            let unheard_names = Vec::from_iter(map.list_unheard_gateways(group, gateways.iter()));
            let remedy = match gateways.iter().find(|it| it.is_live && it.name == owner) {
                None => {
                    "is silent: if its machine is lost, run evacuation.address_hook with add on \
                         another gateway"
                        .to_owned()
                }
                Some(gateway) if gateway.is_draining => "is draining".to_owned(),
                Some(_) if unheard_names.is_empty() => {
                    "has yet to add it: if that lasts, see its log and its network helper"
                        .to_owned()
                }
                Some(_) => format!(
                    "waits for the silent gateways {}: if none of them has the address, run \
                     evacuation.address_hook with add",
                    unheard_names.join(", ")
                ),
            };
            let message = format!("no live gateway has {ip}, and its owner {owner} {remedy}");
            self.add_problem(Critical, ProblemKind::AddressUnserved, &ip.to_string(), message);
        }
    }

    pub(super) fn check_movable_ips(&mut self, gateways: &[Gateway]) {
        let mut first_owners = BTreeMap::new();
        for (Gateway { name, .. }, addressing) in iter_addressings(gateways) {
            for ip in addressing.movable_ips.iter().filter(|_| !addressing.is_evacuating) {
                let first = *first_owners.entry(ip).or_insert(name);
                if first != name {
                    let message = format!(
                        "gateways {first} and {name} both have {ip}: if that lasts, evacuate the one \
                         that gets no packets for it, with --to the other"
                    );
                    let kind = ProblemKind::DuplicateAddress;
                    self.add_problem(Critical, kind, &ip.to_string(), message);
                }
            }
        }
    }
}

/// Whether `gateway` has no address at which clients could reach it, as after an evacuation, while
/// another live gateway of its group has one. It is then the next evacuation's target.
pub(super) fn is_spare_gateway(gateway: &Gateway, gateways: &[Gateway]) -> bool {
    let has_no_address = |gateway: &Gateway| {
        let load = gateway.load.as_ref()?;
        let addressing = load.addressing.as_ref();
        let has_only_own_ips = addressing.is_some_and(|it| it.shared_networks.is_empty());
        Some(has_only_own_ips && load.profile.public_ips.is_empty())
    };
    let mut live_peers = gateways.iter().filter(|it| it.is_live && it.group == gateway.group);
    has_no_address(gateway) == Some(true) && live_peers.any(|it| has_no_address(it) == Some(false))
}

/// Yields the live gateways that have an `[evacuation]` table.
fn iter_addressings(gateways: &[Gateway]) -> impl Iterator<Item = (&Gateway, &GatewayAddressing)> {
    let live_gateways = gateways.iter().filter(|gateway| gateway.is_live);
    live_gateways.filter_map(|it| Some((it, it.load.as_ref()?.addressing.as_ref()?)))
}
