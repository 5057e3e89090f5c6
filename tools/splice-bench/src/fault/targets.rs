//! Chooses what a fault hits.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splice_api::{Instance, Status, path};
use splice_init::topology::Role;

use super::zone_loss::find_leader_zone;
use crate::{
    coordinator::InstanceProcess,
    scenario::Scenario,
    schedule::{DrawPurpose, shuffle_indices},
    workload::{FaultKind, HandoverPhase},
};

/// What one occurrence of a fault hits.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct Targets {
    /// For `control_crash`, all gateways if the quorum is lost, and otherwise none.
    pub gateways: Vec<usize>,
    pub services: Vec<usize>,
    /// The names of the gateways, hosts or control nodes to act on.
    pub nodes: Vec<String>,
    /// The host and process id of each instance to act on.
    pub instances: Vec<(String, u32)>,
    /// The zone whose nodes are `nodes`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
}

/// Returns whether a fault of `kind` acts on instance processes.
pub fn is_instance_fault(kind: FaultKind) -> bool {
    matches!(kind, FaultKind::SourceCrash | FaultKind::SourcePause | FaultKind::DestinationCrash)
}

/// Draws the targets of the fault at `fault_index`. `stopped_nodes` are under another fault.
pub async fn draw_targets(
    scenario: &Scenario,
    fault_index: usize,
    stopped_nodes: &[String],
) -> Result<Targets> {
    let (size, mut targets) = (scenario.size(), Targets::default());
    let fault = &size.faults[fault_index];
    let default_count = if fault.kind == FaultKind::ServiceReadStop { usize::MAX } else { 1 };
    let count = fault.count.unwrap_or(default_count);
    let shuffle = |length| {
        shuffle_indices(length, scenario.spec.seed, DrawPurpose::Fault(fault_index)).into_iter()
    };
    let services =
        shuffle(size.services).filter(|index| is_eligible(scenario, fault_index, *index));
    match fault.kind {
        FaultKind::Rebind => targets.services = services.collect(),
        FaultKind::ServiceReadStop => targets.services = services.take(count).collect(),
        FaultKind::ControlCrash => {
            let status: Status = scenario.client.get(path::STATUS).send_until_served().await?;
            let names = scenario.list_node_names(Role::Control);
            targets.nodes = shuffle(names.len()).map(|index| names[index].clone()).collect();
            targets.nodes.retain(|name| !stopped_nodes.contains(name));
            targets.nodes.sort_by_key(|name| *name != status.leader);
            if targets.nodes.len().saturating_sub(count) <= names.len() / 2 {
                targets.gateways = (0..size.gateways).collect();
            }
            targets.nodes.truncate(count);
        }
        FaultKind::HostCrash | FaultKind::HostPause => {
            let names = scenario.list_node_names(Role::Agent);
            let hosts = shuffle(names.len()).map(|index| names[index].clone());
            targets.nodes =
                hosts.filter(|name| !stopped_nodes.contains(name)).take(count).collect();
        }
        FaultKind::ZoneCrash | FaultKind::ZonePause => targets = find_leader_zone(scenario).await?,
        kind if is_instance_fault(kind) => {
            for index in services.take(count) {
                let instance = scenario.read_service(index).await?.holder.and_then(locate_instance);
                targets.services.extend(instance.as_ref().map(|_| index));
                targets.instances.extend(instance);
            }
        }
        _ => targets = draw_gateways(scenario, fault_index).unwrap_or_default(),
    }
    Ok(targets)
}

/// Draws the targets of the fault at `fault_index`, if it acts on gateways.
pub fn draw_gateways(scenario: &Scenario, fault_index: usize) -> Option<Targets> {
    use FaultKind::*;
    let fault = &scenario.size().faults[fault_index];
    let (GatewayCrash | GatewayPause | GatewayUpgrade | GatewayEvacuate | MapDelay
    | ControlPartition | BackendCut | LinkNoise) = fault.kind
    else {
        return None;
    };
    let names = scenario.list_node_names(Role::Gateway);
    let mut gateways =
        shuffle_indices(names.len(), scenario.spec.seed, DrawPurpose::Fault(fault_index));
    gateways.truncate(fault.count.unwrap_or(1));
    let nodes = gateways.iter().map(|index| names[*index].clone()).collect();
    Some(Targets { gateways, nodes, ..Targets::default() })
}

/// Returns the source or destination of the handover in which `instance` has begun `phase`.
pub async fn find_handover_targets(
    scenario: &Scenario,
    kind: FaultKind,
    phase: HandoverPhase,
    instance: &InstanceProcess,
) -> Result<Targets> {
    let service = instance.service;
    let process = match (kind == FaultKind::DestinationCrash, phase) {
        (true, HandoverPhase::Import) | (false, HandoverPhase::Export) => {
            Some((instance.host.clone(), instance.pid))
        }
        (true, HandoverPhase::Export) => {
            scenario.read_service(service).await?.target.and_then(locate_instance)
        }
        (false, HandoverPhase::Import) => {
            scenario.read_service(service).await?.holder.and_then(locate_instance)
        }
    };
    let instances = process.into_iter().collect();
    Ok(Targets { services: vec![service], instances, ..Targets::default() })
}

/// Returns whether the `group` of the fault at `fault_index`, if it has one, contains `service`.
pub fn is_eligible(scenario: &Scenario, fault_index: usize, service: usize) -> bool {
    let group = &scenario.size().faults[fault_index].group;
    group.as_ref().is_none_or(|name| scenario.is_in_group(service, name))
}

fn locate_instance(instance: Instance) -> Option<(String, u32)> {
    Some((instance.host, instance.pid?))
}
