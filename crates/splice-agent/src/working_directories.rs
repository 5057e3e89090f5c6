//! Each service's own directory on this host. It stays until the service has been deleted.
//!
//! Control names the instance whose files are current, and a [`Label`] names the instance of each
//! directory. A launch gets the current files, or else an empty directory. Outdated files are
//! archived under another name, and a source's are removed once an exact copy of them has served.
//!
//! An instance that starts beside another one, as a replica does, must not inherit that one's files.
//! It gets `SERVICE.next-INSTANCE_ID.SERVICE_ID`, which takes the directory's name once the other
//! has exited. Only the source and the target of a move on one host share a directory.
//!
//! All that a restarted agent needs is on disk or in its view, and no directory is touched before
//! its instance has exited or released the service.

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use splice_api::{
    AgentInstance, AgentReport, Directive, DirectoryOrigin, DirectoryStatus, InstanceFiles,
    InventoryDirectory, Launch, REPORT_DIRECTORY_NAME, STANDBY_FILE_PATH, path,
};
use splice_client::{ControlClient, Reporter};
use splice_proto::id::{Epoch, InstanceId, ServiceId};
use tokio::{sync::Notify, task::spawn_blocking, time::Instant};

use crate::{
    archived_directories::{archive_directory, get_previous_path, get_sibling_path, remove_tree},
    directory::{DataDirectory, LAUNCH_FILE_NAME, create_private_directory},
    directory_labels::{
        Label, read_label, remove_label, remove_orphaned_labels, sync_label, write_label,
    },
    launcher::needs_namespaces,
};

const MIN_COLLECTION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_COLLECTION_INTERVAL: Duration = Duration::from_mins(10);
const MAX_IDS_PER_REQUEST: usize = 1000;
/// The infix of a directory that is removed as soon as its instance has exited.
const MOVED_PREFIX: &str = "moved-";

/// The directory that holds them, each named `SERVICE.SERVICE_ID`.
pub(crate) struct WorkingDirectories {
    root: PathBuf,
    data_directory: DataDirectory,
    reporter: Arc<Reporter<AgentReport>>,
    /// The instances in the view that have not exited, by the path of their service's directory.
    /// The lock is held during renames, so only a blocking thread may take it.
    users: Mutex<HashMap<PathBuf, Users>>,
    /// What the next holder of that lock applies first.
    updates: Mutex<Vec<(PathBuf, User, Update)>>,
    /// Notified when an instance exits, or its directive changes.
    changes: Notify,
}

type Users = HashMap<InstanceId, User>;

/// One instance's use of its service's directory.
#[derive(Clone, Copy)]
struct User {
    /// What its directory's label is once it has served.
    label: Label,
    directive: Directive,
    /// `None` while control's map has a format version below 6.
    files: Option<InstanceFiles>,
    is_ready: bool,
    slot: Slot,
    has_served: bool,
    /// Its directory has had files, and `label` is on disk.
    is_labelled: bool,
    /// A report on its files has been queued since the last change of its view.
    is_reported: bool,
    /// It only waits for its cleanup.
    has_exited: bool,
}

enum Update {
    Add { has_started: bool },
    Change,
    Stop,
    Exit,
}

/// The directory in which an instance runs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Slot {
    /// It has not started, or its directory has been renamed for a later instance.
    None,
    Main,
    Next,
}

impl WorkingDirectories {
    pub fn new(data_directory: DataDirectory, reporter: Arc<Reporter<AgentReport>>) -> Arc<Self> {
        let root = data_directory.services_path();
        let (users, updates, changes) = Default::default();
        Arc::new(Self { root, data_directory, reporter, users, updates, changes })
    }

    /// Starts to track an instance. One that `has_started` keeps the directory that it has on disk.
    pub fn add_instance(&self, instance: &AgentInstance, has_started: bool) {
        self.queue_update(instance, Update::Add { has_started });
    }

    pub fn update_instance(self: &Arc<Self>, instance: &AgentInstance) {
        self.queue_update(instance, Update::Change);
        if User::new(instance).is_current() {
            let (directories, path, id) =
                (self.clone(), self.get_path(instance), instance.instance_id);
            spawn_blocking(move || directories.check_instance(&path, id));
        }
    }

