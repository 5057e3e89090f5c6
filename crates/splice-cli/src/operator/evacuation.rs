//! The end of a forced evacuation: services whose own state keeps them on the host.

use anyhow::{Context, Result, bail};
use serde_json::json;
use splice_api::{MoveFailure, Operation, Service, path, path::fill_parameter};

use super::{operation::format_operation, service::restart_service, session::Session};

/// Parts of the reasons for which no other target would do better. After any other failure, such as
/// a lack of capacity, a restart would lose state that can still move. That includes timeouts, which a
/// paused or partitioned target causes too.
const STATE_FAILURE_TEXTS: [&str; 5] = [
    "the service's snapshot failed",
    "the service refused the move",
    "the target cannot restore the checkpoint",
    "is hung; only a restart",
    "waiting for the hung holder",
];

/// Prints the finished `operation`, and fails unless each service has moved or was restarted.
pub async fn finish_forced_evacuation(
    session: &Session,
    operation: Operation,
    discards_state: bool,
) -> Result<()> {
    let mut text = format_operation(&operation);
    let mut restarted_names = Vec::new();
    for MoveFailure { service: name, reason, .. } in &operation.failures {
        if !STATE_FAILURE_TEXTS.iter().any(|part| reason.contains(part)) {
            continue;
        }
        let request = session.client.get(fill_parameter(path::SERVICE, name));
        let service: Service = request.send().await.with_context(|| text.clone())?;
        if service.holder.map(|holder| holder.host) != operation.host {
            continue;
        }
        if discards_state && operation.cancelled_count == 0 {
            text += &format!("\nrestarting service {name}: its state and connections are lost");
            restart_service(session, name).await.with_context(|| text.clone())?;
            restarted_names.push(name);
        } else {
            text += &format!("\nservice {name} keeps running; --discard-state restarts it empty");
        }
    }
    let mut document = json!(operation);
    document["restarted_services"] = json!(restarted_names);
    let has_only_restarts = !restarted_names.is_empty()
        && restarted_names.len() == operation.failed_count as usize
        && operation.cancelled_count + operation.lost_count == 0;
    if operation.has_succeeded() || has_only_restarts {
        return session.output.print(&document, |_| text);
    }
    session.output.print_if_json(&document)?;
    bail!(text)
}
