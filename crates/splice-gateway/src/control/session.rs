//! The gateway's session with the control plane: registration, watch and heartbeats.

mod flow_reports;
mod map_checks;
mod peer_routes;
mod upgrade;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use splice_api::{
    Committed, ErrorCode, GatewayGroup, GatewayHeartbeat, GatewayProfile, GatewayRegistration,
    GatewayStop, GatewayView, HEARTBEAT_INTERVAL, Revocations, ServiceTraffic, path,
};
use splice_client::ControlClient;
use splice_gateway_core::{Service, ServiceTable};
use splice_identity::Identity;
use splice_node::Readiness;
use splice_proto::{
    budget::{Budget, Pool},
    id::{Incarnation, MapVersion},
};
use tokio::time::{sleep, timeout};

use super::{
    listeners::Listeners,
    load_reports::{build_profile, send_load_reports},
    predecessors::Predecessors,
    relay::{MAX_CONCURRENT_RELAYS, RELAY_INTERVAL, ReplicaProbes, send_relay},
};
use crate::{
    certificates::Certificates, data_path::DataPath, dns::Authority, tickets::Ticketer,
    upgrade::messages::Directive, worker::Message,
};

const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
/// Long enough for an election.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
const UNRESTORED_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);

/// How far the process is from its exit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lifecycle {
    Running,
    /// Not ready, but still accepting while load balancers react.
    Terminating,
    Draining,
    /// A successor has the listeners and the registration.
    Replaced,
}

/// The state of the control thread. No borrow of it spans an `await`.
pub(super) struct Session {
    data_path: Arc<DataPath>,
    pub(super) client: ControlClient,
    readiness: Readiness,
    services: RefCell<ServiceTable>,
    replica_probes: RefCell<ReplicaProbes>,
    pub(super) listeners: RefCell<Listeners>,
    pub(super) predecessors: Predecessors,
    authority: Arc<Authority>,
    certificates: Arc<Certificates>,
    ticketer: Arc<Ticketer>,
    /// The registration under which the current map was read.
    incarnation: Cell<Option<Incarnation>>,
    /// The latest registration.
    registered_incarnation: Cell<Option<Incarnation>>,
    /// Control has not removed `incarnation`, so no registration is in flight.
    is_registered: Cell<bool>,
    is_drain_requested: Cell<bool>,
    lifecycle: Cell<Lifecycle>,
    pub(super) last_event_time: Cell<Instant>,
}

impl Session {
    pub(super) fn new(
        data_path: Arc<DataPath>,
        client: ControlClient,
        readiness: Readiness,
        authority: Arc<Authority>,
        certificates: Arc<Certificates>,
        ticketer: Arc<Ticketer>,
    ) -> Self {
        let DataPath { config, admission, directory, balancer, tcp, quic, udp, .. } = &*data_path;
        Self {
            services: ServiceTable::new(directory.clone(), balancer.clone()).into(),
            replica_probes: RefCell::default(),
            listeners: RefCell::new(Listeners::new(
                config.clone(),
                admission.clone(),
                directory.clone(),
                tcp.mailboxes.clone(),
                quic.clone(),
                udp.clone(),
            )),
            authority,
            certificates,
            ticketer,
            predecessors: Predecessors::new(data_path.clone()),
            data_path,
            client,
            readiness,
            incarnation: Cell::new(None),
            registered_incarnation: Cell::new(None),
            is_registered: Cell::new(false),
            is_drain_requested: Cell::new(false),
            lifecycle: Cell::new(Lifecycle::Running),
            last_event_time: Cell::new(Instant::now()),
        }
    }

    pub(super) fn set_lifecycle(&self, lifecycle: Lifecycle) {
        if self.lifecycle.get() != Lifecycle::Replaced {
            self.lifecycle.set(lifecycle);
        }
        self.update_admission();
    }

    /// Returns the connections of all of the gateway's processes.
    pub(super) fn count_connections(&self) -> usize {
        self.data_path.balancer.count_connections()
            + self.predecessors.table.borrow().count_connections()
    }

    pub(super) fn count_closing_handshakes(&self) -> usize {
        self.listeners.borrow().count_closing_handshakes()
    }

    /// Closes the listeners whose last handshakes have ended.
    pub(super) fn poll_closing_listeners(&self) {
        if self.count_closing_handshakes() > 0 {
            self.update_admission();
        }
    }

    /// Returns the version that all of the gateway's processes have applied.
    pub(super) fn get_applied_version(&self) -> MapVersion {
        self.predecessors.table.borrow().limit_version(self.data_path.applied_versions.get_lowest())
    }

