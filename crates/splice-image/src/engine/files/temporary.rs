//! The temporary files that the program has created, which move with it.
//!
//! The target stages them in a private subdirectory of each temporary directory, and gives them
//! their names in the pause. See `journal/image-host-files.md`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;

use std::io::{self, ErrorKind};

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde::{Deserialize, Serialize};
use splice_mirror::{
    EntryPath, MirrorRecord, MirrorSource, MirrorTarget, WriterState, run_with_access,
};

use super::directory::{convert_mirror_error, describe_changed_file};
use super::paths::is_runtime_cache;
use super::scratch::{ScratchDirectory, remove_leftovers};
use super::{DirectoryTarget, Ownership, RootDirectory, WriteLog};
use crate::Cause;
use crate::engine::identities::{FileIdentity, TableBuilder, get_identity};

use crate::engine::records::{Record, RecordWriter};

#[derive(Serialize, Deserialize)]
pub enum TemporaryRecord {
    /// Defines the next index. A target that sees the source's marker file has the same directory,
    /// and removes the marker to say so.
    Directory {
        path: OsString,
        marker_name: String,
    },
    Change {
        index: usize,
        record: MirrorRecord,
    },
    /// A change of the private directory at `path`.
    Private {
        path: OsString,
        record: MirrorRecord,
    },
}

pub struct TemporarySource {
    log: Arc<WriteLog>,
    directories: Vec<SourceDirectory>,
    /// What the latest round has copied.
    paths: BTreeSet<PathBuf>,
}

struct SourceDirectory {
    path: PathBuf,
    /// As the engine names it. It is in `scratch`.
    marker_path: PathBuf,
    scratch: ScratchDirectory,
    mirror: MirrorSource,
}

impl TemporarySource {
    pub fn new(log: Arc<WriteLog>) -> Self {
        Self { log, directories: Vec::new(), paths: BTreeSet::new() }
    }

    /// Returns the latest [`MirrorSource::get_settle_time`].
    pub fn send_changes(
        &mut self,
        state: &WriterState,
        writer: &RecordWriter,
    ) -> Result<Option<Instant>> {
        self.paths = self.log.list_temporary_paths();
        let mut selections = BTreeMap::<&PathBuf, Vec<PathBuf>>::new();
        for path in &self.paths {
            let directory =
                self.log.get_options().find_temporary_directory(path).expect("it is temporary");
            selections.entry(directory).or_default().push(path.strip_prefix(directory)?.into());
        }
        for path in selections.keys() {
            if !self.directories.iter().any(|directory| directory.path == **path) {
                self.directories.push(SourceDirectory::open(&self.log, path, writer)?);
            }
        }
        for (index, SourceDirectory { path, mirror, .. }) in self.directories.iter_mut().enumerate()
        {
            mirror.select_paths(selections.remove(path).unwrap_or_default());
            let send_record =
                |record| writer.send(&Record::Temporary(TemporaryRecord::Change { index, record }));
            (mirror.send_changes(state, send_record).map_err(convert_mirror_error))
                .with_context(|| format!("copy the files in {}", path.display()))?;
        }
        Ok(self.directories.iter().filter_map(|it| it.mirror.get_settle_time()).max())
    }

    /// Returns the index of the directory and the mirror's id of the file.
    pub fn find_file_id(&self, path: &Path, inode: u64) -> Result<(usize, u64), Cause> {
        let id = self.directories.iter().enumerate().find_map(|(index, directory)| {
            let relative_path = path.strip_prefix(&directory.path).ok()?;
            Some((index, directory.mirror.get_file_id(relative_path, inode)?))
        });
        id.ok_or_else(|| describe_changed_file(path))
    }

    pub fn find_path(&self, identity: FileIdentity) -> Option<PathBuf> {
        self.directories.iter().find_map(|it| Some(it.path.join(it.mirror.find_path(identity)?)))
    }

