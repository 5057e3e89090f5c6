//! Finds what has changed in the directory since the previous round.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use rustix::{
    fs::{IFlags, OFlags},
    process::{getegid, geteuid},
};

use crate::{
    Attributes, Change, DirectoryId, EntryPath, FileIdentity, Kind, MirrorError, MirrorRecord,
    attributes::{read_extended_attributes, read_flags},
    content::SentContent,
    is_link_into,
};

/// File times advance in clock ticks, so a write this soon after a change may leave them equal.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(20);
/// The same, for a file system whose times have no fraction.
const COARSE_TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);

/// What the caller knows about the program that writes the directory.
///
/// An equal change time alone proves nothing: a `write` sets it before it copies its bytes, it
/// advances in ticks, and a write through a mapping may not set it at all. A round therefore skips
/// only a file that no shared mapping has had, and that was read after a stop which followed the
/// end of its change time's tick. No clock of the file system is compared with the host's.
#[derive(Clone, Default)]
pub struct WriterState {
    /// The latest time at which the program was in no system call. Until it has one, a round
    /// creates the entries without their content.
    pub stop_time: Option<Instant>,
    /// Each file that has had a shared mapping at any time since the first such stop.
    pub mapped_inodes: HashSet<u64>,
    /// Another thread sets it to end the round before its next entry or block.
    pub is_cancelled: Arc<AtomicBool>,
}

impl WriterState {
    pub(crate) fn check_cancellation(&self) -> Result<(), MirrorError> {
        (!self.is_cancelled.load(Ordering::Relaxed)).then_some(()).ok_or(MirrorError::Cancelled)
    }
}

pub struct MirrorSource {
    root: PathBuf,
    /// What the target has, by relative path. A directory precedes its entries.
    nodes: BTreeMap<PathBuf, Node>,
    next_file_id: u64,
    /// `None` for all entries.
    selected_paths: Option<BTreeSet<PathBuf>>,
    partly_copied_path: Option<PathBuf>,
    link_directory: Option<PathBuf>,
}

struct Node {
    kind: Kind,
    device: u64,
    inode: u64,
    /// Changes whenever the target's file is a new one.
    file_id: u64,
    version: Version,
    /// A write that begins after this time changes `version`.
    settle_time: Instant,
    /// The target has every change that gave the file `version`.
    is_complete: bool,
    content: SentContent,
    flags: IFlags,
}

/// The change time and the length.
type Version = (i64, i64, u64);
type Listing = BTreeMap<PathBuf, (Kind, Metadata)>;
pub(crate) type Sender<'a, E> = dyn FnMut(&Path, Change) -> Result<(), E> + 'a;

impl MirrorSource {
    pub fn new(root: PathBuf) -> Self {
        Self {
            root,
            nodes: BTreeMap::new(),
            next_file_id: 0,
            selected_paths: None,
            partly_copied_path: None,
            link_directory: None,
        }
    }

    /// Limits the next rounds to the relative `paths` and their ancestors, for a directory that
    /// other programs use too. The root keeps the target's attributes. Unless the caller is root,
    /// the ancestors belong to the target's user.
    pub fn select_paths(&mut self, paths: impl IntoIterator<Item = PathBuf>) {
        self.selected_paths = Some(paths.into_iter().collect());
    }

    /// Omits the root's entries for which [`is_link_into`] holds.
    pub fn ignore_links_into(&mut self, link_directory: PathBuf) {
        self.link_directory = Some(link_directory);
    }

    /// Returns whether the root has an entry that a round would copy.
    pub fn has_entries(&self) -> Result<bool, MirrorError> {
        let mut entries = fs::read_dir(&self.root).map_err(wrap_error(Path::new("")))?;
        Ok(entries.any(|entry| !entry.is_ok_and(|it| self.is_ignored_link(&it))))
    }

