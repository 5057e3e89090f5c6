//! The problems with the public addresses that evacuations move or withdraw.

use std::collections::BTreeMap;

use splice_api::{
    Gateway, GatewayAddressing, ProblemKind,
    Severity::{Critical, Warning},
    SharedRouteState,
};

use super::ProblemList;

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

    pub(super) fn check_movable_ips(&mut self, gateways: &[Gateway]) {
        let mut first_owners = BTreeMap::new();
        for (Gateway { name, .. }, addressing) in iter_addressings(gateways) {
            for ip in addressing.movable_ips.iter().filter(|_| !addressing.is_evacuating) {
                let first = *first_owners.entry(ip).or_insert(name);
                if first != name {
                    let message = format!(
                        "gateways {first} and {name} both have {ip}: evacuate the one that gets \
                         no packets for it, with --to the other"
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
