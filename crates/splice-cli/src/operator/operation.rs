//! `splice operation`, and what reshuffles, rollouts and evacuations share.

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use splice_api::{
    Operation, OperationId, OperationPlan,
    path::{self, fill_parameter},
};
use splice_client::Request;
use splice_proto::id::MapVersion;

use super::{
    loss::print_completion,
    output::{ProgressReporter, format_optional, format_table, format_variant},
    session::{LONG_POLL_WAIT, Progress, Session},
};

#[derive(Args)]
pub struct OperationOptions {
    /// Keep at most this many of the moves in flight.
    #[arg(long, value_name = "COUNT")]
    pub concurrency: Option<u32>,
    /// Override one gateway's veto, reset the clients that block a move, and restart the services
    /// whose state cannot move. The result lists each such loss.
    #[arg(long)]
    pub force: bool,
    /// List the services that would move, and change nothing.
    #[arg(long)]
    pub dry_run: bool,
}

#[derive(Subcommand)]
pub enum OperationCommand {
    /// List unfinished and recent operations.
    List,
    /// Show one operation.
    Get { operation_id: u64 },
    /// Show an operation's progress until it finishes.
    Wait { operation_id: u64 },
    /// Cancel the moves of an operation that are not yet released.
    Cancel { operation_id: u64 },
}

pub async fn run_command(session: &Session, command: OperationCommand) -> Result<()> {
    let Session { client, output, .. } = session;
    let request = match command {
        OperationCommand::List => {
            return output.print_response(client.get(path::OPERATIONS), format_operations).await;
        }
        OperationCommand::Wait { operation_id } => {
            return follow_operation(session, MapVersion(operation_id)).await;
        }
        OperationCommand::Get { operation_id } => {
            client.get(fill_parameter(path::OPERATION, operation_id))
        }
        OperationCommand::Cancel { operation_id } => {
            client.post(fill_parameter(path::OPERATION_CANCEL, operation_id))
        }
    };
    output.print_response(request, |operation| format_operation(&operation)).await
}

/// Sends a request that answers an [`OperationPlan`], and follows the operation to its end.
pub async fn start_operation(session: &Session, request: Request<'_>, no_wait: bool) -> Result<()> {
    start_operation_with(session, request, no_wait, async |id| follow_operation(session, id).await)
        .await
}

/// Like [`start_operation`], but `follow` waits for the operation and prints its result.
pub async fn start_operation_with(
    session: &Session,
    request: Request<'_>,
    no_wait: bool,
    follow: impl AsyncFnOnce(OperationId) -> Result<()>,
) -> Result<()> {
    let plan: OperationPlan = request.send().await?;
    match plan.operation_id {
        None => session.output.print(&plan, format_dry_run),
        Some(id) if no_wait => session
            .output
            .print(&plan, |plan| format!("started operation {id} with {} moves", plan.moves.len())),
        Some(id) => {
            let cancel_path = fill_parameter(path::OPERATION_CANCEL, id);
            session.cancel_on_interrupt(cancel_path, follow(id)).await
        }
    }
}

pub fn format_operations(operations: Vec<Operation>) -> String {
    let header = [
        "OPERATION",
        "KIND",
        "HOST",
        "REMAINING",
        "COMPLETED",
        "FAILED",
        "CANCELLED",
        "LOST",
        "RESTARTED",
        "RESETS",
    ];
    let rows = operations.iter().map(|operation| {
        [
            operation.operation_id.to_string(),
            format_variant(operation.kind),
            format_optional(operation.host.as_ref()),
            count_remaining_moves(operation).to_string(),
            operation.completed_count.to_string(),
            operation.failed_count.to_string(),
            operation.cancelled_count.to_string(),
            operation.lost_count.to_string(),
            operation.state_loss_count.to_string(),
            operation.reset_connection_count.to_string(),
        ]
    });
    format_table(header, rows)
}

/// Returns the finished operation, and its finished rollback if it has one.
pub async fn wait_for_result(
    session: &Session,
    id: OperationId,
) -> Result<(Operation, Option<Operation>)> {
    let operation = wait_for_operation(session, id).await?;
    Ok(match operation.rollback_id {
        Some(rollback_id) => (operation, Some(wait_for_operation(session, rollback_id).await?)),
        None => (operation, None),
    })
}

/// Fails unless every move completes and every target survives.
async fn follow_operation(session: &Session, id: OperationId) -> Result<()> {
    let (operation, rollback) = wait_for_result(session, id).await?;
    if !operation.has_succeeded() {
        session.output.print_if_json(&operation)?;
        let operations = [&operation].into_iter().chain(&rollback);
        bail!(operations.map(format_operation).collect::<Vec<_>>().join("\n"));
    }
    let has_loss = !operation.losses.is_empty();
    print_completion(&session.output, &operation, format_operation(&operation), has_loss)
}

pub async fn wait_for_operation(session: &Session, id: OperationId) -> Result<Operation> {
    let request = session.client.get(fill_parameter(path::OPERATION, id)).wait(LONG_POLL_WAIT);
    let mut progress = ProgressReporter::new();
    let poll = async || {
        let operation: Operation = request.send().await?;
        let remaining_count = count_remaining_moves(&operation);
        if operation.finished_at_ms.is_some() {
            return Ok(Progress::Done(operation));
        }
        let message = format!("moves of operation {id}, {} failed", operation.failed_count);
        progress.update(operation.finished_count().into(), operation.total_count.into(), &message);
        Ok(Progress::WaitingFor(match remaining_count {
            0 => format!("the targets to stay healthy; see `splice operation wait {id}`"),
            count => format!("{count} moves, which continue until `splice operation cancel {id}`"),
        }))
    };
    session.wait_until(poll).await
}

fn count_remaining_moves(operation: &Operation) -> u32 {
    operation.total_count - operation.finished_count()
}

pub fn format_operation(operation: &Operation) -> String {
    let Operation {
        operation_id, total_count, completed_count, failed_count, cancelled_count, ..
    } = operation;
    let mut text = format!(
        "{} {operation_id}: {completed_count} of {total_count} moves completed, {failed_count} \
         failed, {cancelled_count} cancelled",
        format_variant(operation.kind)
    );
    if operation.lost_count > 0 {
        text += &format!(", {} targets lost after activation", operation.lost_count);
    }
    if operation.state_loss_count > 0 {
        text += &format!(", {} services lost their state", operation.state_loss_count);
    }
    if operation.reset_connection_count > 0 {
        text += &format!(", {} blocking clients reset", operation.reset_connection_count);
    }
    text.extend(operation.halt_reason.iter().map(|reason| format!("; halted: {reason}")));
    for failure in operation.failures.iter().chain(&operation.losses) {
        text += &format!("\n  {}: {}", failure.service, failure.reason);
    }
    text
}

pub fn format_dry_run(plan: &OperationPlan) -> String {
    let rows = plan.moves.iter().map(|planned| {
        [
            planned.service.clone(),
            format_optional(planned.source_host.as_ref()),
            format_optional(planned.refusal.as_ref()),
            format_optional(planned.loss.as_ref()),
        ]
    });
    let table = format_table(["SERVICE", "FROM", "REFUSAL", "LOSS"], rows);
    let move_count = plan.moves.iter().filter(|planned| planned.refusal.is_none()).count();
    format!("{table}dry run: {move_count} of {} moves would be queued", plan.moves.len())
}
