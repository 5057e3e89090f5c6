//! Keeps the device and inode numbers of the files that move.
//!
//! Programs remember these numbers, and no interface gives them to a copy. So a restored program
//! gets the results of `stat` and `getdents` translated. See `journal/image-inode-numbers.md`.

mod fast_path;
mod results;
mod table;

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

pub use self::fast_path::{TABLE_ADDRESS, install_translation};
pub use self::results::{IDENTITY_CALLS, translate_result};
pub use self::table::{IdentityTable, TableBuilder};

/// A file's `st_dev` and `st_ino`.
pub type FileIdentity = (u64, u64);

pub fn get_identity(metadata: &Metadata) -> FileIdentity {
    (metadata.dev(), metadata.ino())
}
