//! `splice ban`.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use splice_api::{
    AddBansRequest, Ban, Committed, IpNet, MAX_BAN_REQUEST_PREFIXES, RemoveBansRequest,
    parse_client_prefix, path,
};
use splice_client::Request;

use super::{
    output::{format_optional, format_table, format_time},
    parse::{parse_name, parse_seconds, to_milliseconds},
    session::Session,
};

#[derive(Subcommand)]
pub enum BanCommand {
    /// Refuse client addresses on every gateway, and reset their connections.
    Add {
        #[command(flatten)]
        selection: Selection,
        /// End the bans after this time. Default: never.
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        duration: Option<Duration>,
    },
    /// End bans.
    Remove(Selection),
    /// List the bans.
    List,
}

#[derive(Args)]
pub struct Selection {
    /// An IP address, or a prefix such as 198.51.100.0/24.
    #[arg(value_name = "PREFIX", value_parser = parse_client_prefix, required_unless_present = "file")]
    prefixes: Vec<IpNet>,
    /// A file with one address or prefix on each line. # starts a comment.
    #[arg(short, long)]
    file: Option<PathBuf>,
    /// The one service that the bans apply to. Default: every service.
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    service: Option<String>,
}

pub async fn run_command(session: &Session, command: BanCommand) -> Result<()> {
    let Session { client, output, .. } = session;
    match command {
        BanCommand::Add { selection, duration } => {
            let duration_ms = duration.map(to_milliseconds);
            let build_request = |prefixes, service| {
                client.post(path::BANS).json(&AddBansRequest { prefixes, service, duration_ms })
            };
            send_batches(session, selection, "banned", build_request).await
        }
        BanCommand::Remove(selection) => {
            let build_request = |prefixes, service| {
                client.post(path::BAN_REMOVALS).json(&RemoveBansRequest { prefixes, service })
            };
            send_batches(session, selection, "unbanned", build_request).await
        }
        BanCommand::List => output.print_response(client.get(path::BANS), format_bans).await,
    }
}

async fn send_batches<'a>(
    session: &Session,
    Selection { prefixes, file, service }: Selection,
    verb: &str,
    build_request: impl Fn(Vec<String>, Option<String>) -> Request<'a>,
) -> Result<()> {
    let mut prefixes = BTreeSet::from_iter(prefixes);
    prefixes.extend(file.as_deref().map(read_prefixes).transpose()?.into_iter().flatten());
    let texts: Vec<_> = prefixes.iter().map(IpNet::to_string).collect();
    let mut batches = texts.chunks(MAX_BAN_REQUEST_PREFIXES);
    let last_batch = batches.next_back().unwrap_or_default();
    for (index, batch) in batches.enumerate() {
        let request = build_request(batch.to_vec(), service.clone());
        (request.send::<Committed>().await).with_context(|| {
            format!("{verb} only {} prefixes", index * MAX_BAN_REQUEST_PREFIXES)
        })?;
    }
    let subject = match &texts[..] {
        [text] => text.clone(),
        _ => format!("{} prefixes", texts.len()),
    };
    session.commit(build_request(last_batch.to_vec(), service), format!("{verb} {subject}")).await
}

fn read_prefixes(file: &Path) -> Result<Vec<IpNet>> {
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {file:?}"))?;
    let mut prefixes = Vec::new();
    for (index, line) in text.trim_start_matches('\u{feff}').lines().enumerate() {
        let entry = line.split('#').next().unwrap_or_default().trim();
        if !entry.is_empty() {
            let prefix = parse_client_prefix(entry);
            prefixes.push(prefix.with_context(|| format!("line {} of {file:?}", index + 1))?);
        }
    }
    ensure!(!prefixes.is_empty(), "{file:?} lists no prefix");
    Ok(prefixes)
}

fn format_bans(bans: Vec<Ban>) -> String {
    let rows = bans.into_iter().map(|Ban { prefix, service, expires_at_ms }| {
        [prefix, format_optional(service), format_optional(expires_at_ms.map(format_time))]
    });
    format_table(["PREFIX", "SERVICE", "EXPIRES"], rows)
}
