//! The source's list of the files that the target knows.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::content::exceeds_content_limit;
use super::hashes::{FileVersion, get_version};
use super::shared_memory::SharedMemoryCopier;
use super::shared_probe::View;
use super::{
    DirectorySource, DisposableAccess, FileId, FileReference, MAX_CONTENT_BYTES, PathClass,
    TemporarySource, WriteLog, check_path_exists, has_lost_path, is_deleted, is_pending_removal,
};
use crate::Cause;
use crate::engine::batch::Tracee;
use crate::engine::host::HostDifferences;
use crate::engine::identities::{FileIdentity, get_identity};
use crate::engine::memory::mappings::{MappingKind, MapsEntry, parse_mappings};
use crate::engine::process::Process;
use crate::engine::program::{Launch, ProgramState};
use crate::engine::records::{Record, RecordWriter};
use crate::engine::survey::list_processes;
use crate::engine::tracer::Tracer;

/// The magic numbers of procfs, sysfs and both cgroup file systems.
const KERNEL_FILE_SYSTEMS: [u64; 4] = [0x9fa0, 0x6265_6572, 0x0027_e0eb, 0x6367_7270];

#[derive(PartialEq, Eq, Hash)]
enum FileKey {
    /// The path, the device as `maps` prints it, and the inode.
    Mapped(PathBuf, Vec<u8>, u64),
    Open(PathBuf, FileVersion),
    Local(PathBuf),
    /// The first path from `/proc` and the inode of a file that travels as content.
    Unnamed(PathBuf, u64),
    /// The host's pid, the address of offset 0, and the inode of a deleted file's private mapping.
    PrivateMapping(i32, u64, u64),
    /// The index of a directory that moves whole, and its mirror's id of a file.
    Moved(usize, u64),
    /// The index of a temporary directory, and its mirror's id of a file.
    Temporary(usize, u64),
    Disposable(PathBuf),
}

pub struct FileCatalog<'a> {
    pub writer: &'a RecordWriter<'a>,
    program: &'a ProgramState,
    write_log: &'a WriteLog,
    ids: Mutex<HashMap<FileKey, FileId>>,
    /// The first path of each file that travels as content. It may have had several.
    unnamed_paths: Mutex<HashMap<FileIdentity, PathBuf>>,
    /// The deleted files that were mapped at the last stop.
    examined_identities: Mutex<HashSet<FileIdentity>>,
    shared_memory: Mutex<SharedMemoryCopier>,
    directories: Mutex<Vec<DirectorySource>>,
    pub temporary: Mutex<TemporarySource>,
    /// The mapped files that the target lacks, or has in another version.
    differing_paths: Mutex<HashSet<PathBuf>>,
}

impl<'a> FileCatalog<'a> {
    pub fn new(writer: &'a RecordWriter<'a>, program: &'a ProgramState) -> Result<Self> {
        let Launch { write_log, .. } = program.get_launch()?;
        let (root, private) = (write_log.get_root(), program.options.paths.private.iter());
        let directories =
            private.map(|it| DirectorySource::open_private(root, it)).collect::<Result<_>>();
        Ok(Self {
            writer,
            program,
            write_log,
            ids: Mutex::default(),
            unnamed_paths: Mutex::default(),
            examined_identities: Mutex::default(),
            shared_memory: Mutex::default(),
            directories: Mutex::new(directories?),
            temporary: Mutex::new(TemporarySource::new(write_log.clone())),
            differing_paths: Mutex::default(),
        })
    }

    pub fn set_directory(&self, directory: DirectorySource) {
        self.directories.lock().push(directory);
    }

