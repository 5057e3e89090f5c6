//! What recent starts, moves and power-offs have shown about a host.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_proto::id::{InstanceId, MapVersion};

use super::Cluster;
use crate::Since3;

const MIN_QUARANTINE_MS: u64 = 30_000;
const MAX_QUARANTINE_MS: u64 = 600_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct HostHealth {
    /// The version at which an instance last became ready on the host.
    pub last_start_version: MapVersion,
    /// It stays after its end, until a start succeeds, so that the next one lasts longer.
    pub quarantine: Option<Quarantine>,
    /// When the fence command was last started for the host.
    pub power_off_at_ms: Option<u64>,
    /// A start has failed on the host, and none has succeeded since.
    #[serde(with = "As::<Since3>")]
    has_failed_start: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Quarantine {
    pub ends_at_ms: u64,
    duration_ms: u64,
    reason: String,
}

impl HostHealth {
    /// Returns `None` unless the host is in quarantine at `now_ms`.
    pub fn get_quarantine_reason(&self, now_ms: u64) -> Option<&str> {
        let quarantine = self.quarantine.as_ref()?;
        (now_ms < quarantine.ends_at_ms).then_some(&quarantine.reason)
    }
}

impl Cluster {
    pub fn quarantine_host(&mut self, name: &str, reason: String) {
        let (now_ms, is_version_1) = (self.time_ms, self.is_version_1());
        let Some(health) = self.hosts.get_mut(name).map(|host| &mut host.health) else { return };
        if is_version_1 || health.get_quarantine_reason(now_ms).is_some() {
            return;
        }
        let previous_ms = health.quarantine.as_ref().map_or(0, |previous| previous.duration_ms);
        let duration_ms = (2 * previous_ms).clamp(MIN_QUARANTINE_MS, MAX_QUARANTINE_MS);
        let action = format!("quarantine host {name} for {duration_ms} ms: {reason}");
        health.quarantine =
            Some(Quarantine { ends_at_ms: now_ms + duration_ms, duration_ms, reason });
        self.record_audit("scheduler", action);
    }

    /// An operator's cordon or uncordon replaces the quarantine.
    pub fn end_quarantine(&mut self, name: &str) {
        if let Some(host) = self.hosts.get_mut(name) {
            host.health.quarantine = None;
        }
    }

    pub fn record_start_failure(&mut self, host: &str) {
        let is_version_3 = self.is_version_3();
        if let Some(record) = self.hosts.get_mut(host) {
            record.health.has_failed_start = is_version_3;
        }
    }

    /// Records that an instance of `service_name` is ready on `host`. Only that shows its earlier
    /// failures on `failed_hosts` to be faults of those hosts, and not of its command.
    pub fn record_start(&mut self, service_name: &str, host: &str, failed_hosts: &[String]) {
        if let Some(record) = self.hosts.get_mut(host) {
            (record.health.last_start_version, record.health.quarantine) = (self.version, None);
            record.health.has_failed_start = false;
        }
        if failed_hosts.iter().any(|failed_host| failed_host == host) {
            return;
        }
        for failed_host in failed_hosts {
            // A start there would have ended the quarantine, had this one been ready earlier.
            let record = self.hosts.get(failed_host);
            if self.is_version_3() && record.is_some_and(|it| !it.health.has_failed_start) {
                continue;
            }
            let reason = format!("service {service_name} failed to start on it, but not on {host}");
            self.quarantine_host(failed_host, reason);
        }
    }
}

/// Silence that leaders have observed in periods that began with an election or a pause.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObservedSilences {
    /// Of the agents that are not yet marked silent.
    pub(crate) hosts_ms: BTreeMap<String, u64>,
    /// Counts only the time in which every other condition of a takeover held. The time is scaled
    /// to `outage_timeout_ms`, because a later leader does not know which timeout applied to it.
    pub(crate) holders_ms: BTreeMap<InstanceId, u64>,
}

impl ObservedSilences {
    pub(crate) fn get_host_silence_ms(&self, name: &str) -> u64 {
        self.hosts_ms.get(name).copied().unwrap_or(0)
    }
}
