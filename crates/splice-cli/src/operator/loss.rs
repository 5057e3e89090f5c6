//! The result of a forced command that has completed, but has lost state or clients.

use std::io::Write;

use anyhow::Result;
use serde::Serialize;

use super::output::Output;

/// Prints the result of a completed command, which lists its losses. If it `has_loss`, a warning
/// follows on stderr, for a script that discards stdout. The exit status stays 0, because `--force`
/// has asked for that outcome.
pub fn print_completion(
    output: &Output,
    document: &impl Serialize,
    text: String,
    has_loss: bool,
) -> Result<()> {
    output.print(document, |_| text)?;
    if has_loss {
        // The result is printed, so a closed stderr must not fail the command.
        let _ = writeln!(std::io::stderr(), "warning: --force has lost state or clients");
    }
    Ok(())
}
