//! The `bench` subcommands that a benchmark starts as its own processes.

use std::{
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
};

use anyhow::{Context, Result};

use crate::{baseline, echo_service::EchoService};

/// The roles that generate and answer a benchmark's traffic.
#[derive(Debug, clap::Subcommand)]
pub enum RoleCommand {
    /// Runs one client process of a benchmark.
    Client {
        /// The address of the driver's coordinator.
        #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
        coordinator: SocketAddr,
        #[arg(long, default_value_t = 0)]
        min_turn_us: u64,
    },
    /// Runs the test service of a benchmark. An agent starts it.
    Service {
        /// The address of the driver's coordinator.
        #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
        coordinator: SocketAddr,
        /// The index of the service in the run's plan.
        #[arg(long)]
        index: u16,
    },
    /// Runs the test service as a server that knows nothing of Splice.
    #[command(hide = true)]
    PlainServer {
        #[arg(long, value_parser = resolve_address)]
        coordinator: SocketAddr,
        #[arg(long)]
        index: u16,
        #[arg(long)]
        port: u16,
    },
    /// Runs one match of `bench matches`.
    #[command(hide = true)]
    MatchService,
    /// Runs the service of `bench wave`.
    #[command(hide = true)]
    WaveService,
    /// Runs one client process of `bench wave`.
    #[command(hide = true)]
    WaveClients { load: String },
    /// Simulates some hosts and gateways of `bench control`.
    #[command(hide = true)]
    ControlWorker { plan: String, index: usize },
    /// Runs one gateway of the redial baseline.
    #[command(hide = true)]
    BaselineRelay {
        #[arg(long)]
        directory: PathBuf,
        #[arg(long)]
        index: usize,
    },
    /// Runs one service of a baseline.
    #[command(hide = true)]
    BaselineBackend {
        #[arg(long)]
        directory: PathBuf,
        #[arg(long)]
        coordinator: SocketAddr,
        #[arg(long)]
        index: u16,
        #[arg(long, action = clap::ArgAction::Set)]
        has_preamble: bool,
    },
}

/// Runs `command` until its part of the benchmark is over.
pub fn run_role(command: RoleCommand) -> Result<()> {
    match command {
        RoleCommand::BaselineRelay { directory, index } => {
            baseline::relay::run_relay(&directory, index)
        }
        RoleCommand::BaselineBackend { directory, coordinator, index, has_preamble } => {
            baseline::backend::run_backend(&directory, coordinator, index, has_preamble)
        }
        RoleCommand::PlainServer { coordinator, index, port } => {
            crate::service::run_plain_server(coordinator, index, port)
        }
        RoleCommand::MatchService => Ok(splice_sdk::run(EchoService { is_match: true })?),
        RoleCommand::WaveService => Ok(splice_sdk::run(EchoService { is_match: false })?),
        RoleCommand::ControlWorker { plan, index } => crate::control::run_worker(&plan, index),
        RoleCommand::WaveClients { load } => crate::wave::run_clients(&load),
        RoleCommand::Client { coordinator, min_turn_us } => {
            crate::client::run_client(coordinator, std::time::Duration::from_micros(min_turn_us))
        }
        RoleCommand::Service { coordinator, index } => {
            crate::service::run_service(coordinator, index)
        }
    }
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.next().context("the name has no address")
}
