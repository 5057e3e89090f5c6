//! The builds of Splice that a benchmark measures. The generator always runs from this binary.

use std::{
    fs,
    path::{self, Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splice_init::{
    Purpose,
    topology::{Role, Topology},
};
use splice_lab::process::get_binary_path;
use tempfile::NamedTempFile;

/// The options that select the programs of a benchmark.
#[derive(Debug, Default, Clone, clap::Args, Serialize, Deserialize)]
pub struct Binaries {
    /// Run the control nodes, gateways and agents from this splice binary.
    #[arg(long, value_name = "FILE", value_parser = |text: &str| path::absolute(text))]
    node_binary: Option<PathBuf>,
    /// Run the test service, and so the SDK, from this splice binary.
    #[arg(long, value_name = "FILE", value_parser = |text: &str| path::absolute(text))]
    service_binary: Option<PathBuf>,
    /// Run the servers of `runtime = "forward"` without namespaces, so that they cannot move.
    ///
    /// That is the baseline for the cost of being movable.
    #[arg(long)]
    #[serde(default)]
    pub without_namespaces: bool,
}

impl Binaries {
    /// Writes the files of a test cluster. The node binary creates the control nodes' data, since it
    /// may not read this binary's format.
    pub fn initialize_cluster(&self, directory: &Path, topology: &Topology) -> Result<()> {
        if let Some(binary) = &self.node_binary {
            let nodes = topology.list_nodes(Role::Control).cloned().collect();
            let topology_file = NamedTempFile::new()?;
            fs::write(&topology_file, toml::to_string(&Topology { nodes })?)?;
            let mut command = Command::new(binary);
            command.args(["init", "--directory"]).arg(directory);
            command.arg("--topology").arg(topology_file.path()).stdout(Stdio::null());
            let status = command.status().with_context(|| format!("cannot start {command:?}"))?;
            ensure!(status.success(), "{command:?} failed ({status})");
        }
        splice_init::initialize_cluster(directory, topology, Purpose::Test).map(drop)
    }

    pub fn get_node_binary(&self) -> Result<String> {
        select_binary(self.node_binary.as_deref())
    }

    /// Returns the command `splice bench ARGUMENTS` of a service.
    pub fn build_service_command(&self, arguments: &[&str]) -> Result<Vec<String>> {
        build_command(self.service_binary.as_deref(), arguments)
    }

    /// Like [`Self::build_service_command`], but under `sidecar --forward`.
    pub fn build_forwarded_command(&self, arguments: &[&str]) -> Result<Vec<String>> {
        self.wrap_in_sidecar(&self.build_service_command(arguments)?)
    }

    /// Returns the command that runs `server` under `sidecar --forward`.
    pub fn wrap_in_sidecar(&self, server: &[impl AsRef<str>]) -> Result<Vec<String>> {
        let binary = select_binary(self.service_binary.as_deref())?;
        let sidecar = [&binary, "sidecar", "--forward=127.0.0.1:0", "--"];
        Ok(sidecar.into_iter().chain(server.iter().map(AsRef::as_ref)).map(Into::into).collect())
    }
}

/// Returns the command `splice bench ARGUMENTS`, by default of this binary.
pub fn build_command(binary: Option<&Path>, arguments: &[&str]) -> Result<Vec<String>> {
    Ok([&select_binary(binary)?, "bench"].iter().chain(arguments).map(|&it| it.into()).collect())
}

fn select_binary(path: Option<&Path>) -> Result<String> {
    path.map_or_else(get_binary_path, |path| Ok(path.display().to_string()))
}