    /// Copies a round of the working directory and the temporary files. Only their files so far
    /// can be added afterwards. The copy is exact if the program is in a recorded stop.
    ///
    /// Returns [`MirrorSource::get_settle_time`](splice_mirror::MirrorSource::get_settle_time).
    pub fn send_directories(&self) -> Result<Option<std::time::Instant>> {
        let mut state = self.program.monitor.writers.get_writer_state()?;
        state.is_cancelled = self.writer.get_cancellation_flag();
        let mut time = None;
        for directory in self.directories.lock().iter_mut() {
            time = time.max(directory.send_changes(&state, self.writer)?);
        }
        Ok(time.max(self.temporary.lock().send_changes(&state, self.writer)?))
    }

    /// Fails if the last round has copied only some names of a file. Only a freeze counts them exactly.
    pub fn check_hard_links(&self) -> Result<(), Cause> {
        self.temporary.lock().check_hard_links()?;
        self.directories.lock().iter().try_for_each(DirectorySource::check_hard_links)
    }

    /// Returns `None` for a file that is neither in the working directory nor temporary.
    fn add_moved_file(&self, path: &Path, inode: u64) -> Result<Option<FileId>> {
        let path = &*self.program.options.normalize_path(path);
        if self.write_log.classify_path(path) == PathClass::Temporary {
            let (directory_index, id) = self.temporary.lock().find_file_id(path, inode)?;
            let reference = || Ok(FileReference::Temporary { path: path.into(), directory_index });
            return self.add_file(FileKey::Temporary(directory_index, id), reference).map(Some);
        }
        let id = (self.directories.lock().iter().enumerate())
            .find_map(|(index, it)| Some((index, it.find_file_id(path, inode)?)));
        let reference = || Ok(FileReference::Moved { path: path.into() });
        id.map(|(index, id)| self.add_file(FileKey::Moved(index, id?), reference)).transpose()
    }

    /// Returns a path that the file `identity` had in the last round, if it moves.
    pub fn find_moved_path(&self, identity: FileIdentity) -> Option<PathBuf> {
        let path = self.directories.lock().iter().find_map(|it| it.find_path(identity));
        path.or_else(|| self.temporary.lock().find_path(identity))
    }

    /// Finds a file that moves under another name than the one by which the program has opened it.
    fn add_renamed_file(&self, identity: FileIdentity) -> Result<Option<FileId>> {
        self.find_moved_path(identity)
            .map_or(Ok(None), |path| self.add_moved_file(&path, identity.1))
    }

    /// `sem_open`, for example, maps a file, links it, and removes its first name.
    fn add_renamed_mapping(&self, entry: &MapsEntry) -> Result<Option<FileId>> {
        let has_lost_path = is_deleted(entry.path) || entry.path == Path::new("/");
        entry
            .get_identity()
            .filter(|_| has_lost_path)
            .map_or(Ok(None), |it| self.add_renamed_file(it))
    }

    /// Lets the target compare the host's files that `processes` map with its own.
    pub fn add_host_files(&self, processes: &[Process]) {
        for process in processes {
            let text = process.read_file("maps").unwrap_or_default();
            for entry in parse_mappings(&text).unwrap_or_default() {
                let is_file = entry.classify().is_ok_and(|kind| kind == MappingKind::File);
                if is_file && !is_deleted(entry.path) && entry.check_read_only().is_ok() {
                    // The rounds repeat this, and report its errors.
                    let _ = self.add_mapped_file(process, &entry);
                }
            }
        }
    }

    /// Copies the executables and open files that travel as content, of `processes`, which would prolong a stop.
    pub fn add_large_files(&self, processes: &[Process]) {
        for process in processes {
            // The stop repeats these, and reports their errors.
            let _ = self.add_executable(process);
            for fd in process.list_ids("fd").unwrap_or_default() {
                let (name, differing_paths) = (format!("fd/{fd}"), &self.differing_paths);
                let link = process.get_path(&name);
                if let Ok(path) = process.read_link(&name)
                    && (is_deleted(&path) || differing_paths.lock().contains(&path))
                    && std::fs::metadata(&link).is_ok_and(|metadata| {
                        metadata.is_file() && !has_lost_path(&path, &link, &metadata)
                    })
                {
                    let _ = self.add_open_file(&path, &link, None);
                }
            }
        }
    }