    /// Each directory has its own mirror, so a hard link from elsewhere would become a separate file.
    pub fn check_hard_links(&self) -> Result<(), Cause> {
        let find_path =
            |it: &SourceDirectory| Some(it.path.join(it.mirror.get_partly_copied_path()?));
        self.directories.iter().find_map(find_path).map_or(Ok(()), |path| {
            let text = "which has a hard link that is not one of its temporary files there";
            Err(Cause::Descriptor(format!("{}, {text}", path.display())))
        })
    }

    /// Call this in the freeze. If the sidecar is killed from now on, the files refuse no move back.
    pub fn list_paths(&self) -> Result<Vec<(OsString, FileIdentity)>> {
        for directory in self.directories.iter().filter(|it| it.marker_path.exists()) {
            let paths = self.list_paths_in(directory).map(|path| (path.clone(), path.clone()));
            let _ = directory.scratch.list_copies(paths);
        }
        let root = self.log.get_root();
        let add_identity =
            |path: &PathBuf| Some((path.into(), get_identity(&root.find_metadata(path)?)));
        Ok(self.paths.iter().filter_map(add_identity).collect())
    }

    /// Removes the files after the release, unless the target has the same directory.
    pub fn remove_files(&mut self) {
        for directory in self.directories.iter().filter(|it| it.marker_path.exists()) {
            remove_entries(self.log.get_root(), self.list_paths_in(directory));
        }
        // The caller's process may exit as soon as the program has been killed.
        self.directories.clear();
    }

    fn list_paths_in(
        &self,
        directory: &SourceDirectory,
    ) -> impl DoubleEndedIterator<Item = &PathBuf> {
        let options = self.log.get_options();
        self.paths
            .iter()
            .filter(|path| options.find_temporary_directory(path) == Some(&directory.path))
    }
}

impl SourceDirectory {
    fn open(log: &Arc<WriteLog>, path: &Path, writer: &RecordWriter) -> Result<Self> {
        let root = log.get_root();
        remove_leftovers(root, path);
        // The error is not a refusal by the target.
        let scratch = ScratchDirectory::create(log, path)
            .map_err(|_| anyhow!("cannot create a directory in {}", path.display()))?;
        let marker_name = format!("{}/marker", scratch.path.strip_prefix(path)?.display());
        let marker_path = root.translate_path(&path.join(&marker_name));
        File::create_new(&marker_path)?;
        let mirror = MirrorSource::new(root.translate_path(path));
        let directory = Self { path: path.into(), marker_path, scratch, mirror };
        let record = TemporaryRecord::Directory { path: path.into(), marker_name };
        writer.send(&Record::Temporary(record)).map(|()| directory)
    }
}

/// Dropping it before [`Self::commit`] removes what it has created.
pub struct TemporaryTarget {
    /// `None` for a directory that the source has too.
    directories: Vec<Option<StagingDirectory>>,
    /// No restart finds their files, so they are not synced.
    private_directories: BTreeMap<OsString, DirectoryTarget>,
    /// A directory precedes its entries.
    published_paths: Vec<PathBuf>,
    /// The files that the program has open or mapped, or had during this move.
    used_paths: HashSet<PathBuf>,
    log: Arc<WriteLog>,
}

struct StagingDirectory {
    /// The temporary directory.
    path: PathBuf,
    /// The subdirectory that mirrors `path`.
    staging_path: PathBuf,
    /// `None` once the files are complete.
    mirror: Option<MirrorTarget>,
    /// The files that a killed move has left in `path`.
    abandoned_paths: Vec<PathBuf>,
    /// It contains `staging_path`.
    scratch: ScratchDirectory,
}

impl TemporaryTarget {
    pub fn new(log: Arc<WriteLog>) -> Self {
        Self {
            directories: Vec::new(),
            private_directories: BTreeMap::new(),
            published_paths: Vec::new(),
            used_paths: HashSet::new(),
            log,
        }
    }

