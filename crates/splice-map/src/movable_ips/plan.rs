//! Chooses the next step for each address of a gateway's report.

use std::{collections::BTreeSet, net::IpAddr};

use splice_api::{ApiError, Gateway, GatewayAddressing, MovableIpOrders, MovableIpReport};

use super::{Change, MovableIpCommand, Ownership, Phase, Record};
use crate::{Command, RouteMap, state::GatewayRecord};

#[derive(Default)]
struct Step {
    change: Option<Option<Ownership>>,
    hook: Option<Hook>,
}

enum Hook {
    Add,
    Remove,
}

struct Planner<'a> {
    map: &'a RouteMap,
    name: &'a str,
    group: &'a str,
    report: &'a MovableIpReport,
    /// Every other registered gateway, with the leader's last heartbeat of it.
    peers: Vec<&'a Gateway>,
}

impl RouteMap {
    /// Returns whether the gateway `name` has exactly the addresses that it owns.
    pub fn are_movable_ips_settled(
        &self,
        name: &str,
        report: &MovableIpReport,
    ) -> Result<bool, ApiError> {
        let group = self.get_gateway_group(name)?;
        let is_settled = |ip: &IpAddr| {
            let record = self.cluster.movable_ips.get_record(group, *ip);
            record.is_some_and(|it| it.ownership == Ownership::new(name, Phase::Settled))
                && report.ips.contains(ip)
        };
        Ok(!self.cluster.is_version_6()
            || self.list_relevant_ips(group, name, report).iter().all(is_settled))
    }

    /// Returns the orders for the gateway `name`. They are valid only once the command has succeeded.
    pub fn plan_movable_ips(
        &self,
        name: &str,
        report: &MovableIpReport,
        gateways: &[Gateway],
    ) -> Result<(Option<Command>, MovableIpOrders), ApiError> {
        let group = self.get_gateway_group(name)?;
        let peers = gateways.iter().filter(|gateway| gateway.name != name).collect();
        let planner = Planner { map: self, name, group, report, peers };
        let (mut changes, mut orders) = (Vec::new(), MovableIpOrders::default());
        for ip in self.list_relevant_ips(group, name, report) {
            let (record, holders) =
                (self.cluster.movable_ips.get_record(group, ip), planner.list_holders(ip));
            let Step { change, hook } = planner.plan_step(ip, record, &holders);
            changes.extend(change.map(|ownership| Change {
                ip,
                expected_version: record.map(|it| it.version),
                needs_recent_record: hook.is_some(),
                ownership,
            }));
            match hook {
                Some(Hook::Add) => orders.ips_to_add.push(ip),
                Some(Hook::Remove) => orders.ips_to_remove.push(ip),
                None => {}
            }
            orders.contested_ips.extend((!holders.is_empty()).then_some(ip));
        }
        let command = MovableIpCommand { group: group.to_owned(), changes };
        Ok(((!command.changes.is_empty()).then_some(Command::MovableIps(command)), orders))
    }

    /// Names the gateways that may serve clients of `group` although control does not hear them.
    pub(crate) fn list_unheard_gateways<'a>(
        &'a self,
        group: &str,
        gateways: impl Iterator<Item = &'a Gateway> + Clone,
    ) -> BTreeSet<&'a str> {
        let cluster = &self.cluster;
        let may_serve = |record: &&GatewayRecord| {
            let name = &record.peer.name;
            let has_successor = || {
                cluster.get_gateway(name).is_ok_and(|(_, it)| it.machine_id == record.machine_id)
            };
            let is_silent = || gateways.clone().any(|it| it.name == *name && !it.is_live);
            !record.is_stopped
                && if record.removed_version.is_some() { !has_successor() } else { is_silent() }
        };
        let has_record = |name: &&String| {
            let mut records = cluster.groups.values().flat_map(|group| &group.gateways);
            records.any(|record| record.peer.name == **name)
        };
        let records = cluster.groups.get(group).into_iter().flat_map(|group| &group.gateways);
        let names = records.filter(may_serve).map(|record| &record.peer.name);
        let pruned_names = cluster.expired_gateways.iter().filter(|name| !has_record(name));
        names.chain(pruned_names).map(String::as_str).collect()
    }

    fn list_relevant_ips(
        &self,
        group: &str,
        name: &str,
        report: &MovableIpReport,
    ) -> BTreeSet<IpAddr> {
        let owners = self.cluster.movable_ips.iter_owners();
        let owned_ips = owners.filter(|it| (it.0, it.2) == (group, name)).map(|it| it.1);
        owned_ips.chain(report.ips.iter().copied()).collect()
    }
}

impl Ownership {
    fn new(owner: &str, phase: Phase) -> Self {
        Self { owner: owner.to_owned(), phase }
    }
}

impl Step {
    fn set_owner(owner: &str, phase: Phase) -> Self {
        Self { change: Some(Some(Ownership::new(owner, phase))), hook: None }
    }
}

