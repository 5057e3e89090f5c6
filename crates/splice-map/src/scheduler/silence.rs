//! What the silence of all nodes together says about the network.

use std::collections::{BTreeMap, BTreeSet};

use splice_proto::id::{Incarnation, InstanceId};

use super::Observation;
use crate::state::HostRecord;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Node {
    Host(String),
    Gateway(String),
    /// A holder without an agent.
    Instance(InstanceId),
}

#[derive(Clone, Copy)]
pub(super) struct Silence {
    pub since_ms: u64,
    /// Many nodes fell silent together with this one. It stays set when those return.
    pub is_outage: bool,
    /// An earlier leader already found the host silent, and replaced its holders.
    is_inherited: bool,
    /// Of a gateway.
    incarnation: Option<Incarnation>,
    /// It ended because a new gateway process registered, which says nothing about the network.
    pub is_restart: bool,
}

#[derive(Default)]
pub(super) struct SilenceTracker {
    silent_nodes: BTreeMap<Node, Silence>,
    /// The silences that ended between the last two updates.
    pub ended: Vec<Silence>,
    /// When a node last returned, other than by a restart.
    pub node_returned_at_ms: Option<u64>,
    /// When a node last returned from an outage.
    pub outage_ended_at_ms: Option<u64>,
}

impl SilenceTracker {
    pub fn update_nodes(&mut self, observation: Observation) {
        let now_ms = observation.now_ms;
        let mut previous = std::mem::take(&mut self.silent_nodes);
        let mut has_new_silence = false;
        for (node, is_inherited) in iter_silent_nodes(observation) {
            let silence = previous.remove(&node).unwrap_or_else(|| {
                has_new_silence = true;
                Silence {
                    since_ms: now_ms,
                    is_outage: false,
                    is_inherited,
                    incarnation: get_incarnation(observation, &node),
                    is_restart: false,
                }
            });
            self.silent_nodes.insert(node, silence);
        }
        if has_new_silence && self.is_outage_at(observation, now_ms) {
            for silence in self.silent_nodes.values_mut() {
                silence.is_outage |= silence.began_near(observation, now_ms);
            }
        }
        previous.retain(|node, _| is_listed(observation, node));
        for (node, silence) in &mut previous {
            silence.is_restart = silence.incarnation != get_incarnation(observation, node);
        }
        self.ended = previous.into_values().collect();
        if self.ended.iter().any(|silence| !silence.is_restart) {
            self.node_returned_at_ms = Some(now_ms);
        }
        if self.ended.iter().any(|silence| silence.is_outage) {
            self.outage_ended_at_ms = Some(now_ms);
        }
    }

    pub fn get_silence(&self, node: &Node) -> Option<Silence> {
        self.silent_nodes.get(node).copied()
    }

    /// Returns whether the nodes that fell silent near `time_ms`, and still are, suggest an outage.
    ///
    /// That takes `outage_node_count` separate failures of one role. A large fleet has that many by
    /// chance, so they must also be a noticeable part of it, or a whole failure domain.
    pub fn is_outage_at(&self, observation: Observation, time_ms: u64) -> bool {
        let Observation { map, config, .. } = observation;
        let (mut hosts, mut gateway_count, mut holder_count) = (BTreeSet::new(), 0, 0);
        for (node, _) in self.silent_nodes.iter().filter(|it| it.1.began_near(observation, time_ms))
        {
            match node {
                Node::Host(name) => drop(hosts.insert(name)),
                Node::Gateway(_) => gateway_count += 1,
                Node::Instance(_) => holder_count += 1,
            }
        }
        let min_count = config.outage_node_count.get() as usize;
        let is_noticeable =
            |count: usize, total_count: usize| count >= min_count.max(total_count.isqrt() / 2);
        let unsupervised = map.index.unsupervised.iter().map(|id| &map.services[id]);
        let is_domain_lost = |domain| {
            let is_member =
                |host: &HostRecord| host.registration.failure_domain.as_ref() == Some(domain);
            let members = map.cluster.hosts.iter().filter(|(_, host)| is_member(host));
            let names = members.clone().map(|(name, _)| name).filter(|name| hosts.contains(name));
            members.clone().all(|(name, host)| !observation.is_host_live(name, host))
                && count_separate_failures(observation, names) >= min_count
        };
        let mut domains = hosts
            .iter()
            .filter_map(|name| map.cluster.hosts.get(*name)?.registration.failure_domain.as_ref());
        is_noticeable(gateway_count, map.cluster.iter_gateways().count())
            || is_noticeable(holder_count, unsupervised.filter(|it| !it.has_agent()).count())
            || (count_separate_failures(observation, hosts.iter().copied()) >= min_count
                && (is_noticeable(hosts.len(), map.cluster.hosts.len())
                    || domains.any(is_domain_lost)))
    }
}

