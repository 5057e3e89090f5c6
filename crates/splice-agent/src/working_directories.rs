//! Each service's own directory on this host. It stays until the service has been deleted.
//!
//! The files of a service that has moved away are older than its state. They are kept, but as
//! `SERVICE.previous.SERVICE_ID`, so that the service does not read them when it returns.

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use splice_api::{AgentInstance, path};
use splice_client::ControlClient;
use splice_proto::id::ServiceId;
use tokio::{task::spawn_blocking, time::Instant};

use crate::directory::create_private_directory;

const MIN_COLLECTION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_COLLECTION_INTERVAL: Duration = Duration::from_mins(10);
const MAX_IDS_PER_REQUEST: usize = 1000;

/// The directory that holds them, each named `SERVICE.SERVICE_ID`.
pub(crate) struct WorkingDirectories {
    root: PathBuf,
    uses: Mutex<HashMap<PathBuf, DirectoryUse>>,
}

#[derive(Default)]
struct DirectoryUse {
    /// Above 0.
    instance_count: usize,
    /// The instances that have released the service, and may still write until they exit.
    retired_count: usize,
    /// The files are those of a holder that has moved to another host.
    is_outdated: bool,
}

/// One instance's use of its service's directory. The last use removes the directory if it is empty.
pub(crate) struct WorkingDirectory {
    directories: Arc<WorkingDirectories>,
    path: PathBuf,
    is_retired: AtomicBool,
}

impl WorkingDirectories {
    pub fn new(root: PathBuf) -> Arc<Self> {
        Arc::new(Self { root, uses: Mutex::default() })
    }

    /// `is_new` is false for an instance that an earlier run of the agent started.
    pub fn acquire_directory(
        self: &Arc<Self>,
        instance: &AgentInstance,
        is_new: bool,
    ) -> WorkingDirectory {
        let path = self.root.join(format!("{}.{}", instance.service_name, instance.service_id));
        let mut uses = self.lock_uses();
        let directory_use = uses.entry(path.clone()).or_default();
        directory_use.instance_count += 1;
        if std::mem::take(&mut directory_use.is_outdated) && is_new {
            set_aside(&path);
        }
        WorkingDirectory { directories: self.clone(), path, is_retired: false.into() }
    }

    /// Removes each directory whose service the map has not listed for `retention`, which leaves
    /// time to restore a backup. It never returns.
    pub async fn collect_periodically(self: Arc<Self>, client: ControlClient, retention: Duration) {
        let mut unknown_since = HashMap::new();
        loop {
            tokio::time::sleep(retention.clamp(MIN_COLLECTION_INTERVAL, MAX_COLLECTION_INTERVAL))
                .await;
            if let Err(error) = self.remove_expired(&client, &mut unknown_since, retention).await {
                tracing::warn!("cannot remove the directories of deleted services: {error:#}");
            }
        }
    }

    async fn remove_expired(
        &self,
        client: &ControlClient,
        unknown_since: &mut HashMap<ServiceId, Instant>,
        retention: Duration,
    ) -> Result<()> {
        let mut unused = self.list_unused()?;
        let mut unknown = HashSet::new();
        for service_ids in unused.keys().collect::<Vec<_>>().chunks(MAX_IDS_PER_REQUEST) {
            let request = client.post(path::AGENT_UNKNOWN_SERVICES).json(&service_ids);
            unknown.extend(request.send::<Vec<ServiceId>>().await?);
        }
        unknown_since.retain(|service_id, _| unknown.contains(service_id));
        for service_id in unknown {
            if unknown_since.entry(service_id).or_insert_with(Instant::now).elapsed() >= retention
                && let Some(paths) = unused.remove(&service_id)
            {
                tracing::info!(?paths, "removing the working directory of a deleted service");
                spawn_blocking(|| paths.into_iter().try_for_each(fs::remove_dir_all)).await??;
            }
        }
        Ok(())
    }

    fn list_unused(&self) -> io::Result<HashMap<ServiceId, Vec<PathBuf>>> {
        create_private_directory(&self.root)?;
        let mut unused = HashMap::<_, Vec<_>>::new();
        for path in fs::read_dir(&self.root)?.flatten().map(|entry| entry.path()) {
            let service_id = path.extension().and_then(|it| it.to_str()?.parse().ok());
            if let Some(service_id) = service_id.filter(|_| !self.lock_uses().contains_key(&path)) {
                unused.entry(service_id).or_default().push(path);
            }
        }
        Ok(unused)
    }

    fn lock_uses(&self) -> MutexGuard<'_, HashMap<PathBuf, DirectoryUse>> {
        self.uses.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl WorkingDirectory {
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Records that the instance has released its service. A target on this host keeps the files.
    pub fn mark_departure(&self) {
        self.is_retired.store(true, Relaxed);
        if let Some(directory_use) = self.directories.lock_uses().get_mut(&self.path) {
            directory_use.retired_count += 1;
            directory_use.is_outdated = directory_use.retired_count == directory_use.instance_count;
        }
    }
}

impl Drop for WorkingDirectory {
    fn drop(&mut self) {
        let mut uses = self.directories.lock_uses();
        let Some(directory_use) = uses.get_mut(&self.path) else { return };
        directory_use.instance_count -= 1;
        directory_use.retired_count -= usize::from(self.is_retired.load(Relaxed));
        if directory_use.instance_count == 0 {
            match uses.remove(&self.path).is_some_and(|it| it.is_outdated) {
                true => set_aside(&self.path),
                false => _ = fs::remove_dir(&self.path),
            }
        }
    }
}

/// Renames the directory at `path` unless it is empty, in place of the one that was set aside before.
fn set_aside(path: &Path) {
    let service_id = path.extension().unwrap_or_default();
    let previous_path = path.with_extension("previous").with_added_extension(service_id);
    if fs::remove_dir(path).is_err_and(|error| error.kind() == io::ErrorKind::DirectoryNotEmpty) {
        _ = fs::remove_dir_all(&previous_path);
        if let Err(error) = fs::rename(path, &previous_path) {
            tracing::warn!(%error, ?path, "cannot set an outdated working directory aside");
        }
    }
}
