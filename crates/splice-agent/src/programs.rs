//! Identifies the program of a command by the content of its files, which is equal on every host.

mod file_copies;
mod libraries;
mod mount;
mod selection;
mod store;
#[cfg(test)]
mod tests;
mod tree;

use std::{
    collections::HashMap,
    ffi::{OsStr, OsString},
    fs::{File, Metadata},
    io::{self, BufRead, BufReader, Read},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use splice_api::{AgentInstance, PROGRAM_DIRECTORY_VARIABLE};

use self::{
    libraries::{Import, ImportRules, list_libraries, read_imports},
    tree::Tree,
};
pub(crate) use self::{
    mount::ProgramMount,
    selection::SelectedProgram,
    store::{KeptProgram, ProgramStore},
};

/// Lists further files of a service's program, separated by colons.
const PROGRAM_FILES_VARIABLE: &str = "SPLICE_PROGRAM_FILES";
/// Interpreters run such files without execute permission. Other arguments may name changing data.
const SCRIPT_EXTENSIONS: [&str; 19] = [
    "cjs", "cts", "dll", "exs", "jar", "js", "lua", "mjs", "mts", "pck", "php", "pl", "py", "pyc",
    "pyz", "rb", "sh", "ts", "wasm",
];
const MAX_WORD_COUNT: usize = 256;
/// Only the length of a file counts beyond this.
const MAX_READ_BYTES: u64 = 4 << 30;
const READ_BUFFER_BYTES: usize = 256 << 10;
const MAX_CACHED_FILES: usize = 65_536;

/// The device, inode, length and status change time of a file.
type FileVersion = (u64, u64, u64, i64, i64);

type ProgramFile = (PathBuf, Metadata);

#[derive(Clone, Default)]
struct FileSummary {
    checksum: u32,
    /// Indexed by [`ImportRules`].
    imports: Arc<[OnceLock<Arc<[Import]>>; 2]>,
}

/// The program that is installed on this host.
pub(crate) struct Program {
    /// Never 0.
    pub digest: u64,
    /// Begins with those that the command names.
    files: Vec<ProgramFile>,
    named_file_count: usize,
    declared_path: Option<PathBuf>,
    tree: Option<Tree>,
}

impl Program {
    /// Returns the files that a copy of the declared directory would not replace.
    fn list_external_files(&self) -> Vec<ProgramFile> {
        let Some((declared_path, tree)) = self.declared_path.as_ref().zip(self.tree.as_ref())
        else {
            return self.files.clone();
        };
        let resolve_file = |(path, metadata): &ProgramFile| {
            let is_inside = path.starts_with(declared_path) || path.starts_with(&tree.root);
            match path.canonicalize().ok().filter(|_| is_inside) {
                Some(target) if target.starts_with(&tree.root) => None,
                target => Some((target.unwrap_or(path.clone()), metadata.clone())),
            }
        };
        self.files.iter().filter_map(resolve_file).collect()
    }
}

/// Reads each version of a file once, however many launches need it at the same time.
#[derive(Default)]
pub(crate) struct ProgramDigests {
    summaries: Mutex<HashMap<FileVersion, Arc<OnceLock<Option<FileSummary>>>>>,
}

impl ProgramDigests {
    /// Reads the program that the command of `assignment` would run.
    ///
    /// Release 0.4.0 covered more files, and release 0.5.0 did not separate a declared directory.
    /// Their digests hold until a file changes.
    pub fn scan_program(&self, assignment: &AgentInstance) -> Result<Program> {
        let programs = list_program_files(assignment);
        let list_files = |rules| {
            let get_imports = |file: &ProgramFile| {
                let imports = self.get_summary(file).unwrap_or_default().imports;
                let read_file = || read_imports(&file.0, rules).unwrap_or_default().into();
                imports[rules as usize].get_or_init(read_file).clone()
            };
            [&programs[..], &list_libraries(assignment, &programs, get_imports)].concat()
        };
        let (files, declared_path) =
            (list_files(ImportRules::Current), get_declared_directory(assignment));
        let read_tree = |path: &PathBuf| {
            ensure!(path.is_absolute(), "a relative path needs a working directory");
            Tree::read_directory(path.canonicalize()?, self)
        };
        let tree = (declared_path.as_ref().map(read_tree).transpose())
            .with_context(|| format!("cannot use {PROGRAM_DIRECTORY_VARIABLE}"))?;
        let mut digest = self.hash_files(&files).max(1);
        let is_known = |digest| {
            [assignment.program_digest, assignment.running_program_digest].contains(&Some(digest))
                || assignment.failed_program_digests.contains(&digest)
        };
        // Declaring the directory of a failed program does not make it another program.
        if let Some(tree) = &tree
            && !assignment.failed_program_digests.contains(&digest)
        {
            digest = digest.wrapping_add(tree.checksum).max(1);
            if !is_known(digest) {
                digest = compute_directory_digest(tree, digest, assignment);
            }
        }
        if assignment.program_digest != Some(0) && !is_known(digest) && tree.is_none() {
            let earlier_digest = self.hash_files(&list_files(ImportRules::Release0_4));
            digest = if is_known(earlier_digest) { earlier_digest } else { digest };
        }
        Ok(Program { digest, files, named_file_count: programs.len(), declared_path, tree })
    }

    fn hash_paths(&self, paths: &[PathBuf]) -> io::Result<u64> {
        let files = paths.iter().map(|path| Ok((path.clone(), path.metadata()?)));
        Ok(self.hash_files(&files.collect::<io::Result<Vec<_>>>()?))
    }

    fn hash_files(&self, files: &[ProgramFile]) -> u64 {
        let (mut hasher, mut total_bytes) = (crc32fast::Hasher::new(), 0u64);
        for file @ (_, metadata) in files {
            hasher.update(&self.get_summary(file).map_or(0, |it| it.checksum).to_le_bytes());
            total_bytes = total_bytes.wrapping_add(metadata.len());
        }
        (total_bytes << 32 | u64::from(hasher.finalize())).max(1)
    }

    /// Returns `None` for an unreadable file, which the next call tries again.
    fn get_summary(&self, (path, metadata): &ProgramFile) -> Option<FileSummary> {
        let version = (
            metadata.dev(),
            metadata.ino(),
            metadata.len(),
            metadata.ctime(),
            metadata.ctime_nsec(),
        );

        let mut summaries = self.summaries.lock();
        if summaries.len() >= MAX_CACHED_FILES {
            summaries.clear();
        }
        let entry = summaries.entry(version).or_default().clone();
        drop(summaries);
        let summary = entry.get_or_init(|| {
            let checksum = read_checksum(path).ok()?;
            Some(FileSummary { checksum, imports: Arc::default() })
        });
        if summary.is_none() {
            self.summaries.lock().remove(&version);
        }
        summary.clone()
    }
}

/// Returns a digest whose upper half depends only on `tree`. A directory that has failed under another
/// command gets the digest of that failure, unless the service already runs it.
fn compute_directory_digest(tree: &Tree, program_checksum: u64, assignment: &AgentInstance) -> u64 {
    let fold_checksum = |checksum: u64| u64::from(crc32fast::hash(&checksum.to_le_bytes()));
    let upper_half = fold_checksum(tree.checksum).max(1);
    let digest = upper_half << 32 | fold_checksum(program_checksum);
    let has_same_tree = |other: &u64| other >> 32 == upper_half;
    let failed_digests = &assignment.failed_program_digests;
    if failed_digests.contains(&digest)
        || assignment.running_program_digest.iter().any(has_same_tree)
    {
        return digest;
    }
    failed_digests.iter().copied().find(has_same_tree).unwrap_or(digest)
}

fn get_declared_directory(assignment: &AgentInstance) -> Option<PathBuf> {
    let path = assignment.environment.get(PROGRAM_DIRECTORY_VARIABLE)?;
    Some(Path::new(assignment.working_directory.as_deref().unwrap_or_default()).join(path))
}

/// Returns the executables and scripts that any word of the command names, as in `sh -c`.
fn list_program_files(assignment: &AgentInstance) -> Vec<ProgramFile> {
    let AgentInstance { command, environment, .. } = assignment;
    let search_path = environment
        .get("PATH")
        .map(OsString::from)
        .or_else(|| std::env::var_os("PATH"))
        .unwrap_or_default();
    let words = command.iter().flat_map(|argument| {
        let parts = argument.split(|it: char| it.is_whitespace() || "'\";&|".contains(it));
        let parts = parts.filter(move |part| !part.is_empty() && part != argument);
        [argument.as_str()].into_iter().chain(parts)
    });
    let (mut files, mut follows_executable) = (Vec::new(), false);
    for word in words.filter(|word| !word.starts_with('-')).take(MAX_WORD_COUNT) {
        let is_script = match Path::new(word).extension() {
            Some(extension) => {
                SCRIPT_EXTENSIONS.iter().any(|it| extension.eq_ignore_ascii_case(it))
            }
            None => follows_executable,
        };
        let file = (find_file(assignment, Path::new(word)))
            .filter(|file| is_script || is_executable(file))
            .or_else(|| search_executable(assignment, &search_path, word))
            .or_else(|| find_agent_executable(assignment).filter(|_| word == command[0]));
        follows_executable = file.as_ref().is_some_and(is_executable);
        files.extend(file);
    }
    let declared =
        environment.get(PROGRAM_FILES_VARIABLE).into_iter().flat_map(std::env::split_paths);
    files.extend(declared.filter_map(|path| find_file(assignment, &path)));
    files
}

/// Returns the command's executable, if it is in the agent's `PATH` and not in the service's own.
pub(crate) fn find_agent_executable(assignment: &AgentInstance) -> Option<ProgramFile> {
    let (name, own_path) = (assignment.command.first()?, assignment.environment.get("PATH")?);
    match search_executable(assignment, own_path.as_ref(), name) {
        Some(_) => None,
        None => search_executable(assignment, &std::env::var_os("PATH")?, name),
    }
}

fn search_executable(
    assignment: &AgentInstance,
    search_path: &OsStr,
    name: &str,
) -> Option<ProgramFile> {
    let directories = std::env::split_paths(search_path).filter(|_| !name.contains('/'));
    directories.filter_map(|it| find_file(assignment, &it.join(name))).find(is_executable)
}

/// The service's own directory holds only its data, so a relative `path` needs another one.
fn find_file(assignment: &AgentInstance, path: &Path) -> Option<ProgramFile> {
    let path = Path::new(assignment.working_directory.as_deref().unwrap_or_default()).join(path);
    let metadata = path.is_absolute().then(|| path.metadata().ok())??;
    metadata.is_file().then_some((path, metadata))
}

fn is_executable((_, metadata): &ProgramFile) -> bool {
    metadata.mode() & 0o111 != 0
}

fn open_file(path: &Path) -> io::Result<File> {
    // The path may have become a FIFO since its metadata was read.
    File::options().read(true).custom_flags(OFlags::NONBLOCK.bits().cast_signed()).open(path)
}

fn read_checksum(path: &Path) -> io::Result<u32> {
    let file = open_file(path)?.take(MAX_READ_BYTES);
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, file);
    let mut hasher = crc32fast::Hasher::new();
    while let chunk @ [_, ..] = reader.fill_buf()? {
        hasher.update(chunk);
        let byte_count = chunk.len();
        reader.consume(byte_count);
    }
    Ok(hasher.finalize())
}
