//! `splice move`, `splice readdress` and `splice moves`.

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use splice_api::{
    AddressPolicy, Move, MoveMode, MoveOutcome, MovePhase, MoveQuery, MoveRequest,
    path::{self, fill_parameter},
};
use splice_proto::id::{MapVersion, MoveId};

use super::{
    loss::print_completion,
    output::{ProgressReporter, format_optional, format_table, format_variant},
    parse::{create_address_policy_parser, to_milliseconds},
    service::{ServiceName, format_instance},
    session::{LONG_POLL_WAIT, Progress, Session},
};

/// The options of every command that requests moves.
#[derive(Args)]
pub struct RequestOptions {
    /// How the new private address is drawn from the host's pool.
    #[arg(long, value_name = "POLICY", default_value = "random")]
    #[arg(value_parser = create_address_policy_parser())]
    pub address: AddressPolicy,
    /// Return once the request is committed.
    #[arg(long)]
    pub no_wait: bool,
}

#[derive(Args)]
pub struct ReaddressArguments {
    #[command(flatten)]
    service: ServiceName,
    #[command(flatten)]
    options: RequestOptions,
    /// Override one gateway's veto, reset the clients that block the move, and restart a service
    /// whose state cannot move. The result lists each such loss.
    #[arg(long)]
    force: bool,
    /// Attempts before an abort is final [default: 3].
    #[arg(long, value_name = "COUNT")]
    max_attempts: Option<u32>,
    /// Fail unless the service has this version.
    #[arg(long, value_name = "VERSION")]
    expected_version: Option<u64>,
}

#[derive(Args)]
pub struct MoveArguments {
    /// The target host. By default, the least loaded other host.
    #[arg(long, value_name = "HOST")]
    to: Option<String>,
    #[command(flatten)]
    common: ReaddressArguments,
}

#[derive(Subcommand)]
pub enum MovesCommand {
    /// List unfinished and recent moves.
    List {
        /// Only the moves of this service.
        #[arg(long, value_name = "NAME")]
        service: Option<String>,
        /// Only the moves of this operation.
        #[arg(long, value_name = "ID")]
        operation: Option<u64>,
        /// Only the moves that are not finished.
        #[arg(long)]
        unfinished: bool,
        /// Show only this many of the newest.
        #[arg(long, value_name = "COUNT", default_value_t = 100)]
        limit: usize,
    },
    /// Show one move.
    Get { move_id: u64 },
    /// Cancel a move, unless its source has already released the service.
    Cancel { move_id: u64 },
}

pub async fn run_move(session: &Session, arguments: MoveArguments) -> Result<()> {
    request_move(session, MoveMode::Move, arguments.to, arguments.common).await
}

pub async fn run_readdress(session: &Session, arguments: ReaddressArguments) -> Result<()> {
    request_move(session, MoveMode::Readdress, None, arguments).await
}

pub async fn run_command(session: &Session, command: MovesCommand) -> Result<()> {
    let Session { client, output, .. } = session;
    match command {
        MovesCommand::List { service, operation, unfinished, limit } => {
            let query = MoveQuery {
                service,
                operation_id: operation.map(MapVersion),
                is_finished: unfinished.then_some(false),
                limit: Some(limit),
            };
            output.print_response(client.get(path::MOVES).query(&query), format_moves).await
        }
        MovesCommand::Get { move_id } => {
            let request = client.get(fill_parameter(path::MOVE, move_id));
            output.print_response(request, |status| format_move(&status)).await
        }
        MovesCommand::Cancel { move_id } => {
            client.post(fill_parameter(path::MOVE_CANCEL, move_id)).send::<Move>().await?;
            let status = wait_for_move(session, MoveId(move_id)).await?;
            print_outcome(session, &status, MoveOutcome::Cancelled).context("not cancelled")
        }
    }
}

pub fn format_moves(moves: Vec<Move>) -> String {
    let header = ["MOVE", "SERVICE", "MODE", "STATE", "FROM", "TO", "FROZEN", "DETAIL"];
    let rows = moves.iter().map(|status| {
        [
            status.move_id.to_string(),
            status.service.clone(),
            format_variant(status.mode),
            format_state(status),
            format_optional(status.source.as_ref().map(|source| &source.host)),
            format_optional(status.target.as_ref().map(|target| &target.host)),
            format_optional(format_frozen_time(status)),
            format_optional(format_detail(status)),
        ]
    });
    format_table(header, rows)
}

