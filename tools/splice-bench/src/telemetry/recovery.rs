//! Measures how long the connections of a crashed or paused gateway or host go unserved.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{FaultRecord, INFINITE, Recorder, recorder::Sample, wire::Series};
use crate::{
    session::ClientLabel,
    time::{Interval, Micros, NEVER},
    workload::FaultKind,
};

/// The observations of one client process, from which it derives one sample for each connection.
#[derive(Default)]
pub struct RecoveryTracker {
    /// The worst lateness of each connection under each fault, by fault id and connection id.
    stalls: FxHashMap<(usize, u64), Stall>,
    /// By slot, until a dial of that slot is served.
    open_interruptions: FxHashMap<u32, Interruption>,
    ended_interruptions: Vec<Interruption>,
}

#[derive(Default)]
struct Stall {
    worst_lateness: Micros,
    /// Of the messages whose sender and recipient are both on live gateways.
    failover_lateness: Option<Micros>,
}

/// From the reset of a connection to the first byte on its replacement.
struct Interruption {
    label: ClientLabel,
    silence: Interval,
    first_retry: Micros,
    served_at: Micros,
}

impl RecoveryTracker {
    pub fn handle_observations(&mut self, recorder: &Recorder) {
        for reset in recorder.events.resets.iter().filter(|reset| reset.lost_since.is_some()) {
            let (label, silence) = (reset.label, reset.silence);
            let interruption =
                Interruption { label, silence, first_retry: NEVER, served_at: NEVER };
            self.open_interruptions.entry(label.id as u32).or_insert(interruption);
        }
        for dial in &recorder.dials {
            let slot = dial.connection_id as u32;
            let interruption = self.open_interruptions.get_mut(&slot);
            let Some(interruption) = interruption.filter(|it| it.label.id < dial.connection_id)
            else {
                continue;
            };
            interruption.first_retry = interruption.first_retry.min(dial.due);
            interruption.served_at = dial.served_at;
            if dial.served_at < NEVER {
                self.ended_interruptions.extend(self.open_interruptions.remove(&slot));
            }
        }
    }

    pub fn record_message(&mut self, sample: &Sample, faults: &BTreeMap<usize, FaultRecord>) {
        let instant = Interval { start: sample.due, end: sample.due };
        let transit = Interval { start: sample.due, end: sample.due + sample.lateness };
        for fault in list_outages(faults, &sample.label, instant) {
            let stall = self.stalls.entry((fault.id, sample.label.id)).or_default();
            stall.worst_lateness = sample.lateness.max(stall.worst_lateness);
            let mut gateways = [sample.label.gateway].into_iter().chain(sample.origin_gateway);
            if !gateways.any(|gateway| is_gateway_lost(faults, gateway, transit)) {
                stall.failover_lateness = stall.failover_lateness.max(Some(sample.lateness));
            }
        }
    }

    /// Returns the samples. A client that was never served again has an infinite one.
    pub fn into_samples(mut self, faults: &BTreeMap<usize, FaultRecord>) -> Vec<(Series, Micros)> {
        let mut samples = Vec::new();
        let interruptions = self.open_interruptions.into_values().chain(self.ended_interruptions);
        for Interruption { label, silence, first_retry, served_at } in interruptions {
            let outages: Vec<_> = list_outages(faults, &label, silence).collect();
            let Some(start) = outages.first().map(|fault| fault.interval.start) else { continue };
            outages.iter().for_each(|fault| _ = self.stalls.remove(&(fault.id, label.id)));
            let measure_from =
                |time| if served_at == NEVER { INFINITE } else { served_at.saturating_sub(time) };
            samples.push((Series::Recovery, measure_from(start)));
            // These kinds stand for a service that a replica protects.
            if outages
                .iter()
                .all(|it| matches!(it.scope.kind, FaultKind::HostCrash | FaultKind::HostPause))
            {
                samples.push((Series::Failover, measure_from(start)));
            }
            if first_retry < NEVER {
                samples.push((Series::RecoveryFromRetry, measure_from(first_retry)));
            }
        }
        for stall in self.stalls.into_values() {
            samples.push((Series::Recovery, stall.worst_lateness));
            samples.extend(stall.failover_lateness.map(|lateness| (Series::Failover, lateness)));
        }
        samples
    }
}

