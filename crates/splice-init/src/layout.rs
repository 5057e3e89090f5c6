//! The files of a cluster directory.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use splice_client::OperatorConfig;

use crate::topology::NodeSpec;

/// The root certificate and key. No node needs it.
pub const AUTHORITY_DIRECTORY: &str = "authority";
/// Holds one self-contained directory per node.
pub const NODES_DIRECTORY: &str = "nodes";
/// The operator's configuration, beside its credentials.
pub const OPERATOR_CONFIG_FILE: &str = "operator/operator.toml";
/// Holds one self-contained directory per named operator, viewer and matchmaker.
pub const USERS_DIRECTORY: &str = "users";
/// Verifies the gateways' development certificate.
pub const DEVELOPMENT_CA_FILE: &str = "development/ca.pem";
/// A node's state, inside its own directory.
pub const DATA_DIRECTORY: &str = "data";

/// Returns the directory of the node `node_name`.
pub fn get_node_directory(cluster_directory: &Path, node_name: &str) -> PathBuf {
    cluster_directory.join(NODES_DIRECTORY).join(node_name)
}

/// Returns the configuration file of `node`.
pub fn get_config_file(cluster_directory: &Path, node: &NodeSpec) -> PathBuf {
    get_node_directory(cluster_directory, &node.name).join(format!("{}.toml", node.role))
}

/// Replaces `path` with `contents`. A concurrent reader never sees a partial file.
pub fn write_atomically(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let temporary_path = path.with_extension("partial");
    fs::write(&temporary_path, contents)
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Writes `config` to `path`, unless an operator has edited that file. An edit is a difference from
/// the copy that each call leaves beside it, or from `previous` if there is no copy.
pub(crate) fn write_operator_config(
    path: &Path,
    config: &OperatorConfig,
    previous: &OperatorConfig,
) -> Result<()> {
    let copy_path = path.with_extension("toml.generated");
    let text = toml::to_string(config)?;
    let unedited = fs::read(&copy_path).unwrap_or(toml::to_string(previous)?.into_bytes());
    if !path.exists() || fs::read(path).is_ok_and(|it| it == unedited || it == text.as_bytes()) {
        write_atomically(path, &text)?;
    } else {
        eprintln!("Kept the edited {}. Compare it with {}.", path.display(), copy_path.display());
    }
    write_atomically(&copy_path, text)
}
