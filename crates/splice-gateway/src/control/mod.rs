//! The control thread: starts the workers, follows the route map, and shuts down.

mod auxiliary_sockets;
mod evacuation;
mod listeners;
mod load_reports;
mod predecessors;
mod process_lock;
mod process_resources;
mod quic_export;
mod relay;
mod session;
mod shutdown;
mod successor;
mod upgrade_export;
mod upgrade_import;

use std::{
    io,
    num::NonZeroUsize,
    pin::pin,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result};
use mio::Poll;
use process_resources::ProcessResources;
use session::Session;
use shutdown::drain_after_signal;
use splice_api::WATCH_KEEPALIVE_INTERVAL;
use splice_client::ControlClient;
use splice_identity::Credentials;
use splice_node::{LogQueue, Readiness, ReloadSignal, ShutdownSignal, spawn_monitoring_task};
use successor::SuccessorChannel;
use tokio::time::sleep;
use upgrade_import::PendingUpgrade;

use crate::{
    certificates::Certificates, config::Config, data_path::DataPath, dns, hello::TlsConfigs,
    metrics::Metrics, recorder::Recorder, tickets::Ticketer, upgrade::messages::Directive,
    worker::Message,
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const CERTIFICATE_RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const STALE_MAP_AGE: Duration = WATCH_KEEPALIVE_INTERVAL.saturating_mul(3);

/// Runs the gateway until it has drained after a signal or an upgrade, or until it fails.
pub(crate) async fn run_control_thread(
    is_upgrade: bool,
    reload_signal: ReloadSignal,
    mut config: Config,
    credentials: Credentials,
    certificates: Certificates,
    log_queue: LogQueue,
) -> Result<()> {
    let (mut upgrade, (mut resources, identity)) = if is_upgrade {
        let (upgrade, inherited) = PendingUpgrade::request_offer(&config, credentials.identity())?;
        (Some(upgrade), inherited)
    } else {
        let (resources, mut identity) = ProcessResources::acquire(&config.data_directory)?;
        identity.boot_id =
            crate::evacuation::read_interrupted_boot_id(&config).unwrap_or(identity.boot_id);
        (None, (resources, identity))
    };
    // The number of available cores can change while the process runs.
    config.worker_count = NonZeroUsize::new(config.get_worker_count());
    let polls =
        (0..config.get_worker_count()).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>()?;
    let metrics =
        Metrics { dropped_log_lines: log_queue.dropped_lines.clone(), ..Metrics::default() };
    let (recorder, mut reset_log) = Recorder::new(metrics, config.limits.close_logs_per_s);
    let certificates = Arc::new(certificates);
    let ticketer = Arc::new(Ticketer::default());
    ticketer.update_keys(&[], std::time::Instant::now());
    let tls_configs = TlsConfigs::new(certificates.clone(), ticketer.clone())?.into();
    let data_path = Arc::new(DataPath::new(
        config.into(),
        credentials.clone(),
        tls_configs,
        recorder.into(),
        identity,
        &polls,
    )?);
    let public_certificates = certificates.clone();
    data_path
        .directory
        .set_certificate_check(Box::new(move |host| public_certificates.covers_host(host)));
    let readiness = Readiness::default();
    let mut monitoring_task = None;
    if let Some(address) = data_path.config.metrics_address {
        let listener = (resources.auxiliary_sockets.bind_tcp(address))
            .with_context(|| format!("cannot bind the metrics address {address}"))?;
        let registry = data_path.recorder.metrics.build_registry();
        monitoring_task =
            Some(spawn_monitoring_task(listener, registry, readiness.clone(), &credentials)?);
    }
    let authority = Arc::new(dns::Authority::new(&data_path.config.dns)?);
    let dns_sockets = dns::list_addresses(&data_path.config)
        .map(|address| {
            let sockets = resources.auxiliary_sockets.bind_udp_and_tcp(address);
            sockets.with_context(|| format!("cannot bind the DNS address {address}"))
        })
        .collect::<Result<_>>()?;
    let peer_listener = evacuation::bind_peer_port(&data_path, &mut resources.auxiliary_sockets)?;
    let private_address = data_path.quic.sockets.get_forwarding_address();
    if let Some(address) =
        data_path.config.outbound.address.or(private_address.map(|it| (it.ip(), 0).into()))
    {
        let listener = (resources.auxiliary_sockets.bind_tcp(address))
            .with_context(|| format!("cannot bind outbound.address {address}"))?;
        data_path.outbound.listen(listener, &credentials)?;
    }
    resources.auxiliary_sockets.close_unused();
    let workers = (polls.into_iter().enumerate())
        .map(|(index, poll)| {
            let imports = upgrade.as_mut().map(PendingUpgrade::add_worker);
            data_path.clone().spawn_worker(index, poll, imports, log_queue.clone())
        })
        .collect::<io::Result<Vec<_>>>()?;
    spawn_certificate_reloader(certificates.clone(), data_path.recorder.clone())?;
    let client = ControlClient::new(data_path.config.control_addresses.resolve()?, &credentials);
    client.spawn_discovery(
        data_path.config.control_addresses.clone(),
        &data_path.config.data_directory,
    );
    tokio::spawn(ticketer.clone().fetch_keys_periodically(client.clone()));
    tokio::spawn(client.clone().renew_certificate_periodically(credentials.clone()));
    let session = Session::new(
        data_path.clone(),
        client.clone(),
        readiness,
        authority.clone(),
        certificates.clone(),
        ticketer,
    );
    let lock_id = resources.lock.id;
    session.open_port_marks(lock_id);
    if let Some(upgrade) = &upgrade {
        upgrade
            .import_connections(&session, &data_path)
            .context("cannot import the connections")?;
    }
    // Until here a signal ends the process, and so leaves a predecessor running.
    let mut signal = ShutdownSignal::install()?;
    upgrade.map_or(Ok(()), |upgrade| upgrade.commit(&session, &data_path))?;
    data_path.outbound.resume();
    let apply_config = async |config: Config| {
        config.validate()?;
        let replacement = credentials.load_replacement(&config.credentials)?;
        let public_certificates = certificates.load_replacement(&config.certificates)?;
        client.set_addresses(config.control_addresses.clone()).await?;
        session.predecessors.settings.borrow_mut().control_addresses = config.control_addresses;
        credentials.replace_with(&replacement);
        certificates.replace_with(public_certificates);
        session.predecessors.broadcast(&Directive::LoadCredentials(config.credentials));
        Ok(())
    };

    let mut successor = None;
    let serve_clients = async {
        successor = tokio::select! {
            result = serve_until_replaced(&mut signal, &session, &data_path, &resources) => result?,
            result = dns::serve_dns(dns_sockets, authority) => return result,
            result = evacuation::serve_peer_port(peer_listener, &session, &data_path) => return result,
            () = session.send_heartbeats() => None,
            () = session.report_load() => None,
            () = session.report_flows() => None,
            () = session.check_map_periodically() => None,
            () = session.relay_refusals() => None,
            () = session.exchange_routes() => None,
        };
        if let Some(successor) = &mut successor {
            monitoring_task.inspect(|task| task.abort());
            resources.auxiliary_sockets = Default::default();
            tokio::select! {
                () = successor.serve_remaining_connections(&session, &data_path) => {}
                result = drain_after_signal(&mut signal, &session, &data_path) => result?,
            }
        }
        Ok(())
    };
    let result = tokio::select! {
        result = serve_clients => result,
        () = reload_signal.run_reloads(apply_config) => Ok(()),
        () = reset_log.write_lines() => Ok(()),
        () = sample_gauges(&session, &data_path) => Ok(()),
    };
    data_path.mailboxes.broadcast(|| Message::Stop);
    data_path.outbound.shut_down();
    for worker in workers {
        worker.join().expect("a worker that panics ends the process");
    }
    if successor.take().is_none() && session.predecessors.stop_processes().await {
        tokio::join!(session.send_final_account(lock_id), session.confirm_stop());
    }
    reset_log.flush().await;
    result
}

/// Runs as the gateway's newest process. Returns its successor, or `None` after a drain.
async fn serve_until_replaced(
    signal: &mut ShutdownSignal,
    session: &Session,
    data_path: &Arc<DataPath>,
    resources: &ProcessResources,
) -> Result<Option<SuccessorChannel>> {
    let mut follow_map = pin!(session.follow_map(resources.lock.id));
    let mut drain = pin!(drain_after_signal(signal, session, data_path));
    loop {
        let predecessors = &session.predecessors;
        let apply_reports =
            async { tokio::join!(predecessors.apply_reports(), predecessors.send_polls()) };
        let channel = tokio::select! {
            result = &mut follow_map => return result.map(|()| None),
            result = &mut drain => return result.map(|()| None),
            _ = apply_reports => continue,
            channel = upgrade_export::wait_for_request(&resources.upgrade_listener) => channel,
        };
        predecessors.finish_quic_requests().await;
        // None of those futures is polled here, so what the successor is offered stays current.
        if let Some(successor) =
            upgrade_export::hand_over(channel, session, data_path, resources).await
        {
            return Ok(Some(successor));
        }
    }
}

/// Reloads on its own thread, because reading a file may block.
fn spawn_certificate_reloader(
    certificates: Arc<Certificates>,
    recorder: Arc<Recorder>,
) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name("certificates".into()).spawn(move || {
        let metrics = &recorder.metrics;
        loop {
            metrics.invalid_public_certificates.set(certificates.reload_files() as i64);
            let expiry = certificates.get_earliest_expiry().unwrap_or_default();
            metrics.public_certificate_expiry_timestamp_seconds.set(expiry);
            thread::sleep(CERTIFICATE_RELOAD_INTERVAL);
        }
    })
}

