//! Chooses when and where a terminating holder gets a spare target.
//!
//! It starts late and within the budgets, so that it hardly slows targets that would be in time.

use super::{Capacity, HostUsage};
use crate::service::ServiceRecord;

/// A spare target may start this much slower than the holder did, if the target seems hung.
const OVERDUE_MARGIN_MS: u64 = 6_000;
/// The same if the target may be healthy.
const PRECAUTION_MARGIN_MS: u64 = 3_000;
/// A target that starts this much slower than the holder did may be hung.
const HUNG_START_MARGIN_MS: u64 = 3_000;
/// The time that a terminating holder needs after the start of its target.
const HANDOVER_DURATION_MS: u64 = 1_000;
/// The start time that the precaution assumes for a holder that started under release 0.3.0.
const UNKNOWN_START_MS: u64 = 10_000;

impl<'a> Capacity<'a> {
    /// Selects and charges a host for the spare target of `service`, if that is due.
    pub fn reserve_spare_target(&mut self, service: &'a ServiceRecord) -> Option<&'a str> {
        let observation = self.observation;
        let (target, holder) = (service.get_unhedged_target()?, service.get_holder()?);
        let deadline_ms = service.get_terminating_move()?.get_termination_deadline_ms();
        let remaining_ms = deadline_ms.saturating_sub(observation.now_ms);
        let start_ms = holder.start_duration_ms.unwrap_or(0);
        if remaining_ms <= start_ms + HANDOVER_DURATION_MS
            || !observation.has_elapsed(target.launched_at_ms, HUNG_START_MARGIN_MS)
        {
            return None;
        }
        let start_count = self.get_host(&target.host).ok()?.count_starts();
        let timeout_ms = start_ms * u64::from(start_count) + HUNG_START_MARGIN_MS;
        let is_overdue = remaining_ms <= start_ms + OVERDUE_MARGIN_MS
            && observation.has_elapsed(target.launched_at_ms, timeout_ms);
        let precaution_ms =
            holder.start_duration_ms.unwrap_or(UNKNOWN_START_MS) + PRECAUTION_MARGIN_MS;
        if !is_overdue && remaining_ms > precaution_ms {
            return None;
        }
        // Beside other starts, only an overdue target gets a spare, and only one at a time.
        let accepts_spare =
            |host: &HostUsage| host.count_starts() == 0 || is_overdue && host.spare_count == 0;
        let avoided_hosts: Vec<_> = (self.hosts.iter())
            .filter(|host| host.name == target.host || !accepts_spare(host))
            .map(|host| host.name.to_owned())
            .collect();
        let state_bytes = observation.estimate_state_bytes(service);
        let host =
            self.select_target(service, Some(&holder.host), &avoided_hosts, state_bytes).ok()?;
        self.get_host(host).ok().filter(|host| accepts_spare(host))?;
        self.reserve_address(host, 1);
        self.charge_spare_target(host);
        Some(host)
    }

    pub(super) fn charge_spare_target(&mut self, host: &str) {
        self.charge_arrival(host, 0, 0);
        self.update_host(host, |host| host.spare_count += 1);
    }
}

impl HostUsage<'_> {
    /// Counts the arriving instances other than spare targets.
    fn count_starts(&self) -> u32 {
        self.incoming_count - self.spare_count
    }
}
