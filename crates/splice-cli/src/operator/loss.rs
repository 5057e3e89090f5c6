//! The result of a forced command that has completed, but has lost state or clients.

use anyhow::Result;
use serde::Serialize;

use super::output::Output;

/// The exit status of such a command.
pub const LOSS_EXIT_STATUS: u8 = 3;

/// The error that makes a command exit with [`LOSS_EXIT_STATUS`].
#[derive(Debug)]
pub struct LossError;

impl std::fmt::Display for LossError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("--force has lost state or clients")
    }
}

impl std::error::Error for LossError {}

/// Prints the result of a completed command, and then fails if it `has_loss`.
pub fn print_completion(
    output: &Output,
    document: &impl Serialize,
    text: String,
    has_loss: bool,
) -> Result<()> {
    output.print(document, |_| text)?;
    if has_loss { Err(LossError.into()) } else { Ok(()) }
}
