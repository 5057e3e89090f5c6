//! The choice of a replica's host. Until it is in sync, a replica uses the budgets of a move.

use splice_api::{MoveMode, MoveRequest};

use super::{Blocker, Capacity, HostUsage};
use crate::service::{InstanceRecord, MoveRecord, ServiceRecord};

/// The target copies the whole state to its replica while clients wait, at about 10 ms per MB.
const MAX_PROTECTED_STATE_BYTES: u64 = 64 << 20;

impl<'a> Capacity<'a> {
    /// Selects and charges a host for the replica of `service`.
    pub fn reserve_replica(&mut self, service: &'a ServiceRecord) -> Result<&'a str, Blocker<'a>> {
        let source = &service.get_holder().ok_or(Blocker::NoHost)?.host;
        let state_bytes = self.observation.estimate_state_bytes(service);
        self.check_queue(None, source)?;
        self.check_source(source, state_bytes)?;
        let host = self.select_replica_host(service, self.get_host(source)?, state_bytes, false)?;
        self.reserve_address(host, 1);
        self.charge_replica(service, host);
        Ok(host)
    }

    /// Selects a host for the replica of the target of `record`, or none if the move must do without.
    /// Call it before the move is reserved.
    pub fn select_next_replica_host(
        &self,
        service: &ServiceRecord,
        record: &MoveRecord,
        target_host: &'a str,
    ) -> Result<Option<&'a str>, Blocker<'a>> {
        let state_bytes = self.observation.estimate_state_bytes(service);
        // The relay to the replica may be what made the earlier attempts fail.
        if record.request.mode != MoveMode::Move
            || !service.needs_next_replica()
            || state_bytes > MAX_PROTECTED_STATE_BYTES
            || record.is_last_retry()
        {
            return Ok(None);
        }
        let can_wait = !record.request.force
            && record.evacuated_host.is_none()
            && record.status.operation_id.is_some_and(|id| {
                self.operation_move_counts.contains_key(&id)
                    || self.retiring_operations.contains(&id)
            });
        match self.select_replica_host(service, self.get_host(target_host)?, state_bytes, true) {
            Ok(host) => Ok(Some(host)),
            Err(blocker @ (Blocker::HostBudget(_) | Blocker::TransferBudget(_))) => Err(blocker),
            Err(blocker @ (Blocker::Address(_) | Blocker::InstanceLimit(_))) if can_wait => {
                Err(blocker)
            }
            Err(_) => Ok(None),
        }
    }

    pub fn reserve_next_replica(&mut self, service: &ServiceRecord, host: &str) {
        self.reserve_address(host, 1);
        self.charge_arrival(host, self.observation.estimate_state_bytes(service), 0);
    }

    /// Returns whether the replica of `service` has the address or the instance slot without which
    /// `request` cannot be admitted.
    pub fn is_blocked_by_replica(&self, service: &'a ServiceRecord, request: &MoveRequest) -> bool {
        let get_usage = |instance: Option<&'a InstanceRecord>| self.get_host(&instance?.host).ok();
        let Some((source, host)) =
            get_usage(service.get_holder()).zip(get_usage(service.get_replica()))
        else {
            return false;
        };
        let is_full = |host| {
            matches!(
                self.check_resources(host, 0),
                Err(Blocker::Address(_) | Blocker::InstanceLimit(_))
            )
        };
        let lacks_address =
            |target: &HostUsage| target.pool == host.pool && self.free_addresses[&host.pool] == 0;
        match (request.mode, request.to.as_deref()) {
            (MoveMode::Readdress, _) => lacks_address(source),
            (_, Some(name)) if name != host.name => {
                self.hosts.iter().any(|it| it.name == name && lacks_address(it))
            }
            (_, Some(_)) => is_full(host),
            (_, None) => {
                let mut others = self.schedulable.iter().map(|&index| &self.hosts[index]);
                is_full(host) && others.all(|other| other.name == source.name || is_full(other))
            }
        }
    }

    pub(super) fn charge_replica(&mut self, service: &ServiceRecord, host: &str) {
        let state_bytes = self.observation.estimate_state_bytes(service);
        self.active_move_count += 1;
        self.charge_departure(service, state_bytes, 0);
        self.charge_arrival(host, state_bytes, 0);
    }

    /// Returns the host with the fewest instances in another failure domain, or in a cluster with
    /// only one domain, any other host. A replica waits for the budget of a reliable host rather
    /// than start on one that may be dead. With `is_source_unreserved`, `source` needs an address too.
    fn select_replica_host(
        &self,
        service: &ServiceRecord,
        source: &HostUsage<'a>,
        state_bytes: u64,
        is_source_unreserved: bool,
    ) -> Result<&'a str, Blocker<'a>> {
        let is_separate = |host: &HostUsage| {
            source.failure_domain.is_none() || host.failure_domain != source.failure_domain
        };
        let has_domains = self.hosts.iter().any(is_separate);
        let hosts = (self.schedulable.iter().map(|&index| &self.hosts[index]))
            .filter(|host| host.name != source.name && (is_separate(host) || !has_domains));
        let check_host = |host: &HostUsage<'a>| {
            super::require(host.supports_replicas, Blocker::AgentRelease(host.name))?;
            let is_shared = is_source_unreserved && host.pool == source.pool;
            super::require(
                !is_shared || self.free_addresses[&host.pool] > 1,
                Blocker::Address(host.name),
            )?;
            self.check_resources(host, state_bytes)
        };
        let holder_host = service.get_holder().map(|holder| holder.host.as_str());
        let failed_hosts = &service.replication.failed_hosts;
        let selected = hosts.min_by_key(|host| {
            let failure_index = failed_hosts.iter().rev().position(|name| name == host.name);
            let risk = (check_host(host).is_err(), failure_index, host.is_unreliable);
            let is_busy = self.check_arrival(host, state_bytes).is_err();
            (risk, Some(host.name) == holder_host, is_busy, host.instance_count, host.rank())
        });
        let host = selected.ok_or(if has_domains { Blocker::NoDomain } else { Blocker::NoHost })?;
        check_host(host).and_then(|()| self.check_arrival(host, state_bytes)).map(|()| host.name)
    }
}
