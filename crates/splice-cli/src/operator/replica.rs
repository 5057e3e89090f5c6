//! Shows replicas and failovers, and waits for a replica.

use anyhow::{Context, Result, bail};
use splice_api::{Failover, Service};

use super::{
    output::{format_optional, format_table, format_time, format_variant},
    service::wait_for_service,
    session::Session,
};

/// Returns the service once its replica is in sync, if it asks for one.
pub async fn wait_for_replica(session: &Session, service: Service) -> Result<Service> {
    if service.unprotected_reason.is_none() {
        return Ok(service);
    }
    let result = wait_for_service(session, &service.name, check_replica).await;
    result.with_context(|| format!("service {} runs, but is unprotected", service.name))
}

/// Returns what the replica waits for, or fails if the service cannot have one.
pub fn check_replica(service: &Service) -> Result<Option<String>> {
    if let Some(refusal) = &service.replica_refusal {
        let name = &service.name;
        bail!("replicas are refused: {refusal}; run `splice service update {name} --replicas 0`");
    }
    let reason = service.unprotected_reason.as_deref();
    Ok(reason.map(|reason| reason.trim_start_matches("waiting for ").to_owned()))
}

pub fn format_replicas(service: &Service) -> String {
    let replicas = service.replicas.iter().map(|replica| {
        let (pid, state) = (format_optional(replica.pid), format_variant(replica.state));
        format!("{} (pid {pid}, {state})", replica.host)
    });
    replicas.collect::<Vec<_>>().join(", ")
}

pub fn format_unprotected_services(services: Vec<Service>) -> String {
    let rows = services.into_iter().map(|it| [it.name, format_optional(it.unprotected_reason)]);
    format_table(["UNPROTECTED SERVICE", "REASON"], rows)
}

pub fn format_failovers(failovers: Vec<Failover>) -> String {
    let rows = failovers.into_iter().map(|failover| {
        let Failover { service, source_host, target_host, reason, promoted_at_ms, .. } = failover;
        [format_time(promoted_at_ms), service, source_host, target_host, reason]
    });
    format_table(["FAILOVER", "SERVICE", "FROM", "TO", "REASON"], rows)
}
