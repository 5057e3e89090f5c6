//! The builds of Splice that a benchmark measures. The generator always runs from this binary.

use std::path::{self, Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splice_lab::process::get_binary_path;

/// The options `--node-binary` and `--service-binary`.
#[derive(Debug, Default, Clone, clap::Args, Serialize, Deserialize)]
pub struct Binaries {
    /// Run the control nodes, gateways and agents from this splice binary.
    #[arg(long, value_name = "FILE", value_parser = |text: &str| path::absolute(text))]
    node_binary: Option<PathBuf>,
    /// Run the test service, and so the SDK, from this splice binary.
    #[arg(long, value_name = "FILE", value_parser = |text: &str| path::absolute(text))]
    service_binary: Option<PathBuf>,
}

impl Binaries {
    pub fn get_node_binary(&self) -> Result<String> {
        select_binary(self.node_binary.as_deref())
    }

    pub fn get_service_binary(&self) -> Result<String> {
        select_binary(self.service_binary.as_deref())
    }
}

fn select_binary(path: Option<&Path>) -> Result<String> {
    path.map_or_else(get_binary_path, |path| Ok(path.display().to_string()))
}
