//! `agent --stop-instances`: an evacuation of this host that ends at a deadline.
//!
//! Control moves the holders with ordinary retries. SIGTERM starts a holder's own timeout and forces
//! its move, so it is sent only near the deadline, or when nothing can move.

mod instance;
mod marker;
mod policy;
mod settings;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use splice_api::{
    AgentReport, Committed, ErrorCode, HEARTBEAT_INTERVAL, ShutdownState, ShutdownStatus, path,
};
use splice_client::ControlClient;
use splice_identity::Credentials;
use splice_proto::id::InstanceId;
use tokio::time::sleep;

pub(crate) use self::marker::{expects_power_off, is_stopping_instances, remove_marker};
pub(crate) use self::settings::ShutdownSettings;
use self::{
    instance::{Signalled, TrackedInstance, list_sdk_pids},
    policy::{Action, Answer, Deadlines, STALL_TIMEOUT},
};
use crate::{directory::DataDirectory, discovery, process::Process};

const SCAN_INTERVAL: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_INSTANCES_PER_CALL: usize = 256;
/// How long control may take to say whether a replica has replaced a holder that has exited.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(60);
/// Control of release 0.4.0 moves this many holders of a host at once, by default.
const MAX_TERMINATING_HOLDERS: usize = 8;

type Processes = HashMap<InstanceId, Process>;

struct Shutdown {
    directory: DataDirectory,
    is_disk_stalled: bool,
    client: ControlClient,
    start_time: Instant,
    deadlines: Deadlines,
    /// The running instances, and the exited holders whose outcome control has yet to tell.
    instances: HashMap<InstanceId, TrackedInstance>,
    /// A holder has got SIGTERM and exited without moving, so the others need not wait their turn.
    has_termination_failed: bool,
    lost_services: BTreeSet<String>,
    /// Services whose holder has exited without moving, with an unknown outcome.
    unconfirmed_services: BTreeSet<String>,
}

/// Has every instance move or exit within `timeout`. Fails if a service may have lost its state.
pub(crate) async fn stop_instances(
    settings: &ShutdownSettings,
    credentials: &Credentials,
    timeout: Duration,
) -> Result<()> {
    splice_node::raise_descriptor_limit();
    let start_time = Instant::now();
    let data_directory = settings.find_data_directory(credentials)?;
    let directory = DataDirectory::create(&data_directory)?;
    let is_disk_stalled = marker::is_disk_stalled(&directory);
    let marker = match is_disk_stalled {
        true => Err(io::Error::other("writes to data_directory block")),
        false => marker::lock_marker(&directory),
    };
    let marker = marker
        .inspect_err(|error| tracing::warn!(%error, "cannot keep new instances off this host"));
    // Name resolution may have stopped already. Discovery adds the members that the agent has saved.
    let addresses = settings.control_addresses.resolve().unwrap_or_default();
    let client = ControlClient::new(addresses, credentials).with_timeout(CALL_TIMEOUT);
    client.spawn_discovery(settings.control_addresses.clone(), &data_directory);
    let mut shutdown = Shutdown {
        directory,
        is_disk_stalled,
        client,
        start_time,
        deadlines: Deadlines::new(timeout),
        instances: HashMap::new(),
        has_termination_failed: false,
        lost_services: BTreeSet::new(),
        unconfirmed_services: BTreeSet::new(),
    };
    let result = shutdown.run_until_empty().await;
    let _ = marker.and_then(|marker| marker.set_modified(SystemTime::now()));
    shutdown.check_outcome(&result?)
}

impl Shutdown {
    /// Returns the processes that still run at the deadline.
    async fn run_until_empty(&mut self) -> Result<Processes> {
        self.scan_instances()?;
        // Control must know of every host that stops now before it chooses the first target.
        sleep(2 * HEARTBEAT_INTERVAL).await;
        let mut processes = self.scan_instances()?;
        if !processes.is_empty() {
            eprintln!("Waiting for {} instances to move or exit", processes.len());
        }
        while !self.instances.is_empty() && self.start_time.elapsed() < self.deadlines.end {
            self.query_control(&processes).await;
            self.record_outcomes(&processes);
            self.apply_actions(&processes).await?;
            sleep(SCAN_INTERVAL).await;
            processes = self.scan_instances()?;
        }
        Ok(processes)
    }

    /// Returns the running instances, and forgets those that have exited without their service.
    fn scan_instances(&mut self) -> Result<Processes> {
        let found = discovery::find_instances(&self.directory, &HashSet::new())?;
        let processes: Processes = (found.into_iter())
            .filter_map(|(id, process)| Some((id, process.filter(|it| !it.has_exited())?)))
            .collect();
        for &id in processes.keys() {
            let track = || TrackedInstance::new(id, self.directory.instance_path(id));
            self.instances.entry(id).or_insert_with(track).record_running();
        }
        self.instances.retain(|id, it| processes.contains_key(id) || it.has_only_copy());
        Ok(processes)
    }