    /// Records that `instance` has left the view, so that its supervisor stops it.
    pub fn stop_instance(&self, instance: &AgentInstance) {
        self.queue_update(instance, Update::Stop);
    }

    /// Returns the directory of a new instance, once no other instance is in its way.
    pub async fn prepare_launch(
        self: &Arc<Self>,
        instance: &AgentInstance,
        launch: &Launch,
    ) -> Result<PathBuf> {
        loop {
            let change = self.changes.notified();
            let (directories, instance, launch) = (self.clone(), instance.clone(), launch.clone());
            match spawn_blocking(move || directories.try_prepare(&instance, &launch)).await?? {
                Some(path) => return Ok(path),
                None => change.await,
            }
        }
    }

    /// Labels the directories of the instances that have served, and tells control which have files.
    pub fn check_instances(&self) {
        let list_ids = |(path, users): (&PathBuf, &Users)| {
            let unsettled = users.iter().filter(|(_, it)| !it.is_labelled || it.lacks_report(true));
            unsettled.map(|(&id, _)| (path.clone(), id)).collect::<Vec<_>>()
        };
        let instances: Vec<_> = self.lock_users().iter().flat_map(list_ids).collect();
        instances.iter().for_each(|(path, instance_id)| self.check_instance(path, *instance_id));
    }

    /// Reports what `instance` has left. All its processes must have exited. It writes nothing, so
    /// that a stalled disk does not delay the report of the exit.
    pub fn report_exit(&self, instance: &AgentInstance) {
        self.queue_update(instance, Update::Exit);
        // A target may have been granted its move since the last view, so its status is no filter.
        let Some(files) = instance.files.filter(|_| instance.directive != Directive::Retire) else {
            return;
        };
        let (path, instance_id) = (self.get_path(instance), instance.instance_id);
        let next_path = get_next_path(&path, instance_id);
        let has_files = has_entries(if next_path.exists() { &next_path } else { &path });
        if has_files != (files.status == DirectoryStatus::Current) {
            let is_activated = self.has_activated(instance_id);
            self.reporter.send_report(AgentReport::Files { instance_id, has_files, is_activated });
        }
    }

    /// Returns whether `instance` has released its service, and control has yet to say what has
    /// become of its files.
    pub fn is_verdict_pending(&self, instance: &AgentInstance) -> bool {
        instance.directive == Directive::Retire
            && User::new(instance).is_current()
            && has_entries(&self.get_path(instance))
    }

    /// Cleans up after [`Self::report_exit`], once `instance` has left the view.
    pub fn finish_instance(&self, instance: &AgentInstance) {
        let (path, instance_id) = (self.get_path(instance), instance.instance_id);
        self.check_instance(&path, instance_id);
        let mut all_users = self.lock_users();
        let Some(users) = all_users.get_mut(&path) else { return };
        let Some(user) = users.remove(&instance_id) else { return };
        if let Err(error) = self.release_directory(&path, &user, users) {
            tracing::warn!(%error, ?path, "cannot archive or rename a working directory");
        }
        if users.is_empty() {
            all_users.remove(&path);
        }
        drop(all_users);
        self.changes.notify_waiters();
        let moved_path = get_moved_path(&path, instance_id);
        if moved_path.exists() {
            spawn_blocking(move || remove_directory(&moved_path));
        }
    }

    /// Lists the directories with which a restored cluster could start its services.
    pub fn list_inventory(&self) -> Vec<InventoryDirectory> {
        let paths = fs::read_dir(&self.root).into_iter().flatten().flatten().map(|it| it.path());
        let labels = paths.filter(|path| has_entries(path)).filter_map(|path| read_label(&path));
        (labels.filter(|label| !label.is_staged))
            .map(|Label { service_id, instance_id, epoch, .. }| InventoryDirectory {
                service_id,
                instance_id,
                epoch,
            })
            .collect()
    }

