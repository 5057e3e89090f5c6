//! `cluster.json`, which describes a running cluster to scripts.

use std::{
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splice_init::{
    layout,
    layout::DATA_DIRECTORY,
    topology::{NodeSpec, Role},
};

use crate::namespace::{self, LabNetwork};

/// The name of the manifest in its cluster directory.
pub const MANIFEST_FILE: &str = "cluster.json";
const FORMAT_VERSION: u32 = 1;

/// The contents of `cluster.json`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Manifest {
    format_version: u32,
    pub operator_config: PathBuf,
    /// Verifies the gateways' development certificate for the name `localhost`.
    pub ca_file: PathBuf,
    pub nodes: Vec<Node>,
    /// The network of a namespace lab.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lab: Option<LabNetwork>,
}

/// One node process.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub pid: u32,
    /// The argument list that restarts the node.
    pub command: Vec<String>,
    pub data_directory: PathBuf,
    pub config_file: PathBuf,
    pub log_file: PathBuf,
    pub ip: IpAddr,
    pub metrics_address: SocketAddr,
    pub metrics_url: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub control_address: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub public_ip: Option<IpAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub namespace: Option<String>,
    /// The process of `command` with `--network-helper`, for a gateway that can be evacuated.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub helper_pid: Option<u32>,
}

impl Manifest {
    /// Describes `nodes`, which run in `cluster_directory`.
    pub fn new(cluster_directory: &Path, nodes: Vec<Node>, lab: Option<LabNetwork>) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            operator_config: cluster_directory.join(layout::OPERATOR_CONFIG_FILE),
            ca_file: cluster_directory.join(layout::DEVELOPMENT_CA_FILE),
            nodes,
            lab,
        }
    }

    /// Writes the manifest into `cluster_directory`.
    pub fn write(&self, cluster_directory: &Path) -> Result<()> {
        let contents = serde_json::to_vec_pretty(self)?;
        layout::write_atomically(&cluster_directory.join(MANIFEST_FILE), contents)
    }
}

impl Node {
    /// Describes `spec` before it is started, with `pid` 0.
    pub(crate) fn new(cluster_directory: &Path, spec: &NodeSpec, binary: &str) -> Self {
        let directory = layout::get_node_directory(cluster_directory, &spec.name);
        let config_file = layout::get_config_file(cluster_directory, spec);
        let mut command = vec![
            binary.to_owned(),
            spec.role.to_string(),
            "--config".to_owned(),
            config_file.display().to_string(),
        ];
        if !spec.cores.is_empty() {
            let cores: Vec<_> = spec.cores.iter().map(usize::to_string).collect();
            command.splice(..0, ["taskset".into(), "--cpu-list".into(), cores.join(",")]);
        }
        Self {
            name: spec.name.clone(),
            role: spec.role,
            pid: 0,
            command: namespace::wrap_command(spec.namespace.as_deref(), command),
            data_directory: directory.join(DATA_DIRECTORY),
            config_file,
            log_file: directory.join("node.log"),
            ip: spec.ip,
            metrics_address: spec.metrics_address(),
            metrics_url: format!("http://{}/metrics", spec.metrics_address()),
            control_address: spec.control_address(),
            public_ip: spec.public_ip,
            namespace: spec.namespace.clone(),
            helper_pid: None,
        }
    }
}
