//! The earlier processes of a gateway that still serve connections. Control sees them all as one node.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use splice_api::{EventDetail, GatewayHeartbeat, ServiceTraffic};
use splice_proto::id::{MapVersion, ServiceId};

use super::format::PredecessorStatus;

/// An older summary says nothing about holders and load: its process may be stopped.
const MAX_SUMMARY_AGE: Duration = Duration::from_secs(3);

/// What a replaced process would tell control. It travels as JSON, so releases can extend it.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ProcessSummary {
    pub heartbeat: GatewayHeartbeat,
    /// Since the previous summary.
    pub traffic: Vec<ServiceTraffic>,
    pub events: Vec<EventDetail>,
    /// The earlier events, which a new leader needs again. Only the first summary has any.
    pub event_logs: Vec<splice_api::GatewayEventReport>,
    /// On request, it delivers its clients' input and then exits.
    pub can_finish_input: bool,
    /// The format in which it passes its QUIC connections on, on request.
    pub quic_format: String,
}

/// The earlier processes, by their index in QUIC connection IDs.
#[derive(Default)]
pub struct ProcessTable {
    processes: BTreeMap<u8, Process>,
    /// The counts since the last load report.
    traffic: BTreeMap<ServiceId, ServiceTraffic>,
}

struct Process {
    status: PredecessorStatus,
    /// `None` until its first summary.
    heartbeat: Option<(Instant, GatewayHeartbeat)>,
    connection_counts: Vec<(ServiceId, u64)>,
    has_answered: bool,
    can_finish_input: bool,
}

impl ProcessTable {
    pub fn record_status(&mut self, index: u8, status: PredecessorStatus) {
        let process = Process {
            status,
            heartbeat: None,
            connection_counts: Vec::new(),
            has_answered: false,
            can_finish_input: false,
        };
        self.processes.entry(index).or_insert(process).status = status;
    }

    /// Returns the summary's events.
    pub fn record_summary(
        &mut self,
        index: u8,
        summary: ProcessSummary,
        now: Instant,
    ) -> Vec<EventDetail> {
        if let Some(process) = self.processes.get_mut(&index) {
            let counts = summary.traffic.iter().map(|it| (it.service_id, it.connection_count));
            process.connection_counts = counts.collect();
            process.can_finish_input = summary.can_finish_input;
            (process.heartbeat, process.has_answered) = (Some((now, summary.heartbeat)), true);
        }
        for traffic in summary.traffic {
            self.add_traffic(ServiceTraffic { connection_count: 0, ..traffic });
        }
        summary.events
    }

    pub fn remove_process(&mut self, index: u8) {
        self.processes.remove(&index);
    }

    /// Returns whether to ask a process for a summary. One that has not answered gets no second poll.
    pub fn take_poll(&mut self, index: u8) -> bool {
        self.processes.get_mut(&index).is_some_and(|process| mem::take(&mut process.has_answered))
    }

    /// Returns whether a shutdown may wait for any process to deliver its input and exit.
    pub fn can_any_finish_input(&self) -> bool {
        self.processes.values().any(|process| process.can_finish_input)
    }

    pub fn get_status(&self, index: u8) -> Option<PredecessorStatus> {
        self.processes.get(&index).map(|process| process.status)
    }

    pub fn count_connections(&self) -> usize {
        self.processes.values().map(|process| process.status.connection_count).sum()
    }

    /// Returns the version that the gateway may confirm. The processes share one incarnation, and
    /// each may have a link to an instance that a later version fences.
    pub fn limit_version(&self, own_version: MapVersion) -> MapVersion {
        self.processes.values().map(|it| it.status.applied_version).fold(own_version, Ord::min)
    }

    /// Turns the newest process's `heartbeat` into that of the node.
    pub fn merge_heartbeat(&self, heartbeat: &mut GatewayHeartbeat, now: Instant) {
        heartbeat.applied_version = self.limit_version(heartbeat.applied_version);
        heartbeat.connection_count += self.count_connections() as u64;
        let mut silent = BTreeSet::from_iter(mem::take(&mut heartbeat.silent_services));
        let mut reachable = BTreeSet::from_iter(mem::take(&mut heartbeat.reachable_suspects));
        for process in self.processes.values() {
            // An old process may have heard a holder that the newest cannot reach.
            heartbeat.holder_silences_ms.clear();
            // It does not report what it has accepted, so the record starts anew at its exit.
            heartbeat.accepted_epochs.clear();
            heartbeat.upgrade_id = Some(0);
            let latest = process.heartbeat.as_ref();
            heartbeat.release = heartbeat.release.min(latest.and_then(|(_, it)| it.release));
            let finishes = latest.iter().flat_map(|(_, it)| &it.finished_generations);
            for (&service_id, &generation) in finishes {
                heartbeat.finished_generations.entry(service_id).or_insert(generation);
            }
            if let Some((_, other)) = latest.filter(|(time, _)| now < *time + MAX_SUMMARY_AGE) {
                heartbeat.link_count += other.link_count;
                heartbeat.budget_used_bytes += other.budget_used_bytes;
                heartbeat.budget_limit_bytes += other.budget_limit_bytes;
                heartbeat.pressure_percent = heartbeat.pressure_percent.max(other.pressure_percent);
                silent.extend(&other.silent_services);
                reachable.extend(&other.reachable_suspects);
            }
        }
        heartbeat.silent_services = silent.difference(&reachable).copied().collect();
        heartbeat.reachable_suspects = reachable.into_iter().collect();
    }

    /// Turns the newest process's traffic since its last load report into that of the node.
    pub fn merge_traffic(&mut self, mut traffic: Vec<ServiceTraffic>) -> Vec<ServiceTraffic> {
        for &(service_id, connection_count) in
            self.processes.values().flat_map(|it| &it.connection_counts)
        {
            let (arrival_count, message_count, packet_count) = (0, 0, 0);
            traffic.push(ServiceTraffic {
                service_id,
                connection_count,
                arrival_count,
                message_count,
                packet_count,
            });
        }
        traffic.into_iter().for_each(|entry| self.add_traffic(entry));
        mem::take(&mut self.traffic).into_values().collect()
    }

    fn add_traffic(&mut self, mut entry: ServiceTraffic) {
        if let Some(earlier) = self.traffic.remove(&entry.service_id) {
            entry.connection_count += earlier.connection_count;
            entry.arrival_count += earlier.arrival_count;
            entry.message_count += earlier.message_count;
            entry.packet_count += earlier.packet_count;
        }
        self.traffic.insert(entry.service_id, entry);
    }
}