    /// Returns `None` while an instance that must exit first has the directory.
    fn try_prepare(&self, instance: &AgentInstance, launch: &Launch) -> Result<Option<PathBuf>> {
        let (path, instance_id) = (self.get_path(instance), instance.instance_id);
        let mut all_users = self.lock_users();
        let users = all_users.get_mut(&path).context("the instance has ended")?;
        let mut user = *users.get(&instance_id).context("the instance has ended")?;
        ensure!(user.directive == Directive::Run, "stopped before it started");
        if users.values().any(|it| it.has_exited) {
            return Ok(None);
        }
        let origin = user.get_origin(launch);
        let holder = users
            .values()
            .find(|it| it.directive == Directive::Run && it.slot != Slot::None && it.is_holder());
        if let Some(holder) = holder.filter(|_| origin == DirectoryOrigin::Takeover) {
            ensure!(
                instance.working_directory.is_none() || !needs_namespaces(instance),
                "instance {} still runs in the service's working_directory on this host: use \
                 `splice service restart`",
                holder.label.instance_id
            );
        }
        let has_main_user = |predicate: fn(Directive) -> bool| {
            users.values().any(|it| it.slot == Slot::Main && predicate(it.directive))
        };
        let holder = holder.copied().filter(|_| launch.is_move_target && !launch.is_replica);
        let is_inherited =
            !launch.is_move_target && matches!(origin, DirectoryOrigin::Inherited { .. });
        let mut directory = path.clone();
        if let Some(holder) = holder {
            if holder.slot == Slot::Next {
                if has_main_user(|it| it != Directive::Retire) {
                    return Ok(None);
                }
                vacate_directory(&path, users)?;
                promote_directory(&path, holder.label.instance_id, users)?;
            }
            user.slot = Slot::Main;
        } else if has_main_user(|it| it == Directive::Run)
            || (launch.is_replica && has_main_user(|_| true))
        {
            (directory, user.slot) = (get_next_path(&path, instance_id), Slot::Next);
            create_labelled(&directory, Label { is_staged: true, ..user.label })?;
        } else if has_main_user(|it| it == Directive::Stop)
            || is_inherited && has_main_user(|_| true)
        {
            return Ok(None);
        } else if let DirectoryOrigin::Inherited { holder_id } = origin
            && is_inherited
        {
            self.inherit_directory(&path, holder_id, &user, users)?;
            user.slot = Slot::Main;
        } else {
            vacate_directory(&path, users)?;
            create_labelled(&path, Label { is_staged: true, ..user.label })?;
            user.slot = Slot::Main;
        }
        users.insert(instance_id, user);
        drop(all_users);
        if launch.is_move_target {
            // It precedes the launch file, so that its absence proves an activation.
            let instance_path = self.data_directory.instance_path(instance_id);
            create_private_directory(&instance_path.join(REPORT_DIRECTORY_NAME))?;
            fs::File::create(instance_path.join(STANDBY_FILE_PATH))?;
        }
        Ok(Some(directory))
    }

    /// Gives the directory that `holder_id` has left the service's name, or else an empty one.
    fn inherit_directory(
        &self,
        path: &Path,
        holder_id: Option<InstanceId>,
        user: &User,
        users: &mut Users,
    ) -> Result<()> {
        let is_named = |label: Label| Some(label.instance_id) == holder_id;
        let main_label = read_label(path);
        let mut other_paths = holder_id
            .map(|id| get_next_path(path, id))
            .into_iter()
            .chain([get_previous_path(path)]);
        if let Some(found) = other_paths.find(|it| read_label(it).is_some_and(is_named))
            && !main_label.is_some_and(is_named)
        {
            // The archiving of the other directory would rename and prune this one.
            let own_path = get_next_path(path, holder_id.unwrap_or(user.label.instance_id));
            fs::rename(found, &own_path)?;
            vacate_directory(path, users)?;
            fs::rename(own_path, path)?;
        } else if main_label.is_some_and(|label| label.is_staged && !is_named(label)) {
            vacate_directory(path, users)?;
        }
        // It keeps the name of its last holder until this instance has served.
        let label = read_label(path).unwrap_or(user.label);
        create_labelled(path, Label { is_staged: false, ..label })?;
        if holder_id.is_some() && user.files.is_some() && !has_entries(path) {
            let instance_id = user.label.instance_id;
            let report = AgentReport::Files { instance_id, has_files: false, is_activated: false };
            self.reporter.send_report(report);
        }
        Ok(())
    }

