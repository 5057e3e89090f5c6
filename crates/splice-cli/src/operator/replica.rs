//! Shows replicas and failovers, and waits for a replica.

use anyhow::{Context, Result, bail};
use splice_api::{Failover, Service, path, path::fill_parameter};

use super::{
    output::{format_optional, format_table, format_time, format_variant},
    session::{Progress, Session},
};

/// Returns the service once its replica is in sync, if it asks for one.
pub async fn wait_for_replica(
    session: &Session,
    service: Service,
    default_timeout: std::time::Duration,
) -> Result<Service> {
    if service.unprotected_reason.is_none() {
        return Ok(service);
    }
    let request = session.client.get(fill_parameter(path::SERVICE, &service.name));
    let poll = async || {
        let service: Service = request.send().await?;
        Ok(match check_replica(&service)? {
            Some(reason) => Progress::WaitingFor(reason),
            None => Progress::Done(service),
        })
    };
    let result = session.wait_with_default_timeout(default_timeout, poll).await;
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