async fn sample_gauges(session: &Session, data_path: &DataPath) {
    let (metrics, budget) = (&data_path.recorder.metrics, &data_path.settings.tunnel.budget);
    let admission = &data_path.admission;
    metrics.budget_limit_bytes.set(budget.limit() as i64);
    loop {
        let used_bytes = budget.used() as i64;
        metrics.budget_used_bytes.set(used_bytes);
        metrics.budget_peak_bytes.set(metrics.budget_peak_bytes.get().max(used_bytes));
        metrics.connections.set(session.count_connections() as i64);
        let flows = &data_path.udp.flows;
        metrics.udp_flows.set((flows.count_flows() + flows.count_former_flows()) as i64);
        metrics.udp_former_flows.set(data_path.directory.flow_records.count_former_flows() as i64);
        metrics.outbound_connections.set(data_path.outbound.count_all_legs() as i64);
        metrics.available_descriptors.set(admission.count_available_descriptors() as i64);
        metrics.handshakes.set(admission.tcp_handshakes.get_count() as i64);
        metrics.quic_handshakes.set(admission.quic_handshakes.get_count() as i64);
        metrics.links.set(admission.links.get_count() as i64);
        session.poll_closing_listeners();
        session.update_readiness();
        metrics.map_version.set(session.get_applied_version().0 as i64);
        let map_age = session.last_event_time.get().elapsed();
        metrics.map_age_seconds.set(map_age.as_secs_f64());
        let is_stale = map_age > STALE_MAP_AGE;
        if is_stale {
            session.dial_witnesses();
        }
        match (metrics.map_stale.set(is_stale.into()) != 0, is_stale) {
            (false, true) => tracing::warn!("the route map is stale; traffic continues on it"),
            (true, false) => tracing::info!("the route map is current again"),
            _ => {}
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}
