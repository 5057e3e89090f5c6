//! The options that all operator commands share, and waiting within their timeout.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use splice_api::Committed;
use splice_client::{ControlClient, OperatorConfig, Request};

use super::{output::Output, parse::parse_seconds};

/// Limits one API call, failover included, when `--timeout` is not given.
const DEFAULT_CALL_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The length of one long poll, and so the refresh period of progress output.
pub const LONG_POLL_WAIT: Duration = Duration::from_millis(200);

#[derive(Args)]
#[command(next_help_heading = "Operator options")]
pub struct OperatorOptions {
    /// The operator configuration that `splice init` or `splice dev` wrote.
    #[arg(long = "config", env = "SPLICE_CONFIG", value_name = "FILE")]
    operator_config: Option<PathBuf>,
    /// Stop waiting after this time. Work that the cluster has started continues. 0 means no limit.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
    /// Print one JSON document on stdout.
    #[arg(long)]
    pub(super) json: bool,
}

/// One command's connection, deadline and output.
pub struct Session {
    pub client: ControlClient,
    pub output: Output,
    pub timeout: Option<Duration>,
    started_at: Instant,
}

/// The result of one poll.
pub enum Progress<T> {
    Done(T),
    WaitingFor(String),
}

impl Session {
    pub fn new(options: &OperatorOptions) -> Result<Self> {
        let config_file = (options.operator_config.as_deref())
            .context("no cluster is selected: pass --config FILE or set SPLICE_CONFIG")?;
        let timeout = options.timeout.filter(|timeout| !timeout.is_zero());
        let client = splice_node::load_toml::<OperatorConfig>(config_file)?
            .create_client(config_file)?
            .with_timeout(timeout.unwrap_or(DEFAULT_CALL_TIMEOUT));
        Ok(Self { client, output: Output::new(options.json), timeout, started_at: Instant::now() })
    }

    /// Sends a write that answers [`Committed`], and prints that or `message`.
    pub async fn commit(&self, request: Request<'_>, message: String) -> Result<()> {
        self.output.print(&request.send::<Committed>().await?, |_| message)
    }

    /// Repeats `poll` until it is done, or until `--timeout` has passed since the command started.
    pub async fn wait_until<T>(&self, poll: impl AsyncFnMut() -> Result<Progress<T>>) -> Result<T> {
        self.wait_with_default_timeout(Duration::MAX, poll).await
    }

    /// Like [`Self::wait_until`], with a limit that applies if `--timeout` is not given.
    pub async fn wait_with_default_timeout<T>(
        &self,
        default_timeout: Duration,
        mut poll: impl AsyncFnMut() -> Result<Progress<T>>,
    ) -> Result<T> {
        let timeout = self.timeout.unwrap_or(default_timeout);
        let mut waiting_for = "the result of the committed request".to_owned();
        let polling = async {
            let mut interval = MIN_POLL_INTERVAL;
            loop {
                let next_poll = tokio::time::sleep(interval);
                match poll().await? {
                    Progress::Done(value) => return Ok(value),
                    Progress::WaitingFor(description) => waiting_for = description,
                }
                next_poll.await;
                interval = MAX_POLL_INTERVAL.min(interval * 3 / 2);
            }
        };
        let remaining = timeout.saturating_sub(self.started_at.elapsed());
        let result = tokio::time::timeout(remaining, polling).await;
        result.map_err(|_| anyhow!("timed out after {timeout:?} waiting for {waiting_for}"))?
    }

    /// Runs `work`. On SIGINT it posts to `cancel_path` and fails.
    pub async fn cancel_on_interrupt<T>(
        &self,
        cancel_path: String,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            result = work => result,
            Ok(()) = tokio::signal::ctrl_c() => {
                self.client.post(cancel_path).send_for_bytes().await.context("cannot cancel")?;
                Err(anyhow!("interrupted: moves that were not yet released are cancelled"))
            }
        }
    }
}
