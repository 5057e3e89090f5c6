//! Credentials on disk.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::{CertificatePem, Error};

/// The `[credentials]` table of a configuration file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CredentialFiles {
    /// The cluster's root certificate. It may hold several while the root is being replaced.
    pub ca_file: PathBuf,
    /// The holder's certificate, then the intermediate. A renewal replaces this file.
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

impl Default for CredentialFiles {
    fn default() -> Self {
        Self {
            ca_file: "ca.pem".into(),
            certificate_file: "certificate.pem".into(),
            key_file: "key.pem".into(),
        }
    }
}

impl CredentialFiles {
    /// Returns the files with relative paths resolved against `directory`.
    #[must_use]
    pub fn resolve_paths(&self, directory: &Path) -> Self {
        Self {
            ca_file: directory.join(&self.ca_file),
            certificate_file: directory.join(&self.certificate_file),
            key_file: directory.join(&self.key_file),
        }
    }

    /// Writes the three files.
    pub fn write(&self, ca_pem: &str, certificate: &CertificatePem) -> Result<(), Error> {
        write_private_file(&self.ca_file, ca_pem)?;
        certificate.write(&self.certificate_file, &self.key_file)
    }
}

/// Replaces the file at `path` atomically and durably. It gets mode 0600.
pub fn write_private_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<(), Error> {
    replace_file(path, contents.as_ref()).map_err(|error| Error::File { path: path.into(), error })
}

pub(crate) fn read_pem_file(path: &Path) -> Result<String, Error> {
    let text =
        fs::read_to_string(path).map_err(|error| Error::File { path: path.into(), error })?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(directory)?.sync_all()
}
