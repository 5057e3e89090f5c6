//! Keeps a copy of each program, which starts in place of a failed program.
//!
//! `CHECKSUM/files` is the copy of a declared directory, or else of the program's known files. Beside
//! it, a manifest for each program in it lists that program's other files. A copy starts only if it
//! and those are unchanged. Every start verifies that, so nothing here is synced. See
//! `journal/failed-programs.md`.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Write},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    Program, ProgramDigests, ProgramFile,
    file_copies::{copy_files, list_copy_paths},
    tree::Tree,
};
use crate::{
    archived_directories::remove_tree,
    directory::{DataDirectory, create_private_directory, load_json},
};

/// In an instance's directory: the name of the copy that it runs, or may restart with.
const REFERENCE_FILE_NAME: &str = "program";
const FILES_DIRECTORY_NAME: &str = "files";
const STAGING_DIRECTORY_NAME: &str = "staging";
/// This many copies stay although no instance refers to them.
const MAX_UNUSED_COPY_COUNT: usize = 4;
/// A copy was found by a start that may not refer to it yet, for at most this time.
const MIN_UNUSED_AGE: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Manifest {
    external_paths: Vec<PathBuf>,
    external_digest: u64,
    /// The originals of the copies, if no directory is declared.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    copied_paths: Vec<PathBuf>,
}

/// A verified copy, and the originals that it must hide.
#[derive(Clone)]
pub(crate) struct KeptProgram {
    pub copy_path: PathBuf,
    /// Pairs of a source at or below `copy_path`, and its mount point.
    pub mounts: Vec<(PathBuf, PathBuf)>,
    checksum: u64,
}

pub(crate) struct ProgramStore {
    directory: DataDirectory,
    /// The manifests that a thread is about to write.
    pending_manifests: Mutex<HashSet<PathBuf>>,
    /// Held while a copy is added or deleted.
    write_lock: Mutex<()>,
}

impl ProgramStore {
    pub fn new(directory: DataDirectory) -> Self {
        Self { directory, pending_manifests: Mutex::default(), write_lock: Mutex::default() }
    }

    /// Returns the copy of the program of `digest`, whose files `installed` has overwritten.
    pub fn find_program(
        &self,
        installed: &Program,
        digest: u64,
        digests: &ProgramDigests,
    ) -> Result<KeptProgram> {
        let manifest_name = format_manifest_name(installed, digest);
        let (checksum, manifest): (_, Manifest) = (self.list_copies().into_iter())
            .find_map(|it| Some((it, load_json(&self.get_path(it).join(&manifest_name))?)))
            .context("this host has no copy")?;
        ensure!(
            digests.hash_paths(&manifest.external_paths)? == manifest.external_digest,
            "a program file that has no copy has changed too"
        );
        self.mark_used(checksum)?;
        let copy_path = self.get_path(checksum).join(FILES_DIRECTORY_NAME);
        let file_count = installed.tree.is_none().then_some(manifest.copied_paths.len());
        let is_intact = hash_copy(&copy_path, file_count, digests)? == checksum;
        ensure!(is_intact, "the copy {copy_path:?} is damaged");
        let mut mounts = Vec::new();
        mounts.extend(installed.tree.as_ref().map(|tree| (copy_path.clone(), tree.root.clone())));
        let sources = list_copy_paths(&copy_path, manifest.copied_paths.len());
        for (source, path) in sources.into_iter().zip(&manifest.copied_paths) {
            let target =
                path.canonicalize().with_context(|| format!("cannot mount on {path:?}"))?;
            let hash_file = |path: &PathBuf| digests.hash_paths(std::slice::from_ref(path));
            if hash_file(&source)? != hash_file(&target)? {
                mounts.push((source, target));
            }
        }
        Ok(KeptProgram { copy_path, mounts, checksum })
    }

    /// Keeps `kept` for as long as `instance_path` exists.
    pub fn retain_program(&self, instance_path: &Path, kept: &KeptProgram) -> Result<()> {
        Ok(write_reference(instance_path, kept.checksum)?)
    }

    /// Copies `program`, and keeps it for as long as `instance_path` exists.
    pub fn add_program(
        &self,
        instance_path: &Path,
        program: &Program,
        digests: &ProgramDigests,
        is_protected: impl Fn(&Path) -> io::Result<bool>,
    ) -> Result<()> {
        let (checksum, copied_files, external_files) = match &program.tree {
            Some(tree) => (tree.checksum, Vec::new(), program.list_external_files()),
            None => match program.partition_files() {
                (copied, _) if copied.is_empty() => return Ok(()),
                (copied, external) => (digests.hash_files(&copied), copied, external),
            },
        };
        write_reference(instance_path, checksum)?;
        let path = self.get_path(checksum).join(format_manifest_name(program, program.digest));
        if !self.pending_manifests.lock().insert(path.clone()) {
            return Ok(());
        }
        let file_count = program.tree.is_none().then_some(copied_files.len());
        let copy_program = |directory: &Path| match &program.tree {
            Some(tree) => tree.copy_entries(directory),
            None => copy_files(&copied_files, directory, is_protected),
        };
        let result = self.write_copy(checksum, file_count, digests, copy_program).and_then(|()| {
            let list_paths = |files: &[ProgramFile]| files.iter().map(|it| it.0.clone()).collect();
            let manifest = serde_json::to_string(&Manifest {
                external_paths: list_paths(&external_files),
                external_digest: digests.hash_files(&external_files),
                copied_paths: list_paths(&copied_files),
            })?;
            match fs::read_to_string(&path).is_ok_and(|stored| stored == manifest) {
                true => Ok(()),
                false => Ok(splice_identity::write_private_file(&path, manifest)?),
            }
        });
        self.pending_manifests.lock().remove(&path);
        result
    }

