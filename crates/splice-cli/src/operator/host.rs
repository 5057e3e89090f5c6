//! `splice host`.

use anyhow::Result;
use clap::{Args, Subcommand};
use indicatif::HumanBytes;
use splice_api::{
    EvacuateRequest, ForceQuery, Host, Operation,
    path::{self, fill_parameter},
};

use super::{
    evacuation::finish_forced_evacuation,
    moves::RequestOptions,
    operation::{OperationOptions, start_operation, start_operation_with, wait_for_operation},
    output::{format_node_state, format_optional, format_reported, format_table},
    parse::parse_name,
    session::Session,
};

#[derive(Subcommand)]
pub enum HostCommand {
    /// List the hosts with their load.
    List,
    /// Cordon a host and move every service off it. Ctrl-C cancels the remaining moves.
    Evacuate {
        #[command(flatten)]
        host: HostName,
        #[command(flatten)]
        options: OperationOptions,
        #[command(flatten)]
        request_options: RequestOptions,
        /// Restart a service empty on another host if it is hung, or if its snapshot or restore
        /// fails even in a forced move. Its state and connections are lost.
        #[arg(long, requires = "force", conflicts_with = "no_wait")]
        discard_state: bool,
    },
    /// Start no new instances on a host.
    Cordon(HostName),
    /// Allow new instances on a host again, and cancel its evacuation.
    Uncordon(HostName),
    /// Remove a host whose agent has stopped.
    Remove {
        #[command(flatten)]
        host: HostName,
        /// Assert that its remaining instances have exited, so that their takeovers proceed.
        #[arg(long)]
        force: bool,
    },
}

#[derive(Args)]
pub struct HostName {
    /// The host's name.
    #[arg(value_name = "HOST", value_parser = parse_name)]
    name: String,
}

pub async fn run_command(session: &Session, command: HostCommand) -> Result<()> {
    let Session { client, output, .. } = session;
    match command {
        HostCommand::List => output.print_response(client.get(path::HOSTS), format_hosts).await,
        HostCommand::Evacuate { host, options, request_options, discard_state } => {
            let body = EvacuateRequest {
                address: request_options.address,
                force: options.force,
                max_concurrent_moves: options.concurrency,
                dry_run: options.dry_run,
            };
            let request = client.post(fill_parameter(path::HOST_EVACUATE, host.name)).json(&body);
            if !options.force {
                return start_operation(session, request, request_options.no_wait).await;
            }
            start_operation_with(session, request, request_options.no_wait, async |id| {
                let operation = wait_for_operation(session, id).await?;
                finish_forced_evacuation(session, operation, discard_state).await
            })
            .await
        }
        HostCommand::Cordon(HostName { name }) => {
            let request = client.put(fill_parameter(path::HOST_CORDON, &name));
            session.commit(request, format!("cordoned host {name}")).await
        }
        HostCommand::Uncordon(HostName { name }) => {
            cancel_evacuations(session, |host| host == name).await?;
            let request = client.delete(fill_parameter(path::HOST_CORDON, &name));
            session.commit(request, format!("uncordoned host {name}")).await
        }
        HostCommand::Remove { host: HostName { name }, force } => {
            let request = client.delete(fill_parameter(path::HOST, &name));
            session
                .commit(request.query(&ForceQuery { force }), format!("removed host {name}"))
                .await
        }
    }
}

pub fn get_free_memory(host: &Host) -> Option<u64> {
    host.load?.available_memory_bytes
}

pub fn format_hosts(hosts: Vec<Host>) -> String {
    let header = [
        "HOST",
        "STATE",
        "SERVICES",
        "MOVES",
        "CPU",
        "FREE MEMORY",
        "FREE ADDRESSES",
        "POOL",
        "RELEASE",
        "ZONE",
    ];
    let rows = hosts.into_iter().map(|host| {
        let free_memory = format_reported(host.is_live, get_free_memory(&host).map(HumanBytes));
        let quarantine = host.quarantine_reason.map(|_| "quarantined");
        let restriction = host.is_cordoned.then_some("cordoned").or(quarantine);
        [
            host.name,
            format_node_state(host.is_live, restriction),
            host.service_count.to_string(),
            host.move_count.to_string(),
            format_reported(host.is_live, host.load.map(|load| format!("{}%", load.cpu_percent))),
            free_memory,
            host.free_address_count.to_string(),
            host.pool.to_string(),
            format_optional(host.load.and_then(|load| load.release)),
            format_optional(host.failure_domain),
        ]
    });
    format_table(header, rows)
}

/// Cancels the unfinished evacuations of the hosts that `is_selected` accepts.
pub async fn cancel_evacuations(
    session: &Session,
    is_selected: impl Fn(&str) -> bool,
) -> Result<()> {
    let operations: Vec<Operation> = session.client.get(path::OPERATIONS).send().await?;
    for operation in operations {
        if operation.host.as_deref().is_some_and(&is_selected) && operation.finished_at_ms.is_none()
        {
            let cancel_path = fill_parameter(path::OPERATION_CANCEL, operation.operation_id);
            session.client.post(cancel_path).send::<Operation>().await?;
        }
    }
    Ok(())
}
