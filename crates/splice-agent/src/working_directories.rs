//! Each service's own directory on this host. It stays until the service has been deleted.
//!
//! The files of a service that has moved away are older than its state. They are archived
//! under another name, so that the service does not read them when it returns.
//!
//! A replica that starts beside another instance must not inherit that one's files either. It gets
//! `SERVICE.next-INSTANCE_ID.SERVICE_ID`, which takes the directory's name once the other has exited.

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use splice_api::{AgentInstance, Directive, Launch, path};
use splice_client::ControlClient;
use splice_proto::id::{InstanceId, ServiceId};
use tokio::{task::spawn_blocking, time::Instant};

use crate::{
    archived_directories::{archive_directory, get_sibling_path, remove_tree},
    directory::create_private_directory,
};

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
    /// An instance may still write after its directive has changed.
    directives: HashMap<InstanceId, Directive>,
    /// The latest replica with a directory of its own.
    next_instance: Option<InstanceId>,
    /// The files are those of a holder that has moved to another host.
    is_outdated: bool,
    /// The directory was empty at a launch, and no instance that has held the service has left it since.
    has_only_standby_files: bool,
    /// The instances that have exited without an activation.
    standby_ids: HashSet<InstanceId>,
}

/// One instance's use of its service's directory. The last use removes the directory if it is empty.
pub(crate) struct WorkingDirectory {
    directories: Arc<WorkingDirectories>,
    path: PathBuf,
    instance_id: InstanceId,
}

impl WorkingDirectories {
    pub fn new(root: PathBuf) -> Arc<Self> {
        Arc::new(Self { root, uses: Mutex::default() })
    }

    pub fn acquire_directory(self: &Arc<Self>, instance: &AgentInstance) -> WorkingDirectory {
        let path = self.root.join(format!("{}.{}", instance.service_name, instance.service_id));
        let (instance_id, mut uses) = (instance.instance_id, self.uses.lock());
        let directory_use = uses.entry(path.clone()).or_default();
        if get_next_path(&path, instance_id).symlink_metadata().is_ok_and(|it| it.is_dir()) {
            directory_use.next_instance = Some(instance_id);
        } else {
            directory_use.directives.insert(instance_id, Directive::Run);
        }
        WorkingDirectory { directories: self.clone(), path, instance_id }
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
                spawn_blocking(|| {
                    for path in paths {
                        if let Err(error) = remove_tree(&path) {
                            tracing::warn!(%error, ?path, "cannot remove a working directory");
                        }
                    }
                })
                .await?;
            }
        }
        Ok(())
    }

    fn list_unused(&self) -> io::Result<HashMap<ServiceId, Vec<PathBuf>>> {
        create_private_directory(&self.root)?;
        let mut unused = HashMap::<_, Vec<_>>::new();
        for path in fs::read_dir(&self.root)?.flatten().map(|entry| entry.path()) {
            let service_id = path.extension().and_then(|it| it.to_str()?.parse().ok());
            if let Some(service_id) = service_id.filter(|_| !self.uses.lock().contains_key(&path)) {
                unused.entry(service_id).or_default().push(path);
            }
        }
        Ok(unused)
    }
}

impl WorkingDirectory {
    /// Returns the directory of a new instance, without files that are older than its state.
    pub fn prepare_launch(&self, launch: &Launch) -> PathBuf {
        let mut uses = self.directories.uses.lock();
        let directory_use = uses.entry(self.path.clone()).or_default();
        directory_use.directives.remove(&self.instance_id);
        if launch.is_replica && !directory_use.directives.is_empty() {
            directory_use.next_instance = Some(self.instance_id);
            return get_next_path(&self.path, self.instance_id);
        }
        let is_held_elsewhere = launch.is_move_target && !directory_use.has_running_instance();
        if std::mem::take(&mut directory_use.is_outdated) || is_held_elsewhere {
            archive_directory(&self.path, &self.path, directory_use.has_holder_files());
            directory_use.has_only_standby_files = true;
        }
        directory_use.directives.insert(self.instance_id, Directive::Run);
        self.path.clone()
    }

    /// Records that the instance has exited without ever holding its service.
    pub fn mark_standby(&self) {
        if let Some(directory_use) = self.directories.uses.lock().get_mut(&self.path) {
            directory_use.standby_ids.insert(self.instance_id);
        }
    }

    /// Records that the instance no longer runs its service. A target on this host keeps the files.
    pub fn mark_departure(&self, directive: Directive) {
        if let Some(directory_use) = self.directories.uses.lock().get_mut(&self.path)
            && let Some(recorded) = directory_use.directives.get_mut(&self.instance_id)
        {
            *recorded = directive;
            directory_use.is_outdated |=
                directive == Directive::Retire && !directory_use.has_running_instance();
        }
    }
}

impl DirectoryUse {
    fn has_holder_files(&self) -> bool {
        !self.has_only_standby_files
            || self.directives.keys().any(|id| !self.standby_ids.contains(id))
    }

    fn has_running_instance(&self) -> bool {
        self.directives.values().any(|&directive| directive == Directive::Run)
    }
}

impl Drop for WorkingDirectory {
    fn drop(&mut self) {
        let mut uses = self.directories.uses.lock();
        let next_path = get_next_path(&self.path, self.instance_id);
        let was_standby =
            uses.get_mut(&self.path).is_some_and(|it| it.standby_ids.remove(&self.instance_id));
        if fs::remove_file(&next_path).is_err() {
            archive_directory(&next_path, &self.path, !was_standby);
        }
        let Some(directory_use) = uses.get_mut(&self.path) else { return };
        directory_use.next_instance.take_if(|next| *next == self.instance_id);
        if directory_use.directives.remove(&self.instance_id).is_some() {
            directory_use.has_only_standby_files &= was_standby;
        }
        if !directory_use.directives.is_empty() {
            return;
        }
        let next_instance = directory_use.next_instance.take();
        let has_holder_files = !std::mem::replace(&mut directory_use.has_only_standby_files, true);
        let is_outdated = std::mem::take(&mut directory_use.is_outdated);
        match is_outdated || next_instance.is_some() || !has_holder_files {
            true => archive_directory(&self.path, &self.path, has_holder_files),
            false => _ = fs::remove_dir(&self.path),
        }
        let Some(instance_id) = next_instance else { return drop(uses.remove(&self.path)) };
        directory_use.directives.insert(instance_id, Directive::Run);
        // The exchange leaves a link at the path that the replica has in `PWD` and `HOME`.
        let next_path = get_next_path(&self.path, instance_id);
        let exchange =
            |()| Ok(renameat_with(CWD, &next_path, CWD, &self.path, RenameFlags::EXCHANGE)?);
        let link =
            create_private_directory(&next_path).and_then(|()| symlink(&self.path, &self.path));
        if let Err(error) = link.and_then(exchange) {
            tracing::warn!(%error, ?next_path, "cannot rename a replica's working directory");
            _ = fs::remove_file(&self.path);
        }
    }
}

fn get_next_path(service_path: &Path, instance_id: InstanceId) -> PathBuf {
    get_sibling_path(service_path, &format!("next-{instance_id}"))
}
