//! The thread that talks to the control nodes, so that the event loop never waits for them.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use splice_api::{
    Directive, ErrorCode, InstanceHeartbeat, InstanceInventory, InstanceReport, InstanceView,
    WatchEvent, path,
};
use splice_client::{ControlClient, Reporter};
use splice_identity::Credentials;
use splice_proto::id::{Incarnation, MapVersion};
use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    sync::{oneshot, watch},
    time::timeout,
};

use super::{
    RunError,
    health::HealthCheck,
    launch::{Startup, obtain_launch},
};

/// How long a stopping instance tries to deliver its last reports.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a stopping instance delays its clients' resets to learn their reason. It allows one
/// failover from a silent control node.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// It is below the 75 ms after which a replica answers a query.
const QUERY_DEFERRAL_DELAY: Duration = Duration::from_millis(25);

pub(super) enum ControlEvent {
    View(Box<InstanceView>),
    Terminate,
}

/// The event loop's handle to the control thread. Dropping it ends the thread.
pub(super) struct Control {
    pub(super) credentials: Credentials,
    pub(super) health_check: HealthCheck,
    client: ControlClient,
    events: mpsc::Receiver<ControlEvent>,
    /// Held until the end of the turn, because waking the thread must not lengthen a pause.
    queued_reports: Vec<InstanceReport>,
    reporter: Reporter<InstanceReport>,
    runtime: tokio::runtime::Handle,
    _stop_sender: oneshot::Sender<()>,
}

impl Control {
    /// Waits for the instance's launch, and starts the thread. It wakes `waker` on each event.
    pub(super) fn start(
        waker: Arc<mio::Waker>,
        observe_view: super::ViewObserver,
    ) -> Result<(Self, Startup), RunError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let _guard = handle.enter();
        let mut terminate = signal(SignalKind::terminate())?;
        let startup = runtime.block_on(obtain_launch(&mut terminate))?;
        let file = &startup.file;
        let credentials = Credentials::from_pem(
            &file.ca_certificate_pem,
            &file.certificate_chain_pem,
            &file.private_key_pem,
        )
        .map_err(|error| RunError::Launch(format!("invalid instance credentials: {error}")))?;
        let client = ControlClient::new(file.control_addresses.clone(), &credentials)
            .with_relay(file.relay.clone());
        let reporter = client.spawn_instance_reporter();
        let (event_sender, events) = mpsc::channel();
        runtime.spawn(client.clone().renew_certificate_periodically(credentials.clone()));
        runtime.spawn(startup.endpoints.clone().apply_changes(client.clone(), credentials.clone()));
        let (heartbeat_switch, should_send) = watch::channel(false);
        let health_check = HealthCheck::default();
        runtime.spawn(health_check.clone().run_checks(client.clone(), waker.clone(), should_send));
        let (launch, own_credentials) = (file.launch.clone(), credentials.clone());
        runtime.spawn(forward_events(
            client.clone(),
            move |view| {
                own_credentials.set_revoked_keys(view.revoked_key_ids.clone());
                observe_view(view, &launch, &own_credentials);
            },
            terminate,
            event_sender,
            heartbeat_switch,
            waker,
            InstanceInventory {
                service_name: file.launch.service_name.clone(),
                host: file.launch.host.clone(),
                route: None,
                is_ending: false,
                is_replicated: false,
            },
        ));
        let (_stop_sender, stop_receiver) = oneshot::channel();
        thread::Builder::new()
            .name(splice_api::CONTROL_THREAD_NAME.into())
            .spawn(move || runtime.block_on(stop_receiver))?;
        let (queued_reports, runtime) = (Vec::new(), handle.clone());
        Ok((
            Self {
                credentials,
                health_check,
                client,
                events,
                queued_reports,
                reporter,
                runtime,
                _stop_sender,
            },
            startup,
        ))
    }

    pub(super) fn poll_event(&self) -> Option<ControlEvent> {
        self.events.try_recv().ok()
    }

    /// Reads the instance's view linearizably. Returns `None` if control does not answer in time.
    pub(super) fn fetch_view(&self) -> Option<InstanceView> {
        self.runtime.block_on(async {
            let mut views = self.client.watch(path::INSTANCE_WATCH);
            match timeout(FETCH_TIMEOUT, views.next_event()).await {
                Ok(Ok(WatchEvent::Snapshot { view, .. })) => Some(view),
                _ => None,
            }
        })
    }

    pub(super) fn queue_report(&mut self, mut report: InstanceReport) {
        report.truncate_reason();
        self.queued_reports.push(report);
    }

    pub(super) fn report_linked_gateways(&self, linked_gateways: Vec<Incarnation>) {
        if !linked_gateways.is_empty() {
            self.send_heartbeat(InstanceHeartbeat { linked_gateways, ..Default::default() });
        }
    }

    pub(super) fn send_heartbeat(&self, heartbeat: InstanceHeartbeat) {
        let client = self.client.clone();
        self.runtime.spawn(async move {
            let request = client.post(path::INSTANCE_HEARTBEAT).json(&heartbeat);
            if let Err(error) = request.send_until_served::<()>().await {
                tracing::debug!(%error, "cannot send a heartbeat");
            }
        });
    }

    pub(super) fn send_reports(&mut self) {
        for report in self.queued_reports.drain(..) {
            self.reporter.send_report(report);
        }
    }

    /// Waits, for a bounded time, until every report is committed.
    pub(super) fn flush_reports(&mut self) {
        self.send_reports();
        let flush = async { timeout(FLUSH_TIMEOUT, self.reporter.flush()).await };
        if self.runtime.block_on(flush).is_err() {
            tracing::warn!("no control node took the last reports within {FLUSH_TIMEOUT:?}");
        }
    }
}