    async fn query_control(&mut self, processes: &Processes) {
        let queries: Vec<_> = self.instances.values().filter_map(|it| it.query).collect();
        let mut failure = None;
        for chunk in queries.chunks(MAX_INSTANCES_PER_CALL) {
            let call = self.client.post(path::AGENT_SHUTDOWN_STATUS).json(chunk);
            let result = match failure {
                Some(answer) => Err(answer),
                None => call.send::<ShutdownStatus>().await.map_err(|error| match error.code() {
                    Some(
                        ErrorCode::NotFound | ErrorCode::Forbidden | ErrorCode::Unauthenticated,
                    ) => Answer::Unsupported,
                    _ => Answer::Missing,
                }),
            };
            failure = result.as_ref().err().copied();
            for (index, query) in chunk.iter().enumerate() {
                let answer = match &result {
                    Ok(status)
                        if !status.can_evacuate && processes.contains_key(&query.instance_id) =>
                    {
                        Answer::Unsupported
                    }
                    Ok(status) => {
                        status.states.get(index).map_or(Answer::Missing, |&it| Answer::State(it))
                    }
                    Err(answer) => *answer,
                };
                self.instances.entry(query.instance_id).and_modify(|it| it.record_answer(answer));
            }
        }
    }

    /// Settles each holder that has exited without moving, once control knows its outcome.
    fn record_outcomes(&mut self, processes: &Processes) {
        self.instances.retain(|id, instance| {
            if processes.contains_key(id) {
                return true;
            }
            self.has_termination_failed |= instance.signalled >= Signalled::Once;
            let answer_age = instance.answer_change_time.elapsed();
            let services = match instance.answer {
                Answer::State(ShutdownState::Retired) => return false,
                Answer::State(ShutdownState::Lost) => &mut self.lost_services,
                Answer::State(_) if instance.last_seen_time.elapsed() < FAILOVER_TIMEOUT => {
                    return true;
                }
                Answer::Missing if answer_age < STALL_TIMEOUT => return true,
                _ => &mut self.unconfirmed_services,
            };
            services.insert(instance.service_name.clone());
            false
        });
    }

    async fn apply_actions(&mut self, processes: &Processes) -> Result<()> {
        let elapsed = self.start_time.elapsed();
        let mut terminating_count = (self.instances.values())
            .filter(|it| it.signalled >= Signalled::Once && it.has_only_copy())
            .count();
        let (mut reports, mut sdk_pids) = (Vec::new(), None);
        for (&instance_id, instance) in &mut self.instances {
            let Some(process) = processes.get(&instance_id) else { continue };
            let is_unsignalled = instance.signalled < Signalled::Once;
            let answer_age = instance.answer_change_time.elapsed();
            let deadlines = self.deadlines.reserve_save_time(instance.read_save_timeout());
            let remaining_ms = deadlines.stop.saturating_sub(elapsed).as_millis() as u64;
            let should_signal = match deadlines.choose_action(instance.answer, answer_age, elapsed)
            {
                Action::Report if is_unsignalled => {
                    reports.push(AgentReport::ShutdownStarted { instance_id, remaining_ms });
                    false
                }
                Action::Report | Action::Wait => false,
                Action::TerminateInTurn if is_unsignalled && instance.has_only_copy() => {
                    terminating_count += 1;
                    terminating_count <= MAX_TERMINATING_HOLDERS || self.has_termination_failed
                }
                Action::Terminate | Action::TerminateInTurn => is_unsignalled,
                Action::Stop => instance.signalled < Signalled::Twice,
            };
            if should_signal {
                let pids = sdk_pids.take().map_or_else(list_sdk_pids, Ok)?;
                instance.send_signal(process, sdk_pids.insert(pids), self.is_disk_stalled);
            }
        }
        for chunk in reports.chunks(MAX_INSTANCES_PER_CALL) {
            let call = self.client.post(path::AGENT_REPORTS).json(chunk);
            if let Err(error) = call.send::<Committed>().await {
                tracing::warn!(%error, "cannot ask control for the moves");
                break;
            }
        }
        Ok(())
    }

    fn check_outcome(mut self, processes: &Processes) -> Result<()> {
        let mut running_services = BTreeSet::new();
        for (id, instance) in self.instances {
            match processes.contains_key(&id) {
                true => running_services.insert(instance.service_name),
                false => self.unconfirmed_services.insert(instance.service_name),
            };
        }
        let failures = [
            ("did not move, and have lost their state and connections", self.lost_services),
            (
                "did not move and, unless a replica took over, have lost their state and connections",
                self.unconfirmed_services,
            ),
            ("still have an instance on this host at the end of --timeout-s", running_services),
        ];
        let messages: Vec<_> = (failures.into_iter().filter(|(_, names)| !names.is_empty()))
            .map(|(text, names)| {
                format!("these services {text}: {}", Vec::from_iter(names).join(", "))
            })
            .collect();
        ensure!(messages.is_empty(), "{}", messages.join("; "));
        Ok(())
    }
}
