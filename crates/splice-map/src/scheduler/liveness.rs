//! The latest heartbeats, and what they say about each node.

use rustc_hash::FxHashMap;
use splice_api::{AgentHeartbeat, GatewayHeartbeat, HostRequirements, InstanceHeartbeat};
use splice_proto::id::{Incarnation, InstanceId, MapVersion, ServiceId};

use super::{SchedulerConfig, load::LoadTable};
use crate::{
    RouteMap,
    service::{InstanceRecord, ServiceRecord},
    state::{GatewayRecord, HostRecord},
};

pub(super) struct Received<T> {
    pub heartbeat: T,
    pub at_ms: u64,
}

/// What the heartbeats of one gateway incarnation have told.
#[derive(Default)]
pub(super) struct GatewayContact {
    pub heartbeat: GatewayHeartbeat,
    pub heard_at_ms: u64,
    /// The arrival of the last heartbeat without `is_delayed`.
    heard_timely_at_ms: Option<u64>,
    /// The number of those heartbeats.
    pub timely_count: u64,
    /// The map's version when this leader first saw the heartbeat's `upgrade_id`.
    pub upgraded_version: Option<splice_proto::id::MapVersion>,
}

#[derive(Default)]
pub(super) struct Heartbeats {
    pub agents: FxHashMap<String, Received<AgentHeartbeat>>,
    /// By incarnation too, so that a replaced process cannot speak for its successor.
    pub gateways: FxHashMap<String, FxHashMap<Incarnation, GatewayContact>>,
    pub instances: FxHashMap<InstanceId, Received<InstanceHeartbeat>>,
    /// The instances that last reported an unanswered health check, with its age.
    pub unresponsive_ms: FxHashMap<InstanceId, u64>,
    /// The holders whose last reported interval between checkpoints deserves a warning.
    pub slow_checkpoint_intervals_ms: FxHashMap<InstanceId, u64>,
    /// What each process image needs from its next host.
    pub requirements: FxHashMap<InstanceId, HostRequirements>,
    /// When each source last reported that its copy progresses.
    pub copied_at_ms: FxHashMap<InstanceId, u64>,
    /// When an instance last reported a link from each gateway.
    pub linked_gateways: FxHashMap<Incarnation, u64>,
    /// When an instance last asked to join each service.
    pub standbys: FxHashMap<ServiceId, u64>,
    /// The zones that have a live control node.
    pub control_zones: Vec<String>,
    /// When the map first listed each node that has sent no heartbeat.
    hosts_listed_at_ms: FxHashMap<String, u64>,
    gateways_listed_at_ms: FxHashMap<Incarnation, u64>,
    /// The start of this leader's uninterrupted observation.
    observing_since_ms: u64,
}

/// The inputs of one plan or status read.
#[derive(Clone, Copy)]
pub(super) struct Observation<'a> {
    pub map: &'a RouteMap,
    pub config: &'a SchedulerConfig,
    pub heartbeats: &'a Heartbeats,
    pub loads: &'a LoadTable,
    pub now_ms: u64,
}

impl GatewayContact {
    pub fn record_heartbeat(&mut self, mut heartbeat: GatewayHeartbeat, now_ms: u64) {
        self.heard_at_ms = now_ms;
        if !heartbeat.is_delayed {
            self.heard_timely_at_ms = Some(now_ms);
            self.timely_count += 1;
        } else if heartbeat.applied_version < self.heartbeat.applied_version {
            return;
        }
        heartbeat.reachable_suspects.sort_unstable();
        self.upgraded_version.take_if(|_| heartbeat.upgrade_id != self.heartbeat.upgrade_id);
        self.heartbeat = heartbeat;
    }
}

impl Heartbeats {
    pub fn new(now_ms: u64) -> Self {
        Self { observing_since_ms: now_ms, ..Self::default() }
    }

    /// Restarts every timeout. After a step back of the clock, it discards future timestamps too.
    pub fn restart_observation(&mut self, now_ms: u64) {
        self.observing_since_ms = now_ms;
        self.hosts_listed_at_ms.clear();
        self.gateways_listed_at_ms.clear();
        self.standbys.clear();
        self.linked_gateways.clear();
        self.copied_at_ms.clear();
        self.agents.retain(|_, received| received.at_ms <= now_ms);
        self.instances.retain(|_, received| received.at_ms <= now_ms);
        for incarnations in self.gateways.values_mut() {
            incarnations.retain(|_, contact| contact.heard_at_ms <= now_ms);
        }
    }

    /// Gives each target its source's requirements, so that they hold before its first heartbeat.
    pub fn inherit_requirements(&mut self, map: &RouteMap) {
        if self.requirements.is_empty() {
            return;
        }
        for service in map.iter_in_transition() {
            if let Some((holder, target)) = service.get_holder().zip(service.get_successor())
                && target.takeover.is_none()
                && let Some(&requirements) = self.requirements.get(&holder.id())
            {
                self.requirements.entry(target.id()).or_insert(requirements);
            }
        }
    }

