//! What the loss of one zone may cost.
//!
//! `Environment::check_reset` allows no reset on a live gateway except by a takeover, so the check
//! of the generations also covers the clients of the surviving gateways.

use std::collections::BTreeSet;

use splice_api::{Failover, Service};

use super::{FaultKind, ZoneFault};
use crate::world::World;

/// Each replicated service has run outside the zone within this time after control is available.
const FAILOVER_TIMEOUT_MS: u64 = 1_500;
/// The most that earlier delays add to the timeout between a holder and its replica.
const MAX_EXTENSION_MS: u64 = 800;
/// By then every replicated service has had both copies outside the zone.
const PROTECTION_TIMEOUT_MS: u64 = 15_000;
/// By then every service without a replica runs outside the zone.
const RESTART_TIMEOUT_MS: u64 = 30_000;
/// An instance that delivers events this long after the fault is no longer about to stall.
const STALL_DELAY_MS: u64 = 400;

pub(super) struct ZoneOracle<'a> {
    fault: &'a ZoneFault,
    services: Vec<ServiceProgress>,
    failover_count: u64,
    failover_timeout_ms: u64,
}

struct ServiceProgress {
    initial: Service,
    /// The fault has hit an instance of the service.
    is_hit: bool,
    has_run: bool,
    has_been_protected: bool,
}

impl<'a> ZoneOracle<'a> {
    pub fn new(world: &World, fault: &'a ZoneFault) -> Self {
        let services = world.environment.control.map.list_services().into_iter().map(|initial| {
            let mut instances = initial.holder.iter().chain(&initial.target);
            let is_hit = instances.any(|instance| fault.members.contains(&instance.host));
            ServiceProgress { initial, is_hit, has_run: false, has_been_protected: false }
        });
        let extension = world.instances.values().map(|it| it.get_timeout_extension()).max();
        // A holder that can only send restarts its replica's timeout, so the two timeouts add up.
        let extension = extension.filter(|_| matches!(fault.kind, FaultKind::Partition(Some(_))));
        let extension_ms = MAX_EXTENSION_MS.min(extension.unwrap_or_default().as_millis() as u64);
        Self {
            fault,
            services: services.collect(),
            failover_count: list_failovers(world).0,
            failover_timeout_ms: FAILOVER_TIMEOUT_MS + extension_ms,
        }
    }

    /// Checks the deadlines of the recovery. Call it after each step while the fault is in force.
    pub fn check_recovery(&mut self, world: &World) {
        let (fault, environment) = (self.fault, &world.environment);
        // A holder that control or a gateway hears keeps its service.
        if !fault.is_silent() {
            return;
        }
        let now_ms = environment.now_ms;
        let is_outside = |host: &String| !fault.members.contains(host);
        for progress in self.services.iter_mut() {
            let Service { name, service_id, .. } = &progress.initial;
            progress.has_run |= now_ms >= fault.start_ms + STALL_DELAY_MS
                && world.instances.values().any(|it| {
                    it.launch.service_id == *service_id
                        && is_outside(&it.launch.host)
                        && it.is_delivering()
                });
            if !environment.options.has_replicas {
                // A holder that a gateway of its zone serves is alive, and is never fenced.
                let may_serve = fault.is_partial && matches!(fault.kind, FaultKind::Partition(_));
                let is_on_time = now_ms < fault.start_ms + RESTART_TIMEOUT_MS || may_serve;
                assert!(progress.has_run || is_on_time, "P7: {name} does not restart");
                continue;
            }
            let is_on_time = now_ms < fault.available_ms + self.failover_timeout_ms;
            assert!(progress.has_run || is_on_time, "P9: {name} does not run outside the zone");
            if !progress.has_been_protected {
                let service = world.get_service(*service_id);
                progress.has_been_protected = service.unprotected_reason.is_none()
                    && service.holder.is_some_and(|holder| is_outside(&holder.host))
                    && service.replicas.iter().all(|replica| is_outside(&replica.host));
                let is_on_time = now_ms < fault.start_ms + PROTECTION_TIMEOUT_MS;
                assert!(progress.has_been_protected || is_on_time, "P9: {name} stays unprotected");
            }
        }
    }

    /// Checks that a fence command may power off `members` now.
    pub fn check_power_off(&self, world: &World, members: &BTreeSet<String>) {
        let (fault, environment) = (self.fault, &world.environment);
        let config = &environment.control.config;
        assert!(!environment.options.has_replicas, "P9: a failover needs no fence");
        assert!(
            members.is_subset(&fault.members) && fault.is_silent(),
            "P7: a fence command powers off {members:?}, which are heard"
        );
        let host_count = fault.members.iter().filter(|name| name.starts_with("host")).count();
        let timeout_ms = match host_count {
            1 => config.holder_timeout_ms,
            _ => config.outage_timeout_ms,
        };
        let is_due = environment.now_ms >= fault.start_ms + timeout_ms;
        assert!(is_due, "P7: a fence command runs before its timeout in {}", fault.zone);
    }

    /// Call it once the zone has returned, and the cluster is stable.
    pub fn check_losses(&self, world: &World) {
        let (fault, has_replicas) = (self.fault, world.environment.options.has_replicas);
        let is_holder_lost = fault.kind != FaultKind::ControlPartition;
        let (total_count, failovers) = list_failovers(world);
        let count = (total_count - self.failover_count) as usize;
        for Failover { service, source_host, .. } in failovers.iter().rev().take(count) {
            let is_needed = is_holder_lost && fault.members.contains(source_host);
            assert!(is_needed, "P9: a needless failover of {service} from {source_host}");
        }
        for ServiceProgress { initial, is_hit, .. } in &self.services {
            let may_restart = !has_replicas && *is_hit && fault.is_silent();
            let is_kept = world.get_service(initial.service_id).generation == initial.generation;
            assert!(
                is_kept || may_restart,
                "P9: the loss of a zone cost {} its state",
                initial.name
            );
        }
    }
}

/// Returns the number of failovers so far, and the latest ones.
fn list_failovers(world: &World) -> (u64, Vec<Failover>) {
    let (control, now_ms) = (&world.environment.control, world.environment.now_ms);
    let status = control.scheduler.get_status(&control.map, now_ms, String::new(), Vec::new());
    (status.failover_count, status.failovers)
}
