//! The target's own file for a log that the program has open, under an engine that runs as root.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use super::{FileCredentials, RootDirectory};
use crate::Cause;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Ownership {
    pub user_id: u32,
    pub group_id: u32,
    pub mode: u32,
}

impl Ownership {
    pub fn new(metadata: &Metadata) -> Self {
        Self { user_id: metadata.uid(), group_id: metadata.gid(), mode: metadata.mode() & 0o7777 }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct DisposableAccess {
    /// Those of the file, and then of each ancestor.
    ownerships: Vec<Ownership>,
    /// Those of the process that has the file open.
    credentials: FileCredentials,
}

impl DisposableAccess {
    /// `link` is the descriptor's link in `/proc`. Returns `None` if the target's defaults and
    /// rights are the program's too.
    pub fn read(root: &RootDirectory, path: &Path, link: &str) -> Result<Option<Self>> {
        let process_path = link.rsplit_once("/fd/").map_or(link, |(directory, _)| directory);
        let Some(credentials) = FileCredentials::read(format!("{process_path}/status"))? else {
            return Ok(None);
        };
        let mut ownerships = vec![Ownership::new(&std::fs::metadata(link)?)];
        for ancestor in path.ancestors().skip(1) {
            ownerships.push(Ownership::new(&root.translate_path(ancestor).symlink_metadata()?));
        }
        let is_default = credentials.can_override_modes()
            && ownerships.iter().all(|it| it.user_id == 0 && it.group_id == 0)
            && ownerships[1..].iter().all(|it| it.mode & 0o755 == 0o755);
        Ok((!is_default).then_some(Self { ownerships, credentials }))
    }

    /// Creates the file if it is missing. Fails if an existing one would give the program new rights.
    pub fn prepare_file(&self, root: &RootDirectory, path: &Path) -> Result<(), anyhow::Error> {
        let refuse = |error: io::Error| {
            Cause::IncompatibleTarget(format!("cannot open {}: {error}", path.display()))
        };
        let (own, ancestors) =
            self.ownerships.split_first().ok_or(refuse(io::ErrorKind::InvalidData.into()))?;
        root.create_file(path, own.mode, Some(*own), ancestors).map_err(refuse)?;
        let file = root.open_trusted_path(path, OFlags::PATH).map_err(refuse)?;
        // The program may have opened the source's file before it dropped its rights.
        ensure!(
            Ownership::new(&file.metadata()?) == *own
                || self.credentials.can_write(&file) == Some(true),
            refuse(io::ErrorKind::PermissionDenied.into())
        );
        Ok(())
    }
}
