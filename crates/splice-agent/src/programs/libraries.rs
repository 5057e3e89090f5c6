//! Finds the modules and shared libraries that a program loads, without running it.
//!
//! The system's own directories are not searched: hosts are patched one at a time, and would then
//! never agree on a program. A library that is missed is still subject to the watch of tried builds.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsString,
    fs::{self, File},
    io::Read,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
};

use object::{Object, ObjectSection, ReadCache, elf};
use regex::Regex;
use splice_api::AgentInstance;

use super::{ProgramFile, open_file};

/// The files nearest to the program count, up to this number.
const MAX_LIBRARY_COUNT: usize = 4096;
const MAX_SOURCE_BYTES: u64 = 8 << 20;
const NODE_SUFFIXES: [&str; 8] = ["", ".js", ".cjs", ".mjs", ".ts", ".json", ".node", "/index.js"];

static PYTHON_IMPORT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?m)^[ \t\u{feff}]*(?:from[ \t]+([\w.]+)[ \t]+)?import[ \t]+(\([^)]*|[\w., \t]+)")
        .expect("the pattern is valid")
});
static NODE_IMPORT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"\b(?:require|import|from)\s*\(?\s*["']([^"'\s]+)["']"#)
        .expect("the pattern is valid")
});
static PACKAGE_ENTRY: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#""([\w./-]+\.[cm]?js)""#).expect("the pattern is valid"));
static WRAPPED_PROGRAM: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"([\w./-]*(?:\bsplice|\.(?:py|[cm]?js)))(?:[\s"';}]|$)"#)
        .expect("the pattern is valid")
});

/// What a file names as a dependency.
pub(super) enum Import {
    /// A dotted name, whose leading dots make it relative.
    Python(String),
    Node(String),
    /// The sidecar's binary, or a script, in a wrapper script that starts a sidecar.
    Wrapped(String),
    SharedLibrary {
        name: String,
        run_path: String,
    },
}

struct Resolver {
    python_roots: Vec<PathBuf>,
    node_roots: Vec<PathBuf>,
    library_roots: Vec<PathBuf>,
    executable_roots: Vec<PathBuf>,
    working_directory: PathBuf,
    visited_paths: HashSet<PathBuf>,
    /// Whether each is a directory. A large framework imports the same names thousands of times.
    visited_modules: HashMap<OsString, bool>,
    libraries: Vec<ProgramFile>,
}

/// Returns what `programs` load, directly or not, in an order that depends only on the contents.
pub(super) fn list_libraries(
    assignment: &AgentInstance,
    programs: &[ProgramFile],
    get_imports: impl Fn(&ProgramFile) -> Arc<[Import]>,
) -> Vec<ProgramFile> {
    let mut resolver = Resolver::new(assignment, programs);
    // As in `python -m app` and `uvicorn app:api`.
    for module in assignment.command.iter().filter_map(|word| word.split(':').next()) {
        if module.chars().all(|it| it.is_alphanumeric() || "_.".contains(it)) {
            resolver.add_python_module(
                &format!("{}.__main__", module.trim_matches('.')),
                Path::new("/"),
            );
        }
    }
    // As in `sh -c '$BINARY sidecar'`.
    let values = assignment.environment.values().map(PathBuf::from);
    values.filter(|path| path.ends_with("splice")).for_each(|path| resolver.add_file(path));
    let mut index = 0;
    while let Some(file) =
        programs.get(index).or_else(|| resolver.libraries.get(index - programs.len()))
    {
        let imports = get_imports(file);
        let path = if imports.is_empty() { None } else { file.0.canonicalize().ok() };
        if let Some(directory) = path.as_deref().and_then(Path::parent) {
            imports.iter().for_each(|import| resolver.add_import(import, directory));
        }
        index += 1;
    }
    resolver.libraries
}

