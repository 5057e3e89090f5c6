//! What a gateway does between SIGTERM and its exit.

use std::time::Duration;

use anyhow::{Result, ensure};
use splice_node::ShutdownSignal;
use tokio::time::{sleep, timeout};

use super::{
    SAMPLE_INTERVAL,
    session::{Lifecycle, Session},
};
use crate::{data_path::DataPath, worker::Message};

/// Returns when the clients have left or are reset and their input has reached the instances, or at
/// a second signal. Fails if input is lost.
pub(super) async fn drain_after_signal(
    signal: &mut ShutdownSignal,
    session: &Session,
    data_path: &DataPath,
) -> Result<()> {
    signal.wait().await;
    let (timeouts, connection_count) = (&data_path.config.timeouts, session.count_connections());
    tracing::info!(connection_count, timeouts.shutdown_ms, "shutting down");
    session.set_lifecycle(Lifecycle::Terminating);
    let drain = async {
        sleep(Duration::from_millis(timeouts.shutdown_delay_ms)).await;
        session.set_lifecycle(Lifecycle::Draining);
        data_path.outbound.refuse_new_legs();
        wait_until_drained(session, data_path).await;
        // Until it is closed, a pooled connection can start another request.
        data_path.wait_for_workers(Message::CloseIdleConnections).await;
        wait_until_drained(session, data_path).await;
    };
    let shut_down = async {
        match timeout(Duration::from_millis(timeouts.shutdown_ms), drain).await {
            Ok(()) => Ok(()),
            Err(_) if timeouts.shutdown_ms == 0 => confirm_delivery(data_path).await,
            Err(_) => finish_input(session, data_path).await,
        }
    };
    tokio::select! {
        result = shut_down => result,
        () = signal.wait() => Ok(()),
    }
}

/// Resets the clients, and waits for the delivery of their input for as long as a tunnel outlives
/// its link.
pub(super) async fn finish_input(session: &Session, data_path: &DataPath) -> Result<()> {
    let (timeouts, predecessors) = (&data_path.config.timeouts, &session.predecessors);
    let timeout_ms = timeouts.link_ms + timeouts.tunnel_ms;
    predecessors.settings.borrow_mut().should_finish_input = true;
    let deliver_input = async {
        while !data_path.wait_for_workers(Message::FinishInput).await
            || predecessors.table.borrow().can_any_finish_input()
        {
            sleep(SAMPLE_INTERVAL).await;
        }
    };
    let is_overdue = timeout(Duration::from_millis(timeout_ms), deliver_input).await.is_err();
    confirm_delivery(data_path).await?;
    ensure!(
        !is_overdue,
        "a service has not taken all client input within timeouts.link_ms + timeouts.tunnel_ms = {timeout_ms}"
    );
    Ok(())
}

async fn confirm_delivery(data_path: &DataPath) -> Result<()> {
    let is_delivered = data_path.wait_for_workers(Message::ConfirmDelivery).await;
    ensure!(is_delivered, "client input has not reached its service");
    Ok(())
}

/// Waits until the gateway has no client, and the instances have acknowledged all input.
async fn wait_until_drained(session: &Session, data_path: &DataPath) {
    let is_empty = || {
        data_path.balancer.count_connections() == 0
            && data_path.admission.tcp_handshakes.get_count() == 0
            && data_path.admission.deliveries.get_count() == 0
            && session.count_closing_handshakes() == 0
            && session.predecessors.is_empty()
            && data_path.outbound.count_all_legs() == 0
            && !data_path.activity.is_forwarding()
    };
    loop {
        sleep(SAMPLE_INTERVAL).await;
        if is_empty() {
            data_path.flush_tunnels().await;
            if is_empty() {
                return;
            }
        }
    }
}