    /// Makes the files that differ travel as content. A missing executable still refuses: the
    /// target would also lack the files that the program opens later.
    pub fn set_differences(&self, differences: HostDifferences, processes: &[Process]) {
        let executables: Vec<_> = processes.iter().flat_map(|it| it.read_link("exe")).collect();
        let missing = differences.missing_paths.into_iter().map(PathBuf::from);
        let differing = differences.differing_paths.into_iter().map(PathBuf::from);
        *self.differing_paths.lock() =
            differing.chain(missing.filter(|path| !executables.contains(path))).collect();
    }

    pub fn add_mapped_file(&self, process: &Process, entry: &MapsEntry) -> Result<FileId> {
        if let Some(id) = self.add_renamed_mapping(entry)? {
            return Ok(id);
        }
        if is_deleted(entry.path) {
            return self.add_private_mapping(process, entry);
        }
        if let Some(id) = self.add_moved_file(entry.path, entry.inode)? {
            return Ok(id);
        }
        match self.write_log.classify_path(entry.path) {
            PathClass::Shared if entry.is_shared() => {
                return self
                    .add_shared_file(entry.path, &process.open_path(entry.path, OFlags::RDONLY)?);
            }
            PathClass::Disposable if entry.check_read_only().is_err() => {
                return self.add_shared_memory(process, entry);
            }
            _ => entry.check_read_only()?,
        }
        let open_file = || {
            let path = entry.path.display();
            let file = process.open_path(entry.path, OFlags::RDONLY | OFlags::NONBLOCK);
            let file = file.map_err(|error| {
                Cause::Mapping(format!("{path}, which cannot be opened: {error}"))
            })?;
            // Overlay file systems show another device in `maps`, so only the inodes compare.
            let metadata = file.metadata()?;
            if !metadata.is_file() || metadata.ino() != entry.inode {
                bail!(Cause::Mapping(format!(
                    "{path}, which is not a regular file or has been replaced"
                )));
            }
            Ok(file)
        };
        if self.differing_paths.lock().contains(entry.path) {
            return self.add_content(entry.path, open_file()?, false);
        }
        let key = FileKey::Mapped(entry.path.into(), entry.device.into(), entry.inode);
        self.add_file(key, || self.build_identical_reference(entry.path, &open_file()?))
    }

    /// Only the executable of the deleted files can be opened without a capability of the host.
    fn add_private_mapping(&self, process: &Process, entry: &MapsEntry) -> Result<FileId> {
        if process.read_link("exe").is_ok_and(|path| path == entry.path)
            && let Ok(file) = File::open(process.get_path("exe"))
            && file.metadata()?.ino() == entry.inode
        {
            return self.add_content(entry.path, file, false);
        }
        if let Some(id) = self.find_content(entry) {
            return Ok(id);
        }
        let base = entry.range.0.wrapping_sub(entry.offset);
        let key = FileKey::PrivateMapping(process.host_pid, base, entry.inode);
        let id = self.add_file(key, || Ok(FileReference::Unnamed { name: entry.path.into() }))?;
        self.shared_memory.lock().content.send_private_mapping(id, process, entry, self.writer)?;
        Ok(id)
    }

    /// `maps` and `stat` can show different devices for one file, so an equal path suffices too.
    fn get_unnamed_key(&self, path: &Path, identity: FileIdentity) -> FileKey {
        let mut paths = self.unnamed_paths.lock();
        FileKey::Unnamed(paths.entry(identity).or_insert_with(|| path.into()).clone(), identity.1)
    }

    fn add_unnamed_file(&self, path: &Path, identity: FileIdentity) -> Result<FileId> {
        let reference = || Ok(FileReference::Unnamed { name: path.into() });
        self.add_file(self.get_unnamed_key(path, identity), reference)
    }

