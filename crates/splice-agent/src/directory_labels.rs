//! Records on disk whose files each working directory has.
//!
//! A label is the file `services/.labels/INODE`. It is outside its directory, so that no instance
//! sees or changes it, and it stays valid through renames, so that no crash separates the two.

use std::{
    collections::HashSet,
    fs::{self, File, Metadata},
    io,
    os::unix::fs::{DirEntryExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use serde::{Deserialize, Serialize};
use splice_proto::id::{Epoch, InstanceId, ServiceId};

use crate::directory::{create_private_directory, load_json};

const LABELS_DIRECTORY_NAME: &str = ".labels";
/// Each label is padded to one sector, which a disk overwrites whole or not at all.
const LABEL_BYTES: usize = 512;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    pub service_id: ServiceId,
    pub instance_id: InstanceId,
    /// The epoch for which the instance was started. Epochs rise across generations.
    pub epoch: Epoch,
    /// The instance is not known to have served, so its files may be an incomplete copy.
    pub is_staged: bool,
}

#[derive(Serialize, Deserialize)]
struct LabelFile {
    #[serde(flatten)]
    label: Label,
    /// That of the directory, if its file system records it. A later one may reuse the inode number.
    created_at: Option<SystemTime>,
}

/// Returns `None` if `directory` does not exist, or is from a release without labels.
pub(crate) fn read_label(directory: &Path) -> Option<Label> {
    let (path, metadata) = locate_label(directory).ok()?;
    let LabelFile { label, created_at } = load_json(&path)?;
    (created_at == metadata.created().ok()).then_some(label)
}

pub(crate) fn write_label(directory: &Path, label: Label) -> io::Result<()> {
    let (path, metadata) = locate_label(directory)?;
    let text = serde_json::to_string(&LabelFile { label, created_at: metadata.created().ok() })?;
    create_private_directory(&directory.with_file_name(LABELS_DIRECTORY_NAME))?;
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(format!("{text:LABEL_BYTES$}").as_bytes(), 0)
}

/// Returns once the label and the name of `directory` are durable.
pub(crate) fn sync_label(directory: &Path) -> io::Result<()> {
    let (path, _) = locate_label(directory)?;
    path.ancestors().take(3).try_for_each(|path| File::open(path)?.sync_all())
}

/// Makes `directory` one that no launch selects.
pub(crate) fn remove_label(directory: &Path) {
    _ = locate_label(directory).and_then(|(path, _)| fs::remove_file(path));
}

/// Removes the labels whose directories are no longer in `root`.
pub(crate) fn remove_orphaned_labels(root: &Path) -> io::Result<()> {
    let entries = fs::read_dir(root)?.collect::<io::Result<Vec<_>>>()?;
    let read_inode = |it: &fs::DirEntry| it.metadata().map_or(it.ino(), |found| found.ino());
    let inodes: HashSet<_> = entries.iter().map(read_inode).collect();
    for entry in fs::read_dir(root.join(LABELS_DIRECTORY_NAME)).into_iter().flatten().flatten() {
        let inode = entry.file_name().to_str().and_then(|name| name.parse().ok());
        if inode.is_none_or(|inode| !inodes.contains(&inode)) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn locate_label(directory: &Path) -> io::Result<(PathBuf, Metadata)> {
    let metadata = directory.symlink_metadata()?;
    let path = directory.with_file_name(LABELS_DIRECTORY_NAME).join(metadata.ino().to_string());
    Ok((path, metadata))
}
