//! `splice key`.

use std::{path::PathBuf, time::SystemTime};

use anyhow::Result;
use clap::{Args, Subcommand};
use splice_api::{ForceQuery, Key, KeyAdmission, RevocationRequest, path};

use super::{
    gateway::commit_unless_live,
    output::{Output, format_table},
    session::Session,
};

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Write a directory with a new key and its configuration. It needs no running cluster.
    Issue(IssueArguments),
    /// List the keys that nodes and operators have used.
    List,
    /// Accept a key that was issued to a name after that name's revocation.
    Admit {
        #[arg(value_name = "ROLE/NAME")]
        subject: String,
        /// The id that the refusal of the key names.
        key_id: String,
    },
    /// Revoke one key, or every key of a subject except the one that this command uses.
    Revoke {
        /// A key id, or a subject such as operator/admin.
        #[arg(value_name = "KEY_ID|ROLE/NAME")]
        target: String,
        /// Also revoke the key of a live gateway, which resets its clients.
        #[arg(long)]
        force: bool,
    },
}

#[derive(Args)]
pub struct IssueArguments {
    /// operator/NAME, viewer/NAME (read-only) or matchmaker/NAME.
    #[arg(value_name = "ROLE/NAME")]
    subject: String,
    /// The directory that `splice init` wrote, with its authority.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

pub fn issue_key(
    output: &Output,
    IssueArguments { subject, directory }: &IssueArguments,
) -> Result<()> {
    let config_file = splice_init::issue_user_key(directory, subject)?.display().to_string();
    let document = serde_json::json!({ "subject": subject, "config_file": config_file });
    output.print(&document, |_| format!("issued a key to {subject}: SPLICE_CONFIG={config_file}"))
}

pub async fn run_command(session: &Session, command: KeyCommand) -> Result<()> {
    let Session { client, output, .. } = session;
    match command {
        KeyCommand::Issue(arguments) => issue_key(output, &arguments),
        KeyCommand::List => output.print_response(client.get(path::KEYS), format_keys).await,
        KeyCommand::Admit { subject, key_id } => {
            let message = format!("admitted key {key_id} of {subject}");
            let admission = KeyAdmission { subject, key_id };
            session.commit(client.post(path::KEYS).json(&admission), message).await
        }
        KeyCommand::Revoke { target, force } => {
            let message = match target.contains('/') {
                true => {
                    format!("revoked the keys of {target}, except the one that this command used")
                }
                false => format!("revoked key {target}"),
            };
            let request =
                client.post(path::REVOCATIONS).query(&ForceQuery { force }).date(SystemTime::now());
            let committed =
                commit_unless_live(&request.json(&RevocationRequest { target })).await?;
            output.print(&committed, |_| message)
        }
    }
}

fn format_keys(keys: Vec<Key>) -> String {
    let rows = keys.into_iter().map(|key| {
        [key.subject, key.key_id, if key.is_revoked { "revoked" } else { "active" }.to_owned()]
    });
    format_table(["SUBJECT", "KEY ID", "STATE"], rows)
}
