//! The directory that a service declares to be its whole program.

use std::{
    fs::{self, File, Metadata},
    io,
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, OpenOptionsExt, symlink},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use walkdir::WalkDir;

use super::ProgramDigests;

const MAX_ENTRY_COUNT: usize = 20_000;
const MAX_TOTAL_BYTES: u64 = 2 << 30;
/// Python writes this beside its modules whenever it runs them.
const BYTECODE_DIRECTORY_NAME: &str = "__pycache__";

pub(super) struct Tree {
    /// Canonical.
    pub root: PathBuf,
    /// Covers the names, contents, link targets and execute permissions.
    pub checksum: u64,
    /// Relative paths, each after its parent.
    entries: Vec<(PathBuf, Metadata)>,
}

impl Tree {
    pub fn read_directory(root: PathBuf, digests: &ProgramDigests) -> Result<Self> {
        ensure!(root.is_dir(), "it is not a directory");
        let (mut hasher, mut total_bytes, mut entries) = (crc32fast::Hasher::new(), 0, Vec::new());
        let walk = WalkDir::new(&root).min_depth(1).sort_by_file_name().into_iter();
        for entry in walk.filter_entry(|it| it.file_name() != BYTECODE_DIRECTORY_NAME) {
            let entry = entry?;
            let (path, metadata) = (entry.path(), entry.metadata()?);
            let content = if metadata.is_file() {
                total_bytes += metadata.len();
                ensure!(total_bytes <= MAX_TOTAL_BYTES, "it has more than {MAX_TOTAL_BYTES} bytes");
                let summary = digests.get_summary(&(path.into(), metadata.clone()));
                let checksum = summary.with_context(|| format!("cannot read {path:?}"))?.checksum;
                format!("file {checksum} {}", metadata.mode() & 0o100)
            } else if metadata.is_symlink() {
                format!("link {}", path.read_link()?.display())
            } else if metadata.is_dir() {
                "directory".to_owned()
            } else {
                continue;
            };
            let name = path.strip_prefix(&root)?;
            hasher.update(&[name.as_os_str().as_bytes(), content.as_bytes(), b""].join(&0));
            entries.push((name.to_owned(), metadata));
            ensure!(entries.len() <= MAX_ENTRY_COUNT, "it has more than {MAX_ENTRY_COUNT} entries");
        }
        Ok(Self { root, checksum: total_bytes << 32 | u64::from(hasher.finalize()), entries })
    }

    /// Copies the entries to the new directory `destination`. They may have changed meanwhile.
    pub fn copy_entries(&self, destination: &Path) -> io::Result<()> {
        fs::create_dir(destination)?;
        for (name, metadata) in &self.entries {
            let (source, target) = (self.root.join(name), destination.join(name));
            if metadata.is_dir() {
                fs::create_dir(target)?;
            } else if metadata.is_symlink() {
                symlink(source.read_link()?, target)?;
            } else {
                copy_file(&source, &target, metadata)?;
            }
        }
        Ok(())
    }
}

pub(super) fn copy_file(source: &Path, target: &Path, metadata: &Metadata) -> io::Result<()> {
    // An instance may have replaced a part of the path by a link to a file of the agent.
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let input = File::from(openat2(CWD, source, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS)?);
    let mode = metadata.mode() & 0o555 | 0o400;
    let mut output = File::options().write(true).create_new(true).mode(mode).open(target)?;
    io::copy(&mut io::Read::take(input, metadata.len()), &mut output)?;
    output.set_modified(metadata.modified()?)
}
