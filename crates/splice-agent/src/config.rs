//! The agent's configuration file.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use splice_api::AddressPool;
use splice_client::ControlAddresses;
use splice_identity::CredentialFiles;
use splice_node::{NodeConfig, ReloadableConfig};

/// The contents of an agent's TOML file. The host's name comes from the certificate.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub control_addresses: ControlAddresses,
    /// Serves `/metrics`, `/health` and `/ready` over plain HTTP.
    pub metrics_address: SocketAddr,
    /// The private addresses that this host's instances may get.
    pub pool: AddressPool,
    /// The network interface to which each private IP is added while it is in use. `None` if the
    /// pool's IPs are already local, as loopback addresses and the host's own address are.
    pub interface: Option<String>,
    /// `None` derives the limit from the descriptor limit.
    pub max_instances: Option<u32>,
    /// Moves prefer a target with another value. `None` uses the kernel's boot id, which the agents
    /// of one machine share even in containers.
    pub failure_domain: Option<String>,
    #[serde(default = "default_data_directory")]
    pub data_directory: PathBuf,
    /// How long an instance that released its service may take to exit before it is stopped.
    #[serde(default = "default_number::<30_000>")]
    pub retire_timeout_ms: u64,
    /// The time between SIGTERM and SIGKILL.
    #[serde(default = "default_number::<1_000>")]
    pub stop_timeout_ms: u64,
    /// The size at which an instance's log is rotated. One older file is kept.
    #[serde(default = "default_number::<{ 4 << 20 }>")]
    pub log_limit_bytes: u64,
    /// How many of the most recently exited instances keep their logs.
    #[serde(default = "default_number::<64>")]
    pub exited_log_count: u64,
    /// How long a deleted service's working directory stays, so that a restore still finds it.
    #[serde(default = "default_number::<86_400>")]
    pub deleted_service_retention_s: u64,
    /// Confines each instance, so that it cannot reach the agent or another service.
    #[serde(default = "default_true")]
    pub isolate_instances: bool,
    #[serde(default)]
    pub credentials: CredentialFiles,
}

impl Config {
    /// Checks the values that their types do not.
    pub fn validate(&self) -> anyhow::Result<()> {
        anyhow::ensure!(!self.control_addresses.is_empty(), "control_addresses is empty");
        if let Some(domain) = &self.failure_domain {
            splice_api::validate_name("failure domain", domain)?;
        }
        Ok(())
    }

    /// Creates a configuration in which every other field has its default.
    pub fn new(
        control_addresses: Vec<SocketAddr>,
        metrics_address: SocketAddr,
        pool: AddressPool,
    ) -> Self {
        let required_fields = serde_json::json!({
            "control_addresses": control_addresses,
            "metrics_address": metrics_address,
            "pool": pool,
        });
        serde_json::from_value(required_fields).expect("every other field has a default")
    }
}

impl ReloadableConfig for Config {
    const RELOADABLE_KEYS: &[&str] = &[
        "control_addresses",
        "pool",
        "max_instances",
        "failure_domain",
        "retire_timeout_ms",
        "stop_timeout_ms",
        "log_limit_bytes",
    ];
    const RESTART_ADVICE: &str = "restart the agent, which keeps its instances";
}

impl NodeConfig for Config {
    fn resolve_paths(&mut self, directory: &Path) {
        self.data_directory = directory.join(&self.data_directory);
        self.credentials = self.credentials.resolve_paths(directory);
    }
}

pub(crate) fn default_data_directory() -> PathBuf {
    "data".into()
}

fn default_true() -> bool {
    true
}

fn default_number<const VALUE: u64>() -> u64 {
    VALUE
}
