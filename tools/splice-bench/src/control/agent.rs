//! A simulated agent, with the calls, intervals and relay of a real one.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::Result;
use parking_lot::Mutex;
use splice_api::{
    AddressState, AgentHeartbeat, AgentInstance, AgentLoadReport, AgentReport, AgentView,
    Committed, Directive, HEARTBEAT_INTERVAL, HostRegistration, InstanceUsage, LaunchRequest,
    LaunchResponse, LogAnswer, MAX_LOG_POLL_WAIT, RelayAccess, RelayToken, Release, WatchEvent,
    path,
};
use splice_client::{ControlClient, Reporter, bind_relay_socket, serve_relay};
use splice_identity::{Credentials, SigningRequest};
use splice_proto::id::InstanceId;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{
    instance::run_instance,
    plan::{build_pool, get_zone_name},
    worker::{Worker, get_view},
};

const START_DELAY: Duration = Duration::from_millis(200);
const EXIT_DELAY: Duration = Duration::from_millis(200);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(1_200);
const LOAD_INTERVAL: Duration = Duration::from_secs(2);

struct Agent {
    worker: Worker,
    client: ControlClient,
    relay: RelayAccess,
    reporter: Reporter<AgentReport>,
    /// The task is `None` once the instance exits.
    instances: Mutex<HashMap<InstanceId, Option<AbortOnDropHandle<Result<()>>>>>,
}

/// Returns only an error.
pub async fn run_agent(worker: Worker, index: usize) -> Result<()> {
    let client = worker.create_client(&format!("agent/host-{index}"))?;
    let client = if worker.plan.uses_relay { client.with_multiplexing() } else { client };
    let socket_path = worker.plan.directory.join(format!("host-{index}.sock"));
    let listener = bind_relay_socket(&socket_path)?;
    let token = RelayToken(rand::random());
    worker.relay_runtime.spawn(serve_relay(listener, client.clone(), move |_| Some(token)));
    let registration = HostRegistration {
        pool: build_pool(index)?,
        max_instances: None,
        failure_domain: Some(get_zone_name(index)),
        origin: None,
    };
    client.post(path::AGENT_REGISTER).json(&registration).send_until_served::<Committed>().await?;
    let agent = Arc::new(Agent {
        worker,
        relay: RelayAccess { socket_path: socket_path.display().to_string(), token },
        reporter: client.spawn_reporter(path::AGENT_REPORTS),
        instances: Mutex::default(),
        client,
    });
    tokio::join!(
        agent.follow_view(),
        agent.send_heartbeats(),
        agent.send_loads(),
        agent.poll_log_queries()
    );
    unreachable!("the agent's loops never end")
}

impl Agent {
    async fn follow_view(self: &Arc<Self>) {
        let mut events = self.client.watch::<AgentView>(path::AGENT_WATCH);
        loop {
            let Ok(event) = events.next_event().await else { continue };
            let is_snapshot = matches!(event, WatchEvent::Snapshot { .. });
            let Some(view) = get_view(event) else { continue };
            self.instances.lock().retain(|id, _| match is_snapshot {
                true => view.instances.iter().any(|it| it.instance_id == *id),
                false => !view.removed_instances.contains(id),
            });
            view.instances.into_iter().for_each(|it| self.handle_assignment(it));
        }
    }

    fn handle_assignment(self: &Arc<Self>, assignment: AgentInstance) {
        let AgentInstance { instance_id, directive, addresses, pid, .. } = assignment;
        for address in addresses.iter().filter(|_| pid.is_some()) {
            let epoch = address.epoch;
            self.reporter.send_report(match address.state {
                AddressState::Adding => AgentReport::AddressAdded { instance_id, epoch },
                AddressState::Removing => AgentReport::AddressRemoved { instance_id, epoch },
                _ => continue,
            });
        }
        let mut instances = self.instances.lock();
        let task = instances.entry(instance_id).or_insert_with(|| {
            Some(AbortOnDropHandle::new(tokio::spawn(self.clone().launch_instance(instance_id))))
        });
        if let Some(task) = task.take_if(|_| directive != Directive::Run) {
            let reporter = self.reporter.clone();
            tokio::spawn(async move {
                sleep(EXIT_DELAY).await;
                drop(task);
                let reason = "exit status 0".into();
                reporter.send_report(AgentReport::Exited { instance_id, reason, cause: None });
            });
        }
    }

    /// Fails if control has withdrawn the launch.
    async fn launch_instance(self: Arc<Self>, instance_id: InstanceId) -> Result<()> {
        let SigningRequest { csr_pem, private_key_pem } = SigningRequest::generate()?;
        let request =
            self.client.post(path::AGENT_LAUNCH).json(&LaunchRequest { instance_id, csr_pem });
        let LaunchResponse { launch, certificate_chain_pem } =
            Box::pin(request.send_until_served()).await?;
        sleep(START_DELAY).await;
        let ca_pem = self.worker.root.certificate_pem();
        let credentials = Credentials::from_pem(ca_pem, &certificate_chain_pem, &private_key_pem)?;
        let client = ControlClient::new(self.client.addresses(), &credentials)
            .with_relay(self.worker.plan.uses_relay.then(|| self.relay.clone()));
        run_instance(self.worker.clone(), client, launch).await;
        Ok(())
    }

    async fn send_heartbeats(&self) {
        let heartbeat =
            AgentHeartbeat { release: Some(Release::get_current()), ..Default::default() };
        let request =
            self.client.post(path::AGENT_HEARTBEAT).json(&heartbeat).timeout(HEARTBEAT_TIMEOUT);
        let mut ticks = interval(HEARTBEAT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let _ = request.send_for_bytes().await;
        }
    }

    async fn send_loads(&self) {
        loop {
            sleep(LOAD_INTERVAL).await;
            let build_usage = |&instance_id| InstanceUsage { instance_id, cpu_ms: 100 };
            let report = AgentLoadReport {
                interval_ms: LOAD_INTERVAL.as_millis() as u64,
                instances: self.instances.lock().keys().map(build_usage).collect(),
            };
            let request = self.client.post(path::AGENT_LOAD).json(&report).timeout(LOAD_INTERVAL);
            let _ = request.send_for_bytes().await;
        }
    }

    async fn poll_log_queries(&self) {
        let client = self.client.with_heartbeat_retries().with_timeout(LOAD_INTERVAL);
        loop {
            let request = client.post(path::AGENT_LOG_QUERIES).json(&LogAnswer::default());
            if request.wait(MAX_LOG_POLL_WAIT).send_for_bytes().await.is_err() {
                sleep(LOAD_INTERVAL).await;
            }
        }
    }
}