    /// Copies one round. It is exact if the program stays stopped, at `writer.stop_time`, until it ends.
    pub fn send_changes<E: From<MirrorError>>(
        &mut self,
        writer: &WriterState,
        mut send_record: impl FnMut(MirrorRecord) -> Result<(), E>,
    ) -> Result<(), E> {
        let send =
            &mut |path: &Path, change| send_record(MirrorRecord { path: path.into(), change });
        if self.nodes.is_empty() {
            let id = DirectoryId::read(&self.root).map_err(wrap_error(Path::new("")))?;
            send(Path::new(""), Change::Begin(id))?;
        }
        let listing = self.list_entries()?;
        let listing_time = Instant::now();
        self.partly_copied_path = find_partly_listed_file(&listing);
        let mut touched_directories = self.send_removals(&listing, send)?;
        let mut changed_paths = Vec::new();
        for (path, (kind, metadata)) in &listing {
            writer.check_cancellation()?;
            if !self.nodes.contains_key(path) {
                self.send_creation(path, kind, metadata, listing_time, send)?;
                touched_directories.extend(path.parent().map(Path::to_owned));
            }
            let node = self.nodes.get_mut(path).expect("the node was inserted above");
            if node.version != get_version(metadata) {
                (node.version, node.is_complete) = (get_version(metadata), false);
                node.settle_time = listing_time + get_timestamp_resolution(metadata);
            }
            let is_mapped = writer.mapped_inodes.contains(&metadata.ino());
            if node.is_complete && !is_mapped
                || matches!(kind, Kind::HardLink(_))
                || *kind == Kind::File && writer.stop_time.is_none()
            {
                continue;
            }
            let is_read = !matches!(kind, Kind::File | Kind::Directory)
                || node.send_content(&self.root, path, writer, send)?;
            node.is_complete = is_read && writer.stop_time >= Some(node.settle_time);
            changed_paths.push(path);
        }
        // Each change of an entry has also changed the time of its directory on the target.
        let paths = changed_paths.into_iter().chain(&touched_directories).collect::<HashSet<_>>();
        for (path, (_, metadata)) in listing.iter().filter(|(path, _)| paths.contains(path)) {
            let implied_owner = match &self.selected_paths {
                Some(_) if path.parent().is_none() => continue,
                _ if geteuid().is_root() => None,
                None => Some((listing[Path::new("")].1.uid(), listing[Path::new("")].1.gid())),
                Some(paths) if paths.contains(path) => {
                    Some((geteuid().as_raw(), getegid().as_raw()))
                }
                Some(_) => Some((metadata.uid(), metadata.gid())),
            };
            let attributes = self.read_attributes(path, metadata, implied_owner)?;
            send(path, Change::SetAttributes(attributes))?;
        }
        Ok(())
    }

    /// Returns the time after which one stop of the program suffices for all files of the last
    /// round, or `None` if it found no regular file.
    pub fn get_settle_time(&self) -> Option<Instant> {
        let files = self.nodes.values().filter(|node| node.kind == Kind::File);
        files.map(|node| node.settle_time).max()
    }

    /// Returns the relative path of a file of the last round that has a hard link which the mirror
    /// does not copy. On the target, the two names would be separate files.
    pub fn get_partly_copied_path(&self) -> Option<&Path> {
        self.partly_copied_path.as_deref()
    }

    /// Returns a number for the target's file at the relative `path`, if that is the copy of
    /// `inode`. Descriptors of the target's file stay valid while the number does not change.
    pub fn get_file_id(&self, path: &Path, inode: u64) -> Option<u64> {
        self.nodes.get(path).filter(|node| node.inode == inode).map(|node| node.file_id)
    }

    /// Returns a relative path that the file `identity` had in the last round.
    pub fn find_path(&self, identity: FileIdentity) -> Option<&Path> {
        self.nodes.get(Path::new("")).filter(|root| root.device == identity.0)?;
        let mut nodes = self.nodes.iter();
        nodes.find(|(_, node)| (node.device, node.inode) == identity).map(|(path, _)| &**path)
    }

