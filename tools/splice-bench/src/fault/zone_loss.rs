//! The zones of a run, their fence commands, and the loss of one.

use std::{fs, path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use splice_api::{Status, path};
use splice_init::{
    setting::Setting,
    topology::{NodeSpec, Role, Topology},
};
use splice_lab::{
    manifest::Node,
    namespace::{InstalledFilter, PacketFilter, wrap_command},
    process::{Signal, send_signal},
};

use super::Targets;
use crate::{machine::Machine, scenario::Scenario, workload::Size};

const ZONE_KEY: &str = "failure_domain";
/// Has an empty file for each host and zone whose processes will never run again.
const POWER_OFF_DIRECTORY: &str = "powered-off";
/// Confirms only what the harness has ended. The lab sets the variable for every node.
const FENCE_SCRIPT: &str = r#"test -e "$SPLICE_CLUSTER_DIRECTORY/powered-off/$0" && echo off"#;

/// Gives each node its `failure_domain`, and the control nodes their fence commands.
pub fn assign_zones(topology: &mut Topology, size: &Size) -> Result<()> {
    let Some(zone_count) = size.zones else { return Ok(()) };
    for role in [Role::Control, Role::Gateway, Role::Agent] {
        for (index, node) in topology.nodes.iter_mut().filter(|it| it.role == role).enumerate() {
            node.config.insert(ZONE_KEY.into(), format!("zone-{}", index % zone_count + 1).into());
        }
    }
    let overrides = toml::toml! {
        [scheduler]
        fence_command = ["sh", "-c", FENCE_SCRIPT]
        zone_fence_command = ["sh", "-c", FENCE_SCRIPT]
        fence_command_timeout_ms = 5_000
    };
    topology.apply_settings(&[Setting::new(Role::Control, overrides)])
}

/// Returns every node of the leader's zone.
pub(super) async fn find_leader_zone(scenario: &Scenario) -> Result<Targets> {
    fn get_zone(node: &NodeSpec) -> Option<&str> {
        node.config.get(ZONE_KEY)?.as_str()
    }
    let status: Status = scenario.client.get(path::STATUS).send_until_served().await?;
    let topology = &scenario.topology;
    let leader = topology.nodes.iter().find(|node| node.name == status.leader);
    let zone = leader.and_then(get_zone).context("the leader has no failure_domain")?;
    let is_member = |node: &&NodeSpec| get_zone(node) == Some(zone);
    let gateways = topology.list_nodes(Role::Gateway).enumerate();
    Ok(Targets {
        gateways: gateways.filter(|(_, node)| is_member(node)).map(|(index, _)| index).collect(),
        nodes: topology.nodes.iter().filter(is_member).map(|node| node.name.clone()).collect(),
        zone: Some(zone.to_owned()),
        ..Targets::default()
    })
}

/// The nodes of a zone that a `zone_crash` has ended on one machine.
///
/// The kernel resets a killed process's connections. So in the lab a filter drops the zone's packets
/// first. Elsewhere the processes are stopped, and are killed only just before their restart.
pub(super) struct ZoneCrash<'a> {
    machine: &'a Machine,
    nodes: Vec<Node>,
    stopped_pids: Vec<u32>,
    filter: Option<InstalledFilter>,
    /// What the fence commands confirm.
    powered_off_names: Vec<String>,
}

impl<'a> ZoneCrash<'a> {
    pub async fn apply(machine: &'a Machine, targets: &Targets) -> Result<Self> {
        let (nodes, directory) = (machine.find_nodes(&targets.nodes), machine.get_directory());
        let mut filter = None;
        if nodes.iter().any(|node| node.namespace.is_some()) {
            // The driver and the coordinator are in the operator's namespace.
            let to = ["control", "gateway", "agent", "router"].map(String::from).into();
            let rule = PacketFilter { from: targets.nodes.clone(), to, one_way: false, loss: 1.0 };
            let directory = directory.clone();
            filter = Some(tokio::task::spawn_blocking(move || rule.install(&directory)).await??);
        }
        let stopped_pids = pause_nodes(machine, &targets.nodes)?;
        let powered_off_names = targets.nodes.iter().chain(&targets.zone).cloned().collect();
        let mut crash = Self { machine, nodes, stopped_pids, filter, powered_off_names };
        if crash.filter.is_some() {
            crash.kill_processes();
            let nodes = crash.nodes.clone();
            tokio::task::spawn_blocking(move || nodes.iter().try_for_each(reset_addresses))
                .await??;
        }
        let marker_directory = directory.join(POWER_OFF_DIRECTORY);
        fs::create_dir_all(&marker_directory)?;
        for name in &crash.powered_off_names {
            fs::write(marker_directory.join(name), "")?;
        }
        Ok(crash)
    }

    pub async fn undo(mut self) -> Result<()> {
        let directory = self.machine.get_directory();
        remove_markers(&directory, &self.powered_off_names)?;
        self.kill_processes();
        if let Some(filter) = self.filter {
            tokio::task::spawn_blocking(move || filter.remove(&directory)).await??;
        }
        for node in &self.nodes {
            self.machine.restart_node(&node.name).await?;
        }
        Ok(())
    }

    fn kill_processes(&mut self) {
        for node in &self.nodes {
            self.machine.kill_node(&node.name);
        }
        let is_node = |pid: &u32| self.nodes.iter().any(|node| node.pid == *pid);
        for pid in self.stopped_pids.drain(..).filter(|pid| !is_node(pid)) {
            send_signal(pid, Signal::KILL);
        }
    }
}

/// Stops those of the nodes `names` that run on `machine`, and their instances. Returns their pids.
pub(super) fn pause_nodes(machine: &Machine, names: &[String]) -> Result<Vec<u32>> {
    let nodes = machine.find_nodes(names);
    let mut pids: Vec<_> = nodes.iter().map(|node| node.pid).collect();
    // Listing the instances takes longer, and no node may react to the loss of one.
    pids.retain(|&pid| send_signal(pid, Signal::STOP));
    for agent in nodes.iter().filter(|node| node.role == Role::Agent) {
        pids.extend(machine.pause_host(&agent.name)?.into_iter().skip(1));
    }
    Ok(pids)
}

/// Removes a lab host's instance addresses, for which a machine without power would not answer ARP.
fn reset_addresses(node: &Node) -> Result<()> {
    if node.role != Role::Agent {
        return Ok(());
    }
    let script =
        format!("ip address flush dev private && ip address add {}/16 dev private", node.ip);
    let command = wrap_command(node.namespace.as_deref(), vec!["sh".into(), "-c".into(), script]);
    ensure!(node.namespace.is_some(), "host {} has no namespace", node.name);
    let status = Command::new(&command[0]).args(&command[1..]).status()?;
    ensure!(status.success(), "cannot reset the addresses of host {} ({status})", node.name);
    Ok(())
}

fn remove_markers(directory: &Path, names: &[String]) -> Result<()> {
    let marker_directory = directory.join(POWER_OFF_DIRECTORY);
    names.iter().try_for_each(|name| Ok(fs::remove_file(marker_directory.join(name))?))
}
