//! The high-water mark: evidence, outside the data directory, that the disk is not an old copy.
//!
//! It advances between each fsync and the reply that depends on it. It is never synced, so it is
//! valid only within the boot that wrote it.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
};

use serde::{Deserialize, Serialize};
use splice_identity::write_private_file;

use super::database::Header;
use crate::{
    raft::LogId,
    record::{decode_record, encode_record},
};

const BOOT_ID_FILE: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Mark {
    boot_id: String,
    history_id: u64,
    commit_count: u64,
    /// The node votes for no candidate, itself included, whose log ends below this.
    pub election_floor: Option<LogId>,
}

pub(crate) struct MarkFile {
    file: File,
    mark: Mark,
}

impl Mark {
    /// Returns `None` unless this user wrote a valid mark at `path` since the last boot.
    pub fn read(path: &Path) -> Option<Self> {
        let is_own =
            fs::symlink_metadata(path).ok()?.uid() == fs::metadata("/proc/self").ok()?.uid();
        let mark: Self = decode_record(&is_own.then(|| fs::read(path))?.ok()?).ok()?;
        (mark.boot_id == fs::read_to_string(BOOT_ID_FILE).ok()?).then_some(mark)
    }

    /// Moves the mark of the disk with `header` to `path`, unless a mark is there. The file's name
    /// derives from the intermediate, so a rotation of the authority leaves it under another one.
    pub fn rename_after_rotation(path: &Path, header: &Header) -> Option<()> {
        Self::read(path).is_none().then_some(())?;
        let (prefix, _) = path.to_str()?.rsplit_once('-')?;
        let entries = fs::read_dir(path.parent()?).ok()?.flatten().map(|entry| entry.path());
        let (old_path, _) = entries
            .filter(|other| other.to_str().is_some_and(|other| other.starts_with(prefix)))
            .filter_map(|other| Self::read(&other).map(|mark| (other, mark)))
            .filter(|(_, mark)| mark.history_id == header.history_id)
            .max_by_key(|(_, mark)| mark.commit_count)?;
        fs::rename(old_path, path).ok()
    }

    /// Returns whether the disk with `header` has every change that the node acknowledged.
    pub fn is_reached_by(&self, header: &Header) -> bool {
        header.history_id == self.history_id && header.commit_count >= self.commit_count
    }
}

impl MarkFile {
    /// Records that the disk with `header` is current.
    pub fn create(
        path: &Path,
        header: &Header,
        election_floor: Option<LogId>,
    ) -> anyhow::Result<Self> {
        let mark = Mark {
            boot_id: fs::read_to_string(BOOT_ID_FILE)?,
            history_id: header.history_id,
            commit_count: header.commit_count,
            election_floor,
        };
        path.parent().map(fs::create_dir_all).transpose()?;
        write_private_file(path, encode_record(&mark))?;
        Ok(Self { file: File::options().write(true).open(path)?, mark })
    }

    /// Overwrites the mark with one system call. The record never shrinks.
    pub fn advance(&mut self, header: &Header) -> io::Result<()> {
        self.mark.commit_count = header.commit_count;
        self.file.write_all_at(&encode_record(&self.mark), 0)
    }
}
