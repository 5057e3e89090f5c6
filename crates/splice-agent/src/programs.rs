//! Identifies the program of a command by the content of its files, which is equal on every host.

mod libraries;

use std::{
    collections::HashMap,
    ffi::OsString,
    fs::{File, Metadata},
    io::{self, BufRead, BufReader, Read},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use rustix::fs::OFlags;
use splice_api::AgentInstance;

use self::libraries::{Import, ImportRules, list_libraries, read_imports};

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
const MAX_CACHED_FILES: usize = 32_768;

/// The device, inode, length and status change time of a file.
type FileVersion = (u64, u64, u64, i64, i64);

type ProgramFile = (PathBuf, Metadata);

#[derive(Clone, Default)]
struct FileSummary {
    checksum: u32,
    /// Indexed by [`ImportRules`].
    imports: Arc<[OnceLock<Arc<[Import]>>; 2]>,
}

/// Reads each version of a file once, however many launches need it at the same time.
#[derive(Default)]
pub(crate) struct ProgramDigests {
    summaries: Mutex<HashMap<FileVersion, Arc<OnceLock<Option<FileSummary>>>>>,
}

impl ProgramDigests {
    /// Returns the digest of the files that the command of `assignment` would run. It is never 0.
    ///
    /// Earlier releases covered fewer files, and a program that one of them started stays tried
    /// until such a file changes. Release 0.2.0 left all libraries out.
    pub fn compute_digest(&self, assignment: &AgentInstance) -> u64 {
        let programs = list_program_files(assignment);
        let hash_with_libraries = |rules| {
            let get_imports = |file: &ProgramFile| {
                let imports = self.get_summary(file).unwrap_or_default().imports;
                let read_file = || read_imports(&file.0, rules).unwrap_or_default().into();
                imports[rules as usize].get_or_init(read_file).clone()
            };
            let libraries = list_libraries(assignment, &programs, rules, get_imports);
            self.hash_files(&[&programs[..], &libraries].concat())
        };
        let digest = hash_with_libraries(ImportRules::Current);
        let is_earlier_digest = |&expected: &u64| {
            ![0, digest].contains(&expected)
                && (expected == self.hash_files(&programs)
                    || expected == hash_with_libraries(ImportRules::Release0_3))
        };
        assignment.program_digest.filter(is_earlier_digest).unwrap_or(digest)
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

/// Returns the executables and scripts that any word of the command names, as in `sh -c`.
fn list_program_files(assignment: &AgentInstance) -> Vec<ProgramFile> {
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

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use splice_api::Directive;
    use splice_proto::id::{InstanceId, ServiceId};

    use super::*;

    /// Each file's name and content.
    const FILES: [(&str, &str); 20] = [
        (
            "start",
            "#!/bin/sh\ncat state.db\nexec \"$(dirname $0)/splice\" sidecar -- python3 app.py",
        ),
        ("start.sh", "splice sidecar -- node main"),
        ("splice", ""),
        ("bin/splice", ""),
        ("opt/splice", ""),
        ("lib/libc.so.6", ""),
        ("bin/node", ""),
        ("App.JS", "import { a } from './lib/a';"),
        ("lib/a.js", "const b = require(\"../lib/a.js\") && require('b');"),
        ("node_modules/b/package.json", "{\"main\": \"dist/main.js\"}"),
        ("node_modules/b/dist/main.js", ""),
        ("app.py", "\u{feff}import os, game.rules as rules\r\n"),
        ("game/__init__.py", ""),
        ("game/rules.py", "def run():\n    from . import (\n  score,\n)"),
        ("game/score.py", ""),
        ("game/unused.py", ""),
        ("server", ""),
        ("state.db", ""),
        ("state", ""),
        ("package-lock.json", ""),
    ];

    fn compute_digest(command: &[&str], changed_file: &str) -> u64 {
        compute_digest_in(tempfile::tempdir().unwrap().path(), &[], command, changed_file, None)
    }

    /// Returns the digest of `command` in `directory`, in which only `changed_file` differs.
    fn compute_digest_in(
        directory: &Path,
        extra_files: &[(&str, &str)],
        command: &[&str],
        changed_file: &str,
        program_digest: Option<u64>,
    ) -> u64 {
        for &(name, content) in FILES.iter().chain(extra_files) {
            let path = directory.join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{content}\n{}", name == changed_file)).unwrap();
        }
        fs::set_permissions(directory.join("bin/node"), fs::Permissions::from_mode(0o755)).unwrap();
        let root = directory.to_str().unwrap();
        let variables = [
            ("PATH", format!("{root}/bin")),
            ("LD_LIBRARY_PATH", "lib".into()),
            ("BINARY", format!("{root}/opt/splice")),
            (PROGRAM_FILES_VARIABLE, "package-lock.json".into()),
        ];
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
            program_digest,
            is_redirect_extended: false,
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
            (&["node", "App.JS"], "node_modules/b/dist/main.js", true),
            (&["node", "app.py"], "game/score.py", true),
            (&["node", "-m", "app:api"], "game/__init__.py", true),
            (&["/bin/sh"], "lib/libc.so.6", true),
            (&["node", "start"], "splice", true),
            (&["node", "start"], "game/score.py", true),
            (&["node", "start.sh"], "bin/splice", true),
            (&["node", "-c", "$BINARY sidecar"], "opt/splice", true),
            (&["node", "start"], "state.db", false),
            (&["node", "app.py"], "game/unused.py", false),
            (&["node", "server", "state"], "state", false),
            (&["node", "state.db"], "state.db", false),
        ] {
            let has_changed = compute_digest(command, changed_file) != compute_digest(command, "");
            assert_eq!(has_changed, is_program, "{changed_file} in {command:?}");
        }
    }

    #[test]
    fn comment_or_message_adds_no_data_file() {
        for source in [
            "/** Loads the scores from `./scores.json`. */",
            "export default a\r\n// Taken from './scores.json'\r\n",
            "console.log('Loaded from \"./scores.json\"', db.from('./scores.json'))",
        ] {
            let (directory, files) =
                (tempfile::tempdir().unwrap(), [("main.js", source), ("scores.json", "")]);
            let [changed, unchanged] = ["scores.json", ""]
                .map(|it| compute_digest_in(directory.path(), &files, &["main.js"], it, None));
            assert_eq!(changed, unchanged, "{source:?}");
        }
    }

    #[test]
    fn digest_of_release_0_3_holds_until_one_of_its_files_changes() {
        let files = [
            ("main.py", "from star import *\nimport compiled, editable, installed"),
            ("star.py", ""),
            ("compiled.abi3.so", ""),
            ("venv/pyvenv.cfg", ""),
            ("venv/bin/entry.sh", ""),
            ("venv/lib/python3/site-packages/installed.py", ""),
            ("venv/lib/python3/site-packages/editable.pth", "../../../../source"),
            ("source/editable.py", ""),
            ("main.js", "// Taken from './server'\nimport './typed.js'; import './source'"),
            ("typed.ts", ""),
            ("source/index.ts", ""),
        ];
        let installed_module = files[5].0;
        let command = ["main.py", "main.js", "venv/bin/entry.sh"];
        let directory = tempfile::tempdir().unwrap();
        let compute_digest = |changed_file, expected| {
            compute_digest_in(directory.path(), &files, &command, changed_file, expected)
        };
        let current_digest = compute_digest("", None);
        let released_files = command.iter().chain([
            &"package-lock.json",
            &"opt/splice",
            &installed_module,
            &"server",
        ]);
        let released_files = released_files.map(|name| directory.path().join(name));
        let released_files = released_files.map(|it| (it.clone(), it.metadata().unwrap()));
        let released_digest = ProgramDigests::default().hash_files(&Vec::from_iter(released_files));
        assert_ne!(released_digest, current_digest);
        assert_eq!(compute_digest("", Some(released_digest)), released_digest);
        let changed_digest = compute_digest(installed_module, None);
        assert_eq!(compute_digest(installed_module, Some(released_digest)), changed_digest);
    }

    #[test]
    fn digest_covers_each_form_of_a_literal_import() {
        const MODULE: &str = "game/score.py";
        const INSTALLED_MODULE: &str = "venv/lib/python3/site-packages/installed.py";
        const EXTENSION_MODULE: &str = "game/fast.cpython-312-x86_64-linux-gnu.so";
        for (program, source, module) in [
            ("run/entry", "#!/usr/bin/env python3\nimport sibling", "run/sibling.py"),
            ("run/entry", "import sibling", "run/sibling.py"),
            ("run/entry", "#!ROOT/venv/bin/python -u\nimport installed", INSTALLED_MODULE),
            (
                "venv/bin/entry",
                "#!/bin/sh\n'''exec' python\n' '''\nimport installed",
                INSTALLED_MODULE,
            ),
            ("venv/bin/entry", "#!/usr/bin/python3\nimport editable", "source/editable.py"),
            ("main.py", "from game import (\n  unused,  # (first)\n  score,\n)", MODULE),
            ("main.py", "from game import unused, \\\r\n  score", MODULE),
            ("main.py", "# a \\\nfrom game.score import *", MODULE),
            ("main.py", "import os; from game import(score)", MODULE),
            ("main.py", "try: import game.score", MODULE),
            ("main.py", "importlib.import_module('game.score')", MODULE),
            ("main.py", "from game import fast", EXTENSION_MODULE),
            ("game/main.py", "from .import score", MODULE),
            ("run/www", "#!/usr/bin/env node\nrequire('../lib/a')", "lib/a.js"),
            ("main.js", "import(/* chunk */ `./lib/a.js`)", "lib/a.js"),
            ("main.js", "import b, { // it's a\n a } from './lib/a.js'", "lib/a.js"),
            ("main.js", "export*from'./lib/a.js'", "lib/a.js"),
            ("main.js", "f(' /*', `${a}/*`, `http://a`); import './lib/a.js' /**/", "lib/a.js"),
            ("main.js", "f(`\nDisallow: /*.json`); require('./lib/a.js') /**/", "lib/a.js"),
            ("main.js", "f(/`/, `a /*`); require('./lib/a.js') /**/", "lib/a.js"),
            ("main.js", "f(/`/, '`', ' /*'); require('./lib/a.js') /**/", "lib/a.js"),
            ("main.js", "f(/'/, ' // '); require('./lib/a.js')", "lib/a.js"),
            ("main.js", "f(`${g(`a /*`)}`); import(/** b */ './lib/a.js') /**/", "lib/a.js"),
            ("main.js", "import /**/ { a, // {b}\r\n } /**/ from /**/ './lib/a.js'", "lib/a.js"),
            ("main.js", "// import {\nrequire('./lib/a.js') // } from './b'", "lib/a.js"),
            ("main.ts", "import { b } from './lib/typed.js'", "lib/typed.ts"),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let root = directory.path().to_str().unwrap();
            let (source, path_file) = (source.replace("ROOT", root), format!("{root}/source"));
            let files = [
                (program, source.as_str()),
                (module, ""),
                ("venv/pyvenv.cfg", ""),
                ("venv/lib/python3/site-packages/editable.pth", path_file.as_str()),
            ];
            let [changed, unchanged] = [module, ""].map(|it| {
                compute_digest_in(directory.path(), &files, &["node", program], it, None)
            });
            assert_ne!(changed, unchanged, "{source:?}");
        }
    }
}
