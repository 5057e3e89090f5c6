//! The files that a program has open or mapped.
//!
//! The source's [`FileCatalog`] gives each file an id, and sends a [`FileReference`] for it. The
//! target's [`FileResolver`] turns that into an equal file, or refuses.

mod access;
mod catalog;
mod content;
mod directory;
mod disposable;
mod hashes;
mod paths;
mod resolver;
mod root;
mod scratch;
mod shared_memory;
mod shared_probe;
mod temporary;
mod write_log;
mod writers;

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

pub use self::access::FileCredentials;
pub use self::catalog::FileCatalog;
pub use self::content::{FileAttributes, MAX_CONTENT_BYTES, exceeds_content_limit};
pub use self::directory::{DirectorySource, DirectoryTarget};
pub use self::disposable::{DisposableAccess, Ownership};
pub use self::hashes::HashCache;
pub use self::paths::PathClass;
pub use self::resolver::FileResolver;
pub use self::root::RootDirectory;
pub use self::scratch::ScratchDirectory;
pub use self::shared_probe::View;
pub use self::temporary::{TemporaryRecord, TemporarySource, TemporaryTarget};
pub use self::write_log::{LONG_PATH_GAP, Operation, WriteLog};
pub use self::writers::WriterTracker;

/// The index of a file's record among an image's file records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(u32);

#[derive(Clone, Serialize, Deserialize)]
pub enum FileReference {
    /// The target has a file with this content at the same path.
    Identical { path: OsString, hash: u128 },
    /// The target's own object at the same path: a directory, a device, or a file of the kernel.
    Local { path: OsString },
    /// A file that no path names on the target, or anonymous shared memory. Its content follows in
    /// other records.
    Unnamed { name: OsString },
    /// A copy in the working directory, or in a private temporary one.
    Moved { path: OsString },
    /// A copy in the temporary directory with the index `directory_index`.
    Temporary { path: OsString, directory_index: usize },
    /// The target's own file at the same path, which it creates with `mode` if it has none.
    Disposable { path: OsString, mode: u32 },
    /// The same, if root's defaults or rights are not the program's.
    OwnedDisposable { path: OsString, access: DisposableAccess },
}

/// `/proc` appends this to the last path of a file that has been unlinked.
const DELETED_SUFFIX: &[u8] = b" (deleted)";

pub fn is_deleted(path: &Path) -> bool {
    path.as_os_str().as_bytes().ends_with(DELETED_SUFFIX) || is_pending_removal(path)
}

/// NFS and FUSE rename an open file instead of unlinking it, and remove it at its last `close`.
pub fn is_pending_removal(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().as_bytes();
    [(&b".nfs"[..], 24), (b".fuse_hidden", 16)].into_iter().any(|(prefix, digit_count)| {
        name.strip_prefix(prefix)
            .is_some_and(|it| it.len() == digit_count && it.iter().all(u8::is_ascii_hexdigit))
    })
}

/// Returns whether a file has been renamed out of the mount through which it was opened. Its `link`
/// in `/proc` then has the text `/`, which the parameter `path` gives.
pub fn is_outside_mount(path: &Path, link: &str) -> bool {
    let get_inode = |path: &str| std::fs::metadata(path).map(|it| (it.dev(), it.ino())).ok();
    // The parent of the real root is the root.
    path == Path::new("/") && get_inode(link) != get_inode(&format!("{link}/.."))
}

/// Returns whether the file at `link` in `/proc` has a name, but not the link's text `path`.
pub fn has_lost_path(path: &Path, link: &str, metadata: &std::fs::Metadata) -> bool {
    metadata.nlink() > 0
        && !is_pending_removal(path)
        && (is_deleted(path) || is_outside_mount(path, link))
}

/// Takes a path from `/proc`. The error describes the file for a [`Cause`](crate::Cause).
pub fn check_path_exists(path: &Path) -> Result<(), String> {
    match path.as_os_str().as_bytes().strip_suffix(DELETED_SUFFIX) {
        None => Ok(()),
        Some(name) if name.starts_with(b"/memfd:") => {
            Err(format!("the memfd {}", String::from_utf8_lossy(&name[7..])))
        }
        Some(name) => {
            Err(format!("the deleted or replaced file {}", String::from_utf8_lossy(name)))
        }
    }
}
