//! Starts a generation on the host that has the service's files.

use super::Observation;
use crate::service::{FileCopy, ServiceRecord};

/// A host that has shut down in order gets this many times `file_host_timeout_ms` for its reboot.
const SHUTDOWN_TIMEOUT_FACTOR: u64 = 10;
/// A start with files may replay a log, so its timeout doubles this often, and again with each failure.
const MIN_START_DOUBLINGS: u32 = 2;
const MAX_START_DOUBLINGS: u32 = 10;

/// Where the files let a first instance start.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FilePlacement<'a> {
    Anywhere,
    /// On this host if it can take an instance, and otherwise anywhere.
    Preferred(&'a str),
    /// On this live host, even if it is cordoned or has failed a start.
    Required(&'a str),
    /// Nowhere yet.
    Deferred,
}

impl<'a> Observation<'a> {
    pub fn select_file_placement(&self, service: &'a ServiceRecord) -> FilePlacement<'a> {
        // A server on any host would load external files before their final save.
        if let Some(copy) = service.files.get_last()
            && copy.instance_id.is_some_and(|id| service.get_instance(id).is_some())
            && self.is_agent_live(&copy.host)
            && service.has_external_files(service.revisions.running.revision_index)
        {
            return FilePlacement::Deferred;
        }
        let Some(current) = service.files.get_current() else { return FilePlacement::Anywhere };
        let host = current.host.as_str();
        // A holder that served beside a silent agent has shown that its host was up.
        let may_return = self.may_return(host)
            || self.map.cluster.hosts.contains_key(host)
                && !self.is_unheld_for(service, self.get_return_timeout_ms(host));
        let candidate = service.files.get_candidate().map(|it| (it, self.may_return(&it.host)));
        let mut copies = candidate.into_iter().chain([(current, may_return)]);
        if copies.any(|(copy, may_return)| self.should_await_exit(service, copy, may_return)) {
            return FilePlacement::Deferred;
        }
        if !current.is_required() {
            let has_files = current.has_files
                || service.files.is_relaunching()
                || (current.is_state && service.has_own_working_directory());
            return if has_files {
                FilePlacement::Preferred(host)
            } else {
                FilePlacement::Anywhere
            };
        }
        // After a restore, any host that has not answered may have a later copy.
        let mut unanswered_hosts = self.map.cluster.unanswered_hosts.iter();
        if unanswered_hosts.any(|name| self.may_return(name)) {
            return FilePlacement::Deferred;
        }
        match self.is_agent_live(host) {
            true if self.should_await_reboot(service, host) => FilePlacement::Deferred,
            true => FilePlacement::Required(host),
            false if may_return => FilePlacement::Deferred,
            false => FilePlacement::Anywhere,
        }
    }

    /// Returns the time in which an instance of `service` on `host` must become ready.
    pub fn get_start_timeout_ms(&self, service: &ServiceRecord, host: &str) -> u64 {
        if service.route.holder.is_some() || service.files.get_required_host() != Some(host) {
            return self.config.start_timeout_ms;
        }
        let doubling_count = service.recovery.failure_count.saturating_add(MIN_START_DOUBLINGS);
        self.config.start_timeout_ms.saturating_mul(1 << doubling_count.min(MAX_START_DOUBLINGS))
    }

    /// Returns whether the instance of `copy` may still write, or its agent has yet to say what it
    /// has left. `may_return` says that its host is live, or is still awaited.
    fn should_await_exit(
        &self,
        service: &ServiceRecord,
        copy: &FileCopy,
        may_return: bool,
    ) -> bool {
        if !copy.is_state || copy.instance_id.and_then(|id| service.get_instance(id)).is_none() {
            return false;
        }
        match copy.has_files {
            true => may_return,
            // Its final save may be its first file.
            false => self.is_agent_live(&copy.host),
        }
    }

    /// Returns whether a server that started on the live `host` now would be stopped by a power-off.
    /// The only host of a cluster starts it all the same, as it does any service.
    fn should_await_reboot(&self, service: &ServiceRecord, host: &str) -> bool {
        self.expects_power_off(host)
            && self.map.cluster.hosts.len() > 1
            && !self.is_unheld_for(service, self.get_return_timeout_ms(host))
    }

    /// Returns whether `host` is live, or has been silent for less than its timeout.
    fn may_return(&self, host: &str) -> bool {
        self.is_agent_live(host)
            || (self.map.cluster.hosts.contains_key(host)
                && !self.is_agent_silent_for(host, self.get_return_timeout_ms(host)))
    }

    fn get_return_timeout_ms(&self, host: &str) -> u64 {
        let load = self.get_host_load(host).unwrap_or_default();
        let is_planned = load.expects_power_off || load.is_stopping_instances;
        let factor = if is_planned { SHUTDOWN_TIMEOUT_FACTOR } else { 1 };
        self.config.file_host_timeout_ms.saturating_mul(factor)
    }

    fn is_agent_live(&self, name: &str) -> bool {
        self.map.cluster.hosts.get(name).is_some_and(|host| self.is_host_live(name, host))
    }

    fn is_unheld_for(&self, service: &ServiceRecord, timeout_ms: u64) -> bool {
        service.files.unheld_at_ms.is_some_and(|at_ms| self.has_elapsed(at_ms, timeout_ms))
    }
}
