//! `splice rollout`.

use std::time::Duration;

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use splice_api::{
    RollbackRequest, RolloutRequest, RolloutStatus, Selection, ServiceRevision, path,
};

use super::{
    loss::print_completion,
    operation::{OperationOptions, format_operation, start_operation, wait_for_result},
    output::format_table,
    parse::{parse_seconds, to_milliseconds},
    reshuffle::Selectors,
    service::ServiceName,
    session::Session,
};

const MAX_LISTED_SERVICES: usize = 10;

#[derive(Subcommand)]
pub enum RolloutCommand {
    /// Deploy pending revisions: a canary, then growing batches. A failure halts and rolls back.
    ///
    /// A revision that has failed is deployed only if no other is pending, or if --service names its
    /// service. If none is pending, this deploys the programs that were replaced at the same path.
    Start {
        #[command(flatten)]
        options: RolloutOptions,
        /// The number of services in the first batch [default: 1].
        #[arg(long, value_name = "COUNT")]
        canary: Option<u32>,
        /// The time for which a batch must stay healthy [default: the scheduler's min_healthy_ms].
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        min_healthy: Option<Duration>,
        /// After a halt, leave the services that have moved on the new revision.
        #[arg(long)]
        no_rollback: bool,
    },
    /// Wait for the latest rollout, and show it with the pending revisions. Fails if it failed.
    Status {
        #[command(flatten)]
        selectors: Selectors,
        /// Show the current state, and succeed whatever it is.
        #[arg(long)]
        no_wait: bool,
    },
    /// Discard the latest deployment's revisions, and move its services back to their previous ones.
    ///
    /// With selectors, this undoes the last deployment of each selected service. Each further undo
    /// goes back one more deployment.
    Undo {
        #[command(flatten)]
        options: RolloutOptions,
        /// Return to this revision of `rollout history`.
        #[arg(long, value_name = "NUMBER", requires = "services")]
        to_revision: Option<u32>,
    },
    /// List the revisions of a service that are running or pending, or that an undo can return to.
    History(ServiceName),
}

#[derive(Args)]
pub struct RolloutOptions {
    #[command(flatten)]
    selectors: Selectors,
    #[command(flatten)]
    operation: OperationOptions,
    /// Return once the request is committed.
    #[arg(long)]
    no_wait: bool,
}

pub async fn run_command(session: &Session, command: RolloutCommand) -> Result<()> {
    match command {
        RolloutCommand::Start { options, canary, min_healthy, no_rollback } => {
            let body = RolloutRequest {
                selection: options.selectors.into(),
                canary_count: canary,
                min_healthy_ms: min_healthy.map(to_milliseconds),
                max_concurrent_moves: options.operation.concurrency,
                skip_rollback: no_rollback,
                force: options.operation.force,
                dry_run: options.operation.dry_run,
            };
            start_operation(
                session,
                session.client.post(path::ROLLOUTS).json(&body),
                options.no_wait,
            )
            .await
        }
        RolloutCommand::Status { selectors, no_wait } => {
            print_status(session, &selectors.into(), no_wait).await
        }
        RolloutCommand::History(ServiceName { name }) => {
            let request = session.client.get(path::fill_parameter(path::SERVICE_REVISIONS, name));
            session.output.print_response(request, format_revisions).await
        }
        RolloutCommand::Undo { options, to_revision } => {
            let RolloutOptions { selectors, operation, no_wait } = options;
            let body = RollbackRequest {
                to_revision,
                selection: selectors.into(),
                max_concurrent_moves: operation.concurrency,
                force: operation.force,
                dry_run: operation.dry_run,
            };
            start_operation(session, session.client.post(path::ROLLBACKS).json(&body), no_wait)
                .await
        }
    }
}

async fn print_status(session: &Session, selection: &Selection, no_wait: bool) -> Result<()> {
    let request = session.client.post(path::ROLLOUT_STATUS).json(selection);
    let mut status: RolloutStatus = request.send().await?;
    if let Some(operation) = status.operation.as_ref().filter(|_| !no_wait) {
        let (operation, _) = wait_for_result(session, operation.operation_id).await?;
        status = request.send().await?;
        if !operation.has_succeeded() {
            session.output.print_if_json(&status)?;
            bail!(format_status(&status));
        }
    }
    let has_loss = !no_wait && status.operation.iter().any(|it| !it.losses.is_empty());
    print_completion(&session.output, &status, format_status(&status), has_loss)
}

fn format_status(status: &RolloutStatus) -> String {
    let RolloutStatus { operation, rollback, service_count, pending_services, failed_services } =
        status;
    let mut lines: Vec<_> = operation.iter().chain(rollback).map(format_operation).collect();
    let pending_count = pending_services.len();
    lines.push(format!("{pending_count} of {service_count} services have a pending revision"));
    lines.extend(pending_services.iter().take(MAX_LISTED_SERVICES).map(|name| {
        format!("  {name}{}", if failed_services.contains(name) { " (failed)" } else { "" })
    }));
    lines.extend((pending_count > MAX_LISTED_SERVICES).then(|| "  ...".to_owned()));
    lines.join("\n")
}

fn format_revisions(revisions: Vec<ServiceRevision>) -> String {
    let rows = revisions.into_iter().map(|revision| {
        let state = match (revision.is_running, revision.is_latest) {
            (true, _) => "running",
            (false, true) => "pending",
            (false, false) => "previous",
        };
        [
            revision.revision.to_string(),
            format!("{state}{}", if revision.has_failed { ",failed" } else { "" }),
            revision.environment_names.join(" "),
            revision.command.join(" "),
        ]
    });
    format_table(["REVISION", "STATE", "ENVIRONMENT", "COMMAND"], rows)
}
