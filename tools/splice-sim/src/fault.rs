//! Random faults.

use crate::world::World;

/// The faults in force on one process.
#[derive(Debug, Default, Clone, Copy)]
pub struct Health {
    pub paused_until_ms: u64,
    pub control_cut_until_ms: u64,
    pub data_cut_until_ms: u64,
    /// Its private connections are reset in its next step.
    pub should_break_links: bool,
}

impl World {
    /// Hits one process, one host or the control plane, for 1 ms to 16 s.
    pub fn inject_fault(&mut self) {
        let Self { environment, gateways, agents, instances, disturbed_services } = self;
        if instances.values().any(|instance| instance.is_frozen()) {
            environment.count_event("faults during a freeze");
        }
        let scale = 1 << (6 + environment.draw_index(9));
        let until_ms = environment.now_ms + 1 + environment.draw_index(scale) as u64;
        let mut health = Health::default();
        let mut is_crash = false;
        match environment.draw_index(6) {
            0 => health.paused_until_ms = until_ms,
            1 => health.control_cut_until_ms = until_ms,
            2 => health.data_cut_until_ms = until_ms,
            3 => (health.control_cut_until_ms, health.data_cut_until_ms) = (until_ms, until_ms),
            4 => health.should_break_links = true,
            _ => (is_crash, health.paused_until_ms) = (true, until_ms),
        }
        let index = environment.draw_index(usize::MAX);
        let (gateway_index, agent_index) = (index % gateways.len(), index % agents.len());
        let instance_index = index % instances.len().max(1);
        let mut hit_instances = Vec::new();
        let target = match environment.draw_index(8) {
            0 | 1 => {
                if is_crash {
                    gateways[gateway_index].restart_process(environment);
                }
                gateways[gateway_index].health = health;
                format!("gateway{gateway_index}")
            }
            2 => {
                environment.control.replace_leader(until_ms);
                "the leader".to_owned()
            }
            kind @ (3 | 4) => {
                let agent = &mut agents[agent_index];
                agent.health = health;
                let is_whole_host = kind == 4;
                hit_instances.extend(
                    instances
                        .values_mut()
                        .filter(|it| is_whole_host && it.launch.host == agent.host),
                );
                agent.host.clone()
            }
            _ => {
                hit_instances.extend(instances.values_mut().nth(instance_index));
                "an instance".to_owned()
            }
        };
        environment.print_trace("fault", (target, is_crash, health));
        for instance in hit_instances {
            environment.print_trace("fault", instance.launch.placement);
            instance.health = health;
            instance.has_exited |= is_crash;
            disturbed_services.insert(instance.launch.service_id);
        }
    }
}
