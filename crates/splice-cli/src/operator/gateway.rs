//! The operator subcommands of `splice gateway`.

pub mod evacuation;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use indicatif::HumanBytes;
use splice_api::{
    Committed, ErrorCode, ForceQuery, Gateway, PacedDrain,
    path::{self, fill_parameter},
};
use splice_client::Request;
use tokio::time::{Instant, sleep};

use super::{
    output::{ProgressReporter, format_node_state, format_optional, format_reported, format_table},
    parse::{parse_name, parse_seconds, to_milliseconds},
    session::{Progress, Session},
};

/// After a gateway's machine has stopped, instances keep its links for 6 s by default, and control
/// counts their reports of those for 2 s more.
const LIVENESS_GRACE: Duration = Duration::from_secs(10);
const LIVENESS_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Subcommand)]
pub enum GatewayCommand {
    /// List the gateways with their load.
    List,
    /// Stop gateways from accepting clients, and wait until their connections have ended.
    Drain(DrainArguments),
    /// Pass gateways' connections and public addresses to other machines, so that they can be powered off.
    Evacuate(evacuation::EvacuateArguments),
    /// End a drain or an evacuation, so that the gateway accepts clients again.
    Uncordon(GatewayName),
    /// Assert that a lost gateway's process has exited, so that takeovers stop waiting for it.
    Remove {
        #[command(flatten)]
        gateway: GatewayName,
        /// Also remove a gateway that still runs, which resets its clients.
        #[arg(long)]
        force: bool,
    },
}

#[derive(Args)]
pub struct DrainArguments {
    /// The gateways' names.
    #[arg(required = true, value_name = "NAME", value_parser = parse_name)]
    names: Vec<String>,
    /// Also close the connections, evenly over this time and after their output.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    close_over: Option<Duration>,
    /// Show the connections that the drain would wait for or close, and change nothing.
    #[arg(long)]
    dry_run: bool,
    /// Return once the gateways have stopped accepting clients.
    #[arg(long)]
    no_wait: bool,
}

#[derive(Args)]
pub struct GatewayName {
    /// The gateway's name.
    #[arg(value_parser = parse_name)]
    name: String,
}

pub async fn run_command(session: &Session, command: GatewayCommand) -> Result<()> {
    let Session { client, output, .. } = session;
    match command {
        GatewayCommand::List => {
            output.print_response(client.get(path::GATEWAYS), format_gateways).await
        }
        GatewayCommand::Drain(arguments) => drain_gateways(session, arguments).await,
        GatewayCommand::Evacuate(arguments) => evacuation::run_command(session, arguments).await,
        GatewayCommand::Uncordon(GatewayName { name }) => {
            output.print(&uncordon_gateway(session, &name).await?.0, format_gateway)
        }
        GatewayCommand::Remove { gateway, force } => {
            remove_gateway(session, &gateway.name, force).await
        }
    }
}

/// Ends the gateway's drain and its evacuation. Returns its state, and the commit.
pub async fn uncordon_gateway(session: &Session, name: &str) -> Result<(Gateway, Committed)> {
    let committed = session.client.delete(fill_parameter(path::GATEWAY_DRAIN, name)).send().await?;
    let gateway = wait_for_gateway(session, name, committed, false).await?;
    Ok((evacuation::cancel_evacuation(session, gateway).await?, committed))
}

pub fn format_gateways(gateways: Vec<Gateway>) -> String {
    let header = [
        "GATEWAY",
        "GROUP",
        "STATE",
        "MAP LAG",
        "CONNECTIONS",
        "LINKS",
        "BUFFER BUDGET",
        "RELEASE",
        "ZONE",
        "PUBLIC IPS",
    ];
    let rows = gateways.iter().map(|gateway| {
        let load = gateway.load.as_ref();
        let public_ips = load.iter().flat_map(|load| &load.profile.public_ips);
        let public_ips = Vec::from_iter(public_ips.map(ToString::to_string));
        let budget = load.map(|load| (load.budget_used_bytes, load.budget_limit_bytes));
        [
            gateway.name.clone(),
            gateway.group.clone(),
            format_state(gateway),
            gateway.map_lag.to_string(),
            format_reported(gateway.is_live, load.map(|load| load.connection_count)),
            format_reported(gateway.is_live, load.map(|load| load.link_count)),
            format_reported(
                gateway.is_live,
                budget
                    .map(|(used, limit)| format!("{} of {}", HumanBytes(used), HumanBytes(limit))),
            ),
            format_optional(load.and_then(|load| load.release)),
            format_optional(gateway.failure_domain.as_ref()),
            format_optional((!public_ips.is_empty()).then(|| public_ips.join(" "))),
        ]
    });
    format_table(header, rows)
}

async fn drain_gateways(session: &Session, arguments: DrainArguments) -> Result<()> {
    let DrainArguments { names, close_over, dry_run, no_wait } = arguments;
    let mut gateways = Vec::new();
    for name in &names {
        gateways.push(get_gateway(session, name).await?);
    }
    if !dry_run {
        gateways = run_drains(session, &gateways, close_over, !no_wait).await?;
    }
    let format_line = |gateway: &Gateway| {
        let (name, count) = (&gateway.name, count_connections(gateway));
        match close_over {
            _ if !dry_run => format_gateway(gateway),
            None => format!("dry run: gateway {name} would drain {count} connections"),
            Some(it) => {
                format!("dry run: gateway {name} would close {count} connections over {it:?}")
            }
        }
    };
    match &gateways[..] {
        [gateway] => session.output.print(gateway, format_line),
        _ => session
            .output
            .print(&gateways, |it| Vec::from_iter(it.iter().map(format_line)).join("\n")),
    }
}