    fn check_instance(&self, path: &Path, instance_id: InstanceId) {
        let mut all_users = self.lock_users();
        let Some(user) = all_users.get_mut(path).and_then(|it| it.get_mut(&instance_id)) else {
            return;
        };
        user.has_served = user.has_served
            || user.is_current()
            || user.directive == Directive::Retire
            || (user.is_ready && !user.is_takeover() && self.has_activated(instance_id));
        let Some(directory) = user.get_directory(path).filter(|_| user.has_served) else { return };
        // The report of an emptied directory waits for the exit, or a temporary file would repeat it.
        let has_files = user.is_labelled || has_entries(&directory);
        if user.lacks_report(has_files) {
            user.is_reported = true;
            let report = AgentReport::Files { instance_id, has_files, is_activated: true };
            self.reporter.send_report(report);
        }
        if user.is_labelled || !has_files {
            return;
        }
        // The source of a move on this host must not take the label back from its target.
        let is_superseded = user.directive == Directive::Retire
            && read_label(&directory).is_some_and(|it| it.epoch > user.label.epoch);
        let result = if is_superseded { Ok(()) } else { write_label(&directory, user.label) };
        user.is_labelled = result.is_ok();
        drop(all_users);
        if let Err(error) = result.and_then(|()| sync_label(&directory)) {
            tracing::warn!(%error, ?directory, "cannot label a working directory");
        }
    }

    /// Disposes of the directory of `user`, which has exited. `users` are the remaining ones.
    fn release_directory(&self, path: &Path, user: &User, users: &mut Users) -> io::Result<()> {
        // This is the link that `promote_directory` has left.
        _ = fs::remove_file(get_next_path(path, user.label.instance_id));
        let Some(directory) = user.get_directory(path) else { return Ok(()) };
        if user.slot == Slot::Main && users.values().any(|it| it.slot == Slot::Main) {
            return Ok(());
        }
        let label = read_label(&directory);
        let is_own = label.is_none_or(|it| it.instance_id == user.label.instance_id);
        let is_staged = label.map_or_else(|| self.is_standby(user), |it| it.is_staged)
            && !user.has_status(DirectoryStatus::Candidate);
        // A target that has crashed may have been granted its move since the last view.
        let is_unused = is_staged && user.directive != Directive::Run;
        let is_outdated = is_own && (is_unused || user.directive == Directive::Retire);
        let next = users.values().find(|it| it.slot == Slot::Next && user.slot == Slot::Main);
        let is_empty = !has_entries(&directory);
        // The target of a takeover leaves the files to a restart on them.
        let next = next.filter(|it| is_empty || is_outdated || !it.is_takeover()).copied();
        if is_empty || is_outdated || next.is_some() || user.slot == Slot::Next {
            discard_directory(&directory, path, Some(user).filter(|_| is_own), is_staged)?;
        }
        next.map_or(Ok(()), |next| promote_directory(path, next.label.instance_id, users))
    }

    fn queue_update(&self, instance: &AgentInstance, update: Update) {
        self.updates.lock().push((self.get_path(instance), User::new(instance), update));
        self.changes.notify_waiters();
    }