fn is_gateway_lost(
    faults: &BTreeMap<usize, FaultRecord>,
    gateway: u16,
    interval: Interval,
) -> bool {
    faults.values().any(|fault| {
        fault.affects_gateway(gateway)
            && fault.is_outage()
            && fault.get_extended_interval().overlaps(interval)
    })
}

fn list_outages<'a>(
    faults: &'a BTreeMap<usize, FaultRecord>,
    label: &'a ClientLabel,
    interval: Interval,
) -> impl Iterator<Item = &'a FaultRecord> {
    faults.values().filter(move |fault| {
        fault.is_outage()
            && fault.get_extended_interval().overlaps(interval)
            && fault.affects_client(label)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        telemetry::{FaultScope, Reset, ResetCause, recorder::Dial},
        time::SECOND,
        workload::{FaultKind, Protocol},
    };

    fn create_label(slot: u64, gateway: u16) -> ClientLabel {
        let id = 1 << 32 | slot;
        ClientLabel { id, service: 0, gateway, protocol: Protocol::Tcp, is_probe: false }
    }

    #[test]
    fn each_affected_connection_gives_one_sample() {
        let kind = FaultKind::GatewayPause;
        let scope = FaultScope {
            kind,
            gateways: vec![0],
            services: Vec::new(),
            share: 0.0,
            pids: Vec::new(),
        };
        let interval = Interval { start: 10 * SECOND, end: 14 * SECOND };
        let faults = [(0, FaultRecord { id: 0, scope, interval })].into();
        let mut tracker = RecoveryTracker::default();
        // Slot 0 survives, slot 1 reconnects, slot 2 never does, and slot 3 is a bystander.
        for (slot, gateway, lateness_s) in [(0, 0, 1), (0, 0, 3), (1, 0, 1), (3, 1, 9)] {
            let (label, lateness) = (create_label(slot, gateway), lateness_s * SECOND);
            let sample =
                Sample { label, origin_gateway: None, is_dial: false, due: 11 * SECOND, lateness };
            tracker.record_message(&sample, &faults);
        }
        let mut recorder = Recorder::default();
        recorder.events.resets.extend([(1, 0), (2, 0), (3, 1)].map(|(slot, gateway)| Reset {
            label: create_label(slot, gateway),
            lost_since: Some(0),
            silence: Interval { start: 9 * SECOND, end: 12 * SECOND },
            reader_dial_time: None,
            cause: ResetCause::Failure(String::new()),
        }));
        recorder.dials = [(1, 0, SECOND), (2, 13, NEVER), (3, 15, 17 * SECOND)]
            .map(|(count, due_s, served_at)| Dial {
                connection_id: count << 32 | 1,
                due: due_s * SECOND,
                served_at,
            })
            .into();
        tracker.handle_observations(&recorder);

        let samples = tracker.into_samples(&faults);
        let list_values = |series| {
            let mut values: Vec<_> =
                samples.iter().filter(|it| it.0 == series).map(|it| it.1).collect();
            values.sort_unstable();
            values
        };
        assert_eq!(list_values(Series::Recovery), [3 * SECOND, 7 * SECOND, INFINITE]);
        assert_eq!(list_values(Series::RecoveryFromRetry), [4 * SECOND]);
        assert!(list_values(Series::Failover).is_empty());
    }

    #[test]
    fn failover_counts_only_the_connections_on_live_gateways() {
        let scopes =
            [(FaultKind::GatewayCrash, vec![0], vec![]), (FaultKind::HostCrash, vec![], vec![0])];
        let faults = (scopes.into_iter().enumerate())
            .map(|(id, (kind, gateways, services))| {
                let scope = FaultScope { kind, gateways, services, share: 0.0, pids: Vec::new() };
                (id, FaultRecord { id, scope, interval: Interval { start: 0, end: 5 * SECOND } })
            })
            .collect();
        let mut tracker = RecoveryTracker::default();
        // The last message is from a client of the lost gateway.
        for (gateway, origin_gateway, lateness) in
            [(0, None, 4 * SECOND), (1, None, SECOND), (1, Some(0), 3 * SECOND)]
        {
            let label = create_label(gateway.into(), gateway);
            let sample = Sample { label, origin_gateway, is_dial: false, due: SECOND, lateness };
            tracker.record_message(&sample, &faults);
        }
        let mut samples = tracker.into_samples(&faults);
        samples.retain(|(series, _)| *series == Series::Failover);
        assert_eq!(samples, [(Series::Failover, SECOND)]);
    }
}