    fn write_copy(
        &self,
        checksum: u64,
        file_count: Option<usize>,
        digests: &ProgramDigests,
        copy_program: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<()> {
        let _guard = self.write_lock.lock();
        let path = self.get_path(checksum);
        let is_intact = |directory: &Path| {
            hash_copy(&directory.join(FILES_DIRECTORY_NAME), file_count, digests)
                .is_ok_and(|it| it == checksum)
        };
        if is_intact(&path) {
            return Ok(self.mark_used(checksum)?);
        }
        self.remove_unused_copies()?;
        let staging = self.directory.get_programs_path().join(STAGING_DIRECTORY_NAME);
        let _ = remove_tree(&staging);
        create_private_directory(&staging)?;
        let copy = || {
            copy_program(&staging.join(FILES_DIRECTORY_NAME))?;
            ensure!(is_intact(&staging), "it has changed during the copy");
            let _ = remove_tree(&path);
            Ok(fs::rename(&staging, &path)?)
        };
        copy().inspect_err(|_| _ = remove_tree(&staging))
    }

    fn remove_unused_copies(&self) -> io::Result<()> {
        let read_reference =
            |id| load_json::<u64>(&self.directory.instance_path(id).join(REFERENCE_FILE_NAME));
        let used: HashSet<_> =
            self.directory.list_instances()?.into_iter().filter_map(read_reference).collect();
        let mut unused = Vec::new();
        for checksum in self.list_copies() {
            match used.contains(&checksum) {
                true => self.mark_used(checksum)?,
                false => unused.push((self.get_path(checksum).metadata()?.modified()?, checksum)),
            }
        }
        unused.sort_unstable();
        for &(used_at, checksum) in unused.iter().rev().skip(MAX_UNUSED_COPY_COUNT) {
            if used_at.elapsed().is_ok_and(|age| age >= MIN_UNUSED_AGE) {
                remove_tree(&self.get_path(checksum))?;
            }
        }
        Ok(())
    }

    fn mark_used(&self, checksum: u64) -> io::Result<()> {
        File::open(self.get_path(checksum))?.set_modified(SystemTime::now())
    }

    fn list_copies(&self) -> Vec<u64> {
        let entries = fs::read_dir(self.directory.get_programs_path()).into_iter().flatten();
        let names = entries.flatten().map(|entry| entry.file_name());
        names.filter_map(|name| u64::from_str_radix(name.to_str()?, 16).ok()).collect()
    }

    fn get_path(&self, checksum: u64) -> PathBuf {
        self.directory.get_programs_path().join(format!("{checksum:016x}"))
    }
}

/// Returns the checksum of the copy at `path`, which is that of a directory without `file_count`.
fn hash_copy(path: &Path, file_count: Option<usize>, digests: &ProgramDigests) -> Result<u64> {
    Ok(match file_count {
        Some(count) => digests.hash_paths(&list_copy_paths(path, count))?,
        None => Tree::read_directory(path.to_owned(), digests)?.checksum,
    })
}

/// Services whose commands name the same files share a manifest, whatever their other arguments.
fn format_manifest_name(program: &Program, digest: u64) -> String {
    let named_paths = program.files[..program.named_file_count].iter().map(|(path, _)| path);
    let paths = named_paths.chain(&program.declared_path).map(|it| it.as_os_str().as_bytes());
    format!("{digest:016x}-{:08x}.json", crc32fast::hash(&Vec::from_iter(paths).join(&0)))
}

fn write_reference(instance_path: &Path, checksum: u64) -> io::Result<()> {
    write!(File::create_new(instance_path.join(REFERENCE_FILE_NAME))?, "{checksum}")
}

#[test]
fn copy_is_deleted_only_if_it_is_unused_and_not_recent() {
    let root = tempfile::tempdir().unwrap();
    let store = ProgramStore::new(DataDirectory::create(root.path()).unwrap());
    for checksum in 1..=8 {
        fs::create_dir_all(store.get_path(checksum)).unwrap();
        let used_at = SystemTime::UNIX_EPOCH + Duration::from_secs(checksum);
        File::open(store.get_path(checksum)).unwrap().set_modified(used_at).unwrap();
    }
    let instance_path = store.directory.instance_path(splice_proto::id::InstanceId(1));
    fs::create_dir(&instance_path).unwrap();
    write_reference(&instance_path, 1).unwrap();
    store.remove_unused_copies().unwrap();
    assert_eq!(HashSet::from_iter(store.list_copies()), HashSet::from([1, 5, 6, 7, 8]));
}
