//! Reports stalls and resets to the leader, for the dashboard.
//!
//! The gateway keeps a numbered log of them, and the leader answers with the number that it needs
//! next. So a repeated report counts once, and a new leader gets the history.

use std::{collections::VecDeque, mem, time::Duration};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use splice_api::{EVENT_RETENTION, EventDetail, GatewayEvent, GatewayEventReport, path};
use splice_client::ControlClient;
use splice_gateway_core::{CloseReason, CloseRecord, Stall};
use splice_proto::id::{Epoch, InstanceId};
use tokio::time::{Instant, sleep};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LOGGED_EVENTS: usize = 16_384;
const MAX_REPORTED_EVENTS: usize = 2_048;

/// The longest [`Stall::duration`], and the shortest [`Stall::silence`].
type StallDurations = (Duration, Option<Duration>);

/// What workers have recorded since the last report.
#[derive(Default)]
pub(crate) struct PendingEvents {
    /// By target and [`Stall::includes_freeze`].
    stalls: Mutex<FxHashMap<(InstanceId, Epoch, bool), StallDurations>>,
    /// By service name and reason.
    reset_counts: Mutex<FxHashMap<(Option<String>, &'static str), u64>>,
    /// From the processes that this one has replaced.
    inherited: Mutex<Vec<EventDetail>>,
}

impl PendingEvents {
    pub(super) fn record_stall(&self, stall: &Stall) {
        let mut stalls = self.stalls.lock();
        let (longest, silence) =
            stalls.entry((stall.instance_id, stall.epoch, stall.includes_freeze)).or_default();
        *longest = stall.duration.max(*longest);
        *silence = stall.silence.into_iter().chain(*silence).min();
    }

    pub(super) fn record_close(&self, record: &CloseRecord) {
        if !matches!(record.reason, CloseReason::Finished | CloseReason::IdleTimeout) {
            let service = record.service.as_ref().map(|service| service.name.clone());
            *self.reset_counts.lock().entry((service, record.reason.as_str())).or_default() += 1;
        }
    }

    pub(crate) fn add_events(&self, events: Vec<EventDetail>) {
        self.inherited.lock().extend(events);
    }

    /// Never returns.
    pub(crate) async fn send_reports(&self, client: &ControlClient) {
        let (log_id, mut log) = (rand::random(), VecDeque::new());
        let (mut oldest_sequence, mut next_sequence) = (0_u64, 0);
        loop {
            sleep(REPORT_INTERVAL).await;
            let now = Instant::now();
            log.extend(self.take_events().map(|detail| (now, detail)));
            let expired_count = log.partition_point(|(time, _)| now - *time > EVENT_RETENTION);
            let excess_count = log.len().saturating_sub(MAX_LOGGED_EVENTS);
            oldest_sequence += log.drain(..expired_count.max(excess_count)).len() as u64;
            if log.is_empty() {
                continue;
            }
            let first_sequence = oldest_sequence.max(next_sequence);
            let events = (log.iter().skip((first_sequence - oldest_sequence) as usize))
                .take(MAX_REPORTED_EVENTS)
                .map(|(time, detail)| GatewayEvent {
                    age_ms: (now - *time).as_millis() as u64,
                    detail: detail.clone(),
                })
                .collect();
            let report = GatewayEventReport { log_id, oldest_sequence, first_sequence, events };
            let request = client.post(path::GATEWAY_EVENTS).json(&report).timeout(REPORT_TIMEOUT);
            match request.send().await {
                Ok(sequence) => next_sequence = sequence,
                Err(error) => tracing::debug!(%error, "cannot send an event report"),
            }
        }
    }

    pub(crate) fn take_events(&self) -> impl Iterator<Item = EventDetail> {
        let stalls = mem::take(&mut *self.stalls.lock()).into_iter();
        let resets = mem::take(&mut *self.reset_counts.lock()).into_iter();
        let stalls = stalls.map(|((instance_id, epoch, includes_freeze), (duration, silence))| {
            EventDetail::Stall {
                instance_id,
                epoch,
                stall_us: duration.as_micros() as u64,
                includes_freeze,
                silence_us: silence.map(|it| it.as_micros() as u64),
            }
        });
        stalls.chain(mem::take(&mut *self.inherited.lock())).chain(resets.map(
            |((service, reason), connection_count)| EventDetail::Resets {
                service,
                reason: reason.to_owned(),
                connection_count,
            },
        ))
    }
}
