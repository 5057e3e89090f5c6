//! `splice example`.

use crate::{chat::Chat, ledger::Ledger};

/// The example service to run. Give it to `splice service create` as the command.
#[derive(Debug, clap::Subcommand)]
pub enum ExampleArguments {
    /// Number and checksum each request, so that any client can verify a move
    Ledger,
    /// A chat room with a web page that shows the serving host
    Chat,
}

/// Runs the service until it has moved away or is stopped.
pub fn run_example(arguments: ExampleArguments) -> anyhow::Result<()> {
    match arguments {
        ExampleArguments::Ledger => splice_sdk::run(Ledger::default())?,
        ExampleArguments::Chat => splice_sdk::run(Chat::default())?,
    }
    Ok(())
}
