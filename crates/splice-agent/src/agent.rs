//! Registers the host, and keeps one supervisor task for each instance in the agent's view.

use std::{
    collections::{HashMap, HashSet, hash_map::Entry},
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use splice_api::{
    AgentInstance, AgentOrigin, AgentView, Committed, ErrorCode, HostRegistration, WatchEvent, path,
};
use splice_client::ControlClient;
use splice_identity::Credentials;
use splice_node::{Readiness, ReloadSignal, ShutdownSignal};
use splice_proto::id::InstanceId;
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

use crate::{
    Config,
    addresses::AddressManager,
    control_endpoints::publish_endpoints,
    directory::DataDirectory,
    discovery, heartbeat,
    host::Host,
    instance::{self, Origin},
    inventory,
    launcher::Launcher,
    logs::{Logs, answer_log_queries},
    metrics::Metrics,
    working_directories::WorkingDirectories,
};

/// The agent reports that it is not ready after this long without a watch event.
const STALE_VIEW_TIMEOUT: Duration = Duration::from_secs(5);
const UNRESTORED_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Descriptors kept for control connections and launches. Each instance takes five more.
const RESERVED_DESCRIPTOR_COUNT: u64 = 160;

/// Runs the agent until `shutdown`, or an error.
pub(crate) async fn run(
    mut shutdown: ShutdownSignal,
    reload_signal: ReloadSignal,
    config_file: &Path,
    config: Config,
    credentials: Credentials,
) -> Result<()> {
    let client =
        ControlClient::new(config.control_addresses.resolve()?, &credentials).with_multiplexing();
    let directory = DataDirectory::create(&config.data_directory)?;
    let _lock = tokio::select! {
        lock = directory.lock() => lock?,
        () = shutdown.wait() => return Ok(()),
    };
    crate::shutdown::remove_marker(&directory);
    client.spawn_discovery(config.control_addresses.clone(), &config.data_directory);
    crate::relay::spawn_relay(client.clone(), directory.clone())
        .context("cannot start the relay")?;
    let reporter = Arc::new(client.spawn_reporter(path::AGENT_REPORTS));
    let host = Arc::new(Host {
        origin: read_origin(&config).context("cannot identify the machine and data_directory")?,
        addresses: AddressManager::open(config.interface.as_deref())?,
        launcher: Launcher::new(
            config_file,
            &config,
            client.clone(),
            directory.clone(),
            credentials.clone(),
        )?,
        logs: Logs::new(&config, &directory),
        metrics: Metrics::default(),
        programs: Default::default(),
        program_store: crate::programs::ProgramStore::new(directory.clone()),
        final_saves: Default::default(),
        redirects: Default::default(),
        working_directories: WorkingDirectories::new(directory.clone(), reporter.clone()),
        reporter,
        retired_instances: Default::default(),
        directory,
        config: watch::Sender::new(config),
    });
    let readiness = Readiness::default();
    let (address, registry) = (host.get_config().metrics_address, host.metrics.build_registry());
    splice_node::spawn_monitoring_server(address, registry, readiness.clone(), &credentials)
        .await?;

    let apply_config = async |config| apply_config(&client, &credentials, &host, config).await;
    let wait_for_stop = async {
        shutdown.wait().await;
        tokio::select! {
            () = host.redirects.finish_redirects() => {}
            () = shutdown.wait() => {}
        }
    };
    tokio::select! {
        () = wait_for_stop => Ok(()),
        result = serve_host(&client, &credentials, host.clone(), &readiness) => result,
        () = reload_signal.run_reloads(apply_config) => Ok(()),
    }
}

async fn apply_config(
    client: &ControlClient,
    credentials: &Credentials,
    host: &Host,
    config: Config,
) -> Result<()> {
    let replacement = credentials.load_replacement(&config.credentials)?;
    let addresses = config.control_addresses.resolve_in_background().await?;
    let get_registered =
        |config: Config| (config.pool, config.max_instances, config.failure_domain);
    if get_registered(config.clone()) != get_registered(host.get_config()) {
        let client = ControlClient::new([addresses, client.addresses()].concat(), &replacement);
        timeout(STALE_VIEW_TIMEOUT, register_host(&client, &config, host.origin))
            .await
            .context("no control node confirmed the new registration")??;
    }
    client.set_addresses(config.control_addresses.clone()).await?;
    credentials.replace_with(&replacement);
    host.config.send_replace(config);
    Ok(())
}

async fn serve_host(
    client: &ControlClient,
    credentials: &Credentials,
    host: Arc<Host>,
    readiness: &Readiness,
) -> Result<()> {
    register_host(client, &host.get_config(), host.origin).await?;
    tokio::spawn(publish_endpoints(client.clone(), credentials.clone(), host.directory.clone()));
    tokio::spawn(client.clone().renew_certificate_periodically(credentials.clone()));
    let heartbeat_requests = Arc::new(Notify::new());
    tokio::spawn(heartbeat::send_heartbeats(
        client.clone(),
        host.clone(),
        heartbeat_requests.clone(),
    ));
    tokio::spawn(answer_log_queries(client.clone(), host.directory.logs_path()));
    tokio::spawn(host.clone().reconcile_periodically());
    let retention = Duration::from_secs(host.get_config().deleted_service_retention_s);
    tokio::spawn(host.working_directories.clone().collect_periodically(client.clone(), retention));
    follow_view(client, host, readiness, &heartbeat_requests).await
}

fn read_origin(config: &Config) -> std::io::Result<AgentOrigin> {
    let pid_namespace = std::fs::metadata("/proc/self/ns/pid")?.ino();
    let directory = config.data_directory.metadata()?;
    Ok(AgentOrigin {
        machine_id: splice_node::read_machine_id().unwrap_or_default() ^ pid_namespace,
        lock_id: directory.dev().rotate_left(32) ^ directory.ino(),
    })
}

async fn register_host(client: &ControlClient, config: &Config, origin: AgentOrigin) -> Result<()> {
    let capacity =
        splice_node::raise_descriptor_limit().saturating_sub(RESERVED_DESCRIPTOR_COUNT) / 5;
    let max_instances = config.max_instances.or(capacity.try_into().ok());
    let failure_domain = config.failure_domain.clone().or_else(|| splice_node::read_boot_id().ok());
    let registration =
        HostRegistration { pool: config.pool, max_instances, failure_domain, origin: Some(origin) };
    let request = client.post(path::AGENT_REGISTER).json(&registration);
    request.send_until_served::<Committed>().await.context("cannot register the host")?;
    tracing::info!(pool = %config.pool, max_instances, "registered the host");
    Ok(())
}

async fn follow_view(
    client: &ControlClient,
    host: Arc<Host>,
    readiness: &Readiness,
    heartbeat_requests: &Notify,
) -> Result<()> {
    let mut watch = client.watch::<AgentView>(path::AGENT_WATCH);
    let mut supervisors = Supervisors { host: host.clone(), assignments: HashMap::new() };
    let (mut has_adopted, mut revocations) = (false, None);
    loop {
        match timeout(STALE_VIEW_TIMEOUT, watch.next_event()).await {
            Ok(Ok(event)) if !inventory::accept_cluster(&host.directory, &event)? => {
                let reason = "the instances belong to a lost control cluster: restore a backup \
                              into the new one, or stop them";
                tracing::warn!("{reason}");
                readiness.set_not_ready(reason);
                tokio::time::sleep(UNRESTORED_RETRY_INTERVAL).await;
                watch = client.watch(path::AGENT_WATCH);
            }
            Ok(Ok(event)) => {
                host.metrics.map_version.set(event.version().0 as i64);
                if let WatchEvent::Snapshot { view, .. } | WatchEvent::Delta { view, .. } = &event {
                    ensure!(
                        view.origin.is_none_or(|origin| origin == host.origin),
                        "another agent registered as this host while this one was silent"
                    );
                    if view.instances.iter().any(|instance| instance.is_suspected) {
                        heartbeat_requests.notify_one();
                    }
                    if let Some(latest) = &view.revocations {
                        inventory::save_revocations(&host.directory, latest);
                        revocations = Some(latest.clone());
                    }
                }
                match event {
                    WatchEvent::Snapshot { view, .. } => {
                        if !std::mem::replace(&mut has_adopted, true) {
                            supervisors.adopt_instances(&view).await?;
                        }
                        supervisors.apply_snapshot(view);
                    }
                    WatchEvent::Delta { view, .. } => supervisors.apply_delta(view),
                    WatchEvent::Keepalive { .. } => {}
                }
                match host.describe_fault() {
                    Some(fault) => readiness.set_not_ready(fault),
                    None => readiness.set_ready(),
                }
            }
            Ok(Err(error)) if error.code() == Some(ErrorCode::NotFound) => {
                register_host(client, &host.get_config(), host.origin).await?;
            }
            Ok(Err(error)) => {
                if error.code() == Some(ErrorCode::Conflict) {
                    let answer = async {
                        let assignments = supervisors.copy_assignments();
                        let inventory =
                            inventory::build_inventory(&host, assignments, revocations.clone())?;
                        anyhow::Ok(
                            client
                                .post(path::AGENT_INVENTORY)
                                .json(&inventory)
                                .send::<()>()
                                .await?,
                        )
                    };
                    if let Err(error) = answer.await {
                        tracing::warn!(%error, "cannot list the instances for a restore");
                    }
                }
                readiness.set_not_ready(format!("control refused the watch: {error}"))
            }
            Err(_) => readiness.set_not_ready("no control node with a quorum is reachable"),
        }
    }
}

struct Supervisors {
    host: Arc<Host>,
    /// Dropping a sender tells the supervisor that its instance has left the view.
    assignments: HashMap<InstanceId, watch::Sender<AgentInstance>>,
}

impl Supervisors {
    /// Takes over what an earlier run left, and removes whatever `view` does not list.
    async fn adopt_instances(&mut self, view: &AgentView) -> Result<()> {
        let listed_ids = collect_ids(view);
        let mut found = discovery::find_instances(&self.host.directory, &listed_ids)?;
        self.host.addresses.adopt_addresses(&view.instances).await?;
        self.host.logs.adopt_exited_logs(&view.instances)?;
        // The first supervisor may clean up at once, and must know who else has its directory.
        for assignment in &view.instances {
            let has_started =
                found.contains_key(&assignment.instance_id) || assignment.pid.is_some();
            self.host.working_directories.add_instance(assignment, has_started);
        }
        for assignment in &view.instances {
            if let Some(process) = found.remove(&assignment.instance_id) {
                let origin = process.map_or(Origin::Exited, Origin::Adopted);
                self.assign_instance(assignment.clone(), origin);
            }
        }
        for (instance_id, process) in found {
            if let Some(process) = process {
                tracing::warn!(%instance_id, "killing an instance that the map does not list");
                process.kill_group();
            }
            self.host.directory.remove_instance(instance_id);
        }
        Ok(())
    }

    fn copy_assignments(&self) -> HashMap<InstanceId, AgentInstance> {
        self.assignments.iter().map(|(&id, sender)| (id, sender.borrow().clone())).collect()
    }

    fn apply_snapshot(&mut self, view: AgentView) {
        let listed_ids = collect_ids(&view);
        for (_, sender) in self.assignments.extract_if(|id, _| !listed_ids.contains(id)) {
            self.host.working_directories.stop_instance(&sender.borrow());
        }
        self.apply_delta(view);
    }

    fn apply_delta(&mut self, view: AgentView) {
        for sender in view.removed_instances.iter().filter_map(|id| self.assignments.remove(id)) {
            self.host.working_directories.stop_instance(&sender.borrow());
        }
        // A launch must see the other instances of its service as they are in this view.
        view.instances.iter().for_each(|it| self.host.working_directories.update_instance(it));
        for assignment in view.instances {
            let origin = if assignment.pid.is_some() { Origin::Exited } else { Origin::New };
            self.assign_instance(assignment, origin);
        }
        self.host.redirects.record_assignments(self.assignments.values());
    }

    /// Passes `assignment` to its supervisor. `origin` applies only if there is none yet.
    fn assign_instance(&mut self, assignment: AgentInstance, origin: Origin) {
        match self.assignments.entry(assignment.instance_id) {
            Entry::Occupied(entry) => drop(entry.get().send_replace(assignment)),
            Entry::Vacant(entry) => {
                let has_started = !matches!(origin, Origin::New);
                self.host.working_directories.add_instance(&assignment, has_started);
                let receiver = entry.insert(watch::Sender::new(assignment)).subscribe();
                tokio::spawn(instance::supervise_instance(self.host.clone(), receiver, origin));
            }
        }
    }
}

fn collect_ids(view: &AgentView) -> HashSet<InstanceId> {
    view.instances.iter().map(|instance| instance.instance_id).collect()
}
