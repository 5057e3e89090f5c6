//! Lookup tables that are derived from the service records, and are not part of a snapshot.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::discriminant,
    net::SocketAddr,
};

use splice_api::{ListenUrl, MovePhase, OperationId, Scheme};
use splice_proto::id::{InstanceId, MoveId, ServiceId};

use crate::{TokenHash, service::ServiceRecord};

/// The admissible moves of one operation from one host, by due time.
pub(crate) type MoveQueue = BTreeSet<((u64, MoveId), ServiceId)>;

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Index {
    pub names: BTreeMap<String, ServiceId>,
    pub join_tokens: BTreeMap<TokenHash, ServiceId>,
    pub instances: BTreeMap<InstanceId, ServiceId>,
    /// The unfinished moves.
    pub moves: BTreeMap<MoveId, ServiceId>,
    /// For each host, the instances that its agent supervises.
    pub host_instances: BTreeMap<String, BTreeSet<InstanceId>>,
    /// For each host, the services that it holds.
    pub host_services: BTreeMap<String, BTreeSet<ServiceId>>,
    /// The moves that wait only for their time and for budgets, by operation and source host.
    pub queues: BTreeMap<(Option<OperationId>, String), MoveQueue>,
    /// The services with a step in progress. The scheduler's timeouts concern only these.
    pub in_transition: BTreeSet<ServiceId>,
    /// The services that have an instance whose exit no agent would report.
    pub unsupervised: BTreeSet<ServiceId>,
    listeners: BTreeMap<Port, BTreeSet<(Handshake, ServiceId)>>,
}

/// Whether it is UDP, and its address.
type Port = (bool, SocketAddr);

/// What selects a service on a shared port. The listeners of one port have the same variant.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Handshake {
    None,
    Http { server_name: Option<String> },
    Tls { server_name: Option<String>, alpn: Option<String> },
}

/// The direction of an index update. Both visit the same entries, so they cannot disagree.
#[derive(Clone, Copy)]
pub(crate) enum Edit {
    Insert,
    Remove,
}

impl Index {
    /// Edits the entries that derive from a service's definition.
    pub fn edit_definition(&mut self, edit: Edit, service: &ServiceRecord) {
        if service.is_deleted {
            return;
        }
        edit.apply_to_map(&mut self.names, service.spec.name.clone(), service.id());
        for url in &service.spec.listen {
            let entry = (get_handshake(url), service.id());
            edit.apply_to_multimap(&mut self.listeners, &get_port(url), entry);
        }
        for &token_hash in service.join_tokens.keys() {
            edit.apply_to_map(&mut self.join_tokens, token_hash, service.id());
        }
    }

    /// Edits the entries that derive from a service's instances and moves.
    pub fn edit_activity(&mut self, edit: Edit, service: &ServiceRecord) {
        let (id, has_agent) = (service.id(), service.has_agent());
        for instance in &service.instances {
            edit.apply_to_map(&mut self.instances, instance.id(), id);
            if has_agent {
                edit.apply_to_multimap(&mut self.host_instances, &instance.host, instance.id());
            }
        }
        for record in &service.moves {
            edit.apply_to_map(&mut self.moves, record.id(), id);
        }
        if let Some(holder) = service.get_holder().filter(|_| has_agent) {
            edit.apply_to_multimap(&mut self.host_services, &holder.host, id);
            if let Some(record) = service.get_admissible_move() {
                let key = (record.status.operation_id, holder.host.clone());
                edit.apply_to_multimap(&mut self.queues, &key, (record.queue_key(), id));
            }
        }
        if is_in_transition(service) {
            edit.apply_to_set(&mut self.in_transition, id);
        }
        if !has_agent || service.suspected_version.is_some() {
            edit.apply_to_set(&mut self.unsupervised, id);
        }
    }

    /// Returns a service other than `service_id` whose clients could not be told from `url`'s.
    pub fn find_listen_conflict(
        &self,
        url: &ListenUrl,
        service_id: ServiceId,
    ) -> Option<ServiceId> {
        let listeners = self.listeners.get(&get_port(url))?;
        let handshake = get_handshake(url);
        // Any listener of another service tells the port's variant.
        let equal = listeners.range((handshake.clone(), ServiceId(0))..);
        let candidates = (listeners.iter().find(|(_, owner)| *owner != service_id))
            .into_iter()
            .chain(equal.take_while(|(other, _)| is_ambiguous(&handshake, other)));
        candidates
            .filter(|(other, _)| is_ambiguous(&handshake, other))
            .map(|(_, owner)| *owner)
            .find(|&owner| owner != service_id)
    }

    pub fn count_instances(&self, host: &str) -> u32 {
        self.host_instances.get(host).map_or(0, |instances| instances.len() as u32)
    }

    pub fn count_services(&self, host: &str) -> u32 {
        self.host_services.get(host).map_or(0, |services| services.len() as u32)
    }
}

/// Returns whether a gateway could not tell the clients of two listen URLs apart.
pub(crate) fn is_listen_conflict(first: &ListenUrl, second: &ListenUrl) -> bool {
    get_port(first) == get_port(second)
        && is_ambiguous(&get_handshake(first), &get_handshake(second))
}

impl Edit {
    fn apply_to_map<K: Ord, V>(self, map: &mut BTreeMap<K, V>, key: K, value: V) {
        match self {
            Self::Insert => map.insert(key, value),
            Self::Remove => map.remove(&key),
        };
    }

    fn apply_to_set<V: Ord>(self, set: &mut BTreeSet<V>, value: V) {
        match self {
            Self::Insert => set.insert(value),
            Self::Remove => set.remove(&value),
        };
    }

    fn apply_to_multimap<K: Ord + Clone, V: Ord>(
        self,
        map: &mut BTreeMap<K, BTreeSet<V>>,
        key: &K,
        value: V,
    ) {
        if let Some(values) = map.get_mut(key) {
            self.apply_to_set(values, value);
            if values.is_empty() {
                map.remove(key);
            }
        } else if let Self::Insert = self {
            map.insert(key.clone(), BTreeSet::from([value]));
        }
    }
}

fn is_in_transition(service: &ServiceRecord) -> bool {
    let has_unindexed_move = service
        .moves
        .iter()
        .any(|record| record.status.phase != MovePhase::Queued || !service.has_agent());
    !service.is_deleted && (service.is_unavailable() || has_unindexed_move)
}

fn get_port(url: &ListenUrl) -> Port {
    (url.scheme.is_multiplexed(), url.address)
}

fn get_handshake(url: &ListenUrl) -> Handshake {
    let default_alpn = || (url.scheme == Scheme::WebTransport).then(|| "h3".to_owned());
    let server_name = url.server_name.clone();
    match url.scheme {
        Scheme::Tcp => Handshake::None,
        Scheme::Ws => Handshake::Http { server_name },
        _ => Handshake::Tls { server_name, alpn: url.alpn.clone().or_else(default_alpn) },
    }
}

fn is_ambiguous(first: &Handshake, second: &Handshake) -> bool {
    discriminant(first) != discriminant(second) || first == second
}