/// Drains `gateways`, and returns their state. With `should_wait`, it waits until they are empty.
pub async fn run_drains(
    session: &Session,
    gateways: &[Gateway],
    close_over: Option<Duration>,
    should_wait: bool,
) -> Result<Vec<Gateway>> {
    // All stop accepting before the first close, so that no client reconnects to one of them.
    let is_needed = |it: &&Gateway| close_over.is_none() || !it.is_draining;
    let accepting = gateways.iter().filter(is_needed).map(|gateway| &gateway.name);
    let mut changes = start_drains(session, accepting, None).await?;
    if close_over.is_some() {
        for (name, committed) in changes {
            wait_for_gateway(session, name, committed, false).await?;
        }
        changes = start_drains(session, gateways.iter().map(|it| &it.name), close_over).await?;
    }
    let mut drained = Vec::new();
    for (name, committed) in changes {
        drained.push(wait_for_gateway(session, name, committed, should_wait).await?);
    }
    Ok(drained)
}

async fn start_drains<'a>(
    session: &Session,
    names: impl IntoIterator<Item = &'a String>,
    close_over: Option<Duration>,
) -> Result<Vec<(&'a String, Committed)>> {
    let mut changes = Vec::new();
    for name in names {
        let request = match close_over.map(to_milliseconds) {
            None => session.client.put(fill_parameter(path::GATEWAY_DRAIN, name)),
            Some(close_over_ms) => session
                .client
                .put(fill_parameter(path::GATEWAY_PACED_DRAIN, name))
                .json(&PacedDrain { close_over_ms }),
        };
        changes.push((name, request.send().await?));
    }
    Ok(changes)
}

/// Waits until a live gateway has applied `committed` and, with `should_drain`, has no connection.
pub async fn wait_for_gateway(
    session: &Session,
    name: &str,
    committed: Committed,
    should_drain: bool,
) -> Result<Gateway> {
    let mut progress = ProgressReporter::new();
    let mut peak_count = 0;
    let poll = async || {
        let gateway = get_gateway(session, name).await?;
        ensure!(
            gateway.is_live || !should_drain,
            "gateway {name} is marked as draining, but is silent, so its connections are unknown"
        );
        let count = count_connections(&gateway);
        let applied_version = gateway.load.as_ref().map(|load| load.applied_version);
        if gateway.is_live && applied_version < Some(committed.version) {
            return Ok(Progress::WaitingFor(format!("gateway {name} to apply the change")));
        }
        if count == 0 || !should_drain {
            return Ok(Progress::Done(gateway));
        }
        peak_count = count.max(peak_count);
        progress.update(peak_count - count, peak_count, "connections ended");
        Ok(Progress::WaitingFor(format!("{count} connections to end; the drain continues")))
    };
    session.wait_until(poll).await
}

/// Sends a request that control refuses for a live gateway, which may just have exited.
pub async fn commit_unless_live(request: &Request<'_>) -> Result<Committed> {
    let deadline = Instant::now() + LIVENESS_GRACE;
    loop {
        match request.send().await {
            Err(error) if error.code() == Some(ErrorCode::Refused) && Instant::now() < deadline => {
                sleep(LIVENESS_POLL_INTERVAL).await;
            }
            result => return Ok(result?),
        }
    }
}

async fn remove_gateway(session: &Session, name: &str, force: bool) -> Result<()> {
    let gateway_path = fill_parameter(path::GATEWAY, name);
    let request = session.client.delete(&gateway_path).query(&ForceQuery { force });
    let mut committed = commit_unless_live(&request).await?;
    // If the name had replaced incarnations, the first call removed only those.
    if find_gateway(session, name).await?.is_some_and(|gateway| !gateway.is_live) {
        committed = commit_unless_live(&request).await?;
    }
    session.output.print(&committed, |_| format!("removed gateway {name}"))
}

async fn get_gateway(session: &Session, name: &str) -> Result<Gateway> {
    find_gateway(session, name).await?.with_context(|| format!("gateway {name} does not exist"))
}

async fn find_gateway(session: &Session, name: &str) -> Result<Option<Gateway>> {
    let gateways: Vec<Gateway> = session.client.get(path::GATEWAYS).send().await?;
    Ok(gateways.into_iter().find(|gateway| gateway.name == name))
}

pub fn count_connections(gateway: &Gateway) -> u64 {
    gateway.load.as_ref().map_or(0, |load| load.connection_count)
}

fn format_gateway(gateway: &Gateway) -> String {
    let (state, count) = (format_state(gateway), count_connections(gateway));
    format!("gateway {} ({state}) has {count} connections", gateway.name)
}

fn format_state(gateway: &Gateway) -> String {
    format_node_state(gateway.is_live, gateway.is_draining.then_some("draining"))
}
