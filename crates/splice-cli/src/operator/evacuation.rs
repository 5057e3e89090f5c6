//! The end of a forced evacuation: services whose own state keeps them on the host.

use anyhow::{Context, Result, bail};
use serde_json::json;
use splice_api::{
    ErrorCode, MoveFailure, Operation, RestartQuery, Service, path, path::fill_parameter,
};

use super::{
    loss::print_completion, operation::format_operation, service::restart_service, session::Session,
};

/// Prints the finished `operation`, and fails unless each service has moved or was restarted.
pub async fn finish_forced_evacuation(
    session: &Session,
    operation: Operation,
    discards_state: bool,
) -> Result<()> {
    let mut text = format_operation(&operation);
    let (mut restarted_names, mut failover_count) = (Vec::new(), 0);
    for MoveFailure { service: name, is_service_fault, .. } in &operation.failures {
        let request = session.client.get(fill_parameter(path::SERVICE, name));
        let service: Service = match request.send().await {
            Ok(service) => service,
            Err(error) if error.code() == Some(ErrorCode::NotFound) => continue,
            Err(error) => return Err(error).context(text),
        };
        // After any other failure, such as a lack of capacity or a timeout, which a lost target
        // causes too, a restart would lose state that can still move.
        let is_unmovable = *is_service_fault || service.is_hung;
        if !is_unmovable || service.holder.map(|holder| holder.host) != operation.host {
            continue;
        }
        if discards_state && operation.cancelled_count == 0 {
            let options = RestartQuery {
                keep_revision: service.pending_revision.is_some(),
                // A server with files would otherwise start again on this host.
                discard_state: service.replicas.is_empty(),
            };
            text += &format!("\nrestarting service {name}");
            let restarted =
                restart_service(session, name, options).await.with_context(|| text.clone())?;
            if restarted.generation == service.generation {
                text += ": it has failed over to its replica";
                failover_count += 1;
            } else {
                text += ": its state and connections are lost";
                restarted_names.push(name);
            }
        } else {
            text += &format!("\nservice {name} keeps running; --discard-state restarts it empty");
        }
    }
    let mut document = json!(operation);
    document["restarted_services"] = json!(restarted_names);
    let has_only_restarts = operation.failed_count > 0
        && restarted_names.len() + failover_count == operation.failed_count as usize
        && operation.cancelled_count + operation.lost_count == 0;
    if operation.has_succeeded() || has_only_restarts {
        let has_loss = !operation.losses.is_empty() || !restarted_names.is_empty();
        return print_completion(&session.output, &document, text, has_loss);
    }
    session.output.print_if_json(&document)?;
    bail!(text)
}
