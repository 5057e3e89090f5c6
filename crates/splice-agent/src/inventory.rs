//! What the agent remembers for a restore after the loss of every control disk.

use std::{
    collections::{HashMap, HashSet},
    fs,
};

use anyhow::Result;
use splice_api::{
    AgentInstance, AgentInventory, AgentView, Directive, InventoryInstance, MIN_RESTORED_VERSION,
    Revocations, WatchEvent,
};
use splice_proto::id::InstanceId;
use tokio::task::spawn_blocking;

use crate::{directory::DataDirectory, directory::load_json, discovery, host::Host};

/// In an instance's directory: its `AgentInstance` at the launch.
const ASSIGNMENT_FILE_NAME: &str = "assignment.json";
/// In the data directory: the `cluster_id` of the last view.
const CLUSTER_FILE_NAME: &str = "cluster-id.json";

/// Lists the instances with their `assignments`, and those that an earlier run of the agent left.
pub(crate) fn build_inventory(
    host: &Host,
    mut assignments: HashMap<InstanceId, AgentInstance>,
    revocations: Option<Revocations>,
) -> Result<AgentInventory> {
    let directory = &host.directory;
    let listed_ids: HashSet<_> = assignments.keys().copied().collect();
    let processes = discovery::find_instances(directory, &listed_ids)?;
    let instance_ids: HashSet<_> = processes.keys().copied().chain(listed_ids).collect();
    let instances = instance_ids.into_iter().map(|instance_id| {
        let assignment =
            (assignments.remove(&instance_id)).or_else(|| load_assignment(directory, instance_id));
        // A zombie is found too, until its new parent reaps it.
        let is_live = matches!(processes.get(&instance_id), Some(Some(it)) if !it.has_exited())
            && assignment.as_ref().is_none_or(|it| it.directive == Directive::Run);
        describe_instance(instance_id, is_live, assignment)
    });
    Ok(AgentInventory {
        origin: Some(host.origin),
        instances: instances.collect(),
        directories: host.working_directories.list_inventory(),
        revocations: revocations
            .or_else(|| load_json(&directory.revocations_path()))
            .unwrap_or_default(),
    })
}

pub(crate) fn load_assignment(directory: &DataDirectory, id: InstanceId) -> Option<AgentInstance> {
    load_json(&directory.instance_path(id).join(ASSIGNMENT_FILE_NAME))
}

/// Keeps the command of a started instance for a later run of the agent.
pub(crate) fn save_assignment(directory: &DataDirectory, assignment: AgentInstance) {
    let path = directory.instance_path(assignment.instance_id).join(ASSIGNMENT_FILE_NAME);
    // Only the agent can enter the directory, and no process outlives the page cache.
    spawn_blocking(move || {
        if let Err(error) = fs::write(path, serde_json::json!(assignment).to_string()) {
            tracing::warn!(%error, "cannot record the instance's command for a restore");
        }
    });
}

/// Records the control cluster of a snapshot. Returns `false` instead if it has replaced the cluster
/// of running instances and has restored no backup yet, so that its view would kill them.
pub(crate) fn accept_cluster(
    directory: &DataDirectory,
    event: &WatchEvent<AgentView>,
) -> Result<bool> {
    let WatchEvent::Snapshot { version, view: AgentView { cluster_id: Some(id), .. } } = event
    else {
        return Ok(true);
    };
    let path = directory.revocations_path().with_file_name(CLUSTER_FILE_NAME);
    let previous_id: Option<u32> = load_json(&path);
    if previous_id == Some(*id) {
        return Ok(true);
    }
    if previous_id.is_some()
        && *version < MIN_RESTORED_VERSION
        && discovery::find_instances(directory, &HashSet::new())?.values().any(Option::is_some)
    {
        return Ok(false);
    }
    if let Err(error) = fs::write(path, id.to_string()) {
        tracing::warn!(%error, "cannot record the control cluster's id");
    }
    Ok(true)
}

pub(crate) fn save_revocations(directory: &DataDirectory, revocations: &Revocations) {
    let path = directory.revocations_path();
    if load_json(&path).unwrap_or_else(Revocations::default) != *revocations
        && let Err(error) =
            splice_identity::write_private_file(&path, serde_json::json!(revocations).to_string())
    {
        tracing::warn!(%error, "cannot record the revoked keys for a restore");
    }
}

fn describe_instance(
    instance_id: InstanceId,
    is_live: bool,
    assignment: Option<AgentInstance>,
) -> InventoryInstance {
    let service_id = assignment.as_ref().map(|it| it.service_id);
    let epoch = assignment.iter().flat_map(|it| &it.addresses).map(|it| it.epoch).min();
    let (pid, command, environment, working_directory, program_digest) = assignment
        .map(|it| (it.pid, it.command, it.environment, it.working_directory, it.program_digest))
        .unwrap_or_default();
    let is_live = Some(is_live);
    InventoryInstance {
        instance_id,
        pid,
        command,
        environment,
        working_directory,
        is_live,
        service_id,
        epoch,
        program_digest,
    }
}
