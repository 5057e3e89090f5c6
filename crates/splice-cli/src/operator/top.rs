//! `splice top`.

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use splice_api::{Host, ServiceLoad, Status, path};

use super::{
    output::{format_optional, format_table},
    session::Session,
};

#[derive(Args)]
pub struct TopArguments {
    /// The column to sort by. The busiest services come first.
    #[arg(long, value_name = "COLUMN", default_value = "cpu")]
    sort_by: Column,
    /// Only the services on this host.
    #[arg(long)]
    host: Option<String>,
    /// Show only this many services.
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Column {
    Cpu,
    Connections,
    Messages,
    Name,
}

pub async fn run_command(session: &Session, arguments: TopArguments) -> Result<()> {
    let mut loads: Vec<ServiceLoad> = session.client.get(path::SERVICE_LOADS).send().await?;
    if loads.is_empty()
        && session.client.get(path::STATUS).send::<Status>().await?.service_count > 0
    {
        loads = session.client.get(path::SERVICE_LOADS).send().await?;
        ensure!(!loads.is_empty(), "no load is measured during a restore");
    }
    if let Some(name) = &arguments.host {
        let hosts: Vec<Host> = session.client.get(path::HOSTS).send().await?;
        ensure!(hosts.iter().any(|host| host.name == *name), "host {name} does not exist");
        loads.retain(|load| load.host == arguments.host);
    }
    let get_key = |load: &ServiceLoad| match arguments.sort_by {
        Column::Cpu => load.cpu_cores,
        Column::Connections => load.connection_count as f64,
        Column::Messages => load.messages_per_s,
        // The response is ordered by name, and the sort is stable.
        Column::Name => 0.0,
    };
    loads.sort_by(|left, right| get_key(right).total_cmp(&get_key(left)));
    loads.truncate(arguments.limit.unwrap_or(usize::MAX));
    session.output.print(&loads, |loads| format_loads(loads))
}

fn format_loads(loads: &[ServiceLoad]) -> String {
    let rows = loads.iter().map(|load| {
        let suffix = if load.is_traffic_partial { " (partial)" } else { "" };
        [
            load.service.clone(),
            format_optional(load.host.as_ref()),
            format!("{}{suffix}", load.connection_count),
            format!("{:.0}{suffix}", load.messages_per_s),
            format_optional((!load.is_cpu_unknown).then(|| format!("{:.3}", load.cpu_cores))),
            load.gateway_count.to_string(),
        ]
    });
    format_table(["SERVICE", "HOST", "CONNECTIONS", "MESSAGES/S", "CPU CORES", "GATEWAYS"], rows)
}
