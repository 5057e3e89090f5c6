//! The resets that gateways have reported to this leader.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use splice_api::{EVENT_RETENTION, EventDetail, GatewayEventReport};
use splice_map::LostConnections;
use splice_proto::frame::AbortReason;

/// Beyond this, the oldest are dropped early.
const MAX_RESET_BUCKETS: usize = 200_000;
const BUCKET_MS: u64 = 60_000;
const RECENT_PERIOD_MS: u64 = 5 * BUCKET_MS;
const PRESUMED_LOSS_REASON: &str = "gateway_lost (presumed)";
pub(super) const RETENTION_MS: u64 = EVENT_RETENTION.as_millis() as u64;

#[derive(Default)]
pub(super) struct EventHistory {
    /// The next sequence number and the time of the last report, by gateway and log id.
    cursors: HashMap<(String, u64), (u64, u64)>,
    /// By minute, service and reason.
    reset_counts: BTreeMap<(u64, Option<String>, String), u64>,
}

/// The connections that ended for one reason.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ResetCount {
    reason: String,
    five_minute_count: u64,
    hour_count: u64,
}

impl EventHistory {
    /// Records the events that are new, passes each to `visit` with its time, and returns the
    /// sequence number of the next.
    pub fn record_report(
        &mut self,
        gateway: String,
        report: GatewayEventReport,
        now_ms: u64,
        mut visit: impl FnMut(&EventDetail, u64),
    ) -> u64 {
        let key = (gateway, report.log_id);
        if !self.cursors.contains_key(&key) {
            self.cursors.retain(|_, (_, reported_at_ms)| now_ms <= *reported_at_ms + RETENTION_MS);
        }
        let mut sequence = self.cursors.get(&key).map_or(0, |it| it.0).max(report.oldest_sequence);
        // A report that starts after `sequence` was meant for an earlier leader.
        if let Some(known_count) = sequence.checked_sub(report.first_sequence) {
            for event in report.events.into_iter().skip(known_count as usize) {
                let time_ms = now_ms.saturating_sub(event.age_ms);
                visit(&event.detail, time_ms);
                self.record_event(event.detail, time_ms);
                sequence = sequence.saturating_add(1);
            }
        }
        self.cursors.insert(key, (sequence, now_ms));
        while let Some((&(minute, ..), _)) = self.reset_counts.first_key_value()
            && (!is_within(minute, RETENTION_MS, now_ms)
                || self.reset_counts.len() > MAX_RESET_BUCKETS)
        {
            self.reset_counts.pop_first();
        }
        sequence
    }

    /// Counts the resets of `service`, or of all services. `losses` are those that no gateway could
    /// report.
    pub fn count_resets(
        &self,
        service: Option<&str>,
        losses: &[LostConnections],
        now_ms: u64,
    ) -> Vec<ResetCount> {
        let mut totals = BTreeMap::<&str, [u64; 2]>::new();
        let reported = (self.reset_counts.iter())
            .filter(|((_, name, _), _)| service.is_none() || service == name.as_deref())
            .map(|((minute, _, reason), &count)| (*minute, reason.as_str(), count));
        let lost = losses.iter().map(|loss| {
            let reason = if loss.is_presumed {
                PRESUMED_LOSS_REASON
            } else {
                AbortReason::GatewayLost.as_str()
            };
            (loss.at_ms / BUCKET_MS, reason, loss.count)
        });
        for (minute, reason, count) in reported.chain(lost) {
            for (index, period_ms) in [RECENT_PERIOD_MS, RETENTION_MS].into_iter().enumerate() {
                if is_within(minute, period_ms, now_ms) {
                    let total = &mut totals.entry(reason).or_default()[index];
                    *total = total.saturating_add(count);
                }
            }
        }
        (totals.into_iter())
            .map(|(reason, [five_minute_count, hour_count])| ResetCount {
                reason: reason.to_owned(),
                five_minute_count,
                hour_count,
            })
            .collect()
    }

    fn record_event(&mut self, detail: EventDetail, time_ms: u64) {
        if let EventDetail::Resets { service, reason, connection_count } = detail {
            let count =
                self.reset_counts.entry((time_ms / BUCKET_MS, service, reason)).or_default();
            *count = count.saturating_add(connection_count);
        }
    }
}

fn is_within(minute: u64, period_ms: u64, now_ms: u64) -> bool {
    (minute + 1) * BUCKET_MS + period_ms > now_ms
}

#[cfg(test)]
mod tests {
    use splice_api::GatewayEvent;

    use super::*;

    #[test]
    fn each_event_counts_once_and_a_gap_is_requested_again() {
        let mut history = EventHistory::default();
        let detail = EventDetail::Resets {
            service: Some("a".into()),
            reason: "takeover".into(),
            connection_count: 1,
        };
        for (first_sequence, event_count, expected) in [(5, 1, 2), (2, 3, 5), (2, 3, 5), (4, 2, 6)]
        {
            let events = vec![GatewayEvent { age_ms: 0, detail: detail.clone() }; event_count];
            let report =
                GatewayEventReport { log_id: 1, oldest_sequence: 2, first_sequence, events };
            assert_eq!(history.record_report("gateway".into(), report, 0, |_, _| {}), expected);
        }
        let get_counts = |service, now_ms| {
            history
                .count_resets(service, &[], now_ms)
                .pop()
                .map(|it| (it.five_minute_count, it.hour_count))
        };
        assert_eq!(get_counts(Some("a"), 0), Some((4, 4)));
        assert_eq!(get_counts(Some("b"), 0), None);
        assert_eq!(get_counts(None, 2 * RECENT_PERIOD_MS), Some((0, 4)));
        assert_eq!(get_counts(None, 2 * RETENTION_MS), None);
    }
}