pub(super) fn read_imports(path: &Path) -> Option<Vec<Import>> {
    let file = open_file(path).ok()?;
    let extension = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
    let pattern = match &*extension {
        "py" => &PYTHON_IMPORT,
        "cjs" | "cts" | "js" | "mjs" | "mts" | "ts" => &NODE_IMPORT,
        _ if path.ends_with("package.json") => &PACKAGE_ENTRY,
        _ if extension == "sh" || has_shebang(&file) => return read_wrapped_programs(file),
        _ => return read_needed_libraries(file),
    };
    let mut imports = Vec::new();
    for found in pattern.captures_iter(&read_source(file)?) {
        let first = found.get(1).map_or("", |it| it.as_str());
        if let Some(names) = found.get(2) {
            let separator = if first.is_empty() || first.ends_with('.') { "" } else { "." };
            let names = names.as_str().trim_start_matches('(').split(',');
            let names = names.filter_map(|name| name.split_whitespace().next());
            imports.extend(names.map(|name| Import::Python(format!("{first}{separator}{name}"))));
        } else {
            let prefix = if extension == "json" { "./" } else { "" };
            imports.push(Import::Node(format!("{prefix}{first}")));
        }
    }
    Some(imports)
}

fn read_source(file: File) -> Option<String> {
    let mut source = Vec::new();
    file.take(MAX_SOURCE_BYTES).read_to_end(&mut source).ok()?;
    Some(String::from_utf8_lossy(&source).into_owned())
}

fn has_shebang(file: &File) -> bool {
    let mut prefix = [0; 2];
    file.read_exact_at(&mut prefix, 0).is_ok() && &prefix == b"#!"
}

fn read_wrapped_programs(file: File) -> Option<Vec<Import>> {
    let source = read_source(file).filter(|source| source.contains("sidecar"))?;
    Some(WRAPPED_PROGRAM.captures_iter(&source).map(|it| Import::Wrapped(it[1].into())).collect())
}

/// Reads the dynamic section of a 64-bit ELF file in this machine's byte order.
fn read_needed_libraries(file: File) -> Option<Vec<Import>> {
    let cache = ReadCache::new(file);
    let binary = object::read::elf::ElfFile64::<object::NativeEndian, _>::parse(&cache).ok()?;
    let read_section = |name| binary.section_by_name(name)?.data().ok();
    let (entries, strings) = (read_section(".dynamic")?, read_section(".dynstr")?);
    let list_strings = |tag: i64| {
        entries.as_chunks::<8>().0.as_chunks::<2>().0.iter().filter_map(move |&[found, offset]| {
            let text = strings
                .get(usize::from_ne_bytes(offset)..)
                .filter(|_| i64::from_ne_bytes(found) == tag)?;
            Some(std::ffi::CStr::from_bytes_until_nul(text).ok()?.to_string_lossy().into_owned())
        })
    };
    let run_path = list_strings(elf::DT_RUNPATH).chain(list_strings(elf::DT_RPATH)).next();
    let run_path = run_path.unwrap_or_default();
    let names = list_strings(elf::DT_NEEDED);
    Some(names.map(|name| Import::SharedLibrary { name, run_path: run_path.clone() }).collect())
}

impl Resolver {
    fn new(assignment: &AgentInstance, programs: &[ProgramFile]) -> Self {
        let working_directory = assignment.working_directory.as_deref().map(PathBuf::from);
        let list_roots = |variable: &str| -> Vec<_> {
            let value = (assignment.environment.get(variable).map(Into::into))
                .or_else(|| std::env::var_os(variable));
            let base = working_directory.clone().unwrap_or_default();
            value.iter().flat_map(std::env::split_paths).map(|path| base.join(path)).collect()
        };
        let scripts =
            programs.iter().filter(|(path, _)| path.extension().is_some_and(|it| it == "py"));
        let mut python_roots: Vec<_> = scripts
            .filter_map(|(path, _)| Some(path.canonicalize().ok()?.parent()?.to_owned()))
            .collect();
        python_roots.extend(working_directory.clone().into_iter().chain(list_roots("PYTHONPATH")));
        python_roots.extend(programs.iter().filter_map(|(path, _)| find_site_packages(path)));
        Self {
            python_roots,
            node_roots: list_roots("NODE_PATH"),
            library_roots: list_roots("LD_LIBRARY_PATH"),
            executable_roots: list_roots("PATH"),
            working_directory: working_directory.unwrap_or_default(),
            visited_paths: programs.iter().map(|(path, _)| path.clone()).collect(),
            visited_modules: HashMap::new(),
            libraries: Vec::new(),
        }
    }