    /// A link that has just been removed counts too.
    fn is_ignored_link(&self, entry: &fs::DirEntry) -> bool {
        self.link_directory.as_ref().is_some_and(|directory| {
            entry.file_type().is_ok_and(|it| it.is_symlink())
                && (is_link_into(&entry.path(), directory)
                    || entry.metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound))
        })
    }

    fn list_entries(&self) -> Result<Listing, MirrorError> {
        let metadata = self.root.metadata().map_err(wrap_error(Path::new("")))?;
        let mut listing = Listing::from([(PathBuf::new(), (Kind::Directory, metadata))]);
        for path in self.selected_paths.iter().flatten().flat_map(|path| path.ancestors()) {
            if !listing.contains_key(path)
                && let Some(entry) = ignore_absence(EntryPath::resolve(&self.root, path), path)?
                && let Some(metadata) = ignore_absence(entry.symlink_metadata(), path)?
                && let Some(kind) = read_kind(&entry, path, &metadata)?
            {
                listing.insert(path.into(), (kind, metadata));
            }
        }
        // The program may have replaced an ancestor after the query of its entry.
        for path in Vec::from_iter(listing.keys().skip(1).cloned()) {
            let parent = path.parent().and_then(|parent| listing.get(parent));
            if parent.is_none_or(|(kind, _)| *kind != Kind::Directory) {
                listing.remove(&path);
            }
        }
        let mut directories = Vec::from_iter(self.selected_paths.is_none().then(PathBuf::new));
        while let Some(directory) = directories.pop() {
            let opened = EntryPath::resolve_directory(&self.root, &directory);
            let Some(opened) = ignore_absence(opened, &directory)? else { continue };
            let entries = ignore_absence(fs::read_dir(&*opened), &directory)?;
            for entry in entries.into_iter().flatten() {
                let Some(entry) = ignore_absence(entry, &directory)? else { break };
                if directory.parent().is_none() && self.is_ignored_link(&entry) {
                    continue;
                }
                let path = directory.join(entry.file_name());
                let Some(metadata) = ignore_absence(entry.metadata(), &path)? else { continue };
                let Some(kind) = read_kind(&entry.path(), &path, &metadata)? else { continue };
                directories.extend((kind == Kind::Directory).then(|| path.clone()));
                listing.insert(path, (kind, metadata));
            }
        }
        let mut first_paths = HashMap::new();
        for (path, (kind, metadata)) in &mut listing {
            if *kind != Kind::Directory && metadata.nlink() > 1 {
                let first_path =
                    *first_paths.entry((metadata.dev(), metadata.ino())).or_insert(path);
                if first_path != path {
                    *kind = Kind::HardLink(first_path.into());
                }
            }
        }
        Ok(listing)
    }

    /// Removes what is gone or replaced, and returns the directories that this changes.
    fn send_removals<E>(
        &mut self,
        listing: &Listing,
        send: &mut Sender<'_, E>,
    ) -> Result<HashSet<PathBuf>, E> {
        let mut removed_paths = Vec::new();
        let mut is_removed = HashSet::new();
        for (path, node) in &self.nodes {
            let is_equal = (listing.get(path))
                .is_some_and(|(kind, metadata)| *kind == node.kind && node.has_identity(metadata));
            let has_lost_link = matches!(&node.kind, Kind::HardLink(first) if is_removed.contains(Path::new(first)));
            if !is_equal || has_lost_link || path.parent().is_some_and(|it| is_removed.contains(it))
            {
                is_removed.insert(path.as_path());
                removed_paths.push(path.clone());
            }
        }
        for path in removed_paths.iter().rev() {
            self.nodes.remove(path);
            send(path, Change::Remove)?;
        }
        Ok(removed_paths.iter().filter_map(|path| path.parent().map(Path::to_owned)).collect())
    }

    fn send_creation<E>(
        &mut self,
        path: &Path,
        kind: &Kind,
        metadata: &Metadata,
        listing_time: Instant,
        send: &mut Sender<'_, E>,
    ) -> Result<(), E> {
        self.next_file_id += 1;
        let (device, inode) = (metadata.dev(), metadata.ino());
        if path.parent().is_some() {
            send(path, Change::Create(kind.clone(), (device, inode)))?;
        }
        let node = Node {
            kind: kind.clone(),
            device,
            inode,
            file_id: self.next_file_id,
            version: get_version(metadata),
            settle_time: listing_time + get_timestamp_resolution(metadata),
            is_complete: false,
            content: SentContent::default(),
            flags: IFlags::empty(),
        };
        self.nodes.insert(path.into(), node);
        Ok(())
    }

    fn read_attributes(
        &self,
        path: &Path,
        metadata: &Metadata,
        implied_owner: Option<(u32, u32)>,
    ) -> Result<Attributes, MirrorError> {
        let extended =
            EntryPath::resolve(&self.root, path).and_then(|it| read_extended_attributes(&it));
        let (user_id, group_id) = implied_owner.unzip();
        Ok(Attributes {
            mode: metadata.mode(),
            user_id: Some(metadata.uid()).filter(|&id| Some(id) != user_id),
            group_id: Some(metadata.gid()).filter(|&id| Some(id) != group_id),
            modification_time: (metadata.mtime(), metadata.mtime_nsec()),
            extended: ignore_absence(extended, path)?.unwrap_or_default(),
        })
    }
}

