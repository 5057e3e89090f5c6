//! `splice member`, `splice backup`, `splice restore` and `splice audit`.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Subcommand;
use serde_json::json;
use splice_api::{
    AddMemberRequest, AuditEntry, AuditQuery, Member, ProblemKind, RestoreQuery, RestoreResult,
    Status,
    path::{self, fill_parameter},
};
use splice_identity::write_private_file;
use splice_proto::id::MapVersion;

use super::{
    output::{ProgressReporter, format_node_state, format_optional, format_table, format_time},
    parse::parse_name,
    session::{Progress, Session},
};

/// A member change or restore replicates the whole map.
const DEFAULT_LONG_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// List, add and remove control nodes.
    #[command(subcommand)]
    Member(MemberCommand),
    /// Write a consistent snapshot of the route map to a file. It holds secrets.
    Backup { file: PathBuf },
    /// Add what a backup has and the cluster lacks. No version, epoch or generation goes backward.
    Restore {
        file: PathBuf,
        /// Show the changes, and make none.
        #[arg(long)]
        dry_run: bool,
        /// Also change live services and the reshuffle policy, and restart matches that have ended.
        #[arg(long)]
        force: bool,
        /// Return without waiting until every service has a holder, or needs only an orchestrator.
        #[arg(long)]
        no_wait: bool,
    },
    /// Show recent control changes, and who made them.
    Audit {
        /// Only the changes after this map version.
        #[arg(long, value_name = "VERSION")]
        since: Option<u64>,
        /// Show only this many of the newest.
        #[arg(long, value_name = "COUNT", default_value_t = 100)]
        limit: usize,
    },
}

#[derive(Subcommand)]
pub enum MemberCommand {
    /// List the control nodes.
    List,
    /// Add a running control node. It votes once it has caught up.
    Add {
        /// The name in the node's certificate.
        #[arg(value_parser = parse_name)]
        name: String,
        /// The IP:PORT on which it listens.
        address: SocketAddr,
    },
    /// Remove a control node.
    Remove {
        /// The node's name.
        #[arg(value_parser = parse_name)]
        name: String,
    },
}

pub async fn run_command(session: &Session, command: ClusterCommand) -> Result<()> {
    let Session { client, output, .. } = session;
    let long_timeout = session.timeout.unwrap_or(DEFAULT_LONG_TIMEOUT);
    match command {
        ClusterCommand::Member(command) => {
            let request = match command {
                MemberCommand::List => client.get(path::MEMBERS),
                MemberCommand::Add { name, address } => {
                    client.post(path::MEMBERS).json(&AddMemberRequest { name, address })
                }
                MemberCommand::Remove { name } => {
                    check_is_member(session, &name).await?;
                    client.delete(fill_parameter(path::MEMBER, name))
                }
            };
            output.print_response(request.timeout(long_timeout), format_members).await
        }
        ClusterCommand::Backup { file } => {
            let backup = client.get(path::BACKUP).send_for_bytes().await?;
            let (file_name, byte_count) = (file.display().to_string(), backup.len());
            anyhow::ensure!(file.is_file() || !file.exists(), "{file_name} is not a regular file");
            write_private_file(&file, &backup).context("cannot write the backup")?;
            let document = json!({ "file": file_name, "byte_count": byte_count });
            output.print(&document, |_| format!("wrote {byte_count} bytes to {file_name}"))
        }
        ClusterCommand::Restore { file, dry_run, force, no_wait } => {
            restore_backup(session, &file, RestoreQuery { dry_run, force }, no_wait).await
        }
        ClusterCommand::Audit { since, limit } => {
            let query = AuditQuery { since: since.map(MapVersion), limit: Some(limit) };
            output.print_response(client.get(path::AUDIT).query(&query), format_audit).await
        }
    }
}

pub fn format_members(members: Vec<Member>) -> String {
    let rows = members.into_iter().map(|member| {
        let role = if member.is_voter { "voter" } else { "learner" };
        let state = format_node_state(member.is_live, None);
        [
            member.name,
            member.address.to_string(),
            role.to_owned(),
            format_optional(member.log_lag),
            state,
            format_optional(member.release),
            format_optional(member.failure_domain),
        ]
    });
    format_table(["CONTROL NODE", "ADDRESS", "ROLE", "LOG LAG", "STATE", "RELEASE", "ZONE"], rows)
}

/// The API accepts the removal of an unknown name so that a retry succeeds, which would hide a typo.
async fn check_is_member(session: &Session, name: &str) -> Result<()> {
    let members: Vec<Member> = session.client.get(path::MEMBERS).send().await?;
    let is_member = members.iter().any(|member| member.name == name);
    anyhow::ensure!(is_member, "control node {name} is not a member");
    Ok(())
}

async fn restore_backup(
    session: &Session,
    file: &Path,
    query: RestoreQuery,
    no_wait: bool,
) -> Result<()> {
    let backup = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let request = session.client.post(path::RESTORE).query(&query).bytes(backup);
    let result = request.timeout(session.timeout.unwrap_or(DEFAULT_LONG_TIMEOUT)).send().await?;
    if !no_wait && !query.dry_run {
        wait_for_holders(session).await.context("the backup is restored")?;
    }
    session.output.print(&result, |result| format_restore(result, query.dry_run))
}

fn format_restore(
    RestoreResult { version, applied, withheld, skipped }: &RestoreResult,
    dry_run: bool,
) -> String {
    let sections = [("", applied), ("needs --force: ", withheld), ("skipped: ", skipped)];
    let lines = (sections.into_iter()).flat_map(|(prefix, actions)| {
        actions.iter().map(move |action| format!("{prefix}{action}\n"))
    });
    lines.collect::<String>()
        + &match dry_run {
            true => "dry run: nothing was changed".to_owned(),
            false => format!("restored at map version {version}"),
        }
}

async fn wait_for_holders(session: &Session) -> Result<()> {
    let mut progress = ProgressReporter::new();
    let poll = async || {
        let status: Status = session.client.get(path::STATUS).send().await?;
        let [total_count, count] = [status.service_count, status.unavailable_service_count]
            .map(|count| count - status.unjoined_service_count);
        let mut problems = status.problems.into_iter();
        if let Some(problem) = problems.find(|it| it.kind == ProblemKind::RestoreBlocked) {
            anyhow::bail!(problem.message);
        }
        if count == 0 {
            return Ok(Progress::Done(()));
        }
        progress.update((total_count - count).into(), total_count.into(), "services have a holder");
        Ok(Progress::WaitingFor(format!("{count} services to get a holder; see `splice status`")))
    };
    session.wait_with_default_timeout(DEFAULT_LONG_TIMEOUT, poll).await
}

fn format_audit(entries: Vec<AuditEntry>) -> String {
    let rows = entries.into_iter().map(|entry| {
        let time = format_time(entry.committed_at_ms);
        [entry.version.to_string(), time, entry.actor, entry.action]
    });
    format_table(["VERSION", "TIME", "ACTOR", "ACTION"], rows)
}