    /// Returns the file of `entry`, if the engine has it open.
    fn find_content(&self, entry: &MapsEntry) -> Option<FileId> {
        let key = self.get_unnamed_key(entry.path, entry.get_identity()?);
        let id = self.ids.lock().get(&key).copied();
        id.filter(|id| self.shared_memory.lock().content.has_file(*id))
    }

    /// `views` are the stopped program's mappings with a deleted path. The engine reads a file
    /// through a descriptor if the program has one, and examines the other shared ones.
    pub fn examine_deleted_files(
        &self,
        tracer: &mut Tracer,
        views: Vec<View>,
        has_new_private_mapping: bool,
    ) -> Result<()> {
        let mut objects = HashMap::<FileIdentity, Vec<View>>::new();
        for view in views.into_iter().filter(|view| view.entry.classify().is_ok()) {
            objects
                .entry(view.entry.get_identity().context("invalid device")?)
                .or_default()
                .push(view);
        }
        let identities = objects.keys().copied().collect();
        let previous = std::mem::replace(&mut *self.examined_identities.lock(), identities);
        // A file that moves may have lost its last name since the previous stop.
        let may_have_had_name = |View { entry, .. }: &View| {
            !entry.is_shared()
                && self.program.options.classify_path(entry.path) != PathClass::Host
                && self.find_content(entry).is_none()
        };
        if has_new_private_mapping
            || objects.keys().any(|it| !previous.contains(it))
            || objects.values().flatten().any(may_have_had_name)
        {
            self.add_large_files(&list_processes(self.program));
        }
        for (identity, views) in objects {
            let entry = &views[0].entry;
            if self.find_content(entry).is_none()
                && views.iter().any(|view| view.entry.is_shared())
                && self.find_moved_path(identity).is_none()
            {
                let id = self.add_unnamed_file(entry.path, identity)?;
                self.shared_memory.lock().examine_object(tracer, (id, identity), views)?;
            }
        }
        Ok(())
    }

    fn add_content(&self, path: &Path, file: File, is_writable: bool) -> Result<FileId> {
        let metadata = file.metadata()?;
        if exceeds_content_limit(&metadata) {
            bail!(Cause::Mapping(format!(
                "{}, which the target lacks and which exceeds {MAX_CONTENT_BYTES} bytes",
                path.display()
            )));
        }
        let id = self.add_unnamed_file(path, get_identity(&metadata))?;
        let content = &mut self.shared_memory.lock().content;
        content.add_file(id, file, self.writer)?;
        if is_writable {
            content.mark_writable(id, self.writer)?;
        }
        Ok(id)
    }

    /// The next [`Self::send_shared_memory`] reads the content through this mapping.
    pub fn add_shared_memory(&self, process: &Process, entry: &MapsEntry) -> Result<FileId> {
        if let Some(id) = self.add_renamed_mapping(entry)? {
            return Ok(id);
        }
        let id =
            self.add_unnamed_file(entry.path, entry.get_identity().context("invalid device")?)?;
        self.shared_memory.lock().add_mapping(id, process.pid, entry)?;
        Ok(id)
    }

    pub fn add_executable(&self, process: &Process) -> Result<FileId> {
        let path = process.read_link("exe")?;
        self.add_open_file(&path, &process.get_path("exe"), None)
    }

