//! One process of a gateway: its copy of the map, and its workers.

use std::{sync::Arc, time::Duration};

use splice_api::{GatewayHeartbeat, GatewayView};
use splice_gateway_core::{
    Balancer, Directory, ServiceTable, WorkerSettings, http::HttpBudget,
    upgrade::format::PredecessorStatus,
};
use splice_proto::{
    budget::Budget,
    id::{Incarnation, MapVersion},
    settings::Settings,
};

use super::worker::Worker;
use crate::{clients::RoutedClient, control::Watch, environment::Environment, fault::Health};

pub(super) struct Process {
    pub name: String,
    pub index: u8,
    pub settings: Arc<Settings>,
    pub http_budget: HttpBudget,
    pub watch: Watch<GatewayView>,
    pub directory: Arc<Directory>,
    pub services: ServiceTable,
    pub workers: Vec<Worker>,
    /// A replaced process may fall behind the newest one.
    pub control_cut_until_ms: u64,
    balancer: Balancer,
    pub upgrade_id: Option<u64>,
}

impl Process {
    pub fn new(name: &str, index: u8, boot_id: u64, environment: &mut Environment) -> Self {
        let settings = environment.create_settings(Budget::for_gateway);
        let worker_settings = WorkerSettings {
            tunnel: settings.clone(),
            boot_id,
            handshake_timeout: Duration::from_secs(2),
            connect_timeout: Duration::from_secs(2),
            linger_timeout: Duration::from_secs(60),
            idle_timeout: settings.tunnel_timeout,
            latency_budget: Duration::ZERO,
            link_write_delay: None,
        };
        let worker_count = if environment.draw_bool(0.7) { 2 } else { 1 };
        let (directory, balancer) =
            (Arc::new(Directory::new(Vec::new())), Balancer::new(worker_count));
        let flows = super::flows::create_flow_resources(directory.clone());
        let create_worker =
            |index| Worker::new(name, index, worker_settings.clone(), flows.clone(), environment);
        Self {
            name: name.to_owned(),
            index,
            upgrade_id: None,
            http_budget: HttpBudget::new(&settings.budget),
            settings,
            watch: Watch::new(),
            services: ServiceTable::new(directory.clone(), balancer.clone()),
            directory,
            workers: (0..worker_count).map(create_worker).collect(),
            control_cut_until_ms: 0,
            balancer,
        }
    }

    /// Returns false if control has removed the registration.
    pub fn follow_map(&mut self, incarnation: Incarnation, environment: &Environment) -> bool {
        let read_event = |since| environment.control.map.watch_gateway(&self.name, since);
        let Ok(event) = self.watch.poll_event(read_event) else { return false };
        if let Some(event) = event {
            let (version, delta) = (event.version(), self.services.convert_to_delta(event));
            self.apply_delta(delta, version, incarnation);
        }
        true
    }

    pub fn apply_delta(
        &mut self,
        delta: GatewayView,
        version: MapVersion,
        incarnation: Incarnation,
    ) {
        let update = self.services.apply_delta(delta, version, incarnation);
        self.workers.iter_mut().for_each(|worker| worker.updates.push(update.clone()));
    }

    pub fn add_client(&mut self, client: RoutedClient, environment: &mut Environment) {
        // A QUIC client is bound to the worker that has read its first packet.
        let lease = match environment.draw_bool(0.2) {
            true => client.service.create_lease(environment.draw_index(self.workers.len())),
            false => client.service.assign_worker(),
        };
        self.workers[lease.worker_index].add_client(client, lease, environment);
    }

    pub fn run_step(&mut self, health: &Health, environment: &mut Environment) {
        for worker in self.workers.iter_mut().filter(|worker| !worker.is_frozen) {
            worker.should_break_links |= health.should_break_links;
            if environment.draw_bool(0.95) {
                worker.run_turn(health.data_cut_until_ms <= environment.now_ms, environment);
            }
        }
        let Budget { logs, backlogs, .. } = &self.settings.budget;
        assert!(logs.used() <= logs.limit() && backlogs.used() == 0, "P5: the budget is exceeded");
    }

    /// A later failover restores frames that only this process could acknowledge, and keeps them until
    /// the tunnel timeout. Unless that is short, the exit waits for the end of the faults.
    pub fn poll_exit(&mut self, environment: &Environment) -> bool {
        (environment.has_short_timeouts || environment.is_draining)
            && self.balancer.count_connections() == 0
            && self.workers.iter_mut().map(|it| it.core.poll_flush()).filter(|it| !it).count() == 0
    }

    pub fn get_status(&self) -> PredecessorStatus {
        PredecessorStatus {
            applied_version: self
                .workers
                .iter()
                .map(|it| it.applied_version)
                .min()
                .unwrap_or_default(),
            connection_count: self.balancer.count_connections(),
        }
    }

    /// Returns a heartbeat that the caller delivers.
    pub fn take_heartbeat(
        &mut self,
        incarnation: Incarnation,
        environment: &Environment,
    ) -> GatewayHeartbeat {
        let (silent_services, holder_silences_ms) =
            self.services.measure_silences(self.settings.ping_interval, environment.now());
        let heartbeat = GatewayHeartbeat {
            incarnation,
            applied_version: self.get_status().applied_version,
            silent_services,
            holder_silences_ms,
            reachable_suspects: self
                .services
                .list_reachable_suspects(self.settings.ping_interval, environment.now()),
            supports_extended_urls: true,
            supports_replicas: true,
            finished_generations: self.services.list_finished_generations(),
            accepted_epochs: self.services.list_accepted_epochs(),
            upgrade_id: self.upgrade_id,
            relayed_refusals: self.services.fences.list_acknowledged_versions(),
            budget_limit_bytes: self.settings.budget.limit() as u64,
            ..GatewayHeartbeat::default()
        };
        self.services.confirm_heartbeat(environment.now());
        heartbeat
    }
}
