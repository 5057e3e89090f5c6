//! Checks from the control thread that the event loop and the service respond, and sends heartbeats.

use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use splice_api::{HEARTBEAT_INTERVAL, HostRequirements, InstanceHeartbeat, path};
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

/// Requirements are repeated at this interval, for a new leader.
const REQUIREMENTS_INTERVAL: Duration = Duration::from_secs(10);
/// A copy progresses if it has sent this much, which the exchanges of a stuck move do not reach.
const MIN_PROGRESS_BYTES: u64 = 1 << 20;

static REQUIREMENTS: LazyLock<watch::Sender<Option<HostRequirements>>> =
    LazyLock::new(Default::default);
/// What sources have sent ahead of their pauses since the last report of progress.
pub(crate) static COPIED_BYTES: AtomicU64 = AtomicU64::new(0);

/// Tells the scheduler which hosts can take this process's instance. Any thread may call it.
pub fn set_host_requirements(requirements: HostRequirements) {
    REQUIREMENTS.send_if_modified(|current| {
        let is_close = current.is_some_and(|it| {
            HostRequirements { memory_bytes: it.memory_bytes, ..requirements } == it
                && it.memory_bytes.abs_diff(requirements.memory_bytes) <= it.memory_bytes / 32
        });
        *current = current.filter(|_| is_close).or(Some(requirements));
        !is_close
    });
}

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
        let (mut requirements, mut reported_requirements) = (REQUIREMENTS.subscribe(), None);
        let mut requirements_time = Instant::now();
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
            let new_requirements = requirements.borrow_and_update().filter(|&it| {
                Some(it) != reported_requirements
                    || requirements_time.elapsed() >= REQUIREMENTS_INTERVAL
            });
            let is_copying = COPIED_BYTES.load(Ordering::Relaxed) >= MIN_PROGRESS_BYTES
                && COPIED_BYTES.swap(0, Ordering::Relaxed) > 0;
            let has_news = has_errors || is_copying || new_requirements.is_some();
            if has_reported_failure || has_reported_blocker || has_news || *should_send.borrow() {
                let heartbeat = InstanceHeartbeat {
                    requirements: new_requirements,
                    is_copying,
                    failed_connection_count,
                    failed_request_count,
                    move_blocker: has_reported_blocker.then_some(move_blocker),
                    unresponsive_ms: Some(unresponsive_ms),
                    ..Default::default()
                };
                match client.post(path::INSTANCE_HEARTBEAT).json(&heartbeat).send::<()>().await {
                    Ok(()) => {
                        (has_reported_failure, has_reported_blocker) =
                            (unresponsive_ms > 0, is_blocked);
                        if new_requirements.is_some() {
                            (reported_requirements, requirements_time) =
                                (new_requirements, Instant::now());
                        }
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
                    _ = requirements.changed() => {}
                }
            }
        }
    }
}
