//! What `--stop-instances` needs of a file that the running agent may have refused to reload.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::Deserialize;
use splice_api::LaunchFile;
use splice_client::ControlAddresses;
use splice_identity::{CredentialFiles, Credentials};
use splice_node::NodeConfig;

use crate::{
    descendants::read_instance_directory,
    directory::{DataDirectory, load_launch_file},
    process::iter_pids,
};

const PEM_END: &str = "-----END CERTIFICATE-----";

/// The keys of [`crate::Config`] that a shutdown reads. An error in another key must not stop it.
#[derive(Deserialize)]
pub(crate) struct ShutdownSettings {
    pub control_addresses: ControlAddresses,
    #[serde(default = "crate::config::default_data_directory")]
    data_directory: PathBuf,
    #[serde(default)]
    pub credentials: CredentialFiles,
}

impl NodeConfig for ShutdownSettings {
    fn resolve_paths(&mut self, directory: &Path) {
        self.data_directory = directory.join(&self.data_directory);
        self.credentials = self.credentials.resolve_paths(directory);
    }
}

impl ShutdownSettings {
    /// Returns the data directory from which this host's instances run. The file may name a new one.
    pub fn find_data_directory(&self, credentials: &Credentials) -> Result<PathBuf> {
        // Several clusters may have a host of this name on one machine.
        let roots = credentials.get_ca_pem();
        let is_own_instance = |directory: &PathBuf| {
            load_launch_file::<LaunchFile>(directory).is_some_and(|file| {
                Some(&*file.launch.host) == credentials.identity().name()
                    && file
                        .ca_certificate_pem
                        .split_inclusive(PEM_END)
                        .any(|root| root.ends_with(PEM_END) && roots.contains(root.trim_start()))
            })
        };
        if !DataDirectory::create(&self.data_directory)?.list_instances()?.is_empty() {
            return Ok(self.data_directory.clone());
        }
        let directory = iter_pids()?.filter_map(read_instance_directory).find(is_own_instance);
        let found = directory.as_deref().and_then(|it| it.parent()?.parent());
        Ok(found.unwrap_or(&self.data_directory).to_owned())
    }
}
