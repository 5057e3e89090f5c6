//! Recognizes SQLite databases, whose connections cannot continue on a copy of the file.
//!
//! A copy has another inode number. SQLite finds a process's locks and WAL index by that number, so
//! a new connection would ignore the open ones, and delete their log when it closes.

use std::fs::{File, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

const HEADER: &[u8; 16] = b"SQLite format 3\0";
/// These identify a database that has no header yet, because it is empty.
const EXTENSIONS: [&str; 4] = ["db", "db3", "sqlite", "sqlite3"];
/// Ends the name of a WAL index, which identifies an encrypted database too.
const WAL_INDEX_SUFFIX: &[u8] = b"-shm";
/// Every page size of SQLite is a multiple of it.
const MIN_PAGE_BYTES: u64 = 512;

/// `link` is the file's link in `/proc`, and `path` its name in the program's namespace.
pub fn is_sqlite_database(path: &Path, link: &str, metadata: &Metadata) -> bool {
    // No second connection can open a deleted file, such as one of SQLite's temporary tables.
    let is_named_file = metadata.is_file() && metadata.nlink() > 0;
    if !is_named_file || !metadata.len().is_multiple_of(MIN_PAGE_BYTES) {
        return false;
    }
    if path.as_os_str().as_bytes().ends_with(WAL_INDEX_SUFFIX) {
        return true;
    }
    let extension = path.extension().and_then(|it| it.to_str()).unwrap_or_default();
    if metadata.len() == 0 {
        return EXTENSIONS.contains(&extension);
    }
    let mut header = [0; HEADER.len()];
    File::open(link).and_then(|file| file.read_exact_at(&mut header, 0)).is_ok()
        && header == *HEADER
}