    fn lock_users(&self) -> MutexGuard<'_, HashMap<PathBuf, Users>> {
        let mut all_users = self.users.lock();
        let updates = std::mem::take(&mut *self.updates.lock());
        for (path, latest, update) in updates {
            let instance_id = latest.label.instance_id;
            let user = all_users.get_mut(&path).and_then(|users| users.get_mut(&instance_id));
            match (update, user) {
                (Update::Add { has_started }, None) => {
                    let slot = if has_started { latest.find_slot(&path) } else { Slot::None };
                    all_users.entry(path).or_default().insert(instance_id, User { slot, ..latest });
                }
                (Update::Change, Some(user)) => {
                    (user.directive, user.files) = (latest.directive, latest.files);
                    (user.is_ready, user.is_reported) = (latest.is_ready, false);
                    user.has_served |= user.is_current();
                }
                (Update::Stop, Some(user))
                    if !user.has_exited && user.directive == Directive::Run =>
                {
                    user.directive = Directive::Stop;
                }
                (Update::Exit, Some(user)) => user.has_exited = true,
                _ => {}
            }
        }
        all_users
    }

    fn is_standby(&self, user: &User) -> bool {
        self.data_directory.instance_path(user.label.instance_id).join(STANDBY_FILE_PATH).exists()
    }

    /// The answer is only meaningful for an instance that has been ready.
    fn has_activated(&self, instance_id: InstanceId) -> bool {
        let instance_path = self.data_directory.instance_path(instance_id);
        instance_path.join(LAUNCH_FILE_NAME).exists()
            && !instance_path.join(STANDBY_FILE_PATH).exists()
    }

    fn get_path(&self, instance: &AgentInstance) -> PathBuf {
        self.root.join(format!("{}.{}", instance.service_name, instance.service_id))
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
        self: &Arc<Self>,
        client: &ControlClient,
        unknown_since: &mut HashMap<ServiceId, Instant>,
        retention: Duration,
    ) -> Result<()> {
        let directories = self.clone();
        let list_unused = move || {
            let unused = directories.list_unused()?;
            directories.remove_leftovers().map(|()| unused)
        };
        let mut unused = spawn_blocking(list_unused).await??;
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
                spawn_blocking(move || paths.iter().for_each(|it| remove_directory(it))).await?;
            }
        }
        Ok(())
    }

    /// Finishes the removals that an earlier run of the agent has begun.
    fn remove_leftovers(&self) -> io::Result<()> {
        let mut paths = Vec::new();
        {
            let all_users = self.lock_users();
            remove_orphaned_labels(&self.root)?;
            for path in fs::read_dir(&self.root)?.flatten().map(|entry| entry.path()) {
                let infix = path.file_stem().and_then(|it| Path::new(it).extension()?.to_str());
                let owner_id = infix.and_then(|it| it.strip_prefix(MOVED_PREFIX)?.parse().ok());
                // The name of a service may look like an infix, but its directory has a label.
                if owner_id.is_some_and(|id| all_users.values().all(|it| !it.contains_key(&id)))
                    && !all_users.contains_key(&path)
                    && read_label(&path).is_none()
                {
                    paths.push(path);
                }
            }
        }
        paths.iter().for_each(|it| remove_directory(it));
        Ok(())
    }

    fn list_unused(&self) -> io::Result<HashMap<ServiceId, Vec<PathBuf>>> {
        create_private_directory(&self.root)?;
        let mut unused = HashMap::<_, Vec<_>>::new();
        for path in fs::read_dir(&self.root)?.flatten().map(|entry| entry.path()) {
            let service_id = path.extension().and_then(|it| it.to_str()?.parse().ok());
            if let Some(service_id) = service_id.filter(|_| !self.lock_users().contains_key(&path))
            {
                unused.entry(service_id).or_default().push(path);
            }
        }
        Ok(unused)
    }
}

impl User {
    fn new(instance: &AgentInstance) -> Self {
        let AgentInstance { service_id, instance_id, directive, files, .. } = *instance;
        let epoch = instance.addresses.iter().map(|it| it.epoch).min().unwrap_or(Epoch(0));
        let label = Label { service_id, instance_id, epoch, is_staged: false };
        let is_ready = instance.pid.is_some();
        Self {
            label,
            directive,
            files,
            is_ready,
            slot: Slot::None,
            has_served: false,
            is_labelled: false,
            is_reported: false,
            has_exited: false,
        }
    }

    /// Returns where an instance runs that an earlier run of the agent has started.
    fn find_slot(&self, path: &Path) -> Slot {
        let is_other = read_label(path).is_some_and(|it| it.instance_id != self.label.instance_id);
        let next_metadata = get_next_path(path, self.label.instance_id).symlink_metadata();
        match next_metadata.is_ok_and(|it| it.is_dir()) {
            true => Slot::Next,
            false if is_other && self.directive == Directive::Retire => Slot::None,
            false => Slot::Main,
        }
    }

    fn get_directory(&self, path: &Path) -> Option<PathBuf> {
        match self.slot {
            Slot::None => None,
            Slot::Main => Some(path.into()),
            Slot::Next => Some(get_next_path(path, self.label.instance_id)),
        }
    }