/// Tells control that this process runs if a replica query stays open, so that a slow handler does
/// not depose a holder. Control ignores the report from a replica.
async fn defer_open_queries(
    reporter: Reporter<InstanceReport>,
    mut queries: watch::Receiver<Option<MapVersion>>,
) {
    while queries.changed().await.is_ok() {
        tokio::time::sleep(QUERY_DEFERRAL_DELAY).await;
        if let Some(query) = *queries.borrow_and_update() {
            reporter
                .send_report(InstanceReport::ReplicaQueryDeferred { query, is_isolated: false });
        }
    }
}

async fn forward_events(
    client: ControlClient,
    handle_view: impl Fn(&InstanceView),
    mut terminate: Signal,
    sender: mpsc::Sender<ControlEvent>,
    heartbeat_switch: watch::Sender<bool>,
    waker: Arc<mio::Waker>,
    mut inventory: InstanceInventory,
) {
    let mut views = client.watch::<InstanceView>(path::INSTANCE_WATCH);
    let (query_sender, queries) = watch::channel(None);
    tokio::spawn(defer_open_queries(client.spawn_instance_reporter(), queries));
    loop {
        let event = tokio::select! {
            _ = terminate.recv() => ControlEvent::Terminate,
            event = views.next_event() => match event {
                Ok(WatchEvent::Snapshot { view, .. } | WatchEvent::Delta { view, .. }) => {
                    handle_view(&view);
                    heartbeat_switch.send_replace(view.should_send_heartbeats);
                    let query = view.replica_query.filter(|_| view.accepts_move_protection);
                    query_sender.send_if_modified(|it| std::mem::replace(it, query) != query);
                    inventory.route.clone_from(&view.route);
                    inventory.is_replicated = view.is_replicated;
                    inventory.is_ending = view.directive != Directive::Run;
                    ControlEvent::View(Box::new(view))
                }
                Ok(WatchEvent::Keepalive { .. }) => continue,
                // A restore asks for the route. The watch fails again if this call does.
                Err(error) if error.code() == Some(ErrorCode::Conflict) => {
                    let request = client.post(path::INSTANCE_INVENTORY).json(&inventory);
                    if let Err(error) = request.timeout(FETCH_TIMEOUT).send::<()>().await {
                        tracing::debug!(%error, "cannot report the route for a restore");
                    }
                    continue;
                }
                Err(error) => {
                    tracing::warn!(%error, "control refused the instance's watch");
                    continue;
                }
            },
        };
        if sender.send(event).is_err() || waker.wake().is_err() {
            return;
        }
    }
}
