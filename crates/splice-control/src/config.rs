//! The configuration file of a control node.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{bail, ensure};
use serde::{Deserialize, Serialize};
use splice_client::ControlAddresses;
use splice_identity::{CredentialFiles, DEFAULT_LIFETIME};
use splice_map::SchedulerConfig;
use splice_node::{NodeConfig, ReloadableConfig};

/// The settings of one control node. Its name is the one in its certificate.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The socket for the API and for Raft.
    pub listen_address: SocketAddr,
    /// The address that other control nodes dial. `None` means `listen_address`.
    pub advertised_address: Option<SocketAddr>,
    /// The control nodes to ask for admission when the data directory is empty. After a reboot, a
    /// node whose disk has no other member waits for all of them.
    pub control_addresses: ControlAddresses,
    /// The node's rack or zone, in the names that agents and gateways use.
    pub failure_domain: Option<String>,
    /// Serves `/metrics`, `/health` and `/ready` over plain HTTP.
    pub metrics_address: Option<SocketAddr>,
    pub data_directory: PathBuf,
    /// Holds the high-water mark. It must never be restored together with `data_directory`.
    pub mark_directory: PathBuf,
    pub intermediate_certificate_file: PathBuf,
    pub intermediate_key_file: PathBuf,
    /// The lifetime of the certificates that this node signs.
    pub certificate_lifetime_s: u64,
    /// A follower starts an election after 1.5 to 2 times this much silence from the leader.
    pub election_timeout_ms: u64,
    /// Log entries between snapshots. A large map waits longer, until the log has about its size.
    pub snapshot_interval_entries: u64,
    /// `None` means one per core, from 2 to 8.
    pub worker_count: Option<usize>,
    pub credentials: CredentialFiles,
    pub scheduler: SchedulerConfig,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            listen_address: ([127, 0, 0, 1], 7400).into(),
            advertised_address: None,
            control_addresses: ControlAddresses::default(),
            failure_domain: None,
            metrics_address: None,
            data_directory: "data".into(),
            mark_directory: "/dev/shm".into(),
            intermediate_certificate_file: "intermediate.pem".into(),
            intermediate_key_file: "intermediate-key.pem".into(),
            certificate_lifetime_s: DEFAULT_LIFETIME.as_secs(),
            election_timeout_ms: 600,
            snapshot_interval_entries: 20_000,
            worker_count: None,
            credentials: CredentialFiles::default(),
            scheduler: SchedulerConfig::default(),
        }
    }
}

impl ReloadableConfig for Config {
    const RELOADABLE_KEYS: &[&str] = &[
        "control_addresses",
        "credentials",
        "intermediate_certificate_file",
        "intermediate_key_file",
        "certificate_lifetime_s",
        "scheduler",
    ];
    const RESTART_ADVICE: &str = "restart the control nodes one at a time";
}

impl NodeConfig for Config {
    fn resolve_paths(&mut self, directory: &Path) {
        self.credentials = self.credentials.resolve_paths(directory);
        for path in [
            &mut self.data_directory,
            &mut self.mark_directory,
            &mut self.intermediate_certificate_file,
            &mut self.intermediate_key_file,
        ] {
            *path = directory.join(&path);
        }
    }
}

impl Config {
    /// Returns the number of runtime threads.
    pub fn get_worker_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        self.worker_count.unwrap_or(core_count.clamp(2, 8))
    }

    /// Returns the address that other control nodes dial.
    pub fn get_advertised_address(&self) -> SocketAddr {
        self.advertised_address.unwrap_or(self.listen_address)
    }

    /// Checks the values that their types do not.
    pub fn validate(&self) -> anyhow::Result<()> {
        let address = self.get_advertised_address();
        ensure!(
            !address.ip().is_unspecified() && address.port() != 0,
            "other nodes cannot dial {address}: set advertised_address"
        );
        ensure!(
            !self.mark_directory.starts_with(&self.data_directory),
            "mark_directory {:?} must be outside data_directory {:?}",
            self.mark_directory,
            self.data_directory
        );
        if let Some(name) = &self.failure_domain {
            splice_api::validate_name("failure_domain", name)?;
        }
        if let Some(message) = self.scheduler.find_invalid_setting() {
            bail!(message);
        }
        for (key, value, range) in [
            ("election_timeout_ms", self.election_timeout_ms, 60..=60_000),
            ("snapshot_interval_entries", self.snapshot_interval_entries, 10..=10_000_000),
            ("certificate_lifetime_s", self.certificate_lifetime_s, 3..=315_360_000),
            ("worker_count", self.worker_count.unwrap_or(1) as u64, 1..=1024),
        ] {
            ensure!(range.contains(&value), "{key} is {value}, outside the range {range:?}");
        }
        Ok(())
    }
}
