//! Reloads a node's configuration file on SIGHUP.

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use anyhow::{Result, ensure};
use prometheus_client::metrics::gauge::Gauge;
use serde::Serialize;
use tokio::signal::unix::{Signal, SignalKind, signal};
use toml::Value;

use crate::{NodeConfig, load_config, reload_request::ReloadRequests};

/// 1 if the last reload failed. Like the signal, it belongs to the process.
pub(crate) static RELOAD_FAILED: LazyLock<Gauge> = LazyLock::new(Gauge::default);

/// A configuration of which a running node can change a part.
pub trait ReloadableConfig: NodeConfig + Serialize {
    /// The keys and tables that a reload applies.
    const RELOADABLE_KEYS: &[&str];
    /// How to apply the others.
    const RESTART_ADVICE: &str;
}

/// Receives SIGHUP.
pub struct ReloadSignal {
    signal: Signal,
    /// `None` if a node in another PID namespace has the same process id.
    requests: Option<ReloadRequests>,
    config_file: PathBuf,
    initial_config: Value,
}

impl ReloadSignal {
    /// Installs the handler. It needs a Tokio runtime.
    pub fn install(config_file: &Path, config: &impl ReloadableConfig) -> io::Result<Self> {
        Ok(Self {
            signal: signal(SignalKind::hangup())?,
            requests: ReloadRequests::bind().ok(),
            config_file: config_file.to_owned(),
            initial_config: Value::try_from(config).map_err(io::Error::other)?,
        })
    }

    /// Passes the file to `apply` after each signal, and never returns. If `apply` fails, it must
    /// have changed nothing.
    pub async fn run_reloads<T: ReloadableConfig>(
        mut self,
        mut apply: impl AsyncFnMut(T) -> Result<()>,
    ) {
        while self.signal.recv().await.is_some() {
            let requesters = self.requests.as_ref().map(ReloadRequests::take_requesters);
            let result = match self.load_changes() {
                Ok(config) => apply(config).await,
                Err(error) => Err(error),
            };
            RELOAD_FAILED.set(result.is_err().into());
            match &result {
                Ok(()) => tracing::info!("reloaded the configuration"),
                Err(error) => tracing::error!(
                    error = format!("{error:#}"),
                    "keeping the previous configuration"
                ),
            }
            requesters.into_iter().for_each(|it| it.send_result(result.is_ok()));
        }
        std::future::pending().await
    }

    fn load_changes<T: ReloadableConfig>(&self) -> Result<T> {
        let config: T = load_config(&self.config_file)?;
        let mut keys =
            list_changed_keys("", Some(&self.initial_config), Some(&Value::try_from(&config)?));
        keys.retain(|key| {
            let table = key.split_once('.').map_or(key.as_str(), |(table, _)| table);
            !T::RELOADABLE_KEYS.contains(&key.as_str()) && !T::RELOADABLE_KEYS.contains(&table)
        });
        ensure!(
            keys.is_empty(),
            "a reload cannot change {}: {}",
            keys.join(", "),
            T::RESTART_ADVICE
        );
        Ok(config)
    }
}

fn list_changed_keys(path: &str, old: Option<&Value>, new: Option<&Value>) -> Vec<String> {
    match (old, new) {
        (Some(Value::Table(old)), Some(Value::Table(new))) => {
            let keys: BTreeSet<_> = old.keys().chain(new.keys()).collect();
            let list_below = |key: &String| {
                list_changed_keys(
                    format!("{path}.{key}").trim_start_matches('.'),
                    old.get(key),
                    new.get(key),
                )
            };
            keys.into_iter().flat_map(list_below).collect()
        }
        _ if old == new => Vec::new(),
        _ => vec![path.to_owned()],
    }
}
