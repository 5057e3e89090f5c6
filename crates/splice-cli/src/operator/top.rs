//! `splice top`.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use indicatif::HumanBytes;
use serde::Serialize;
use splice_api::{Host, ServiceLoad, Status, path};

use super::{
    host::get_free_memory,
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

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    load: ServiceLoad,
    host_free_memory_bytes: Option<u64>,
}

pub async fn run_command(session: &Session, arguments: TopArguments) -> Result<()> {
    let mut loads: Vec<ServiceLoad> = session.client.get(path::SERVICE_LOADS).send().await?;
    if loads.is_empty()
        && session.client.get(path::STATUS).send::<Status>().await?.service_count > 0
    {
        loads = session.client.get(path::SERVICE_LOADS).send().await?;
        ensure!(!loads.is_empty(), "no load is measured during a restore");
    }
    let hosts: Vec<Host> = session.client.get(path::HOSTS).send().await?;
    if let Some(name) = &arguments.host {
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
    let live_hosts = hosts.iter().filter(|host| host.is_live);
    let free_bytes: HashMap<_, _> =
        live_hosts.filter_map(|host| Some((&host.name, get_free_memory(host)?))).collect();
    let build_row = |load: ServiceLoad| Row {
        host_free_memory_bytes: load.host.as_ref().and_then(|host| free_bytes.get(host).copied()),
        load,
    };
    let rows: Vec<Row> = loads.into_iter().map(build_row).collect();
    session.output.print(&rows, |rows| format_rows(rows))
}

fn format_rows(rows: &[Row]) -> String {
    let rows = rows.iter().map(|Row { load, host_free_memory_bytes }| {
        let suffix = if load.is_traffic_partial { " (partial)" } else { "" };
        [
            load.service.clone(),
            format_optional(load.host.as_ref()),
            format!("{}{suffix}", load.connection_count),
            format!("{:.0}{suffix}", load.messages_per_s),
            format_optional((!load.is_cpu_unknown).then(|| format!("{:.3}", load.cpu_cores))),
            load.gateway_count.to_string(),
            format_optional(host_free_memory_bytes.map(HumanBytes)),
        ]
    });
    format_table(
        [
            "SERVICE",
            "HOST",
            "CONNECTIONS",
            "MESSAGES/S",
            "CPU CORES",
            "GATEWAYS",
            "HOST FREE MEMORY",
        ],
        rows,
    )
}