/// The agents of one machine count once, unless no other machine has a live one.
fn count_separate_failures<'a>(
    observation: Observation,
    names: impl Iterator<Item = &'a String>,
) -> usize {
    let hosts = &observation.map.cluster.hosts;
    let get_machine_id = |name: &String| Some(hosts.get(name)?.registration.origin?.machine_id);
    let live_machine_ids: BTreeSet<_> = (hosts.iter())
        .filter(|(name, host)| observation.is_host_live(name, host))
        .filter_map(|(name, _)| get_machine_id(name))
        .collect();
    let mut counted_machine_ids = BTreeSet::new();
    let is_separate = |name: &&String| {
        get_machine_id(name).is_none_or(|id| {
            live_machine_ids.iter().all(|&other| other == id) || counted_machine_ids.insert(id)
        })
    };
    names.filter(is_separate).count()
}

impl Silence {
    fn began_near(&self, observation: Observation, time_ms: u64) -> bool {
        !self.is_inherited && self.since_ms.abs_diff(time_ms) <= observation.config.node_timeout_ms
    }
}

/// Iterates over the silent nodes, each with its value of [`Silence::is_inherited`].
fn iter_silent_nodes(observation: Observation) -> impl Iterator<Item = (Node, bool)> {
    let Observation { map, config, .. } = observation;
    let hosts = (map.cluster.hosts.iter())
        .filter(move |(name, host)| !observation.is_host_live(name, host))
        .map(|(name, host)| {
            (Node::Host(name.clone()), host.is_silent && map.index.count_services(name) == 0)
        });
    let gateways = (map.cluster.iter_gateways())
        .filter(move |(_, gateway)| {
            !gateway.is_stopped && !observation.is_gateway_reporting(gateway)
        })
        .map(|(_, gateway)| (Node::Gateway(gateway.peer.name.clone()), false));
    let holders = (map.index.unsupervised.iter().map(|service_id| &map.services[service_id]))
        .filter_map(|service| service.get_holder().filter(|_| !service.has_agent()))
        .filter(move |holder| observation.is_instance_silent_for(holder, config.node_timeout_ms))
        .map(|holder| (Node::Instance(holder.id()), false));
    hosts.chain(gateways).chain(holders)
}

fn get_incarnation(observation: Observation, node: &Node) -> Option<Incarnation> {
    let Node::Gateway(name) = node else { return None };
    Some(observation.map.cluster.get_gateway(name).ok()?.1.peer.incarnation)
}

/// Tells a node that has returned from one that was removed or replaced.
fn is_listed(Observation { map, .. }: Observation, node: &Node) -> bool {
    match node {
        Node::Host(name) => map.cluster.hosts.contains_key(name),
        Node::Gateway(name) => map.cluster.get_gateway(name).is_ok(),
        Node::Instance(id) => {
            map.find_instance(*id).is_some_and(|(service, _)| service.is_holder(*id))
        }
    }
}