    /// Follows the map, and registers again after each removal. Returns only with an error.
    pub(super) async fn follow_map(&self, lock_id: u64) -> Result<()> {
        loop {
            if let Some(incarnation) = self.registered_incarnation.get() {
                self.watch_until_removed(incarnation).await?;
                self.is_registered.set(false);
                tracing::warn!(%incarnation, "the control plane removed the gateway's registration");
            }
            let registration = GatewayRegistration {
                group: Some(self.data_path.config.group.clone()),
                lock_id: Some(lock_id),
                forwarding_address: self.data_path.quic.sockets.get_forwarding_address(),
                machine_id: splice_node::read_machine_id(),
            };
            let request = self.client.post(path::GATEWAY_REGISTER).json(&registration);
            let committed: Committed =
                request.send_until_served().await.context("cannot register the gateway")?;
            let incarnation = Incarnation(committed.version.0);
            self.registered_incarnation.set(Some(incarnation));
            tracing::info!(%incarnation, "registered the gateway");
            self.predecessors.broadcast(&Directive::Incarnation(incarnation));
        }
    }

    /// Exempts the incarnation from every fence. No process may have a link under it afterwards.
    pub(super) async fn confirm_stop(&self) {
        let Some(incarnation) = self.registered_incarnation.get() else { return };
        let request = self.client.post(path::GATEWAY_STOP).json(&GatewayStop { incarnation });
        if let Err(error) = request.timeout(STOP_TIMEOUT).send::<Committed>().await {
            tracing::warn!(%error, "cannot confirm the stop: control treats it as a crash");
        }
    }

    /// Keeps links to a few holders until the next watch event, so that they report this gateway.
    pub(super) fn dial_witnesses(&self) {
        if let Some(update) = self.services.borrow_mut().dial_witnesses() {
            self.data_path.mailboxes.broadcast(|| Message::MapUpdate(update.clone()));
        }
    }

    /// Sends heartbeats. While they fail, it also sends them with a long timeout.
    pub(super) async fn send_heartbeats(&self) {
        loop {
            while self.send_heartbeat_and_wait().await {}
            tokio::select! {
                () = async { while !self.send_heartbeat_and_wait().await {} } => {}
                () = self.send_delayed_heartbeats() => {}
            }
        }
    }

    /// Reports each service's traffic, stalls and resets. It never returns.
    pub(super) async fn report_load(&self) {
        let events = self.data_path.recorder.events.send_reports(&self.client);
        tokio::join!(send_load_reports(&self.client, || self.take_traffic()), events);
    }

    /// Relays refusals until their instances acknowledge them. Heartbeats report that to control.
    pub(super) async fn relay_refusals(&self) {
        loop {
            sleep(RELAY_INTERVAL).await;
            let Some(incarnation) = self.incarnation.get() else { continue };
            let relays = self.services.borrow_mut().fences.poll_relays();
            let run_relay = |relay| async move {
                match send_relay(&relay, incarnation, &self.data_path).await {
                    Ok(()) => self.services.borrow_mut().fences.confirm_relay(&relay),
                    Err(error) => tracing::debug!(%error, "cannot relay refusals"),
                }
            };
            stream::iter(relays).for_each_concurrent(MAX_CONCURRENT_RELAYS, run_relay).await;
        }
    }

    /// Sends a heartbeat, and waits for the interval or until the workers have applied a change.
    /// Returns whether control accepted it.
    async fn send_heartbeat_and_wait(&self) -> bool {
        let heartbeat = loop {
            match self.build_heartbeat() {
                Some(heartbeat) => break heartbeat,
                None => self.data_path.applied_versions.wait_for_confirmation().await,
            }
        };
        let client = self.client.with_timeout(HEARTBEAT_TIMEOUT);
        let is_accepted = self.post_heartbeat(&client, &heartbeat).await;
        sleep(MIN_HEARTBEAT_INTERVAL).await;
        let wait_for_change = async {
            while self.get_applied_version() == heartbeat.applied_version {
                self.data_path.applied_versions.wait_for_confirmation().await;
            }
        };
        let _ = timeout(HEARTBEAT_INTERVAL, wait_for_change).await;
        is_accepted
    }

    /// Returns whether control accepted `heartbeat`, which has just been built.
    async fn post_heartbeat(&self, client: &ControlClient, heartbeat: &GatewayHeartbeat) -> bool {
        let build_time = Instant::now();
        let result = client.post(path::GATEWAY_HEARTBEAT).json(heartbeat).send::<()>().await;
        match &result {
            Ok(()) => self.services.borrow_mut().confirm_heartbeat(build_time),
            Err(error) => tracing::debug!(%error, "cannot send a heartbeat"),
        }
        result.is_ok()
    }