    /// `link` is the file's link in `/proc`, which opens it whatever `path` names now.
    /// `descriptor` is a duplicate of the program's, with its flags.
    pub fn add_open_file(
        &self,
        path: &Path,
        link: &str,
        descriptor: Option<(&OwnedFd, OFlags)>,
    ) -> Result<FileId> {
        let is_writable =
            descriptor.is_some_and(|(_, flags)| flags.intersects(OFlags::WRONLY | OFlags::RDWR));
        let metadata = std::fs::metadata(link)?;
        if is_pending_removal(path)
            && let Some(id) = self.add_renamed_file(get_identity(&metadata))?
        {
            return Ok(id);
        }
        if has_lost_path(path, link, &metadata) {
            if let Some(id) = self.add_renamed_file(get_identity(&metadata))? {
                return Ok(id);
            }
            if descriptor.is_some() {
                let description = check_path_exists(path).err();
                bail!(Cause::Descriptor(description.unwrap_or(
                    "a file that it has renamed to a directory that does not move".into()
                )));
            }
        }
        if is_deleted(path) || !is_writable && self.differing_paths.lock().contains(path) {
            let refuse = |error| {
                Cause::Descriptor(format!("{}, which cannot be read: {error}", path.display()))
            };
            // A duplicate keeps the program's locks alive, so it serves only if the mode forbids reading.
            let file = File::open(link).or_else(|error| match descriptor {
                Some((fd, flags)) if !flags.intersects(OFlags::WRONLY | OFlags::PATH) => {
                    fd.try_clone().map(File::from)
                }
                _ => Err(error),
            });
            return self.add_content(path, file.map_err(refuse)?, is_writable);
        }
        if let Some(id) = self.add_moved_file(path, metadata.ino())? {
            return Ok(id);
        }
        if !metadata.is_file()
            || KERNEL_FILE_SYSTEMS.contains(&(rustix::fs::statfs(link)?.f_type as u64))
        {
            return self.add_local_file(path);
        }
        match self.write_log.classify_path(path) {
            PathClass::Shared => return self.add_shared_file(path, &File::open(link)?),
            PathClass::Disposable if is_writable => {
                return self.add_file(FileKey::Disposable(path.into()), || {
                    Ok(match DisposableAccess::read(self.write_log.get_root(), path, link)? {
                        Some(access) => {
                            FileReference::OwnedDisposable { path: path.into(), access }
                        }
                        None => {
                            FileReference::Disposable { path: path.into(), mode: metadata.mode() }
                        }
                    })
                });
            }
            _ => {}
        }
        self.add_file(FileKey::Open(path.into(), get_version(&metadata)), || {
            let file = File::open(link).with_context(|| format!("open {}", path.display()))?;
            self.build_identical_reference(path, &file)
        })
    }

    /// Sends the pages that have changed in the shared memory that was added since the last call.
    /// Returns whether all were readable.
    pub fn send_shared_memory<'t>(
        &self,
        find_tracee: impl Fn(i32) -> Option<&'t Tracee>,
    ) -> Result<bool> {
        self.shared_memory.lock().send_changes(find_tracee, self.writer)
    }

    fn add_local_file(&self, path: &Path) -> Result<FileId> {
        self.add_file(FileKey::Local(path.into()), || {
            Ok(FileReference::Local { path: path.into() })
        })
    }

    /// A network file system shows a write to other hosts only after a flush.
    fn add_shared_file(&self, path: &Path, file: &File) -> Result<FileId> {
        match file.sync_data() {
            // The file system is read-only.
            Err(error) if error.kind() == std::io::ErrorKind::InvalidInput => {}
            result => result.with_context(|| format!("flush {}", path.display()))?,
        }
        self.add_local_file(path)
    }

    fn build_identical_reference(&self, path: &Path, file: &File) -> Result<FileReference> {
        let hash = self
            .program
            .file_hashes
            .hash_file(file)
            .with_context(|| format!("read {}", path.display()))?;
        Ok(FileReference::Identical { path: path.into(), hash })
    }

    fn add_file(
        &self,
        key: FileKey,
        build_reference: impl FnOnce() -> Result<FileReference>,
    ) -> Result<FileId> {
        // The lock also keeps the records in the order of their ids.
        let mut ids = self.ids.lock();
        if let Some(id) = ids.get(&key) {
            return Ok(*id);
        }
        self.writer.send(&Record::File(build_reference()?))?;
        let id = FileId(ids.len() as u32);
        ids.insert(key, id);
        Ok(id)
    }
}
