//! The operator's configuration file.

use std::path::Path;

use serde::{Deserialize, Serialize};
use splice_identity::{CredentialFiles, Credentials};

use crate::{ControlAddresses, ControlClient, Error};

/// How operator commands find a cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorConfig {
    pub control_addresses: ControlAddresses,
    #[serde(default)]
    pub credentials: CredentialFiles,
}

impl OperatorConfig {
    /// Loads the credentials and creates a client. Relative paths start at the directory of
    /// `config_file`, the file that this configuration was read from.
    pub fn create_client(&self, config_file: &Path) -> Result<ControlClient, Error> {
        let files = self.credentials.resolve_paths(config_file.parent().unwrap_or(Path::new("")));
        Ok(ControlClient::new(
            self.control_addresses.resolve().map_err(Error::Resolution)?,
            &Credentials::load(&files)?,
        ))
    }
}
