//! Finds what has changed in the directory since the previous round.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fs::{self, File, Metadata},
    io::{self, ErrorKind, Read},
    os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rustix::{
    fs::OFlags,
    process::{getegid, geteuid},
};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    Attributes, Change, DirectoryId, FileIdentity, Kind, MAX_ATTRIBUTE_BYTES, MirrorError,
    MirrorRecord, list_user_attributes,
};

const BLOCK_BYTES: usize = 64 << 10;
/// File times advance in clock ticks, so a write this soon after a change may leave them equal.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(20);
/// The same, for a file system whose times have no fraction.
const COARSE_TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);

pub struct MirrorSource {
    root: PathBuf,
    /// What the target has, by relative path. A directory precedes its entries.
    nodes: BTreeMap<PathBuf, Node>,
    next_file_id: u64,
    /// `None` for all entries.
    selected_paths: Option<BTreeSet<PathBuf>>,
    partly_copied_path: Option<PathBuf>,
}

struct Node {
    kind: Kind,
    device: u64,
    inode: u64,
    /// Changes whenever the target's file is a new one.
    file_id: u64,
    /// The change time and length at which it was copied. `None` if they do not prove anything.
    version: Option<(i64, i64, u64)>,
    length: u64,
    /// A block without an entry has only zeros.
    block_hashes: HashMap<u64, u128>,
}

type Listing = BTreeMap<PathBuf, (Kind, Metadata)>;
type Sender<'a, E> = dyn FnMut(&Path, Change) -> Result<(), E> + 'a;

impl MirrorSource {
    pub fn new(root: PathBuf) -> Self {
        Self {
            root,
            nodes: BTreeMap::new(),
            next_file_id: 0,
            selected_paths: None,
            partly_copied_path: None,
        }
    }

    /// Limits the next rounds to the relative `paths` and their ancestors, for a directory that
    /// other programs use too. The root and those ancestors belong to the target's user, and the
    /// root keeps the target's attributes.
    pub fn select_paths(&mut self, paths: impl IntoIterator<Item = PathBuf>) {
        self.selected_paths = Some(paths.into_iter().collect());
    }

    /// Copies one round. A write through a shared mapping changes no time, so the files with
    /// `mapped_inodes` are compared in this round and the next.
    pub fn send_changes<E: From<MirrorError>>(
        &mut self,
        mapped_inodes: &HashSet<u64>,
        mut send_record: impl FnMut(MirrorRecord) -> Result<(), E>,
    ) -> Result<(), E> {
        let send =
            &mut |path: &Path, change| send_record(MirrorRecord { path: path.into(), change });
        if self.nodes.is_empty() {
            let id = DirectoryId::read(&self.root).map_err(wrap_error(Path::new("")))?;
            send(Path::new(""), Change::Begin(id))?;
        }
        let scan_time = SystemTime::now();
        let listing = self.list_entries()?;
        self.partly_copied_path = find_partly_listed_file(&listing);
        let mut touched_directories = self.send_removals(&listing, send)?;
        let mut changed_paths = Vec::new();
        for (path, (kind, metadata)) in &listing {
            if !self.nodes.contains_key(path) {
                self.send_creation(path, kind, (metadata.dev(), metadata.ino()), send)?;
                touched_directories.extend(path.parent().map(Path::to_owned));
            }
            let node = self.nodes.get_mut(path).expect("the node was inserted above");
            let version = (metadata.ctime(), metadata.ctime_nsec(), metadata.len());
            let is_mapped = mapped_inodes.contains(&metadata.ino());
            if node.version == Some(version) && !is_mapped || matches!(kind, Kind::HardLink(_)) {
                continue;
            }
            let is_read = *kind != Kind::File || node.send_content(&self.root, path, send)?;
            let is_settled = is_read && !is_mapped && has_settled(metadata, scan_time);
            node.version = is_settled.then_some(version);
            changed_paths.push(path);
        }
        // Each change of an entry has also changed the time of its directory on the target.
        let paths = changed_paths.into_iter().chain(&touched_directories).collect::<HashSet<_>>();
        for (path, (_, metadata)) in listing.iter().filter(|(path, _)| paths.contains(path)) {
            let own = (metadata.uid(), metadata.gid());
            let owner = match &self.selected_paths {
                None => (listing[Path::new("")].1.uid(), listing[Path::new("")].1.gid()),
                Some(_) if path.parent().is_none() => continue,
                Some(paths) if paths.contains(path) => (geteuid().as_raw(), getegid().as_raw()),
                Some(_) => own,
            };
            let attributes = self.read_attributes(path, metadata, owner)?;
            send(path, Change::SetAttributes(attributes))?;
        }
        Ok(())
    }