    pub fn apply_record(&mut self, record: TemporaryRecord) -> Result<()> {
        match record {
            TemporaryRecord::Directory { path, marker_name } => {
                let directory = self.create_staging_directory(Path::new(&path), &marker_name)?;
                self.directories.push(directory);
            }
            TemporaryRecord::Change { index, record } => {
                let directory = self.directories.get_mut(index).context("undefined directory")?;
                if let Some(mirror) = directory.as_mut().and_then(|it| it.mirror.as_mut()) {
                    mirror.apply(record)?;
                }
            }
            TemporaryRecord::Private { path, record } => {
                self.open_private_directory(path)?.apply_record(record)?;
            }
        }
        Ok(())
    }

    /// Returns where the file `path` of the directory `index` is until [`Self::publish_files`].
    pub fn use_file(&mut self, index: usize, path: &Path) -> Result<PathBuf> {
        self.used_paths.insert(path.into());
        Ok(match self.directories.get(index).context("undefined directory")? {
            Some(directory) => directory.staging_path.join(path.strip_prefix(&directory.path)?),
            None => path.into(),
        })
    }

    pub fn sync_changes(&mut self) -> Result<()> {
        let directories = self.directories.iter_mut().flatten();
        let mut mirrors = directories.filter_map(|directory| directory.mirror.as_mut());
        mirrors.try_for_each(MirrorTarget::sync_changes).context("sync the temporary files")
    }

    /// Gives the files their names. Returns those of `paths`, the source's
    /// list, that are the program's on this host: a directory may exist already.
    pub fn publish_files(
        &mut self,
        paths: Vec<(OsString, FileIdentity)>,
        identities: &mut TableBuilder,
    ) -> Result<Vec<PathBuf>> {
        self.private_directories.values().for_each(|it| it.add_identities(identities));
        let created_paths: HashSet<&Path> = paths.iter().map(|it| Path::new(&it.0)).collect();
        let (root, mut foreign_paths) = (self.log.get_root(), HashSet::new());
        for directory in self.directories.iter_mut().flatten() {
            directory.mirror.take().into_iter().for_each(MirrorTarget::commit);
            let relative_paths =
                paths.iter().filter_map(|it| Path::new(&it.0).strip_prefix(&directory.path).ok());
            directory.scratch.list_copies(
                relative_paths.map(|it| (directory.staging_path.join(it), directory.path.join(it))),
            )?;
            let mut pending = list_entries(root, &directory.staging_path)?;
            while let Some(staged_path) = pending.pop() {
                let path = directory.path.join(staged_path.strip_prefix(&directory.staging_path)?);
                let [from, to] = [&staged_path, &path].map(|it| root.translate_path(it));
                let find_directory = |path| {
                    root.find_metadata(path).filter(|it| it.is_dir()).as_ref().map(Ownership::new)
                };
                if directory.abandoned_paths.contains(&path) {
                    let mut aside = to.clone().into_os_string();
                    aside.push(directory.scratch.path.file_name().unwrap_or_default());
                    let _ = renameat_with(CWD, &to, CWD, aside, RenameFlags::NOREPLACE);
                }
                // The rename of a directory writes its entry `..`.
                let rename = || Ok(renameat_with(CWD, &from, CWD, &to, RenameFlags::NOREPLACE)?);
                let cause =
                    match rename().or_else(|_| rename_read_only_directory(&from, &to, rename)) {
                        Ok(()) => {
                            self.log.link_host_entry(&path);
                            self.published_paths.extend(list_tree(root, path));
                            continue;
                        }
                        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                            format!("has another {}", path.display())
                        }
                        Err(error) => format!("cannot create {}: {error}", path.display()),
                    };
                // The program's files must keep the protection of a directory that it has created.
                if let Some((own, other)) = find_directory(&staged_path).zip(find_directory(&path))
                    && (own == other
                        || is_runtime_cache(&path)
                        || !created_paths.contains(&*path)
                            && (own.user_id == other.user_id || other.user_id == 0))
                    && !self.used_paths.contains(&path)
                {
                    pending.extend(list_entries(root, &staged_path)?);
                } else if !is_runtime_cache(&path) {
                    return Err(Cause::IncompatibleTarget(cause).into());
                }
                foreign_paths.insert(path);
            }
        }
        let mut own_paths = Vec::new();
        for (path, source) in paths.into_iter().map(|(path, source)| (PathBuf::from(path), source))
        {
            if let Some(own) = root.find_metadata(&path).as_ref().map(get_identity) {
                identities.add_device(own, source);
                identities.add_copy(own, source);
            }
            own_paths.extend(Some(path).filter(|it| !foreign_paths.contains(it)));
        }
        Ok(own_paths)
    }

    /// Keeps the published files.
    pub fn commit(mut self) {
        self.published_paths.clear();
        std::mem::take(&mut self.private_directories)
            .into_values()
            .for_each(DirectoryTarget::commit);
    }

    fn open_private_directory(&mut self, path: OsString) -> Result<&mut DirectoryTarget> {
        let entry = match self.private_directories.entry(path) {
            Entry::Occupied(entry) => return Ok(entry.into_mut()),
            Entry::Vacant(entry) => entry,
        };
        let mut directories = self.log.get_options().paths.private.iter();
        let directory = directories.find(|it| it.path == *entry.key()).ok_or_else(|| {
            let path = entry.key().display();
            Cause::IncompatibleTarget(format!("has no private {path}: upgrade its agent"))
        })?;
        Ok(entry.insert(DirectoryTarget::open_private(self.log.get_root(), directory)?))
    }

    fn create_staging_directory(
        &self,
        path: &Path,
        marker_name: &str,
    ) -> Result<Option<StagingDirectory>> {
        let root = self.log.get_root();
        let refuse = |error| {
            Cause::IncompatibleTarget(format!("cannot write to {}: {error}", path.display()))
        };
        match fs::remove_file(root.translate_path(&path.join(marker_name))) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => return Ok(result.map(|()| None).map_err(refuse)?),
        }
        let abandoned_paths = remove_leftovers(root, path);
        let scratch = ScratchDirectory::create(&self.log, path)?;
        let staging_path = scratch.path.join("staged");
        fs::create_dir(root.translate_path(&staging_path)).map_err(refuse)?;
        let mirror = Some(MirrorTarget::new(root.translate_path(&staging_path)));
        Ok(Some(StagingDirectory {
            path: path.into(),
            staging_path,
            mirror,
            abandoned_paths,
            scratch,
        }))
    }
}