    async fn send_delayed_heartbeats(&self) {
        let client = self.client.with_long_timeouts();
        while let Some(heartbeat) = self.build_heartbeat() {
            self.post_heartbeat(&client, &GatewayHeartbeat { is_delayed: true, ..heartbeat }).await;
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// A new watch starts with a linearizable snapshot, so it contains every fencing commit that
    /// precedes the registration.
    async fn watch_until_removed(&self, incarnation: Incarnation) -> Result<()> {
        let mut watch = self.client.watch::<GatewayView>(path::GATEWAY_WATCH);
        loop {
            let event = match watch.next_event().await {
                Ok(event) => event,
                Err(error) if error.code() == Some(ErrorCode::NotFound) => return Ok(()),
                Err(error) => {
                    tracing::warn!(%error, "the control plane refused the watch");
                    if error.code() == Some(ErrorCode::Conflict) {
                        self.send_inventory().await;
                    }
                    continue;
                }
            };
            if self.services.borrow().is_from_unrestored_cluster(&event) {
                tracing::warn!(
                    "keeping the routes of a lost control cluster: restore a backup into the new \
                     one, or restart this gateway"
                );
                sleep(UNRESTORED_RETRY_INTERVAL).await;
                watch = self.client.watch(path::GATEWAY_WATCH);
                continue;
            }
            self.last_event_time.set(Instant::now());
            let version = event.version();
            let delta = self.services.borrow().convert_to_delta(event);
            if let Some(group) = &delta.group
                && !self.apply_group(group, incarnation)?
            {
                return Ok(());
            }
            self.apply_delta(delta, version, incarnation);
            self.incarnation.set(Some(incarnation));
            self.is_registered.set(true);
            self.update_admission();
        }
    }

    fn apply_delta(&self, delta: GatewayView, version: MapVersion, incarnation: Incarnation) {
        let (mut services, mut listeners) =
            (self.services.borrow_mut(), self.listeners.borrow_mut());
        self.authority.apply_delta(&delta);
        self.data_path.outbound.apply_delta(&delta, incarnation);
        let update = services.apply_delta(delta, version, incarnation);
        self.replica_probes.borrow_mut().update_tasks(
            &services.fences,
            incarnation,
            &self.data_path,
        );
        let has_listeners = self.lifecycle.get() != Lifecycle::Replaced;
        services
            .take_url_changes()
            .into_iter()
            .filter(|_| has_listeners)
            .for_each(|change| listeners.apply_change(change));
        self.data_path.recorder.metrics.services.set(services.count_services() as i64);
        self.data_path.mailboxes.broadcast(|| Message::MapUpdate(update.clone()));
    }

    async fn send_inventory(&self) {
        let inventory = self.services.borrow().build_inventory();
        if let Err(error) =
            self.client.post(path::GATEWAY_INVENTORY).json(&inventory).send::<()>().await
        {
            tracing::warn!(%error, "cannot list the routes for a restore");
        }
    }

    /// Returns whether `incarnation` is still registered.
    fn apply_group(&self, group: &GatewayGroup, incarnation: Incarnation) -> Result<bool> {
        let identity = self.data_path.credentials.identity();
        let is_own_name = |own: &str| matches!(identity, Identity::Gateway { name } if name == own);
        let Some(peer) = group.peers.iter().find(|peer| is_own_name(&peer.name)) else {
            return Ok(false);
        };
        // Registering again would make the two processes remove each other without end.
        ensure!(
            peer.incarnation <= incarnation,
            "another process registered as gateway {}",
            peer.name
        );
        group.summary.iter().for_each(|it| self.apply_revocations(&it.revocations));
        self.data_path.quic.publish_group(group, incarnation);
        *self.data_path.activity.peers.lock() = group.peers.clone();
        self.is_drain_requested.set(peer.is_draining);
        Ok(peer.incarnation == incarnation)
    }

    /// Makes the peer port refuse revoked keys, and end their connections.
    fn apply_revocations(&self, revocations: &Revocations) {
        let credentials = &self.data_path.credentials;
        credentials.set_revoked_keys(revocations.keys.keys().cloned().collect());
        let Some(exempt_keys) = &revocations.exempt_keys else { return };
        let subjects = revocations.min_issue_times_s.keys();
        let mut admitted = BTreeMap::from_iter(subjects.map(|it| (it.clone(), BTreeSet::new())));
        for (key_id, subject) in exempt_keys {
            admitted.entry(subject.clone()).or_default().insert(key_id.clone());
        }
        credentials.set_revoked_subjects(admitted);
    }

    fn update_admission(&self) {
        self.update_accepting();
        let error_count = self.listeners.borrow_mut().reconcile_sockets();
        self.data_path.recorder.metrics.listen_errors.set(error_count as i64);
        self.update_readiness();
    }

    /// Tells the workers whether to take new clients. They must know before they read a listener.
    pub(super) fn update_accepting(&self) {
        let (lifecycle, has_map) = (self.lifecycle.get(), self.incarnation.get().is_some());
        let is_accepting = has_map
            && !self.is_drain_requested.get()
            && matches!(lifecycle, Lifecycle::Running | Lifecycle::Terminating);
        let (listeners, metrics) =
            (&mut self.listeners.borrow_mut(), &self.data_path.recorder.metrics);
        if !is_accepting && lifecycle != Lifecycle::Replaced {
            self.data_path.activity.shared.set_accepting(false);
        }
        listeners.set_accepting(is_accepting);
        metrics.draining.set((!is_accepting).into());
    }

    pub(super) fn update_readiness(&self) {
        let admission = &self.data_path.admission;
        // The listeners are bound by now.
        if admission.is_accepting() {
            self.data_path.activity.shared.set_accepting(true);
        }
        match self.lifecycle.get() {
            Lifecycle::Running if self.incarnation.get().is_none() => {}
            Lifecycle::Replaced => {}
            Lifecycle::Running if !admission.is_accepting() => {
                self.readiness.set_not_ready("draining")
            }
            Lifecycle::Running if admission.is_full() => {
                self.readiness.set_not_ready("no descriptor is free for clients")
            }
            Lifecycle::Running => self.readiness.set_ready(),
            _ => self.readiness.set_not_ready("shutting down"),
        }
    }

    fn build_heartbeat(&self) -> Option<GatewayHeartbeat> {
        let (data_path, services) = (&self.data_path, self.services.borrow());
        let settings = &data_path.settings.tunnel;
        let incarnation = self.incarnation.get()?;
        let (silent_services, holder_silences_ms) =
            services.measure_silences(settings.ping_interval, Instant::now());
        let outbound_connection_counts = data_path.outbound.count_legs();
        let mut heartbeat = GatewayHeartbeat {
            incarnation,
            applied_version: data_path.applied_versions.get_lowest(),
            connection_count: (data_path.balancer.count_connections()
                + self.count_closing_handshakes()) as u64
                + outbound_connection_counts.values().sum::<u64>(),
            outbound_connection_counts,
            link_count: data_path.admission.links.get_count() as u64,
            available_link_count: Some(data_path.admission.count_available_descriptors() as u64),
            budget_used_bytes: settings.budget.used() as u64,
            budget_limit_bytes: settings.budget.limit() as u64,
            pressure_percent: compute_pressure_percent(&settings.budget),
            listen_errors: self.listeners.borrow().list_errors(),
            silent_services,
            holder_silences_ms,
            reachable_suspects: services
                .list_reachable_suspects(settings.ping_interval, Instant::now()),
            supports_extended_urls: true,
            release: Some(splice_api::Release::get_current()),
            supports_replicas: true,
            peer_address: super::evacuation::get_peer_address(data_path),
            addressing: super::evacuation::describe_addressing(data_path),
            profile: GatewayProfile {
                outbound: data_path.outbound.describe_listener(),
                wildcard_domains: Some(self.certificates.list_wildcard_domains()),
                unbound_sockets: self.listeners.borrow().list_unbound_sockets(),
                ..build_profile(
                    &data_path.config,
                    self.lifecycle.get() != Lifecycle::Running || data_path.admission.is_full(),
                )
            },
            finished_generations: services.list_finished_generations(),
            accepted_epochs: services.list_accepted_epochs(),
            upgrade_id: data_path.upgrade_id,
            relayed_refusals: services.fences.list_acknowledged_versions(),
            ..GatewayHeartbeat::default()
        };
        data_path.outbound.raise_accepted_epochs(&mut heartbeat.accepted_epochs);
        self.predecessors.table.borrow().merge_heartbeat(&mut heartbeat, Instant::now());
        Some(heartbeat)
    }

    fn take_traffic(&self) -> Vec<ServiceTraffic> {
        let traffic =
            self.services.borrow().iter_services().filter_map(Service::take_traffic).collect();
        self.predecessors.table.borrow_mut().merge_traffic(traffic)
    }
}

/// Ignores the extra windows and the driver's pool: healthy bulk transfers fill those.
fn compute_pressure_percent(budget: &Budget) -> u64 {
    let get_percent = |pool: &Pool| pool.used() as u64 * 100 / pool.limit() as u64;
    get_percent(&budget.base_windows).max(get_percent(&budget.logs))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pools_that_stop_clients_cause_pressure() {
        let budget = Budget::for_gateway(1 << 20);
        let Budget { base_windows, logs, extra_windows, driver, .. } = &budget;
        let percents = [base_windows, logs, extra_windows, driver].map(|pool| {
            let mut reservation = pool.create_reservation();
            reservation.grow(pool.limit());
            compute_pressure_percent(&budget)
        });
        assert_eq!(percents, [100, 100, 0, 0]);
    }
}
