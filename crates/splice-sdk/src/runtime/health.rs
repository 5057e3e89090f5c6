//! Checks from the control thread that the event loop and the service respond, and sends heartbeats.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use splice_api::{HEARTBEAT_INTERVAL, InstanceHeartbeat, path};
use splice_client::ControlClient;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    context::blockers::REPORTED_BLOCKER,
    error_counts::{ErrorCount, FAILED_CONNECTIONS, FAILED_REQUESTS},
};

/// The pause between two checks, unless the last one failed or control asks for heartbeats.
const IDLE_CHECK_PAUSE: Duration = Duration::from_millis(1_500);

/// A check that the control thread starts and the event loop answers.
#[derive(Default, Clone)]
pub(super) struct HealthCheck {
    is_pending: Arc<AtomicBool>,
}

impl HealthCheck {
    /// Ends a pending check if `is_healthy` returns true.
    pub fn answer_if_pending(&self, is_healthy: impl FnOnce() -> bool) {
        if self.is_pending.load(Ordering::Relaxed) && is_healthy() {
            self.is_pending.store(false, Ordering::Relaxed);
        }
    }

    /// Reports each result while `should_send` is set, and otherwise only errors, and a failure
    /// or move blocker and its end.
    pub async fn run_checks(
        self,
        client: ControlClient,
        waker: Arc<mio::Waker>,
        mut should_send: watch::Receiver<bool>,
    ) {
        let client = client.with_heartbeat_retries().with_timeout(2 * HEARTBEAT_INTERVAL);
        // Intervals are counted, not timed, so that a paused process does not resume as hung.
        let (mut unresponsive_ms, mut has_reported_failure) = (0, false);
        let (mut blocker, mut has_reported_blocker) = (REPORTED_BLOCKER.subscribe(), false);
        loop {
            self.is_pending.store(true, Ordering::Relaxed);
            if waker.wake().is_err() {
                return;
            }
            let interval = sleep(HEARTBEAT_INTERVAL);
            has_reported_failure |= unresponsive_ms > 0;
            let move_blocker = blocker.borrow_and_update().clone();
            let is_blocked = !move_blocker.is_empty();
            has_reported_blocker |= is_blocked;
            let [failed_connection_count, failed_request_count] =
                [&FAILED_CONNECTIONS, &FAILED_REQUESTS].map(ErrorCount::take_count);
            let has_errors = failed_connection_count > 0 || failed_request_count > 0;
            if has_reported_failure || has_reported_blocker || has_errors || *should_send.borrow() {
                let heartbeat = InstanceHeartbeat {
                    failed_connection_count,
                    failed_request_count,
                    move_blocker: has_reported_blocker.then_some(move_blocker),
                    unresponsive_ms: Some(unresponsive_ms),
                    ..Default::default()
                };
                match client.post(path::INSTANCE_HEARTBEAT).json(&heartbeat).send::<()>().await {
                    Ok(()) => {
                        (has_reported_failure, has_reported_blocker) =
                            (unresponsive_ms > 0, is_blocked)
                    }
                    Err(error) => tracing::debug!(%error, "cannot send a heartbeat"),
                }
            }
            interval.await;
            unresponsive_ms = match self.is_pending.load(Ordering::Relaxed) {
                true => unresponsive_ms + HEARTBEAT_INTERVAL.as_millis() as u64,
                false => 0,
            };
            if unresponsive_ms == 0 && !has_reported_failure {
                tokio::select! {
                    _ = timeout(IDLE_CHECK_PAUSE, should_send.wait_for(|&is_set| is_set)) => {}
                    _ = blocker.changed() => {}
                }
            }
        }
    }
}