async fn request_move(
    session: &Session,
    mode: MoveMode,
    to: Option<String>,
    arguments: ReaddressArguments,
) -> Result<()> {
    let request = MoveRequest {
        service: arguments.service.name,
        mode,
        to,
        address: arguments.options.address,
        force: arguments.force,
        expected_version: arguments.expected_version.map(MapVersion),
        queue_timeout_ms: session.timeout.map(to_milliseconds),
        max_attempts: arguments.max_attempts,
    };
    let status: Move = session.client.post(path::MOVES).json(&request).send().await?;
    if arguments.options.no_wait {
        return session.output.print(&status, format_move);
    }
    let cancel_path = fill_parameter(path::MOVE_CANCEL, status.move_id);
    let finished = session.cancel_on_interrupt(cancel_path, wait_for_move(session, status.move_id));
    print_outcome(session, &finished.await?, MoveOutcome::Completed)
}

/// Lists the newest moves of the service `name`, oldest first.
pub async fn list_recent_moves(session: &Session, name: &str) -> Result<Vec<Move>> {
    let query = MoveQuery { service: Some(name.to_owned()), limit: Some(32), ..Default::default() };
    Ok(session.client.get(path::MOVES).query(&query).send().await?)
}

pub async fn wait_for_move(session: &Session, move_id: MoveId) -> Result<Move> {
    let request = session.client.get(fill_parameter(path::MOVE, move_id)).wait(LONG_POLL_WAIT);
    let mut progress = ProgressReporter::new();
    let poll = async || {
        let status: Move = request.send().await?;
        let Some(reason) = &status.waiting_for else { return Ok(Progress::Done(status)) };
        progress.update(status.phase as u64, MovePhase::Finished as u64, &format_move(&status));
        Ok(Progress::WaitingFor(format!("{reason}; see `splice moves get {move_id}`")))
    };
    session.wait_until(poll).await
}

fn print_outcome(session: &Session, status: &Move, expected: MoveOutcome) -> Result<()> {
    if status.outcome != Some(expected) {
        session.output.print_if_json(status)?;
        bail!(format_move(status));
    }
    print_completion(&session.output, status, format_move(status), status.describe_loss().is_some())
}

pub fn format_move(status: &Move) -> String {
    let Move { move_id, service, source, target, .. } = status;
    let (mode, state) = (format_variant(status.mode), format_state(status));
    let mut text = format!("{mode} {move_id} of service {service}: {state}");
    if let (Some(MoveOutcome::Completed), Some(source), Some(target)) =
        (status.outcome, source, target)
    {
        text += &format!(" from {} to {}", format_instance(source), format_instance(target));
    }
    text.extend(format_frozen_time(status).map(|time| format!(", frozen for {time}")));
    text.extend(format_detail(status).map(|detail| format!(": {detail}")));
    text
}

fn format_state(status: &Move) -> String {
    match status.outcome {
        _ if status.is_state_lost => "restarted".to_owned(),
        Some(outcome) => format_variant(outcome),
        None => format_variant(status.phase),
    }
}

fn format_frozen_time(status: &Move) -> Option<String> {
    let statistics = status.statistics.filter(|_| status.mode == MoveMode::Move)?;
    Some(format!("{:.1} ms", statistics.stall_us as f64 / 1e3))
}

fn format_detail(status: &Move) -> Option<String> {
    let detail = match (&status.waiting_for, &status.reason) {
        (Some(waiting_for), _) => Some(format!("waiting for {waiting_for}")),
        _ if status.is_state_lost => None,
        (None, Some(reason)) if status.outcome == Some(MoveOutcome::Completed) => {
            Some(format!("an earlier attempt failed: {reason}"))
        }
        (None, reason) => reason.clone(),
    };
    status
        .describe_loss()
        .into_iter()
        .chain(detail)
        .reduce(|loss, detail| format!("{loss}; {detail}"))
}
