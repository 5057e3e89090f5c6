//! Refuses a second process with the identity of a live gateway or agent.
//!
//! A process that holds its predecessor's lock registers at once. Any other waits until the leader
//! either hears the registered process, or has heard nothing of it for a timeout.

use std::collections::BTreeMap;

use splice_api::{AgentOrigin, ApiError, ErrorCode, GatewayRegistration, HEARTBEAT_INTERVAL};

use super::{Observation, Scheduler, silence::Node};
use crate::{Command, Decision, RecoveryStep, RouteMap};

/// A heartbeat that arrives this soon after a registration attempt may have been sent before it.
const IN_FLIGHT_ALLOWANCE_MS: u64 = 2 * HEARTBEAT_INTERVAL.as_millis() as u64;

/// The registrations that wait for evidence about the registered process.
#[derive(Default)]
pub(super) struct PendingRegistrations(BTreeMap<Node, Attempts>);

struct Attempts {
    first_at_ms: u64,
    last_at_ms: u64,
    has_queried_links: bool,
    /// When a live holder was last unable to answer the query for its links.
    unanswerable_at_ms: Option<u64>,
}

/// What the leader knows of a registered process that another would replace.
struct Predecessor {
    heard_at_ms: Option<u64>,
    /// How long the registration waits if the process is not heard.
    timeout_ms: u64,
    /// An agent's instances still run, on a machine where the new agent would not find them.
    has_live_instance: bool,
}

impl Scheduler {
    /// Checks `command` before it is proposed. It fails with `ErrorCode::Conflict` if it registers
    /// a duplicate of a live node, and with `ErrorCode::Unavailable` while that is unknown.
    pub fn check_registration(
        &mut self,
        map: &RouteMap,
        command: &Command,
        now_ms: u64,
    ) -> Result<(), ApiError> {
        let observation = Observation {
            map,
            config: &self.config,
            heartbeats: &self.heartbeats,
            loads: &self.loads,
            now_ms,
        };
        let (node, subject, predecessor) = match command {
            Command::RegisterGateway { name, registration } => (
                Node::Gateway(name.clone()),
                format!("gateway {name}"),
                find_gateway(observation, name, registration),
            ),
            Command::RegisterHost { name, registration } => (
                Node::Host(name.clone()),
                format!("host {name}"),
                find_agent(observation, name, registration.origin),
            ),
            _ => return Ok(()),
        };
        let Some(predecessor) = predecessor else { return Ok(()) };
        let first = Attempts {
            first_at_ms: now_ms,
            last_at_ms: now_ms,
            has_queried_links: false,
            unanswerable_at_ms: None,
        };
        let attempts = self.monitors.registrations.0.entry(node.clone()).or_insert(first);
        attempts.last_at_ms = now_ms;
        let is_heard =
            predecessor.heard_at_ms >= Some(attempts.first_at_ms + IN_FLIGHT_ALLOWANCE_MS);
        let started_at_ms = attempts.unanswerable_at_ms.unwrap_or(attempts.first_at_ms);
        if !is_heard && !observation.has_elapsed(started_at_ms, predecessor.timeout_ms) {
            let message = format!("control is checking whether another process runs as {subject}");
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        if !is_heard && !predecessor.has_live_instance {
            return Ok(());
        }
        self.monitors.registrations.0.remove(&node);
        let message = format!(
            "{subject} is running on another machine or from another data_directory: stop it \
             first, or give this node its own name"
        );
        Err(ApiError::new(ErrorCode::Conflict, message))
    }
}

impl PendingRegistrations {
    /// Asks the instances about each silent gateway that would be replaced, since it may be cut off
    /// only from control.
    pub fn query_links(&mut self, observation: Observation, decisions: &mut Vec<Decision>) {
        let timeout_ms = observation.config.node_timeout_ms;
        self.0.retain(|_, attempts| observation.is_recent(attempts.last_at_ms, timeout_ms));
        for (node, attempts) in &mut self.0 {
            let Node::Gateway(name) = node else { continue };
            let Ok((group, _)) = observation.map.cluster.get_gateway(name) else { continue };
            if observation.has_live_disconnected_holder(group) {
                attempts.unanswerable_at_ms = Some(observation.now_ms);
            }
            if !observation.is_recent(attempts.first_at_ms, IN_FLIGHT_ALLOWANCE_MS)
                && !std::mem::replace(&mut attempts.has_queried_links, true)
            {
                decisions.push(RecoveryStep::QueryLinks { group: group.to_owned() }.into());
            }
        }
    }
}

/// Returns `None` if no other process can be running as the gateway.
fn find_gateway(
    observation: Observation,
    name: &str,
    registration: &GatewayRegistration,
) -> Option<Predecessor> {
    let (group, gateway) = observation.map.cluster.get_gateway(name).ok()?;
    // The other gateways need this time to find out whether such a holder is alive.
    let disconnected_service = observation.iter_disconnected_services(group).next();
    let holder_timeout_ms =
        disconnected_service.map_or(0, |_| observation.config.holder_timeout_ms);
    // The clone of a disk has an equal lock, but another kernel.
    let holds_lock = gateway.lock_id == registration.lock_id
        && gateway.machine_id.is_none_or(|id| Some(id) == registration.machine_id);
    (!holds_lock && !gateway.is_stopped).then(|| Predecessor {
        heard_at_ms: observation.get_gateway_heard_at_ms(gateway),
        timeout_ms: IN_FLIGHT_ALLOWANCE_MS + observation.config.node_timeout_ms + holder_timeout_ms,
        has_live_instance: false,
    })
}

/// Returns `None` if no other process can be running as the agent.
fn find_agent(
    observation: Observation,
    name: &str,
    origin: Option<AgentOrigin>,
) -> Option<Predecessor> {
    let Observation { map, config, heartbeats, .. } = observation;
    // A backup names no process, and the heartbeats are those of the agent that registers again.
    if map.needs_host_registration(name) {
        return None;
    }
    let previous = map.cluster.hosts.get(name)?.registration.origin;
    // Such an agent reports every instance as exited, which control takes as proof of a fence.
    let is_other_machine =
        previous.zip(origin).is_some_and(|(previous, new)| previous.machine_id != new.machine_id);
    let mut instances = map.iter_host_instances(name).filter(|_| is_other_machine).peekable();
    let instance_timeout_ms = instances.peek().map_or(0, |_| config.holder_timeout_ms);
    (previous != origin).then(|| Predecessor {
        heard_at_ms: heartbeats.agents.get(name).map(|received| received.at_ms),
        timeout_ms: IN_FLIGHT_ALLOWANCE_MS + config.node_timeout_ms + instance_timeout_ms,
        has_live_instance: instances.any(|(service, instance)| {
            let received = heartbeats.instances.get(&instance.id());
            received.is_some_and(|it| observation.is_recent(it.at_ms, config.holder_timeout_ms))
                || (service.is_holder(instance.id()) && observation.is_heard_by_gateway(service))
        }),
    })
}
