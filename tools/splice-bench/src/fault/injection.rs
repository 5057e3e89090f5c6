//! Applies a fault to the targets that run on this machine, and undoes it.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splice_lab::process::{Signal, send_signal};

use super::{Targets, get_duration_s, network::NetworkFault, zone_loss};
use crate::{
    machine::Machine,
    schedule::RunClock,
    workload::{Fault, FaultKind::*},
};

/// Tells a machine to inject a fault at its `at_s`, and to undo it after its duration.
#[derive(Debug, Serialize, Deserialize)]
pub struct InjectionOrder {
    pub(super) fault_index: usize,
    pub(super) targets: Targets,
}

impl InjectionOrder {
    pub async fn execute(self, machine: &Machine, clock: RunClock, faults: &[Fault]) -> Result<()> {
        let Self { fault_index, targets } = self;
        let fault = faults.get(fault_index).context("the driver has another workload")?;
        clock.sleep_until(fault.at_s).await;
        let injection = Injection::apply(machine, fault_index, fault, &targets).await?;
        let Some(duration_s) = get_duration_s(fault) else { return Ok(()) };
        clock.sleep_until(clock.read_seconds() + duration_s).await;
        injection.undo().await
    }
}

/// What a fault has done on one machine.
pub struct Injection<'a> {
    machine: &'a Machine,
    killed_nodes: Vec<String>,
    paused_pids: Vec<u32>,
    network_faults: Vec<NetworkFault<'a>>,
    zone_crash: Option<zone_loss::ZoneCrash<'a>>,
}

impl<'a> Injection<'a> {
    pub async fn apply(
        machine: &'a Machine,
        fault_index: usize,
        fault: &Fault,
        targets: &Targets,
    ) -> Result<Self> {
        let (mut killed_nodes, mut paused_pids, mut network_faults) = (vec![], vec![], vec![]);
        let (nodes, mut zone_crash) = (targets.nodes.iter(), None);
        let instances = targets.instances.iter();
        let instance_pids =
            instances.filter(|(host, pid)| machine.has_instance(host, *pid)).map(|(_, pid)| *pid);
        match fault.kind {
            GatewayCrash | GatewayEvacuate | ControlCrash => {
                killed_nodes.extend(nodes.filter(|name| machine.kill_node(name)).cloned());
            }
            HostCrash => {
                for name in nodes {
                    // The agent is stopped first, so that it reports no exit.
                    let pids = machine.pause_host(name)?;
                    killed_nodes.extend(machine.kill_node(name).then(|| name.clone()));
                    pids.into_iter().skip(1).for_each(|pid| _ = send_signal(pid, Signal::KILL));
                }
            }
            HostPause => {
                for name in nodes {
                    paused_pids.extend(machine.pause_host(name)?);
                }
            }
            ZoneCrash => zone_crash = Some(zone_loss::ZoneCrash::apply(machine, targets).await?),
            ZonePause => paused_pids = zone_loss::pause_nodes(machine, &targets.nodes)?,
            GatewayUpgrade => {
                for name in nodes {
                    machine.upgrade_gateway(name)?;
                }
            }
            SourceCrash | DestinationCrash => {
                instance_pids.for_each(|pid| _ = send_signal(pid, Signal::KILL));
            }
            GatewayPause => paused_pids.extend(nodes.filter_map(|name| machine.find_pid(name))),
            SourcePause => paused_pids.extend(instance_pids),
            MapDelay | ControlPartition | BackendCut | LinkNoise => {
                for network in nodes.filter_map(|name| machine.find_network(name)) {
                    network_faults.push(network.inject_fault(fault_index, fault).await?);
                }
            }
            // The coordinator has the clients and test services do these.
            ServiceReadStop | Rebind => {}
        }
        paused_pids.retain(|pid| send_signal(*pid, Signal::STOP));
        Ok(Self { machine, killed_nodes, paused_pids, network_faults, zone_crash })
    }

    pub async fn undo(self) -> Result<()> {
        // A takeover may have killed a paused instance, and its process id may be in use again.
        for pid in self.paused_pids.into_iter().filter(|pid| self.machine.has_process(*pid)) {
            send_signal(pid, Signal::CONT);
        }
        for network_fault in self.network_faults {
            network_fault.remove().await?;
        }
        if let Some(zone_crash) = self.zone_crash {
            zone_crash.undo().await?;
        }
        for name in &self.killed_nodes {
            self.machine.restart_node(name).await?;
        }
        Ok(())
    }
}