    /// Starts the timers of new nodes, and forgets the senders that `map` does not list.
    pub fn synchronize(&mut self, map: &RouteMap, now_ms: u64) {
        let hosts = &map.cluster.hosts;
        for name in hosts.keys().filter(|name| !self.agents.contains_key(*name)) {
            self.hosts_listed_at_ms.entry(name.clone()).or_insert(now_ms);
        }
        self.hosts_listed_at_ms
            .retain(|name, _| hosts.contains_key(name) && !self.agents.contains_key(name));
        self.agents.retain(|name, _| hosts.contains_key(name));
        self.instances.retain(|&instance_id, _| map.contains_instance(instance_id));
        self.unresponsive_ms.retain(|instance_id, _| self.instances.contains_key(instance_id));
        self.requirements.retain(|&id, _| map.contains_instance(id));
        self.copied_at_ms.retain(|id, _| self.instances.contains_key(id));
        self.slow_checkpoint_intervals_ms.retain(|id, _| self.instances.contains_key(id));

        let previous = std::mem::take(&mut self.gateways_listed_at_ms);
        for gateway in map.cluster.groups.values().flat_map(|group| &group.gateways) {
            let listed_at_ms = previous.get(&gateway.peer.incarnation).copied().unwrap_or(now_ms);
            self.gateways_listed_at_ms.insert(gateway.peer.incarnation, listed_at_ms);
        }
        self.standbys.retain(|service_id, _| map.services.contains_key(service_id));
        self.linked_gateways.retain(|key, _| self.gateways_listed_at_ms.contains_key(key));
        self.gateways.retain(|_, incarnations| {
            incarnations
                .retain(|incarnation, _| self.gateways_listed_at_ms.contains_key(incarnation));
            for contact in incarnations.values_mut() {
                contact.upgraded_version.get_or_insert(map.version());
            }
            !incarnations.is_empty()
        });
    }
}

impl<'a> Observation<'a> {
    /// Returns whether `timeout_ms` has passed since `start_ms`, and the nodes have had time to
    /// reach this leader. That time is capped, so that elections cannot defer a long timeout forever.
    pub fn has_elapsed(&self, start_ms: u64, timeout_ms: u64) -> bool {
        self.now_ms.saturating_sub(start_ms) >= timeout_ms
            && self.get_observed_ms() >= timeout_ms.min(self.config.outage_timeout_ms)
    }

    /// Returns the time since this leader's election or last pause.
    pub fn get_observed_ms(&self) -> u64 {
        self.now_ms.saturating_sub(self.heartbeats.observing_since_ms)
    }

    /// Returns whether the agent of `host` was heard since this leader's election or last pause.
    pub fn has_heard_agent(&self, host: &str) -> bool {
        let received = self.heartbeats.agents.get(host);
        received.is_some_and(|it| it.at_ms >= self.heartbeats.observing_since_ms)
    }

    /// Returns whether `instance` or its agent was heard since this leader's election or last pause.
    pub fn has_heard_since_interruption(&self, instance: &InstanceRecord) -> bool {
        let received = self.heartbeats.instances.get(&instance.id());
        received.is_some_and(|it| it.at_ms >= self.heartbeats.observing_since_ms)
            || self.has_heard_agent(&instance.host)
    }

    pub fn is_recent(&self, time_ms: u64, max_age_ms: u64) -> bool {
        self.now_ms.saturating_sub(time_ms) < max_age_ms
    }

    pub fn is_instance_silent_for(&self, instance: &InstanceRecord, timeout_ms: u64) -> bool {
        let received = self.heartbeats.instances.get(&instance.id());
        self.has_elapsed(received.map_or(instance.launched_at_ms, |it| it.at_ms), timeout_ms)
    }

    pub fn get_host_load(&self, name: &str) -> Option<AgentHeartbeat> {
        self.heartbeats.agents.get(name).map(|received| received.heartbeat)
    }

    pub fn expects_power_off(&self, host: &str) -> bool {
        self.get_host_load(host).is_some_and(|load| load.expects_power_off)
    }

    /// A host that is marked silent needs a recent heartbeat. Any other is live until its timeout.
    pub fn is_host_live(&self, name: &str, host: &HostRecord) -> bool {
        let timeout_ms = self.config.node_timeout_ms;
        if host.is_silent {
            let heard_at_ms = self.heartbeats.agents.get(name).map(|received| received.at_ms);
            return heard_at_ms.is_some_and(|at_ms| self.is_recent(at_ms, timeout_ms));
        }
        let recorded_ms = self.map.cluster.observed_silences.get_host_silence_ms(name);
        !self.is_agent_silent_for(name, timeout_ms)
            && (recorded_ms <= timeout_ms || self.has_heard_agent(name))
    }

    /// Returns whether the host has used up half of its timeout.
    pub fn has_missed_heartbeats(&self, name: &str) -> bool {
        self.is_agent_silent_for(name, self.config.node_timeout_ms / 2)
    }

