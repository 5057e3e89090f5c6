//! What a replaced process does until its last connection has ended.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use splice_proto::id::Incarnation;
use tokio::{
    sync::{Notify, mpsc::UnboundedReceiver, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{quic_export::QuicExport, session::Session};
use crate::{
    data_path::DataPath,
    descriptors::ExportedDescriptors,
    tcp::Connection,
    upgrade::{
        Channel,
        messages::{Directive, PredecessorStatus, Report, SharedSettings},
    },
};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Events are discarded if no poll collects them for this long.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// A `Stop` waits behind the resolution of `control_addresses` for at most this long.
const RESOLVE_TIMEOUT: Duration = Duration::from_secs(2);

/// The gateway's newest process. Later upgrades pass the other end of the channel on.
pub(super) struct SuccessorChannel {
    channel: Arc<Channel>,
    connections: UnboundedReceiver<Connection>,
}

impl SuccessorChannel {
    pub(super) fn new(channel: Channel, connections: UnboundedReceiver<Connection>) -> Self {
        Self { channel: channel.into(), connections }
    }

    /// Returns when this process has no connection left, or the successor stops or dies.
    pub(super) async fn serve_remaining_connections(
        &mut self,
        session: &Session,
        data_path: &DataPath,
    ) {
        let (incarnation, incarnations) =
            watch::channel(session.get_incarnation().unwrap_or_default());
        let (summary_request, finish_request) = (Notify::new(), Notify::new());
        let finish_on_request = async {
            finish_request.notified().await;
            let result = super::shutdown::finish_input(session, data_path).await;
            result
                .unwrap_or_else(|error| tracing::error!(%error, "a replaced process loses input"));
        };
        let quic_export = QuicExport::default();
        let drain = async {
            // This also lets the metrics requests that were accepted before the commit end.
            sleep(CHECK_INTERVAL).await;
            loop {
                if data_path.admission.count_clients() == 0 {
                    data_path.flush_tunnels().await;
                    if !quic_export.has_unconfirmed_batch.get() {
                        break;
                    }
                }
                sleep(CHECK_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            result = send_reports(&self.channel, &mut self.connections, &summary_request, session, data_path) => result,
            result = apply_directives(&self.channel, incarnation, &summary_request, &finish_request, &quic_export, session, data_path) => result,
            () = session.follow_map_as_predecessor(incarnations) => Ok(()),
            () = drain => Ok(()),
            () = finish_on_request => Ok(()),
        };
        match result {
            Ok(()) => tracing::info!("this replaced process exits"),
            Err(error) => {
                tracing::warn!(%error, "the successor is gone, so this process exits too")
            }
        }
    }
}

impl Drop for SuccessorChannel {
    /// Tells the successor that this process has no link. Drop it after the workers have ended.
    fn drop(&mut self) {
        self.channel.shut_down();
    }
}

async fn send_reports(
    channel: &Arc<Channel>,
    connections: &mut UnboundedReceiver<Connection>,
    summary_request: &Notify,
    session: &Session,
    data_path: &DataPath,
) -> Result<()> {
    let mut last_status = None;
    loop {
        let (mut batch, mut reports) = (Vec::new(), Vec::new());
        tokio::select! {
            1.. = connections.recv_many(&mut batch, usize::MAX) => {}
            () = summary_request.notified() => reports.push(Report::Summary(serde_json::to_string(&session.take_summary())?)),
            () = data_path.applied_versions.wait_for_confirmation() => {}
            () = sleep(CHECK_INTERVAL) => {}
        }
        let status = PredecessorStatus {
            applied_version: data_path.applied_versions.get_lowest(),
            connection_count: data_path.admission.count_quic_clients(),
        };
        reports.extend(
            (last_status.replace(status) != Some(status)).then_some(Report::Status(status)),
        );
        if !(batch.is_empty() && reports.is_empty()) {
            let channel = channel.clone();
            spawn_blocking(move || send_batch(&channel, batch, &reports)).await??;
        }
    }
}

fn send_batch(channel: &Channel, batch: Vec<Connection>, reports: &[Report]) -> Result<()> {
    for connection in batch {
        let mut descriptors = ExportedDescriptors::default();
        let state = connection.export_state(&mut descriptors)?;
        channel.send(&Report::Connection(state.into()), &descriptors)?;
    }
    reports.iter().try_for_each(|report| channel.send(report, &ExportedDescriptors::default()))
}

async fn apply_directives(
    channel: &Arc<Channel>,
    incarnation: watch::Sender<Incarnation>,
    summary_request: &Notify,
    finish_request: &Notify,
    quic_export: &QuicExport,
    session: &Session,
    data_path: &DataPath,
) -> Result<()> {
    let mut applied_settings = String::new();
    loop {
        let Ok(message) = timeout(POLL_TIMEOUT, channel.wait_for_message()).await else {
            data_path.recorder.events.take_events().for_each(drop);
            continue;
        };
        match message?.0 {
            Directive::Incarnation(latest) => _ = incarnation.send_replace(latest),
            Directive::LoadCredentials(files) => {
                summary_request.notify_one();
                match data_path.credentials.load_replacement(&files) {
                    Ok(replacement) => data_path.credentials.replace_with(&replacement),
                    Err(error) => {
                        tracing::error!(%error, "a replaced process keeps its credentials")
                    }
                }
            }
            Directive::Poll(settings) => {
                summary_request.notify_one();
                if settings != applied_settings {
                    match apply_settings(&settings, finish_request, session).await {
                        Ok(()) => {
                            tracing::info!(%settings, "applied the newest process's settings");
                            applied_settings = settings;
                        }
                        Err(error) => {
                            tracing::warn!(%error, "a replaced process keeps its control_addresses")
                        }
                    }
                }
            }
            Directive::PassQuicTunnels(version) => {
                quic_export.pass_tunnels(version, channel, data_path).await?
            }
            Directive::Stop => return Ok(()),
        }
    }
}

async fn apply_settings(json: &str, finish_request: &Notify, session: &Session) -> Result<()> {
    let SharedSettings { control_addresses, should_finish_input } = serde_json::from_str(json)?;
    if should_finish_input {
        finish_request.notify_one();
    }
    Ok(timeout(RESOLVE_TIMEOUT, session.client.set_addresses(control_addresses)).await??)
}
