//! The `splice` binary. It parses the command line and calls the crate that owns the command.

use std::{
    io::{self, Write},
    process::ExitCode,
};

use clap::{CommandFactory, Parser, Subcommand};
use clap_complete::Shell;

/// Moves live services between hosts without dropping their connections.
#[derive(Parser)]
#[command(name = "splice", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a host agent.
    Agent(splice_agent::command::AgentArguments),
    /// Run an example service.
    #[command(subcommand)]
    Example(splice_examples::command::ExampleArguments),
    /// Print a shell completion script.
    Completions { shell: Shell },
}

fn main() -> ExitCode {
    match run_command(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Agent(arguments) => splice_agent::command::run_agent(arguments),
        Command::Example(arguments) => splice_examples::command::run_example(arguments),
        Command::Completions { shell } => print_completions(shell),
    }
}

fn print_completions(shell: Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "splice", &mut script);
    Ok(io::stdout().write_all(&script)?)
}