    pub fn is_agent_silent_for(&self, name: &str, timeout_ms: u64) -> bool {
        (self.heartbeats.agents.get(name).map(|received| received.at_ms))
            .or_else(|| self.heartbeats.hosts_listed_at_ms.get(name).copied())
            .is_some_and(|at_ms| self.has_elapsed(at_ms, timeout_ms))
    }

    pub fn get_gateway_load(&self, gateway: &GatewayRecord) -> Option<&'a GatewayHeartbeat> {
        self.get_gateway_contact(gateway).map(|contact| &contact.heartbeat)
    }

    pub fn is_gateway_live(&self, gateway: &GatewayRecord) -> bool {
        let heard_at_ms = self.get_gateway_contact(gateway).and_then(|it| it.heard_timely_at_ms);
        !gateway.is_stopped
            && !self.is_gateway_silent_for(gateway, heard_at_ms, self.config.node_timeout_ms)
    }

    /// Returns whether `gateway` is live, or reaches control over a delayed path.
    pub fn is_gateway_reporting(&self, gateway: &GatewayRecord) -> bool {
        let contact = self.get_gateway_contact(gateway).filter(|it| it.heartbeat.is_delayed);
        self.is_gateway_live(gateway)
            || contact
                .is_some_and(|it| self.is_recent(it.heard_at_ms, self.config.outage_timeout_ms))
    }

    /// Returns when control or an instance last heard `gateway`.
    pub fn get_gateway_heard_at_ms(&self, gateway: &GatewayRecord) -> Option<u64> {
        let linked_at_ms = self.heartbeats.linked_gateways.get(&gateway.peer.incarnation).copied();
        self.get_gateway_contact(gateway).map(|contact| contact.heard_at_ms).max(linked_at_ms)
    }

    pub fn is_gateway_unheard_for(&self, gateway: &GatewayRecord, timeout_ms: u64) -> bool {
        self.is_gateway_silent_for(gateway, self.get_gateway_heard_at_ms(gateway), timeout_ms)
    }

    /// Returns whether a reporting gateway hears the suspected holder of `service`.
    pub fn is_heard_by_gateway(&self, service: &ServiceRecord) -> bool {
        self.map.cluster.get_group(service.spec.group_name()).gateways.iter().any(|gateway| {
            let load = self.get_gateway_load(gateway);
            load.is_some_and(|load| load.reachable_suspects.binary_search(&service.id()).is_ok())
                && self.is_gateway_reporting(gateway)
        })
    }

    /// Iterates over the names and latest heartbeats of a group's live gateways.
    pub fn iter_live_gateways(
        self,
        group: &str,
    ) -> impl Iterator<Item = (&'a str, &'a GatewayHeartbeat)> + use<'a> {
        (self.map.cluster.get_group(group).iter_registered())
            .filter(move |gateway| self.is_gateway_live(gateway))
            .filter_map(move |gateway| Some((&*gateway.peer.name, self.get_gateway_load(gateway)?)))
    }

    /// Iterates over the gateways that have yet to confirm the fence of `fence_version`.
    pub fn iter_unconfirmed_gateways(
        self,
        service: &ServiceRecord,
        fence_version: MapVersion,
    ) -> impl Iterator<Item = &'a GatewayRecord> + use<'a> {
        service.iter_fence_gateways(&self.map.cluster).filter(move |gateway| {
            self.get_gateway_load(gateway).is_none_or(|load| load.applied_version < fence_version)
        })
    }

    /// Returns the holder's own estimate if it sent one, else the size of the last transfer.
    pub fn estimate_state_bytes(&self, service: &ServiceRecord) -> u64 {
        (service.route.holder)
            .and_then(|holder| self.heartbeats.instances.get(&holder.instance_id))
            .and_then(|received| received.heartbeat.state_bytes)
            .or_else(|| Some(self.get_requirements(service)?.memory_bytes))
            .unwrap_or(service.state_bytes)
    }

    /// Returns what the holder of `service` needs from its next host, if it is a process image.
    pub fn get_requirements(&self, service: &ServiceRecord) -> Option<HostRequirements> {
        self.heartbeats.requirements.get(&service.route.holder?.instance_id).copied()
    }

    fn is_gateway_silent_for(
        &self,
        gateway: &GatewayRecord,
        heard_at_ms: Option<u64>,
        timeout_ms: u64,
    ) -> bool {
        let listed_at_ms = self.heartbeats.gateways_listed_at_ms.get(&gateway.peer.incarnation);
        heard_at_ms
            .or(listed_at_ms.copied())
            .is_some_and(|at_ms| self.has_elapsed(at_ms, timeout_ms))
    }

    pub fn get_gateway_contact(&self, gateway: &GatewayRecord) -> Option<&'a GatewayContact> {
        self.heartbeats.gateways.get(&gateway.peer.name)?.get(&gateway.peer.incarnation)
    }
}