impl<'a> Planner<'a> {
    /// Returns the other live gateways of the group that have `ip`.
    fn list_holders(&self, ip: IpAddr) -> Vec<&'a Gateway> {
        let is_holder = |it: &&Gateway| it.is_live && it.group == self.group && has_ip(it, ip);
        self.peers.iter().copied().filter(is_holder).collect()
    }

    fn plan_step(&self, ip: IpAddr, record: Option<&Record>, holders: &[&Gateway]) -> Step {
        if self.report.added_ips.contains(&ip)
            && self.report.ips.contains(&ip)
            && record.is_some_and(|it| it.ownership == Ownership::new(self.name, Phase::Unrouted))
        {
            return Step::set_owner(self.name, Phase::Settled);
        }
        if holders.iter().any(|it| get_addressing(it).is_some_and(|it| it.is_evacuating)) {
            return Step::default();
        }
        let Some(record) = record else { return Step::set_owner(self.name, Phase::Settled) };
        let Ownership { owner, phase } = &record.ownership;
        // The network may still send the address to a gateway that has lost it.
        let pass_to = |name: &str| Step::set_owner(name, Phase::Unrouted);
        let has_own_copy = self.report.ips.contains(&ip);
        match holders.first() {
            Some(_) if has_own_copy => self.plan_contest(ip, record, holders),
            Some(holder) => pass_to(&holder.name),
            None if owner != self.name => pass_to(self.name),
            None if !self.report.networks.iter().any(|network| network.contains(&ip)) => {
                Step { change: Some(None), hook: None }
            }
            None if has_own_copy && *phase == Phase::Settled => Step::default(),
            None if *phase != Phase::Unrouted => pass_to(self.name),
            None => {
                let can_add = self.report.is_accepting && self.is_absent_elsewhere(ip, record);
                Step { change: None, hook: can_add.then_some(Hook::Add) }
            }
        }
    }

    /// A holder without connections yields, the other one runs `add`, and the first runs `remove`.
    fn plan_contest(&self, ip: IpAddr, record: &Record, holders: &[&Gateway]) -> Step {
        let Ownership { owner, phase } = &record.ownership;
        let (is_owner, is_idle) = (owner == self.name, self.report.idle_ips.contains(&ip));
        let is_holder =
            |name: &String| name == self.name || holders.iter().any(|it| it.name == *name);
        let is_recent = record.is_recent(self.map.time_ms());
        let start_again = || self.set_phase(record, Phase::Contested);
        let (Phase::Yielded(loser) | Phase::Routing(loser) | Phase::Routed(loser)) = phase else {
            let candidates = holders.iter().filter(|it| self.can_take_address(it));
            return match candidates.max_by_key(|it| it.name == *owner).filter(|_| is_idle) {
                Some(winner) => Step::set_owner(&winner.name, Phase::Yielded(self.name.to_owned())),
                None => start_again(),
            };
        };
        let is_loser = loser == self.name;
        match phase {
            _ if !is_holder(owner) || !is_holder(loser) || is_loser && !is_idle => start_again(),
            // A hook may take a minute.
            Phase::Routing(_) if !is_owner => Step::default(),
            Phase::Routing(_) if self.report.added_ips.contains(&ip) => {
                self.set_phase(record, Phase::Routed(loser.clone()))
            }
            Phase::Yielded(_) if is_recent && is_owner && self.report.is_accepting => Step {
                hook: Some(Hook::Add),
                ..self.set_phase(record, Phase::Routing(loser.clone()))
            },
            Phase::Routed(_) if is_recent && is_loser => {
                Step { hook: Some(Hook::Remove), ..start_again() }
            }
            Phase::Yielded(_) | Phase::Routed(_) if is_recent => Step::default(),
            _ => start_again(),
        }
    }

    fn set_phase(&self, record: &Record, phase: Phase) -> Step {
        match record.ownership.phase == phase {
            true => Step::default(),
            false => Step::set_owner(&record.ownership.owner, phase),
        }
    }

    /// Two gateways on one machine have one copy of the address, which `remove` would take from both.
    fn can_take_address(&self, holder: &Gateway) -> bool {
        let get_private_ip =
            |name| Some(self.map.cluster.get_gateway(name).ok()?.1.peer.forwarding_address?.ip());
        let own_ip = get_private_ip(self.name);
        !holder.is_draining && (own_ip.is_none() || own_ip != get_private_ip(&holder.name))
    }

    /// Returns whether each other gateway has denied `ip` in a heartbeat that follows `record`.
    fn is_absent_elsewhere(&self, ip: IpAddr, record: &Record) -> bool {
        let has_denied = |gateway: &Gateway| {
            let Some(load) = &gateway.load else { return false };
            // A source without addresses has just passed them to a target, whose heartbeat may lag.
            let is_conclusive = match &load.addressing {
                Some(it) => !(it.is_evacuating && it.movable_ips.is_empty()),
                None => load.peer_address.is_none(),
            };
            is_conclusive && load.applied_version >= record.version
        };
        let mut live_peers = self.peers.iter().filter(|it| it.is_live);
        self.map.list_unheard_gateways(self.group, self.peers.iter().copied()).is_empty()
            && live_peers.all(|it| !has_ip(it, ip) && (it.group != self.group || has_denied(it)))
    }
}

fn get_addressing(gateway: &Gateway) -> Option<&GatewayAddressing> {
    gateway.load.as_ref()?.addressing.as_ref()
}

/// A gateway without an `[evacuation]` table lists only its public addresses.
pub(crate) fn has_ip(gateway: &Gateway, ip: IpAddr) -> bool {
    match get_addressing(gateway) {
        Some(addressing) => addressing.movable_ips.contains(&ip),
        None => gateway.load.as_ref().is_some_and(|load| load.profile.public_ips.contains(&ip)),
    }
}
