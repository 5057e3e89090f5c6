//! `splice key`.

use anyhow::Result;
use clap::Subcommand;
use splice_api::{Key, RevocationRequest, path};

use super::{output::format_table, session::Session};

#[derive(Subcommand)]
pub enum KeyCommand {
    /// List the keys that nodes and operators have used.
    List,
    /// Revoke one key, or every key of a subject except the one that this command uses.
    Revoke {
        /// A key id, or a subject such as operator/admin.
        #[arg(value_name = "KEY_ID|ROLE/NAME")]
        target: String,
    },
}

pub async fn run_command(session: &Session, command: KeyCommand) -> Result<()> {
    let Session { client, output, .. } = session;
    match command {
        KeyCommand::List => output.print_response(client.get(path::KEYS), format_keys).await,
        KeyCommand::Revoke { target } => {
            let message = match target.contains('/') {
                true => {
                    format!("revoked the keys of {target}, except the one that this command used")
                }
                false => format!("revoked key {target}"),
            };
            session
                .commit(client.post(path::REVOCATIONS).json(&RevocationRequest { target }), message)
                .await
        }
    }
}

fn format_keys(keys: Vec<Key>) -> String {
    let rows = keys.into_iter().map(|key| {
        [key.subject, key.key_id, if key.is_revoked { "revoked" } else { "active" }.to_owned()]
    });
    format_table(["SUBJECT", "KEY ID", "STATE"], rows)
}