    /// A map of an earlier format version names no files, so a first instance keeps what it finds.
    fn get_origin(&self, launch: &Launch) -> DirectoryOrigin {
        match self.files {
            Some(files) => files.origin,
            None if launch.is_move_target => DirectoryOrigin::Empty,
            None => DirectoryOrigin::Inherited { holder_id: None },
        }
    }

    fn has_status(&self, status: DirectoryStatus) -> bool {
        self.files.is_some_and(|files| files.status == status)
    }

    fn is_current(&self) -> bool {
        self.has_status(DirectoryStatus::Empty) || self.has_status(DirectoryStatus::Current)
    }

    /// Control launches a move's target only beside the holder, which may still be a candidate.
    fn is_holder(&self) -> bool {
        match self.files {
            Some(_) => self.is_current() || self.has_status(DirectoryStatus::Candidate),
            None => self.slot == Slot::Main,
        }
    }

    fn is_takeover(&self) -> bool {
        self.files.is_some_and(|files| files.origin == DirectoryOrigin::Takeover)
    }

    fn lacks_report(&self, has_files: bool) -> bool {
        let status =
            self.files.filter(|_| !self.is_reported && !self.has_exited).map(|files| files.status);
        match status {
            Some(DirectoryStatus::Empty | DirectoryStatus::Candidate) => has_files,
            Some(DirectoryStatus::Current) => !has_files,
            _ => false,
        }
    }
}

/// Frees the service's name for another directory. A source that has released may still run in it.
fn vacate_directory(path: &Path, users: &mut Users) -> io::Result<()> {
    let label = read_label(path);
    let owner = label.and_then(|label| users.get(&label.instance_id));
    discard_directory(path, path, owner, label.is_some_and(|it| it.is_staged))?;
    users.values_mut().filter(|it| it.slot == Slot::Main).for_each(|it| it.slot = Slot::None);
    Ok(())
}

/// Archives the outdated `directory` of the service at `path`. It is only kept until the exit of its
/// `owner` if its files have moved, or are those of a takeover's target that never served.
fn discard_directory(
    directory: &Path,
    path: &Path,
    owner: Option<&User>,
    is_staged: bool,
) -> io::Result<()> {
    if !has_entries(directory) {
        remove_label(directory);
    } else if let Some(owner) = owner
        && (owner.has_status(DirectoryStatus::Moved) || (is_staged && owner.is_takeover()))
    {
        let moved_path = get_moved_path(path, owner.label.instance_id);
        return fs::rename(directory, &moved_path).map(|()| remove_label(&moved_path));
    }
    archive_directory(directory, path, !is_staged)
}

/// Gives the directory of `instance_id` the service's name, which must be free.
fn promote_directory(path: &Path, instance_id: InstanceId, users: &mut Users) -> io::Result<()> {
    // The exchange leaves a link at the path that the instance has in `PWD` and `HOME`.
    let next_path = get_next_path(path, instance_id);
    symlink(path, path)?;
    if let Err(error) = renameat_with(CWD, &next_path, CWD, path, RenameFlags::EXCHANGE) {
        return fs::remove_file(path).and(Err(error.into()));
    }
    users.entry(instance_id).and_modify(|user| user.slot = Slot::Main);
    Ok(())
}

fn create_labelled(directory: &Path, label: Label) -> Result<()> {
    (create_private_directory(directory).and_then(|()| write_label(directory, label)))
        .with_context(|| format!("cannot create {}", directory.display()))
}

fn remove_directory(path: &Path) {
    remove_label(path);
    if let Err(error) = remove_tree(path)
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(%error, ?path, "cannot remove a working directory");
    }
}

/// A directory that cannot be read counts as one with files.
fn has_entries(path: &Path) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.next().is_some(),
        Err(error) => error.kind() != io::ErrorKind::NotFound,
    }
}

fn get_next_path(service_path: &Path, instance_id: InstanceId) -> PathBuf {
    get_sibling_path(service_path, &format!("next-{instance_id}"))
}

fn get_moved_path(service_path: &Path, instance_id: InstanceId) -> PathBuf {
    get_sibling_path(service_path, &format!("{MOVED_PREFIX}{instance_id}"))
}
