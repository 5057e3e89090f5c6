//! Ensures that a cluster on one machine does not outlive the command that started it.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};

use crate::{files, manifest::MANIFEST_FILE, namespace, process};

/// Exclusive use of a cluster directory. Dropping it removes the cluster's processes and network.
pub struct ClusterGuard {
    directory: PathBuf,
    /// Does the removal if this process is killed. `None` once the cluster is detached.
    watchdog: Option<Child>,
    _lock: File,
}

impl ClusterGuard {
    /// Creates and locks `directory`. Fails if a cluster is running in it.
    pub fn acquire(directory: &Path) -> Result<Self> {
        let directory = files::create_directory(directory)?;
        let lock = File::open(&directory)?;
        ensure!(
            lock.try_lock().is_ok() && process::find_members(&directory)?.is_empty(),
            "a cluster is already running in {}",
            directory.display()
        );
        remove_manifest(&directory);
        let watchdog = Command::new(process::get_binary_path()?)
            .args(["lab", "watchdog", "--directory"])
            .arg(&directory)
            .stdin(Stdio::piped())
            // The watchdog shares the lock, so no new cluster starts here during its removal.
            .stdout(lock.try_clone()?)
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .context("cannot start the watchdog process")?;
        Ok(Self { directory, watchdog: Some(watchdog), _lock: lock })
    }

    /// Returns the canonical path of the cluster directory.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Lets the cluster outlive this guard.
    pub fn detach(&mut self) {
        if let Some(mut watchdog) = self.watchdog.take() {
            let _ = watchdog.kill().and_then(|()| watchdog.wait());
        }
    }
}

impl Drop for ClusterGuard {
    fn drop(&mut self) {
        if self.watchdog.is_some()
            && let Err(error) = remove_cluster(&self.directory)
        {
            let _ = writeln!(io::stderr(), "cannot stop the cluster: {error:#}");
        }
        self.detach();
    }
}

/// Kills the processes of the cluster in `directory` and deletes its namespaces. Its data stays.
pub fn remove_cluster(directory: &Path) -> Result<()> {
    let directory =
        directory.canonicalize().with_context(|| format!("cannot open {}", directory.display()))?;
    process::kill_members(&directory)?;
    remove_manifest(&directory);
    namespace::delete_network(&directory)
}

/// Waits until stdin closes, which happens when the guard's process dies, and removes the cluster.
pub(crate) fn run_watchdog(directory: &Path) -> Result<()> {
    io::copy(&mut io::stdin(), &mut io::sink())?;
    // The directory may be gone already, so the processes are killed before it is opened.
    process::kill_members(directory)?;
    remove_cluster(directory)
}

/// Removes `cluster.json`, if it exists, since scripts take it to mean that the cluster is ready.
fn remove_manifest(directory: &Path) {
    let _ = fs::remove_file(directory.join(MANIFEST_FILE));
}
