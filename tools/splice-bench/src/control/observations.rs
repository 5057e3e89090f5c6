//! What the driver learns from its workers and from control's status.

use std::{
    collections::{BTreeSet, HashMap},
    time::{Duration, Instant},
};

use splice_api::Status;
use splice_proto::id::ServiceId;

use super::plan::{Event, LostZone, get_zone_name};
use crate::telemetry::{Histogram, Percentiles};

#[derive(Default)]
pub struct Observations {
    pub loss: Option<(LostZone, Instant)>,
    pub move_count: u64,
    /// Promotions whose holder was not in the lost zone.
    pub needless_failover_count: u64,
    pub silent_live_hosts: BTreeSet<String>,
    pub status_durations: Histogram,
    pub max_descriptor_count: u64,
    pub max_resident_bytes: u64,
    /// From the loss until each replica learnt of its promotion.
    pub promotion_durations: Histogram,
    promoted_ids: Vec<ServiceId>,
    /// When the last of each service's replica and live gateways learnt of its new holder.
    failover_times: HashMap<ServiceId, Instant>,
}

impl Observations {
    pub fn record_event(&mut self, event: Event, now: Instant) {
        match event {
            Event::Moved => self.move_count += 1,
            Event::MarkedSilent { host } => drop(self.silent_live_hosts.insert(host)),
            Event::Promoted { source_zone, .. }
                if self.loss.is_none_or(|(zone, _)| zone != source_zone) =>
            {
                self.needless_failover_count += 1
            }
            Event::Promoted { service_id, .. } => {
                let duration = self.loss.map(|(_, loss_time)| now - loss_time).unwrap_or_default();
                self.promotion_durations.record(duration.as_micros() as _);
                self.promoted_ids.push(service_id);
                self.failover_times.insert(service_id, now);
            }
            Event::Rerouted(ids) => self.failover_times.extend(ids.into_iter().map(|id| (id, now))),
        }
    }

    pub fn record_status(&mut self, status: &Status, duration: Duration) {
        self.status_durations.record(duration.as_micros() as _);
        let lost_name = self.loss.map(|(zone, _)| get_zone_name(zone));
        let hosts = status.hosts.iter().filter(|it| !it.is_live && it.failure_domain != lost_name);
        self.silent_live_hosts.extend(hosts.map(|host| host.name.clone()));
    }

    /// Returns the times from the zone's loss to the failovers.
    pub fn summarize_failovers(&self) -> Percentiles {
        let mut histogram = Histogram::default();
        for (id, (_, loss_time)) in self.promoted_ids.iter().zip(self.loss.iter().cycle()) {
            histogram.record((self.failover_times[id] - *loss_time).as_micros() as _);
        }
        histogram.get_percentiles()
    }
}