impl Node {
    fn has_identity(&self, metadata: &Metadata) -> bool {
        (metadata.dev(), metadata.ino()) == (self.device, self.inode)
    }

    /// Sends the flags and the blocks that differ. Returns false if `path` names another file by now.
    fn send_content<E: From<MirrorError>>(
        &mut self,
        root: &Path,
        path: &Path,
        writer: &WriterState,
        send: &mut Sender<'_, E>,
    ) -> Result<bool, E> {
        let flags = (OFlags::NONBLOCK | OFlags::NOFOLLOW).bits().cast_signed();
        let file = EntryPath::resolve(root, path)
            .and_then(|entry| File::options().read(true).custom_flags(flags).open(&*entry));
        let is_directory = self.kind == Kind::Directory;
        let file = match file {
            // An ancestor of a selected path need not be readable.
            Err(error) if is_directory && error.kind() == ErrorKind::PermissionDenied => {
                return Ok(true);
            }
            result => ignore_absence(result, path)?,
        };
        let Some(file) = file else { return Ok(false) };
        let metadata = file.metadata().map_err(wrap_error(path))?;
        if !self.has_identity(&metadata) || metadata.is_file() == is_directory {
            return Ok(false);
        }
        let flags = read_flags(&file).map_err(wrap_error(path))?;
        if std::mem::replace(&mut self.flags, flags) != flags {
            send(path, Change::SetFlags(flags.bits()))?;
        }
        if !is_directory {
            self.content.send_changes(&file, &metadata, path, writer, send)?;
        }
        Ok(true)
    }
}

/// Returns `None` for a socket, which only `bind` can create.
fn read_kind(entry: &Path, path: &Path, metadata: &Metadata) -> Result<Option<Kind>, MirrorError> {
    Ok(match metadata.file_type() {
        kind if kind.is_dir() => Some(Kind::Directory),
        kind if kind.is_file() => Some(Kind::File),
        kind if kind.is_fifo() => Some(Kind::Fifo),
        kind if kind.is_socket() => None,
        kind if kind.is_symlink() => {
            ignore_absence(entry.read_link(), path)?.map(|target| Kind::SymbolicLink(target.into()))
        }
        _ => {
            return Err(MirrorError::Unsupported { description: "the device", path: path.into() });
        }
    })
}

fn find_partly_listed_file(listing: &Listing) -> Option<PathBuf> {
    let mut unlisted_counts = BTreeMap::new();
    for (path, (kind, metadata)) in listing {
        if *kind != Kind::Directory && metadata.nlink() > 1 {
            let first_path = if let Kind::HardLink(first) = kind { Path::new(first) } else { path };
            let count = unlisted_counts.entry(first_path).or_insert(metadata.nlink());
            *count = count.saturating_sub(1);
        }
    }
    unlisted_counts.into_iter().find(|(_, count)| *count > 0).map(|(path, _)| path.into())
}

fn get_version(metadata: &Metadata) -> Version {
    (metadata.ctime(), metadata.ctime_nsec(), metadata.len())
}

fn get_timestamp_resolution(metadata: &Metadata) -> Duration {
    if metadata.ctime_nsec() == 0 { COARSE_TIMESTAMP_RESOLUTION } else { TIMESTAMP_RESOLUTION }
}

/// The program may remove or replace an entry at any time, which the next round sees.
fn ignore_absence<T>(result: io::Result<T>, path: &Path) -> Result<Option<T>, MirrorError> {
    use rustix::io::Errno;
    let is_replaced = |error| {
        matches!(Errno::from_io_error(error), Some(Errno::LOOP | Errno::NXIO | Errno::INVAL))
    };
    match &result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        Err(error) if is_replaced(error) => Ok(None),
        _ => result.map(Some).map_err(wrap_error(path)),
    }
}

pub(crate) fn wrap_error(path: &Path) -> impl FnOnce(io::Error) -> MirrorError {
    move |error| match error.kind() {
        ErrorKind::PermissionDenied => {
            MirrorError::Unsupported { description: "the unreadable file", path: path.into() }
        }
        _ => MirrorError::Io { path: path.into(), error },
    }
}
