//! Identifies the program of a command by the content of its files, which is equal on every host.

use std::{
    collections::HashMap,
    ffi::OsString,
    fs::{File, Metadata},
    io::{self, BufRead, BufReader, Read},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock, PoisonError},
};

use rustix::fs::OFlags;
use splice_api::AgentInstance;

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
const MAX_CACHED_FILES: usize = 4096;

/// The device, inode, length and status change time of a file.
type FileVersion = (u64, u64, u64, i64, i64);

/// Reads each version of a file once, however many launches need it at the same time.
#[derive(Default)]
pub(crate) struct ProgramDigests {
    checksums: Mutex<HashMap<FileVersion, Arc<OnceLock<Option<u32>>>>>,
}

impl ProgramDigests {
    /// Returns the digest of the files that the command of `assignment` would run. It is never 0.
    pub fn compute_digest(&self, assignment: &AgentInstance) -> u64 {
        let (mut hasher, mut total_bytes) = (crc32fast::Hasher::new(), 0u64);
        for (path, metadata) in list_program_files(assignment) {
            hasher.update(&self.get_checksum(&path, &metadata).unwrap_or(0).to_le_bytes());
            total_bytes = total_bytes.wrapping_add(metadata.len());
        }
        (total_bytes << 32 | u64::from(hasher.finalize())).max(1)
    }

    /// Returns `None` for an unreadable file, which the next call tries again.
    fn get_checksum(&self, path: &Path, metadata: &Metadata) -> Option<u32> {
        let version = (
            metadata.dev(),
            metadata.ino(),
            metadata.len(),
            metadata.ctime(),
            metadata.ctime_nsec(),
        );
        let lock_checksums = || self.checksums.lock().unwrap_or_else(PoisonError::into_inner);
        let mut checksums = lock_checksums();
        if checksums.len() >= MAX_CACHED_FILES {
            checksums.clear();
        }
        let entry = checksums.entry(version).or_default().clone();
        drop(checksums);
        let checksum = *entry.get_or_init(|| read_checksum(path).ok());
        if checksum.is_none() {
            lock_checksums().remove(&version);
        }
        checksum
    }
}

/// Returns the executables and scripts that any word of the command names, as in `sh -c`.
fn list_program_files(assignment: &AgentInstance) -> Vec<(PathBuf, Metadata)> {
    let AgentInstance { command, environment, working_directory, .. } = assignment;
    let search_path = environment
        .get("PATH")
        .map(OsString::from)
        .or_else(|| std::env::var_os("PATH"))
        .unwrap_or_default();
    // The service's own directory holds only its data, so a relative path needs another one.
    let find_file = |path: &Path| {
        let path = Path::new(working_directory.as_deref().unwrap_or_default()).join(path);
        let metadata = path.is_absolute().then(|| path.metadata().ok())??;
        metadata.is_file().then_some((path, metadata))
    };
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
        let directories = std::env::split_paths(&search_path).filter(|_| !word.contains('/'));
        let mut in_path = directories.filter_map(|directory| find_file(&directory.join(word)));
        let file = (find_file(Path::new(word)).filter(|file| is_script || is_executable(file)))
            .or_else(|| in_path.find(is_executable));
        follows_executable = file.as_ref().is_some_and(is_executable);
        files.extend(file);
    }
    let declared =
        environment.get(PROGRAM_FILES_VARIABLE).into_iter().flat_map(std::env::split_paths);
    files.extend(declared.filter_map(|path| find_file(&path)));
    files
}

fn is_executable((_, metadata): &(PathBuf, Metadata)) -> bool {
    metadata.mode() & 0o111 != 0
}

fn read_checksum(path: &Path) -> io::Result<u32> {
    // The path may have become a FIFO since its metadata was read.
    let flags = OFlags::NONBLOCK.bits().cast_signed();
    let file = File::options().read(true).custom_flags(flags).open(path)?;
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, file.take(MAX_READ_BYTES));
    let mut hasher = crc32fast::Hasher::new();
    while let chunk @ [_, ..] = reader.fill_buf()? {
        hasher.update(chunk);
        let byte_count = chunk.len();
        reader.consume(byte_count);
    }
    Ok(hasher.finalize())
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use splice_api::Directive;
    use splice_proto::id::{InstanceId, ServiceId};

    use super::*;

    /// Returns the digest of `command` in a new directory, in which only `changed_file` differs.
    fn compute_digest(command: &[&str], changed_file: &str) -> u64 {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("bin")).unwrap();
        for name in ["bin/node", "App.JS", "server", "state.db", "state", "package-lock.json"] {
            fs::write(
                directory.path().join(name),
                if name == changed_file { "new" } else { "old" },
            )
            .unwrap();
        }
        fs::set_permissions(directory.path().join("bin/node"), fs::Permissions::from_mode(0o755))
            .unwrap();
        let root = directory.path().to_str().unwrap();
        let variables =
            [("PATH", format!("{root}/bin")), (PROGRAM_FILES_VARIABLE, "package-lock.json".into())];
        ProgramDigests::default().compute_digest(&AgentInstance {
            instance_id: InstanceId(1),
            service_id: ServiceId(1),
            service_name: String::new(),
            command: command.iter().map(|&argument| argument.to_owned()).collect(),
            environment: variables.map(|(key, value)| (key.to_owned(), value)).into(),
            working_directory: Some(root.to_owned()),
            addresses: Vec::new(),
            directive: Directive::Run,
            pid: None,
            program_digest: None,
        })
    }

    #[test]
    fn digest_covers_the_content_of_programs_and_not_of_data() {
        for (command, changed_file, is_program) in [
            (["node", "App.JS"].as_slice(), "bin/node", true),
            (&["splice", "sidecar", "--", "node", "--trace", "App.JS"], "App.JS", true),
            (&["sh", "-c", "cd .; exec node 'App.JS'"], "App.JS", true),
            (&["node", "server", "state"], "server", true),
            (&["node", "App.JS"], "package-lock.json", true),
            (&["node", "server", "state"], "state", false),
            (&["node", "state.db"], "state.db", false),
        ] {
            let has_changed = compute_digest(command, changed_file) != compute_digest(command, "");
            assert_eq!(has_changed, is_program, "{changed_file} in {command:?}");
        }
    }
}
