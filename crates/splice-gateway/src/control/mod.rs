//! The control thread: starts the workers, follows the route map, and shuts down.

mod listeners;
mod process_lock;
mod routes;
mod session;

use std::{
    io, panic, process,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use mio::Poll;
use process_lock::ProcessLock;
use session::{Lifecycle, Session};
use splice_api::WATCH_KEEPALIVE_INTERVAL;
use splice_client::ControlClient;
use splice_identity::Credentials;
use splice_node::{LogQueue, Readiness, ShutdownSignal, spawn_monitoring_server};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    Config,
    certificates::Certificates,
    mailbox::{Mailbox, Message},
    shared::Shared,
    worker::Worker,
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const CERTIFICATE_RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const STALE_MAP_AGE: Duration = WATCH_KEEPALIVE_INTERVAL.saturating_mul(3);

/// Runs the gateway until it has drained after a signal, or until it fails.
pub(crate) async fn run_control_thread(
    config: Config,
    credentials: Credentials,
    certificates: Certificates,
    log_queue: LogQueue,
) -> Result<()> {
    let lock = ProcessLock::acquire(&config.data_directory)?;
    let mut signal = ShutdownSignal::install()?;
    let polls =
        (0..config.get_worker_count()).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>()?;
    let mailboxes =
        polls.iter().map(|poll| Mailbox::new(poll.registry())).collect::<io::Result<_>>()?;
    let shared =
        Arc::new(Shared::new(config, credentials.clone(), certificates, mailboxes, log_queue)?);
    let readiness = Readiness::default();
    if let Some(address) = shared.config.metrics_address {
        spawn_monitoring_server(
            address,
            shared.metrics.build_registry(),
            readiness.clone(),
            &credentials,
        )
        .await?;
    }
    let workers = (polls.into_iter().enumerate())
        .map(|(index, poll)| spawn_worker(index, poll, shared.clone()))
        .collect::<io::Result<Vec<_>>>()?;
    spawn_certificate_reloader(shared.clone())?;
    let client = ControlClient::new(shared.config.control_addresses.clone(), &credentials);
    tokio::spawn(client.clone().renew_certificate_periodically(credentials));

    let session = Session::new(shared.clone(), client, readiness);
    let result = tokio::select! {
        result = session.follow_map(lock.id) => result,
        () = session.send_heartbeats() => Ok(()),
        () = sample_gauges(&session, &shared) => Ok(()),
        () = drain_after_signal(&mut signal, &session, &shared) => Ok(()),
    };
    shared.mailboxes.iter().for_each(|mailbox| mailbox.send(Message::Stop));
    for worker in workers {
        worker.join().expect("a worker that panics ends the process");
    }
    session.confirm_stop().await;
    result
}

fn spawn_worker(index: usize, poll: Poll, shared: Arc<Shared>) -> io::Result<JoinHandle<()>> {
    let log_queue = shared.log_queue.clone();
    let run_worker = panic::AssertUnwindSafe(move || Worker::new(index, poll, shared)?.run_loop());
    thread::Builder::new().name(format!("worker-{index}")).spawn(move || {
        // Without this worker its clients would hang, and the gateway could confirm no fence.
        match panic::catch_unwind(run_worker) {
            Ok(Ok(())) => return,
            Ok(Err(error)) => tracing::error!(%error, index, "a worker failed"),
            Err(_) => tracing::error!(index, "a worker panicked"),
        }
        log_queue.wait_until_written();
        process::exit(1);
    })
}

/// Reloads on its own thread, because reading a file may block.
fn spawn_certificate_reloader(shared: Arc<Shared>) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name("certificates".into()).spawn(move || {
        let (certificates, metrics) = (&shared.certificates, &shared.metrics);
        loop {
            metrics.invalid_public_certificates.set(certificates.reload_files() as i64);
            let expiry = certificates.get_earliest_expiry().unwrap_or_default();
            metrics.public_certificate_expiry_timestamp_seconds.set(expiry);
            thread::sleep(CERTIFICATE_RELOAD_INTERVAL);
        }
    })
}

async fn sample_gauges(session: &Session, shared: &Shared) {
    let (metrics, budget) = (&shared.metrics, &shared.settings.budget);
    metrics.budget_limit_bytes.set(budget.limit() as i64);
    loop {
        let used_bytes = budget.used() as i64;
        metrics.budget_used_bytes.set(used_bytes);
        metrics.budget_peak_bytes.set(metrics.budget_peak_bytes.get().max(used_bytes));
        metrics.connections.set(shared.balancer.count_connections() as i64);
        metrics.available_descriptors.set(shared.descriptors.count_available() as i64);
        metrics.map_version.set(shared.get_applied_version().0 as i64);
        let map_age = session.last_event_time.get().elapsed();
        metrics.map_age_seconds.set(map_age.as_secs_f64());
        let is_stale = map_age > STALE_MAP_AGE;
        match (metrics.map_stale.set(is_stale.into()) != 0, is_stale) {
            (false, true) => tracing::warn!("the route map is stale; traffic continues on it"),
            (true, false) => tracing::info!("the route map is current again"),
            _ => {}
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}

/// Returns when the last client has left and its input has reached its instance, at the deadline,
/// or at a second signal.
async fn drain_after_signal(signal: &mut ShutdownSignal, session: &Session, shared: &Shared) {
    signal.wait().await;
    let (timeouts, connection_count) =
        (&shared.config.timeouts, shared.balancer.count_connections());
    tracing::info!(connection_count, timeouts.shutdown_ms, "shutting down");
    session.set_lifecycle(Lifecycle::Terminating);
    let drain = async {
        sleep(Duration::from_millis(timeouts.shutdown_delay_ms)).await;
        session.set_lifecycle(Lifecycle::Draining);
        loop {
            sleep(SAMPLE_INTERVAL).await;
            if shared.balancer.count_connections() == 0 && shared.metrics.handshakes.get() == 0 {
                break;
            }
        }
        for mailbox in &shared.mailboxes {
            let (sender, reply) = oneshot::channel();
            mailbox.send(Message::FlushTunnels(sender));
            // An error means that the worker has ended.
            let _ = reply.await;
        }
    };
    tokio::select! {
        _ = timeout(Duration::from_millis(timeouts.shutdown_ms), drain) => {}
        () = signal.wait() => {}
    }
}