    /// `directory` contains the file that has `import`.
    fn add_import(&mut self, import: &Import, directory: &Path) {
        match import {
            Import::Python(name) => self.add_python_module(name, directory),
            Import::Node(name) if name.starts_with(['.', '/']) => {
                self.add_node_file(&directory.join(name))
            }
            Import::Node(name) => {
                let roots = directory.ancestors().map(|it| it.join("node_modules"));
                for path in roots.chain(self.node_roots.clone()).map(|root| root.join(name)) {
                    self.add_node_file(&path);
                }
            }
            Import::Wrapped(word) => {
                // A variable or a `cd` before the word most often names the wrapper's directory.
                let sibling = directory.join(Path::new(word).file_name().unwrap_or_default());
                let roots = self.executable_roots.iter().filter(|_| !word.contains('/'));
                let paths = roots.chain([&self.working_directory]).map(|it| it.join(word));
                let path = paths.chain([sibling]).find(|path| path.is_absolute() && path.is_file());
                if let Some(path) = path {
                    if path.extension().is_some_and(|it| it == "py") {
                        self.python_roots.extend(path.parent().map(Into::into));
                    }
                    self.add_file(path);
                }
            }
            Import::SharedLibrary { name, run_path } => {
                let origin = directory.to_string_lossy();
                let run_path = run_path.replace("${ORIGIN}", &origin).replace("$ORIGIN", &origin);
                for root in
                    self.library_roots.clone().into_iter().chain(std::env::split_paths(&run_path))
                {
                    self.add_file(root.join(name));
                }
            }
        }
    }

    /// Adds each module along `name`, whose last part may instead be an attribute.
    fn add_python_module(&mut self, name: &str, directory: &Path) {
        let absolute_name = name.trim_start_matches('.');
        let roots = match name.len() - absolute_name.len() {
            0 => self.python_roots.clone(),
            dot_count => {
                directory.ancestors().skip(dot_count - 1).take(1).map(Into::into).collect()
            }
        };
        for mut path in roots {
            for part in absolute_name.split('.') {
                path.push(part);
                let is_package = match self.visited_modules.get(path.as_os_str()) {
                    Some(&is_package) => is_package,
                    None => self.add_python_files(&path),
                };
                if !is_package {
                    break;
                }
            }
        }
    }

    /// Adds the module or package at `path`, and returns whether it may have submodules.
    fn add_python_files(&mut self, path: &Path) -> bool {
        let is_package = path.is_dir();
        self.visited_modules.insert(path.into(), is_package);
        self.add_file(path.with_extension("py"));
        if is_package {
            self.add_file(path.join("__init__.py"));
        }
        is_package
    }

    fn add_node_file(&mut self, path: &Path) {
        let path = normalize_path(path);
        for suffix in NODE_SUFFIXES.into_iter().chain(["/package.json"]) {
            let mut candidate = path.clone().into_os_string();
            candidate.push(suffix);
            self.add_file(candidate.into());
        }
    }

    fn add_file(&mut self, path: PathBuf) {
        if self.libraries.len() < MAX_LIBRARY_COUNT
            && path.is_absolute()
            && self.visited_paths.insert(path.clone())
            && let Some(metadata) = path.metadata().ok().filter(|it| it.is_file())
        {
            self.libraries.push((path, metadata));
        }
    }
}

/// Removes each `..` with its parent, as Node.js does, so that a file is visited under one path.
fn normalize_path(path: &Path) -> PathBuf {
    let mut normalized = PathBuf::new();
    for component in path.components() {
        match component {
            std::path::Component::ParentDir => drop(normalized.pop()),
            component => normalized.push(component),
        }
    }
    normalized
}

/// Returns the packages of the Python virtual environment that contains `executable`.
fn find_site_packages(executable: &Path) -> Option<PathBuf> {
    let root = executable.parent()?.parent().filter(|root| root.join("pyvenv.cfg").exists())?;
    let entries = fs::read_dir(root.join("lib")).ok()?.flatten();
    entries.map(|entry| entry.path().join("site-packages")).filter(|path| path.is_dir()).max()
}