    /// Returns whether the last round found no entry.
    pub fn is_empty(&self) -> bool {
        self.nodes.len() == 1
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

    fn list_entries(&self) -> Result<Listing, MirrorError> {
        let metadata = self.root.metadata().map_err(wrap_error(Path::new("")))?;
        let mut listing = Listing::from([(PathBuf::new(), (Kind::Directory, metadata))]);
        for path in self.selected_paths.iter().flatten().flat_map(|path| path.ancestors()) {
            if !listing.contains_key(path)
                && let Some(metadata) =
                    ignore_absence(self.root.join(path).symlink_metadata(), path)?
                && let Some(kind) = self.read_kind(path, &metadata)?
            {
                listing.insert(path.into(), (kind, metadata));
            }
        }
        let mut directories = Vec::from_iter(self.selected_paths.is_none().then(PathBuf::new));
        while let Some(directory) = directories.pop() {
            let entries = ignore_absence(fs::read_dir(self.root.join(&directory)), &directory)?;
            for entry in entries.into_iter().flatten() {
                let Some(entry) = ignore_absence(entry, &directory)? else { break };
                let path = directory.join(entry.file_name());
                let Some(metadata) = ignore_absence(entry.metadata(), &path)? else { continue };
                let Some(kind) = self.read_kind(&path, &metadata)? else { continue };
                directories.extend((kind == Kind::Directory).then(|| path.clone()));
                listing.insert(path, (kind, metadata));
            }
        }
        let mut first_paths = HashMap::new();
        for (path, (kind, metadata)) in &mut listing {
            if *kind != Kind::Directory && metadata.nlink() > 1 {
                let first_path = *first_paths.entry(metadata.ino()).or_insert(path);
                if first_path != path {
                    *kind = Kind::HardLink(first_path.into());
                }
            }
        }
        Ok(listing)
    }

    /// Returns `None` for a socket, which only `bind` can create.
    fn read_kind(&self, path: &Path, metadata: &Metadata) -> Result<Option<Kind>, MirrorError> {
        Ok(match metadata.file_type() {
            kind if kind.is_dir() => Some(Kind::Directory),
            kind if kind.is_file() => Some(Kind::File),
            kind if kind.is_fifo() => Some(Kind::Fifo),
            kind if kind.is_socket() => None,
            kind if kind.is_symlink() => ignore_absence(self.root.join(path).read_link(), path)?
                .map(|target| Kind::SymbolicLink(target.into())),
            _ => {
                return Err(MirrorError::Unsupported {
                    description: "the device",
                    path: path.into(),
                });
            }
        })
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
                .is_some_and(|(kind, metadata)| *kind == node.kind && metadata.ino() == node.inode);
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
        (device, inode): FileIdentity,
        send: &mut Sender<'_, E>,
    ) -> Result<(), E> {
        self.next_file_id += 1;
        let (kind, file_id, block_hashes) = (kind.clone(), self.next_file_id, HashMap::new());
        if path.parent().is_some() {
            send(path, Change::Create(kind.clone(), (device, inode)))?;
        }
        let node = Node { kind, device, inode, file_id, version: None, length: 0, block_hashes };
        self.nodes.insert(path.into(), node);
        Ok(())
    }

    fn read_attributes(
        &self,
        path: &Path,
        metadata: &Metadata,
        (user_id, group_id): (u32, u32),
    ) -> Result<Attributes, MirrorError> {
        let (full_path, mut extended) = (self.root.join(path), Vec::new());
        for name in ignore_absence(list_user_attributes(&full_path), path)?.unwrap_or_default() {
            let mut value = vec![0; MAX_ATTRIBUTE_BYTES];
            if let Ok(length) = rustix::fs::lgetxattr(&full_path, &name[..], &mut value[..]) {
                extended.push((name, value[..length].to_vec()));
            }
        }
        Ok(Attributes {
            mode: metadata.mode(),
            user_id: Some(metadata.uid()).filter(|&id| id != user_id),
            group_id: Some(metadata.gid()).filter(|&id| id != group_id),
            modification_time: (metadata.mtime(), metadata.mtime_nsec()),
            extended,
        })
    }
}

impl Node {
    /// Sends the blocks that differ. Returns false if `path` names another file by now.
    fn send_content<E: From<MirrorError>>(
        &mut self,
        root: &Path,
        path: &Path,
        send: &mut Sender<'_, E>,
    ) -> Result<bool, E> {
        let flags = (OFlags::NONBLOCK | OFlags::NOFOLLOW).bits().cast_signed();
        let file = File::options().read(true).custom_flags(flags).open(root.join(path));
        let Some(file) = ignore_absence(file, path)? else { return Ok(false) };
        let metadata = file.metadata().map_err(wrap_error(path))?;
        if metadata.ino() != self.inode || !metadata.is_file() {
            return Ok(false);
        }
        if self.length != metadata.len() {
            self.length = metadata.len();
            self.block_hashes.retain(|&offset, _| offset < self.length);
            send(path, Change::SetLength(self.length))?;
        }
        let mut block = Vec::with_capacity(BLOCK_BYTES);
        for offset in (0..self.length).step_by(BLOCK_BYTES) {
            let block_bytes = (self.length - offset).min(BLOCK_BYTES as u64);
            block.clear();
            (&file).take(block_bytes).read_to_end(&mut block).map_err(wrap_error(path))?;
            // A file that has shrunk meanwhile gets another round.
            block.resize(block_bytes as usize, 0);
            let hash = xxh3_128(&block);
            let is_current = match self.block_hashes.get(&offset) {
                Some(&sent_hash) => sent_hash == hash,
                None => block.iter().all(|&byte| byte == 0),
            };
            if !is_current {
                self.block_hashes.insert(offset, hash);
                send(path, Change::Write { offset, content: block.clone() })?;
            }
        }
        Ok(true)
    }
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

/// Returns whether any write after `scan_time` must give the file another change time.
fn has_settled(metadata: &Metadata, scan_time: SystemTime) -> bool {
    let has_fraction = metadata.ctime_nsec() != 0;
    let resolution = if has_fraction { TIMESTAMP_RESOLUTION } else { COARSE_TIMESTAMP_RESOLUTION };
    let change_time = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
    UNIX_EPOCH + change_time + resolution < scan_time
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

fn wrap_error(path: &Path) -> impl FnOnce(io::Error) -> MirrorError {
    move |error| match error.kind() {
        ErrorKind::PermissionDenied => {
            MirrorError::Unsupported { description: "the unreadable file", path: path.into() }
        }
        _ => MirrorError::Io { path: path.into(), error },
    }
}
