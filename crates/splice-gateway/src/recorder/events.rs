//! Reports stalls and resets to the leader, for the dashboard.
//!
//! The gateway keeps a numbered log of them, and the leader answers with the number that it needs
//! next. So a repeated report counts once, and a new leader gets the history, also after an upgrade.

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
    /// The events of the last [`EVENT_RETENTION`], by log id. Each process adds a log.
    logs: Mutex<FxHashMap<u64, EventLog>>,
}

#[derive(Default)]
struct EventLog {
    /// The sequence number of the first of `events`.
    oldest_sequence: u64,
    /// The leader's last answer.
    next_sequence: u64,
    events: VecDeque<(Instant, EventDetail)>,
}

impl EventLog {
    fn build_report(&self, log_id: u64, sequence: u64, max_count: usize) -> GatewayEventReport {
        let (oldest_sequence, first_sequence) =
            (self.oldest_sequence, self.oldest_sequence.max(sequence));
        let events = (self.events.iter().skip((first_sequence - oldest_sequence) as usize))
            .take(max_count)
            .map(|(time, detail)| GatewayEvent {
                age_ms: time.elapsed().as_millis() as u64,
                detail: detail.clone(),
            })
            .collect();
        GatewayEventReport { log_id, oldest_sequence, first_sequence, events }
    }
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

    /// Continues the logs of a process that this one has replaced.
    pub(crate) fn add_logs(&self, reports: Vec<GatewayEventReport>) {
        let now = Instant::now();
        self.logs.lock().extend(reports.into_iter().map(|report| {
            let restore_event = |event: GatewayEvent| {
                let time = now.checked_sub(Duration::from_millis(event.age_ms)).unwrap_or(now);
                (time, event.detail)
            };
            let events = report.events.into_iter().map(restore_event).collect();
            (
                report.log_id,
                EventLog { oldest_sequence: report.oldest_sequence, next_sequence: 0, events },
            )
        }));
    }

    /// Removes the logs, which the successor continues.
    pub(crate) fn take_logs(&self) -> Vec<GatewayEventReport> {
        let logs = mem::take(&mut *self.logs.lock()).into_iter();
        logs.map(|(log_id, log)| log.build_report(log_id, 0, MAX_LOGGED_EVENTS)).collect()
    }

    /// Never returns.
    pub(crate) async fn send_reports(&self, client: &ControlClient) {
        let mut own_log_id = rand::random();
        loop {
            sleep(REPORT_INTERVAL).await;
            for report in self.build_reports(&mut own_log_id) {
                let request =
                    client.post(path::GATEWAY_EVENTS).json(&report).timeout(REPORT_TIMEOUT);
                match request.send().await {
                    Ok(sequence) => {
                        let mut logs = self.logs.lock();
                        logs.entry(report.log_id).and_modify(|it| it.next_sequence = sequence);
                    }
                    Err(error) => tracing::debug!(%error, "cannot send an event report"),
                }
            }
        }
    }

    /// Appends the new events to the log `own_log_id`, and returns what the leader lacks of each log.
    fn build_reports(&self, own_log_id: &mut u64) -> Vec<GatewayEventReport> {
        let (now, mut logs) = (Instant::now(), self.logs.lock());
        // A removed log must not start again at a sequence number that the leader has counted.
        if !logs.contains_key(own_log_id) {
            *own_log_id = rand::random();
        }
        let new_events = self.take_events().map(|detail| (now, detail));
        logs.entry(*own_log_id).or_default().events.extend(new_events);
        logs.retain(|_, EventLog { oldest_sequence, events, .. }| {
            let expired_count = events.partition_point(|(time, _)| now - *time > EVENT_RETENTION);
            let excess_count = events.len().saturating_sub(MAX_LOGGED_EVENTS);
            *oldest_sequence += events.drain(..expired_count.max(excess_count)).len() as u64;
            !events.is_empty()
        });
        (logs.iter())
            .map(|(&log_id, log)| log.build_report(log_id, log.next_sequence, MAX_REPORTED_EVENTS))
            .collect()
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
