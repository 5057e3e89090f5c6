//! Each service's own directory on this host. It stays until the service has been deleted.

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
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
    /// The number of instances that use each directory. None is 0.
    user_counts: Mutex<HashMap<PathBuf, usize>>,
}

/// One instance's use of its service's directory. The last use removes the directory if it is empty.
pub(crate) struct WorkingDirectory {
    directories: Arc<WorkingDirectories>,
    path: PathBuf,
}

impl WorkingDirectories {
    pub fn new(root: PathBuf) -> Arc<Self> {
        Arc::new(Self { root, user_counts: Mutex::default() })
    }

    pub fn acquire_directory(self: &Arc<Self>, instance: &AgentInstance) -> WorkingDirectory {
        let path = self.root.join(format!("{}.{}", instance.service_name, instance.service_id));
        *self.lock_user_counts().entry(path.clone()).or_default() += 1;
        WorkingDirectory { directories: self.clone(), path }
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
                && let Some(path) = unused.remove(&service_id)
            {
                tracing::info!(?path, "removing the working directory of a deleted service");
                spawn_blocking(|| fs::remove_dir_all(path)).await??;
            }
        }
        Ok(())
    }

    fn list_unused(&self) -> io::Result<HashMap<ServiceId, PathBuf>> {
        create_private_directory(&self.root)?;
        let paths = fs::read_dir(&self.root)?.flatten().map(|entry| entry.path());
        Ok(paths
            .filter(|path| !self.lock_user_counts().contains_key(path))
            .filter_map(|path| Some((path.extension()?.to_str()?.parse().ok()?, path)))
            .collect())
    }

    fn lock_user_counts(&self) -> MutexGuard<'_, HashMap<PathBuf, usize>> {
        self.user_counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl WorkingDirectory {
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for WorkingDirectory {
    fn drop(&mut self) {
        let mut user_counts = self.directories.lock_user_counts();
        match user_counts.get_mut(&self.path) {
            Some(count @ 2..) => *count -= 1,
            _ => {
                user_counts.remove(&self.path);
                let _ = fs::remove_dir(&self.path);
            }
        }
    }
}
