//! `splice key`.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use clap::{Args, Subcommand};
use splice_api::{
    CreatedNodeToken, ForceQuery, JoiningRole, Key, KeyAdmission, NodeToken, NodeTokenRequest,
    RevocationRequest, path,
};

use super::{
    gateway::commit_unless_live,
    output::{Output, format_table, format_time},
    parse::{parse_name, parse_seconds, to_milliseconds},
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
    /// Print a token with which a new machine runs `splice init --join`, without the root key.
    Token {
        /// The role of the nodes that may join.
        #[arg(long, value_name = "agent|gateway")]
        role: JoiningRole,
        /// The token expires after this time, at most 86400. Default: 3600.
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        lifetime: Option<Duration>,
        /// The number of nodes that may join, at most 10000. Default: 1.
        #[arg(long, value_name = "N")]
        max_uses: Option<u32>,
    },
    /// List the valid tokens of `key token`, and the nodes that have joined with each.
    ListTokens,
    /// Revoke a token of `key token`. The nodes that have joined keep their keys.
    RevokeToken {
        /// The id that `key list-tokens` shows.
        #[arg(value_parser = parse_name)]
        token_id: String,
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
        KeyCommand::Token { role, lifetime, max_uses } => {
            let body =
                NodeTokenRequest { role, lifetime_ms: lifetime.map(to_milliseconds), max_uses };
            let request = client.post(path::NODE_TOKENS).json(&body);
            output.print_response(request, |created: CreatedNodeToken| created.token).await
        }
        KeyCommand::ListTokens => {
            output.print_response(client.get(path::NODE_TOKENS), format_tokens).await
        }
        KeyCommand::RevokeToken { token_id } => {
            let request = client.delete(path::fill_parameter(path::NODE_TOKEN, &token_id));
            session.commit(request, format!("revoked node token {token_id}")).await
        }
    }
}

fn format_keys(keys: Vec<Key>) -> String {
    let rows = keys.into_iter().map(|key| {
        [key.subject, key.key_id, if key.is_revoked { "revoked" } else { "active" }.to_owned()]
    });
    format_table(["SUBJECT", "KEY ID", "STATE"], rows)
}

fn format_tokens(tokens: Vec<NodeToken>) -> String {
    let rows = tokens.into_iter().map(|token| {
        [
            token.token_id,
            token.role.to_string(),
            format_time(token.expires_at_ms),
            token.created_by,
            format!("{}/{}", token.joined_nodes.len(), token.max_uses),
            token.joined_nodes.join(","),
        ]
    });
    format_table(["TOKEN ID", "ROLE", "EXPIRES", "CREATED BY", "USES", "NODES"], rows)
}
