//! `splice reshuffle` and `splice reshuffle policy`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use splice_api::{
    MoveMode, PolicyStatus, PolicyUpdate, ReshufflePolicy, ReshuffleRequest, Selection, path,
};

use super::{
    moves::RequestOptions,
    operation::{OperationOptions, start_operation},
    output::format_variant,
    parse::{create_mode_parser, parse_key_value, parse_seconds, to_milliseconds},
    session::Session,
};

#[derive(Args)]
pub struct ReshuffleArguments {
    #[command(subcommand)]
    command: Option<ReshuffleCommand>,
    #[command(flatten)]
    scope: Scope,
    /// Start each move at a random time within this period.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "0")]
    spread: Duration,
    #[command(flatten)]
    options: OperationOptions,
    #[command(flatten)]
    request_options: RequestOptions,
}

#[derive(Subcommand)]
enum ReshuffleCommand {
    /// Show the recurring reshuffle, or set it with --interval.
    Policy(PolicyArguments),
}

#[derive(Args)]
struct PolicyArguments {
    /// Move each selected service once in every period of this length, at a random time.
    #[arg(long, alias = "every", value_name = "SECONDS", value_parser = parse_seconds)]
    interval: Option<Duration>,
    /// End the recurring reshuffle, and cancel its queued moves.
    #[arg(long, conflicts_with = "interval")]
    disable: bool,
    #[command(flatten)]
    scope: Scope,
}

#[derive(Args, Default, PartialEq)]
struct Scope {
    /// Whether services get a new process, or only a new private address.
    #[arg(long, default_value = "move", value_parser = create_mode_parser())]
    mode: MoveMode,
    #[command(flatten)]
    selectors: Selectors,
}

#[derive(Args, Default, PartialEq)]
pub struct Selectors {
    /// Only these services.
    #[arg(long = "service", value_name = "NAME", value_delimiter = ',')]
    services: Vec<String>,
    /// Only the services on this host.
    #[arg(long)]
    host: Option<String>,
    /// Only the services of this gateway group.
    #[arg(long)]
    group: Option<String>,
    /// Only the services with this label.
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_key_value)]
    labels: Vec<(String, String)>,
}

impl From<Selectors> for Selection {
    fn from(Selectors { services, host, group, labels }: Selectors) -> Self {
        Self { services, host, group, labels: labels.into_iter().collect() }
    }
}

pub async fn run_command(session: &Session, arguments: ReshuffleArguments) -> Result<()> {
    let ReshuffleArguments { command, scope, spread, options, request_options } = arguments;
    let round = ReshuffleRequest {
        mode: scope.mode,
        selection: scope.selectors.into(),
        address: request_options.address,
        force: options.force,
        spread_ms: to_milliseconds(spread),
        max_concurrent_moves: options.concurrency,
        dry_run: options.dry_run,
    };
    if let Some(ReshuffleCommand::Policy(arguments)) = command {
        ensure!(round == ReshuffleRequest::default(), "a policy's options must follow `policy`");
        return run_policy(session, arguments).await;
    }
    let request = session.client.post(path::RESHUFFLES).json(&round);
    start_operation(session, request, request_options.no_wait).await
}

pub fn format_policy(status: PolicyStatus) -> String {
    let Some(ReshufflePolicy { mode, interval_ms, selection }) = status.policy else {
        return "reshuffle policy: none".to_owned();
    };
    let interval = Duration::from_millis(interval_ms);
    let mut text =
        format!("reshuffle policy: {} {selection} every {interval:?}", format_variant(mode));
    if let Some(reason) = status.halt_reason {
        text += &format!("; HALTED, and only readdresses until it is set again: {reason}");
    }
    text
}

async fn run_policy(session: &Session, arguments: PolicyArguments) -> Result<()> {
    let PolicyArguments { interval, disable, scope } = arguments;
    ensure!(interval.is_some() || scope == Scope::default(), "setting a policy needs --interval");
    let policy = interval.map(|interval| ReshufflePolicy {
        mode: scope.mode,
        interval_ms: to_milliseconds(interval),
        selection: scope.selectors.into(),
    });
    let request = if policy.is_some() || disable {
        let update = PolicyUpdate { policy, expected_version: None };
        session.client.put(path::RESHUFFLE_POLICY).json(&update)
    } else {
        session.client.get(path::RESHUFFLE_POLICY)
    };
    session.output.print_response(request, format_policy).await
}
