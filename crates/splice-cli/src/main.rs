//! The `splice` binary. It parses the command line and calls the crate that owns the command.

mod operator;

use std::{io::Write, process::ExitCode};

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use clap_complete::Shell;
use splice_init::topology::Role;

use crate::operator::{
    GatewayCommand, OperatorCommand, OperatorOptions, Output, run_operator_command,
};

/// Moves live services between hosts without dropping their connections.
#[derive(Parser)]
#[command(name = "splice", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: OperatorOptions,
}

#[derive(Subcommand)]
enum Command {
    /// Move live services on a local cluster, and verify every byte.
    #[cfg(feature = "tools")]
    Demo(splice_bench::command::DemoArguments),
    /// Run a local cluster on loopback addresses until SIGINT or SIGTERM.
    #[cfg(feature = "tools")]
    Dev(splice_lab::command::DevArguments),
    /// Create a cluster's certificate authority and one directory per node, or join a cluster.
    Init(splice_init::command::InitArguments),
    /// Replace the cluster's certificate authority, in three steps that cost no connection.
    RotateCa(splice_init::rotation::RotationArguments),
    /// Run a cluster in network namespaces, with a router and partitions. Needs root.
    #[command(subcommand)]
    #[cfg(feature = "tools")]
    Lab(splice_lab::command::LabCommand),
    /// Run a gateway, or list, drain, evacuate and remove gateways.
    #[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
    #[command(arg_required_else_help = true)]
    Gateway {
        #[command(subcommand)]
        command: Option<GatewayCommand>,
        #[command(flatten)]
        node: Option<splice_gateway::command::GatewayArguments>,
        /// Take the listeners and connections over from the process that runs with the same data directory.
        #[arg(long, requires = "config")]
        upgrade: bool,
        /// Run the gateway's network helper, which evacuations need. It needs CAP_NET_ADMIN, CAP_BPF and CAP_NET_BIND_SERVICE.
        #[arg(long, requires = "config", conflicts_with_all = ["upgrade", "check"])]
        network_helper: bool,
    },
    /// Run a control node.
    Control(splice_control::command::ControlArguments),
    /// Run a host agent.
    Agent(splice_agent::command::AgentArguments),
    /// Make a node on this machine apply its configuration file again. Fails if the node refuses it.
    Reload(splice_node::ReloadArguments),
    /// Run an example service.
    #[command(subcommand)]
    Example(splice_examples::command::ExampleArguments),
    #[command(flatten)]
    Operator(OperatorCommand),
    /// Run a service in any language, or an unmodified server, as an instance.
    Sidecar(splice_sidecar::command::SidecarArguments),
    /// Measure moves, or the cost of the gateway.
    #[command(subcommand)]
    #[cfg(feature = "tools")]
    Bench(splice_bench::command::BenchCommand),
    /// Print the OpenAPI document of the control API.
    Openapi,
    /// Print a shell completion script.
    Completions { shell: Shell },
}

fn main() -> ExitCode {
    // An agent starts this with each instance, so it skips the construction of the parser.
    if std::env::args_os().nth(1).is_some_and(|it| it == splice_agent::RELAY_COMMAND) {
        return splice_agent::relay_output().map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS);
    }
    splice_sidecar::run_helper_if_requested();
    let arguments =
        build_parser().try_get_matches().and_then(|it| Arguments::from_arg_matches(&it));
    match run_command(arguments.unwrap_or_else(|error| exit_with_usage(&error))) {
        Ok(()) => splice_node::exit_process(0),
        Err(error) => {
            // `eprintln!` would panic, and so change the exit status, if the log's disk is full.
            let _ = writeln!(std::io::stderr(), "error: {error:#}");
            splice_node::exit_process(1)
        }
    }
}

/// Prints the help or the usage error. With `--json`, an error has a document too.
fn exit_with_usage(error: &clap::Error) -> ! {
    let is_json = std::env::args_os().take_while(|it| it != "--").any(|it| it == "--json");
    if error.use_stderr() {
        Output::new(is_json).print_error(&anyhow::anyhow!("{}", error.to_string().trim_end()));
    }
    error.exit()
}

fn build_parser() -> clap::Command {
    operator::add_operator_options(Arguments::command())
}

fn run_command(Arguments { command, options }: Arguments) -> anyhow::Result<()> {
    match command {
        #[cfg(feature = "tools")]
        Command::Demo(arguments) => splice_bench::command::run_demo(arguments),
        #[cfg(feature = "tools")]
        Command::Dev(arguments) => splice_lab::command::run_dev(arguments),
        Command::Init(arguments) => splice_init::command::run_init(arguments, validate_config),
        Command::RotateCa(arguments) => splice_init::rotation::run_rotation(arguments),
        #[cfg(feature = "tools")]
        Command::Lab(command) => splice_lab::command::run_lab(command),
        Command::Control(arguments) => splice_control::command::run_control(arguments),
        Command::Agent(arguments) => splice_agent::command::run_agent(arguments),
        Command::Reload(arguments) => splice_node::run_reload(arguments),
        Command::Example(arguments) => {
            splice_node::run_with_queued_logging(splice_node::LogFormat::Text, |_| {
                splice_examples::command::run_example(arguments)
            })
        }
        Command::Gateway { command: None, node, network_helper: true, .. } => {
            splice_gateway::command::run_network_helper(node.expect("clap requires --config"))
        }
        Command::Gateway { command: None, node, upgrade, .. } => {
            splice_gateway::command::run_gateway(node.expect("clap requires --config"), upgrade)
        }
        Command::Gateway { command: Some(command), .. } => {
            run_operator_command(&options, OperatorCommand::Gateway(command))
        }
        Command::Operator(command) => run_operator_command(&options, command),
        Command::Sidecar(arguments) => splice_sidecar::command::run_sidecar(arguments),
        #[cfg(feature = "tools")]
        Command::Bench(command) => splice_bench::command::run_bench(command),
        Command::Openapi => print_openapi_document(),
        Command::Completions { shell } => print_completions(shell),
    }
}

fn print_openapi_document() -> anyhow::Result<()> {
    let document = serde_json::to_string_pretty(&splice_control::build_openapi_document())?;
    operator::write_stdout((document + "\n").as_bytes())
}

fn print_completions(shell: Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut build_parser(), "splice", &mut script);
    operator::write_stdout(&script)
}

fn validate_config(role: Role, config: toml::Table) -> anyhow::Result<()> {
    match role {
        Role::Control => config.try_into::<splice_control::Config>()?.validate(),
        Role::Gateway => config.try_into::<splice_gateway::Config>()?.validate(),
        Role::Agent => config.try_into::<splice_agent::Config>()?.validate(),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn parser_definition_is_consistent() {
        super::build_parser().debug_assert();
    }
}
