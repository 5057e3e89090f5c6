//! `splice apply`.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use anyhow::{Result, bail};
use clap::Args;
use splice_api::{ApplyRequest, ApplyResult, Gateway, Service, path};

use super::{
    manifest::read_manifests,
    service::{MAX_START_FAILURES, check_gateways, check_started},
    session::{Progress, Session},
};

/// Each poll of `--wait` lists every service.
const WAIT_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct ApplyArguments {
    /// A YAML, JSON or TOML file with a list `services`, a directory tree of them, or - for stdin.
    #[arg(short = 'f', long = "filename", value_name = "FILE", required = true)]
    paths: Vec<PathBuf>,
    /// Check the definitions and show the differences, but change nothing.
    #[arg(long)]
    dry_run: bool,
    /// Return only once clients can connect to each service that has a command, and its replica is in sync.
    #[arg(long, conflicts_with = "dry_run")]
    wait: bool,
}

pub async fn run_command(session: &Session, arguments: ApplyArguments) -> Result<()> {
    let ApplyArguments { paths, dry_run, wait } = arguments;
    let mut request = ApplyRequest { services: Vec::new(), dry_run };
    for path in paths {
        request.services.extend(read_manifests(&path)?);
    }
    // Control's refusal would quote the name, and so the value.
    if let Some(spec) =
        request.services.iter().find(|it| it.environment.keys().any(|key| key.contains('=')))
    {
        bail!("service {:?}: the name of an environment variable contains '='", spec.name);
    }
    let result = session.client.post(path::SERVICE_BATCHES).json(&request).send().await?;
    // The one JSON document must be the error, if the wait fails.
    if !session.output.is_json {
        session.output.print(&result, |result| format_result(result, dry_run))?;
    }
    if wait {
        let names = request.services.into_iter().map(|spec| spec.name).collect();
        session.wait_until(async || poll_services(session, &names).await).await?;
    }
    session.output.print_if_json(&result)
}

async fn poll_services(session: &Session, names: &BTreeSet<String>) -> Result<Progress<()>> {
    tokio::time::sleep(WAIT_POLL_INTERVAL).await;
    let mut services: Vec<Service> = session.client.get(path::SERVICES).send().await?;
    services.retain(|service| names.contains(&service.name) && !service.command.is_empty());
    let gateways: Vec<Gateway> = session.client.get(path::GATEWAYS).send().await?;
    for service in &services {
        if service.failure_count >= MAX_START_FAILURES {
            check_started(service)?;
        }
        if let Some(reason) =
            service.waiting_for.clone().or(super::replica::check_replica(service)?)
        {
            return Ok(Progress::WaitingFor(format!("{reason}, for service {}", service.name)));
        }
        if let waiting @ Progress::WaitingFor(_) = check_gateways(service, gateways.clone())? {
            return Ok(waiting);
        }
    }
    Ok(Progress::Done(()))
}

fn format_result(ApplyResult { changes, unchanged_count }: &ApplyResult, dry_run: bool) -> String {
    let suffix = if dry_run { " (dry run)" } else { "" };
    let mut text = String::new();
    for change in changes {
        let verb = if change.is_created { "created" } else { "configured" };
        text += &format!("service/{} {verb}{suffix}\n", change.name);
        text.extend(change.diff.iter().map(|line| format!("  {line}\n")));
    }
    let created_count = changes.iter().filter(|change| change.is_created).count();
    let configured_count = changes.len() - created_count;
    text += &format!(
        "{created_count} created, {configured_count} configured, {unchanged_count} unchanged{suffix}"
    );
    if changes.iter().any(|change| change.changes_revision) {
        text += "\nnew revisions stay pending until `splice rollout start`";
    }
    text
}
