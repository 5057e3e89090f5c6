//! Proves to the control plane that a gateway's previous process has exited.

use std::{
    fs::{self, File},
    hash::BuildHasher,
    io::{Read, Write},
    os::unix::fs::MetadataExt,
    path::Path,
};

use anyhow::{Context, Result};
use rustc_hash::FxBuildHasher;
use splice_node::retry_while_in_use;

/// A lock that only one gateway's processes hold.
pub(super) struct ProcessLock {
    /// The same for every holder of this file, and different for a copy of it.
    pub(super) id: u64,
    /// Successors share it, so it is free only once every process of the gateway has exited.
    pub(super) file: File,
}

impl ProcessLock {
    pub(super) fn acquire(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join("gateway.lock");
        let lock_file = || -> Result<Self> {
            fs::create_dir_all(data_directory)?;
            let mut file = File::options().read(true).append(true).create(true).open(&path)?;
            retry_while_in_use(|| Ok(file.try_lock()?))
                .context("another process runs this gateway")?;
            let mut nonce = [0; 8];
            if file.read_exact(&mut nonce).is_err() {
                nonce = rand::random();
                file.write_all(&nonce)?;
            }
            let metadata = file.metadata()?;
            let id = FxBuildHasher.hash_one((nonce, metadata.ino(), metadata.created().ok()));
            Ok(Self { id, file })
        };
        lock_file().with_context(|| format!("cannot lock {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_survives_a_restart_but_not_a_copy() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let lock = ProcessLock::acquire(original.path()).unwrap();
        assert!(ProcessLock::acquire(original.path()).is_err());
        let id = lock.id;
        drop(lock);
        assert_eq!(ProcessLock::acquire(original.path()).unwrap().id, id);
        fs::copy(original.path().join("gateway.lock"), copy.path().join("gateway.lock")).unwrap();
        assert_ne!(ProcessLock::acquire(copy.path()).unwrap().id, id);
    }
}
