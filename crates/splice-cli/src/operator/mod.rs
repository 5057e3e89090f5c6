//! Operator commands. Each is a thin client of the control API.

mod apply;
mod ban;
mod cluster;
mod dashboard;
mod endpoints;
mod evacuation;
mod gateway;
mod host;
mod key;
mod listen_url;
mod logs;
mod loss;
mod manifest;
mod moves;
mod operation;
mod outbound;
mod output;
mod parse;
mod replica;
mod reshuffle;
mod rollout;
mod service;
mod session;
mod status;
mod template;
mod top;
mod zone;

use anyhow::Result;
use clap::{Args, Subcommand};

use self::session::Session;
pub use self::{
    gateway::GatewayCommand,
    output::{Output, write_stdout},
    session::OperatorOptions,
};

#[derive(Subcommand)]
pub enum OperatorCommand {
    /// Show problems, nodes, map lag, budgets, moves in flight and what each waits for.
    Status,
    /// Open the read-only dashboard in a browser. If stdout is not a terminal, print a link to it.
    Dashboard(dashboard::DashboardArguments),
    /// Show the connections, messages and CPU use of each service.
    Top(top::TopArguments),
    /// Keep client addresses away from every gateway.
    #[command(subcommand)]
    Ban(ban::BanCommand),
    /// Define the templates from which matchmakers create services.
    #[command(subcommand)]
    Template(template::TemplateCommand),
    /// Create, inspect, change and delete services.
    #[command(subcommand)]
    Service(service::ServiceCommand),
    /// Create and change the services that files define, and show the differences.
    Apply(apply::ApplyArguments),
    /// Move a service to a new process, with its state and connections.
    Move(moves::MoveArguments),
    /// Give a service's process a new private address.
    Readdress(moves::ReaddressArguments),
    /// Move all services, or a selection, once. `reshuffle policy` makes it recur.
    Reshuffle(reshuffle::ReshuffleArguments),
    /// Deploy pending revisions in stages, follow a deployment, or undo it.
    #[command(subcommand)]
    Rollout(rollout::RolloutCommand),
    /// Inspect and cancel single moves.
    #[command(subcommand)]
    Moves(moves::MovesCommand),
    /// Inspect, await and cancel reshuffles, rollouts and evacuations.
    #[command(subcommand)]
    Operation(operation::OperationCommand),
    /// List, evacuate, cordon and remove hosts.
    #[command(subcommand)]
    Host(host::HostCommand),
    /// List, evacuate and uncordon failure domains, and confirm the power-off of a lost one.
    #[command(subcommand)]
    Zone(zone::ZoneCommand),
    /// List the destinations to which an unmodified server's own connections survive moves.
    #[command(subcommand)]
    Outbound(outbound::OutboundCommand),
    /// Issue keys to operators, viewers and matchmakers, and tokens to new nodes. List and revoke them.
    #[command(subcommand)]
    Key(key::KeyCommand),
    #[command(flatten)]
    Cluster(cluster::ClusterCommand),
    #[command(skip)]
    Gateway(gateway::GatewayCommand),
}

/// Lets [`OperatorOptions`] also follow the name of an operator command, or of its subcommands.
///
/// Declaring them global on the root would add them to node and benchmark commands too.
pub fn add_operator_options(command: clap::Command) -> clap::Command {
    let options = OperatorOptions::augment_args(clap::Command::new("options"));
    let add_options = |command: clap::Command| {
        command.args(options.get_arguments().map(|option| option.clone().global(true)))
    };
    command.mut_subcommands(|subcommand| match subcommand.get_name() {
        "gateway" => subcommand.mut_subcommands(add_options),
        name if OperatorCommand::has_subcommand(name) => add_options(subcommand),
        _ => subcommand,
    })
}

/// Runs one operator command.
pub fn run_operator_command(options: &OperatorOptions, command: OperatorCommand) -> Result<()> {
    if let OperatorCommand::Key(key::KeyCommand::Issue(arguments)) = &command {
        let output = Output::new(options.json);
        return key::issue_key(&output, arguments).inspect_err(|error| output.print_error(error));
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let session = Session::new(options)
            .inspect_err(|error| Output::new(options.json).print_error(error))?;
        let result = dispatch_command(&session, command).await;
        result.inspect_err(|error| session.output.print_error(error))
    })
}

async fn dispatch_command(session: &Session, command: OperatorCommand) -> Result<()> {
    match command {
        OperatorCommand::Status => status::print_status(session).await,
        OperatorCommand::Dashboard(arguments) => dashboard::run_command(session, arguments).await,
        OperatorCommand::Top(arguments) => top::run_command(session, arguments).await,
        OperatorCommand::Ban(command) => ban::run_command(session, command).await,
        OperatorCommand::Template(command) => template::run_command(session, command).await,
        OperatorCommand::Service(command) => service::run_command(session, command).await,
        OperatorCommand::Apply(arguments) => apply::run_command(session, arguments).await,
        OperatorCommand::Move(arguments) => moves::run_move(session, arguments).await,
        OperatorCommand::Readdress(arguments) => moves::run_readdress(session, arguments).await,
        OperatorCommand::Reshuffle(arguments) => reshuffle::run_command(session, arguments).await,
        OperatorCommand::Rollout(command) => rollout::run_command(session, command).await,
        OperatorCommand::Moves(command) => moves::run_command(session, command).await,
        OperatorCommand::Operation(command) => operation::run_command(session, command).await,
        OperatorCommand::Host(command) => host::run_command(session, command).await,
        OperatorCommand::Zone(command) => zone::run_command(session, command).await,
        OperatorCommand::Outbound(command) => outbound::run_command(session, command).await,
        OperatorCommand::Key(command) => key::run_command(session, command).await,
        OperatorCommand::Cluster(command) => cluster::run_command(session, command).await,
        OperatorCommand::Gateway(command) => gateway::run_command(session, command).await,
    }
}
