//! Random faults.

use crate::world::World;

const ISOLATION_DURATION_MS: u64 = 12_000;

/// The faults in force on one process.
#[derive(Debug, Default, Clone, Copy)]
pub struct Health {
    pub paused_until_ms: u64,
    pub control_cut_until_ms: u64,
    pub data_cut_until_ms: u64,
    /// An instance reaches no gateway, and still reaches control and the other instances.
    pub gateway_cut_until_ms: u64,
    /// Its private connections are reset in its next step.
    pub should_break_links: bool,
    /// An instance's event loop is in a slow handler, while its other threads run.
    pub busy_until_ms: u64,
    /// An instance's connection to the other instance waits for a retransmission.
    pub retransmission_time_ms: u64,
    /// The direction that an instance's cuts leave open.
    pub open_direction: Option<Direction>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Inbound,
    Outbound,
}

impl Health {
    pub fn is_data_cut(&self, direction: Direction, now_ms: u64) -> bool {
        now_ms < self.data_cut_until_ms && self.open_direction != Some(direction)
    }
}

impl World {
    /// Hits one process, one host or the control plane, for 1 ms to 16 s.
    pub fn inject_fault(&mut self) {
        let Self { environment, gateways, agents, instances, disturbed_services, .. } = self;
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

    /// Cuts off several nodes at once for up to 24 s. They return within 2 s of each other.
    pub fn inject_outage(&mut self) {
        let Self { environment, gateways, agents, instances, disturbed_services, .. } = self;
        let healed_at_ms = environment.now_ms + environment.draw_index(22_000) as u64;
        let host_probability = [0.3, 0.8][environment.draw_index(2)];
        let is_data_cut = environment.draw_bool(0.8);
        let mut draw_health = |probability| {
            let until_ms = healed_at_ms + environment.draw_index(2_000) as u64;
            environment.draw_bool(probability).then(|| Health {
                control_cut_until_ms: until_ms,
                data_cut_until_ms: if is_data_cut { until_ms } else { 0 },
                ..Health::default()
            })
        };
        for gateway in gateways.iter_mut() {
            gateway.health = draw_health(0.2).unwrap_or(gateway.health);
        }
        for agent in agents.iter_mut() {
            let Some(health) = draw_health(host_probability) else { continue };
            agent.health = health;
            for instance in instances.values_mut().filter(|it| it.launch.host == agent.host) {
                instance.health = health;
                disturbed_services.insert(instance.launch.service_id);
            }
        }
        let healths = gateways.iter().map(|it| it.health).chain(agents.iter().map(|it| it.health));
        environment.print_trace("outage", healths.collect::<Vec<_>>());
    }

    /// Cuts one holder's host off for longer than a takeover needs, while random faults and moves
    /// continue. Its processes keep running.
    pub fn isolate_holder(&mut self, fault_probability: f64) {
        let services = self.environment.control.map.list_services();
        let Some(holder) = services.into_iter().find_map(|service| service.holder) else { return };
        let until_ms = self.environment.now_ms + ISOLATION_DURATION_MS;
        let health = Health {
            control_cut_until_ms: until_ms,
            data_cut_until_ms: until_ms,
            ..Health::default()
        };
        self.environment.print_trace("isolation", (&holder.host, health));
        self.environment.is_draining = false;
        while self.environment.now_ms < until_ms {
            if self.environment.draw_bool(0.01) {
                self.request_move();
            }
            if self.environment.draw_bool(fault_probability) {
                self.inject_fault();
            }
            for agent in self.agents.iter_mut().filter(|it| it.host == holder.host) {
                agent.health = health;
            }
            for instance in self.instances.values_mut().filter(|it| it.launch.host == holder.host) {
                instance.health = health;
                self.disturbed_services.insert(instance.launch.service_id);
            }
            self.run_step(150);
        }
    }

    /// Ends a host's processes for good. No operator removes it.
    pub fn destroy_host(&mut self) {
        let Self { environment, agents, instances, disturbed_services, .. } = self;
        let index = environment.draw_index(agents.len());
        let agent = &mut agents[index];
        agent.health.paused_until_ms = u64::MAX;
        environment.print_trace("permanent loss", &agent.host);
        environment.count_event("permanent host losses");
        for instance in instances.values_mut().filter(|it| it.launch.host == agent.host) {
            instance.has_exited = true;
            disturbed_services.insert(instance.launch.service_id);
        }
    }
}
