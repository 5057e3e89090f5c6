//! The operator subcommands of `splice gateway`.

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use indicatif::HumanBytes;
use splice_api::{
    Committed, Gateway,
    path::{self, fill_parameter},
};

use super::{
    output::{ProgressReporter, format_node_state, format_reported, format_table},
    parse::parse_name,
    session::{Progress, Session},
};

#[derive(Subcommand)]
pub enum GatewayCommand {
    /// List the gateways with their load.
    List,
    /// Stop a gateway from accepting clients, and wait until its connections have ended.
    Drain {
        #[command(flatten)]
        gateway: GatewayName,
        /// Show the connections that the drain would wait for, and change nothing.
        #[arg(long)]
        dry_run: bool,
        /// Return once the gateway has stopped accepting clients.
        #[arg(long)]
        no_wait: bool,
    },
    /// End a drain, so that the gateway accepts clients again.
    Uncordon(GatewayName),
    /// Assert that a lost gateway's process has exited, so that takeovers stop waiting for it.
    Remove(GatewayName),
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
        GatewayCommand::Drain { gateway: GatewayName { name }, dry_run: true, .. } => {
            output.print(&get_gateway(session, &name).await?, |gateway| {
                let count = count_connections(gateway);
                format!("dry run: gateway {name} would drain {count} connections")
            })
        }
        GatewayCommand::Drain { gateway: GatewayName { name }, no_wait, .. } => {
            let committed = client.put(fill_parameter(path::GATEWAY_DRAIN, &name)).send().await?;
            output.print(
                &wait_for_gateway(session, &name, committed, !no_wait).await?,
                format_gateway,
            )
        }
        GatewayCommand::Uncordon(GatewayName { name }) => {
            let committed =
                client.delete(fill_parameter(path::GATEWAY_DRAIN, &name)).send().await?;
            output.print(&wait_for_gateway(session, &name, committed, false).await?, format_gateway)
        }
        GatewayCommand::Remove(GatewayName { name }) => remove_gateway(session, &name).await,
    }
}

pub fn format_gateways(gateways: Vec<Gateway>) -> String {
    let header = ["GATEWAY", "GROUP", "STATE", "MAP LAG", "CONNECTIONS", "LINKS", "BUFFER BUDGET"];
    let rows = gateways.iter().map(|gateway| {
        let load = gateway.load.as_ref();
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
        ]
    });
    format_table(header, rows)
}

/// Waits until a live gateway has applied `committed` and, with `should_drain`, has no connection.
async fn wait_for_gateway(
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

async fn remove_gateway(session: &Session, name: &str) -> Result<()> {
    let gateway_path = fill_parameter(path::GATEWAY, name);
    let mut committed: Committed = session.client.delete(&gateway_path).send().await?;
    // If the name had replaced incarnations, the first call removed only those.
    if find_gateway(session, name).await?.is_some_and(|gateway| !gateway.is_live) {
        committed = session.client.delete(gateway_path).send().await?;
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

fn count_connections(gateway: &Gateway) -> u64 {
    gateway.load.as_ref().map_or(0, |load| load.connection_count)
}

fn format_gateway(gateway: &Gateway) -> String {
    let (state, count) = (format_state(gateway), count_connections(gateway));
    format!("gateway {} ({state}) has {count} connections", gateway.name)
}

fn format_state(gateway: &Gateway) -> String {
    format_node_state(gateway.is_live, gateway.is_draining.then_some("draining"))
}