impl Drop for TemporaryTarget {
    fn drop(&mut self) {
        remove_entries(self.log.get_root(), self.published_paths.iter());
    }
}

fn rename_read_only_directory(
    from: &Path,
    to: &Path,
    rename: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let metadata = from.symlink_metadata()?;
    if !metadata.is_dir() {
        return rename();
    }
    fs::set_permissions(from, Permissions::from_mode(metadata.permissions().mode() | 0o200))?;
    let result = rename();
    fs::set_permissions(if result.is_ok() { to } else { from }, metadata.permissions()).and(result)
}

fn list_entries(root: &RootDirectory, directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(root.translate_path(directory))?;
    entries.map(|entry| Ok(directory.join(entry?.file_name()))).collect()
}

/// Returns `path` and everything below it. A directory precedes its entries.
fn list_tree(root: &RootDirectory, path: PathBuf) -> Vec<PathBuf> {
    let (mut paths, mut index) = (vec![path], 0);
    while let Some(path) = paths.get(index) {
        if root.find_metadata(path).is_some_and(|metadata| metadata.is_dir()) {
            paths.extend(list_entries(root, path).unwrap_or_default());
        }
        index += 1;
    }
    paths
}

/// A directory precedes its entries in `paths`. It remains if another program has files in it.
fn remove_entries<'a>(root: &RootDirectory, paths: impl DoubleEndedIterator<Item = &'a PathBuf>) {
    for path in paths.rev() {
        let relative_path = path.strip_prefix("/").unwrap_or(path);
        if let Ok(entry) = EntryPath::resolve(&root.translate_path(Path::new("/")), relative_path) {
            let remove = || match entry.symlink_metadata()?.is_dir() {
                true => fs::remove_dir(&*entry),
                false => fs::remove_file(&*entry),
            };
            let _ = run_with_access(entry.parent().unwrap_or(&entry), remove);
        }
    }
}
