//! The private directories that a move creates among the files of its hosts.
//!
//! Each is locked while it is in use. One that is not locked belongs to a sidecar that was killed,
//! and the next move removes it. The files that it lists may be the only copy of their data, so
//! they remain, and are renamed when a move needs their path.

use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;

use super::{RootDirectory, WriteLog};
use crate::Cause;

const NAME_PREFIX: &str = ".splice-move-";
const LIST_NAME: &str = "copies";

/// The inode, the creation time and the modification time. Inode numbers alone are reused.
type Version = (u64, Option<SystemTime>, Option<SystemTime>);

fn read_version(root: &RootDirectory, path: &Path) -> Option<Version> {
    let metadata = root.find_metadata(path).filter(|it| !it.is_dir())?;
    Some((metadata.ino(), metadata.created().ok(), metadata.modified().ok()))
}

/// Dropping it removes it with its content.
pub struct ScratchDirectory {
    /// As the program names it.
    pub path: PathBuf,
    log: Arc<WriteLog>,
    _lock: File,
}

impl ScratchDirectory {
    pub fn create(log: &Arc<WriteLog>, parent: &Path) -> Result<Self> {
        let create_locked = || loop {
            let path =
                parent.join(format!("{NAME_PREFIX}{:016x}", RandomState::new().hash_one(())));
            let own_path = log.get_root().translate_path(&path);
            DirBuilder::new().mode(0o700).create(&own_path)?;
            // Another move may remove it before it is locked.
            match File::open(&own_path).and_then(|file| file.lock().map(|()| file)) {
                Ok(_lock) if own_path.exists() => {
                    return Ok(Self { path, log: log.clone(), _lock });
                }
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        };
        let describe = |error| format!("cannot write to {}: {error}", parent.display());
        Ok(create_locked().map_err(|error| Cause::IncompatibleTarget(describe(error)))?)
    }

    /// Creates it in the first of the program's own directories that allows that.
    pub fn create_anywhere(log: &Arc<WriteLog>) -> Result<Self> {
        let options = log.get_options();
        let mut parents = options.working_directory.iter().chain(&options.paths.temporary);
        let refusal = || Cause::IncompatibleTarget("has no writable temporary directory".into());
        Ok(parents.find_map(|parent| Self::create(log, parent).ok()).ok_or_else(refusal)?)
    }

    /// Lists the files that this sidecar leaves behind if it is killed. Each item has the path of a
    /// file now, and its final path.
    pub fn list_copies(&self, paths: impl Iterator<Item = (PathBuf, PathBuf)>) -> Result<()> {
        let root = self.log.get_root();
        let describe = |(current, later): (PathBuf, PathBuf)| {
            Some((later.into(), read_version(root, &current)?))
        };
        let list: Vec<(OsString, Version)> = paths.filter_map(describe).collect();
        Ok(fs::write(root.translate_path(&self.path.join(LIST_NAME)), postcard::to_vec(&list)?)?)
    }
}

impl Drop for ScratchDirectory {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(self.log.get_root().translate_path(&self.path));
    }
}

/// Removes what killed moves of this user have left in `parent`, except for the listed files.
/// Returns those that nothing has changed since.
pub fn remove_leftovers(root: &RootDirectory, parent: &Path) -> Vec<PathBuf> {
    let mut abandoned_paths = Vec::new();
    let entries = fs::read_dir(root.translate_path(parent)).into_iter().flatten().flatten();
    for entry in entries.filter(|it| it.file_name().as_bytes().starts_with(NAME_PREFIX.as_bytes()))
    {
        let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
        let Ok(directory) = File::options().read(true).custom_flags(flags).open(entry.path())
        else {
            continue;
        };
        let is_own =
            directory.metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw());
        if !is_own || directory.try_lock().is_err() {
            continue;
        }
        let bytes = fs::read(entry.path().join(LIST_NAME)).unwrap_or_default();
        let list: Vec<(OsString, Version)> = postcard::from_bytes(&bytes).unwrap_or_default();
        let count = abandoned_paths.len();
        let unchanged =
            list.into_iter().filter(|it| read_version(root, Path::new(&it.0)) == Some(it.1));
        abandoned_paths.extend(unchanged.map(|it| PathBuf::from(it.0)));
        if abandoned_paths.len() == count {
            let _ = fs::remove_dir_all(entry.path());
        }
    }
    abandoned_paths
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::files::{TemporaryRecord, TemporaryTarget};
    use crate::engine::identities::{TableBuilder, get_identity};
    use crate::engine::process::Process;
    use crate::{PathOptions, ProgramOptions};

    fn create_log() -> Arc<WriteLog> {
        let root = RootDirectory::open(&Process::open(std::process::id() as i32).unwrap()).unwrap();
        let options = ProgramOptions {
            init_pid: 1,
            working_directory: None,
            host_working_directory: None,
            paths: PathOptions::default(),
            create_socket: Arc::new(|_, _, _| Err(io::ErrorKind::Unsupported.into())),
        };
        Arc::new(WriteLog::new(root, options))
    }

    /// Returns a target that has published the file `file` with `content` in `directory`.
    fn publish_file(directory: &Path, content: &str) -> Result<TemporaryTarget> {
        let (source, mut target) = (tempfile::tempdir()?, TemporaryTarget::new(create_log()));
        fs::write(source.path().join("file"), content)?;
        let marker_name = "absent".into();
        target.apply_record(TemporaryRecord::Directory { path: directory.into(), marker_name })?;
        let stop_time = Some(std::time::Instant::now());
        splice_mirror::MirrorSource::new(source.path().into()).send_changes(
            &splice_mirror::WriterState { stop_time, ..Default::default() },
            |record| target.apply_record(TemporaryRecord::Change { index: 0, record }),
        )?;
        let paths = vec![(directory.join("file").into(), get_identity(&source.path().metadata()?))];
        target.publish_files(paths, &mut TableBuilder::default()).map(|_| target)
    }

    fn list_contents(directory: &Path) -> Vec<String> {
        let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        let mut contents: Vec<_> =
            paths.map(|it| fs::read_to_string(it).unwrap_or("directory".into())).collect();
        contents.sort();
        contents
    }

    #[test]
    fn the_files_of_a_killed_move_are_kept_and_refuse_no_later_move() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let first = publish_file(directory, "first").unwrap();
        let error = publish_file(directory, "second").err().unwrap();
        assert!(error.to_string().contains("has another"), "{error}");

        // A killed sidecar leaves its directory without a lock.
        let mut paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        let scratch_path = paths.find(|path| path.is_dir()).unwrap();
        let list = fs::read(scratch_path.join(LIST_NAME)).unwrap();
        first.commit();
        fs::create_dir(&scratch_path).unwrap();
        fs::write(scratch_path.join(LIST_NAME), list).unwrap();

        publish_file(directory, "third").unwrap().commit();
        assert_eq!(fs::read_to_string(directory.join("file")).unwrap(), "third");
        assert!(remove_leftovers(create_log().get_root(), directory).is_empty());
        assert_eq!(list_contents(directory), ["first", "third"]);
    }
}
