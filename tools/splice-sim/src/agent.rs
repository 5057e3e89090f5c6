//! A host agent: starts and kills instances as its view says, and reports their exits.

use std::collections::{BTreeMap, BTreeSet};

use splice_api::{
    AddressState, AgentHeartbeat, AgentInstance, AgentReport, AgentView, Directive, ExitCause,
    Release,
};
use splice_map::Command;
use splice_proto::id::InstanceId;

use crate::{control::Watch, environment::Environment, fault::Health, instance::Instance};

pub struct Agent {
    pub health: Health,
    pub host: String,
    watch: Watch<AgentView>,
    view: BTreeMap<InstanceId, AgentInstance>,
    started: BTreeSet<InstanceId>,
    /// The instances that had started before the host last lost its power.
    killed: BTreeSet<InstanceId>,
}

impl Agent {
    pub fn new(host: String) -> Self {
        let (health, view, started, killed) = Default::default();
        Self { health, host, watch: Watch::new(), view, started, killed }
    }

    /// A restarted agent reports each process that it does not find as killed.
    pub fn lose_power(&mut self) {
        self.killed = self.started.clone();
    }

    pub fn run_step(
        &mut self,
        instances: &mut BTreeMap<InstanceId, Instance>,
        environment: &mut Environment,
    ) {
        if !environment.can_reach_control(&self.health) {
            return;
        }
        self.update_view(environment);
        let Environment { control, now_ms, .. } = environment;
        let heartbeat =
            AgentHeartbeat { release: Some(Release::get_current()), ..Default::default() };
        control.scheduler.record_agent_heartbeat(&self.host, heartbeat, *now_ms);
        let mut reports = Vec::new();
        for (&instance_id, entry) in &self.view {
            if self.started.insert(instance_id)
                && entry.directive == Directive::Run
                && let Ok(launch) = environment.control.map.get_launch(&self.host, instance_id)
            {
                instances.insert(instance_id, Instance::new(launch, environment));
            }
            let Some(instance) = instances.get_mut(&instance_id) else {
                reports.push(AgentReport::Exited {
                    instance_id,
                    reason: "exited".into(),
                    cause: self.killed.contains(&instance_id).then_some(ExitCause::Killed),
                });
                continue;
            };
            instance.has_exited |= entry.directive == Directive::Stop;
            reports.extend(entry.addresses.iter().filter_map(|address| {
                let epoch = address.epoch;
                match address.state {
                    AddressState::Adding => Some(AgentReport::AddressAdded { instance_id, epoch }),
                    AddressState::Removing => {
                        Some(AgentReport::AddressRemoved { instance_id, epoch })
                    }
                    AddressState::Assigned => None,
                }
            }));
        }
        if !reports.is_empty() {
            let command = Command::AgentReports { host: self.host.clone(), reports };
            environment.commit_command(command).expect("reports are never refused");
        }
    }

    fn update_view(&mut self, environment: &Environment) {
        let view =
            self.watch.poll_view(|since| environment.control.map.watch_agent(&self.host, since));
        if let Some((view, is_snapshot)) = view.expect("the host stays registered") {
            self.view.retain(|id, _| !is_snapshot && !view.removed_instances.contains(id));
            self.view.extend(view.instances.into_iter().map(|entry| (entry.instance_id, entry)));
        }
    }
}
