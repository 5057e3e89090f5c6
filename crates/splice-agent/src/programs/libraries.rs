//! Finds the modules and shared libraries that a program loads, without running it.
//!
//! The system's own directories are not searched: hosts are patched one at a time, and would then
//! never agree on a program. A library that is missed is still subject to the watch of tried builds.

// The fuzz crate includes this file by its path, which changes the default.
#[path = "libraries/javascript.rs"]
mod javascript;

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

use self::javascript::list_node_imports;
use super::{ProgramFile, open_file};

/// The files nearest to the program count, up to this number.
const MAX_LIBRARY_COUNT: usize = 4096;
const MAX_SOURCE_BYTES: u64 = 8 << 20;
const NODE_SUFFIXES: [&str; 8] = ["", ".js", ".cjs", ".mjs", ".ts", ".json", ".node", "/index.js"];

/// Also matches the continuation of a line.
static PYTHON_COMMENT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"#[^\n]*|\\\r?\n").expect("the pattern is valid"));
static PYTHON_IMPORT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(concat!(
        r"(?m)(?:^|[;:])[ \t\u{feff}]*(?:from[ \t]+([\w.]+)[ \t]*)?\bimport\b[ \t]*",
        r"(\([^)]*|\*|[\w., \t]+)",
        r#"|\b(?:import_module|__import__)\(\s*["'](\w[\w.]*)["']"#
    ))
    .expect("the pattern is valid")
});
static PACKAGE_ENTRY: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#""([\w./-]+\.[cm]?js)""#).expect("the pattern is valid"));
static WRAPPED_PROGRAM: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"([\w./-]*(?:\bsplice|\.(?:py|[cm]?js)))(?:[\s"';}]|$)"#)
        .expect("the pattern is valid")
});

/// Selects the imports that count.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ImportRules {
    Current,
    /// Also counts the imports in the comments and literals of JavaScript.
    Release0_4,
}

/// What a file names as a dependency.
pub(super) enum Import {
    /// A dotted name, whose leading dots make it relative.
    Python(String),
    /// The path in the shebang of a Python script, which may be in a virtual environment.
    Interpreter(PathBuf),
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
    /// The `.so` files of each directory in which a Python module was looked for.
    extension_modules: HashMap<PathBuf, Vec<PathBuf>>,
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
            // An entry script has no extension.
            if index < programs.len() && imports.iter().any(|it| matches!(it, Import::Python(_))) {
                resolver.add_python_roots([directory.to_owned()]);
            }
            imports.iter().for_each(|import| resolver.add_import(import, directory));
        }
        index += 1;
    }
    resolver.libraries
}

pub(super) fn read_imports(path: &Path, rules: ImportRules) -> Option<Vec<Import>> {
    // Parsing every package would delay a start by seconds, and packages import no changing data.
    let is_package = path.components().any(|it| it.as_os_str() == "node_modules");
    let should_parse = rules == ImportRules::Current && !is_package;
    let file = open_file(path).ok()?;
    let extension = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
    Some(match &*extension {
        "py" => list_python_imports(&read_source(file)?),
        "cjs" | "cts" | "js" | "mjs" | "mts" | "ts" => {
            list_node_imports(&read_source(file)?, should_parse)
        }
        _ if path.ends_with("package.json") => list_package_entries(&read_source(file)?),
        _ if has_prefix(&file, &elf::ELFMAG) => read_needed_libraries(file)?,
        "sh" => list_wrapped_programs(&read_source(file)?),
        _ if extension.is_empty() || has_prefix(&file, b"#!") => {
            list_script_imports(&read_source(file)?, should_parse)
        }
        _ => Vec::new(),
    })
}

/// Lists the imports of a script whose name tells no language. Without a shebang it may have any.
fn list_script_imports(source: &str, should_parse: bool) -> Vec<Import> {
    let shebang = get_shebang(source);
    let may_run_with =
        |names: &[&str]| shebang.is_none_or(|line| names.iter().any(|name| line.contains(name)));
    let mut imports = shebang.map_or(Vec::new(), |_| list_wrapped_programs(source));
    // If the interpreter's path is long, pip starts it from a shell.
    if may_run_with(&["python", "pypy", "uv run"]) || source.contains("\n'''exec' ") {
        imports.extend(list_python_imports(source));
    }
    if may_run_with(&["node", "tsx", "deno", "bun"]) {
        imports.extend(list_node_imports(source, should_parse));
    }
    imports
}

fn list_python_imports(source: &str) -> Vec<Import> {
    let interpreter = get_shebang(source).and_then(|line| line.split_whitespace().next());
    let mut imports = Vec::from_iter(interpreter.map(|path| Import::Interpreter(path.into())));
    // The first group is a package, and a later one lists names in it.
    for found in PYTHON_IMPORT.captures_iter(&PYTHON_COMMENT.replace_all(source, " ")) {
        let package = found.get(1).map_or("", |it| it.as_str());
        let separator = if package.is_empty() || package.ends_with('.') { "" } else { "." };
        let names = found.get(2).or(found.get(3)).map_or("", |it| it.as_str());
        let names = names.trim_start_matches('(').split(',');
        let names = names.filter_map(|name| name.split_whitespace().next());
        imports.extend(names.map(|name| Import::Python(format!("{package}{separator}{name}"))));
    }
    imports
}

fn list_package_entries(source: &str) -> Vec<Import> {
    PACKAGE_ENTRY.captures_iter(source).map(|it| Import::Node(format!("./{}", &it[1]))).collect()
}

fn get_shebang(source: &str) -> Option<&str> {
    source.strip_prefix("#!")?.lines().next()
}

fn read_source(file: File) -> Option<String> {
    let mut source = Vec::new();
    file.take(MAX_SOURCE_BYTES).read_to_end(&mut source).ok()?;
    Some(String::from_utf8_lossy(&source).into_owned())
}

fn has_prefix<const BYTE_COUNT: usize>(file: &File, expected: &[u8; BYTE_COUNT]) -> bool {
    let mut prefix = [0; BYTE_COUNT];
    file.read_exact_at(&mut prefix, 0).is_ok() && prefix == *expected
}

fn list_wrapped_programs(source: &str) -> Vec<Import> {
    if !source.contains("sidecar") {
        return Vec::new();
    }
    WRAPPED_PROGRAM.captures_iter(source).map(|it| Import::Wrapped(it[1].into())).collect()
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
        python_roots.extend(programs.iter().filter_map(|it| list_package_roots(&it.0)).flatten());
        Self {
            python_roots,
            node_roots: list_roots("NODE_PATH"),
            library_roots: list_roots("LD_LIBRARY_PATH"),
            executable_roots: list_roots("PATH"),
            working_directory: working_directory.unwrap_or_default(),
            visited_paths: programs.iter().map(|(path, _)| path.clone()).collect(),
            visited_modules: HashMap::new(),
            extension_modules: HashMap::new(),
            libraries: Vec::new(),
        }
    }

    /// `directory` contains the file that has `import`.
    fn add_import(&mut self, import: &Import, directory: &Path) {
        match import {
            Import::Python(name) => self.add_python_module(name, directory),
            Import::Interpreter(path) => {
                self.add_python_roots(list_package_roots(path).unwrap_or_default())
            }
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

    fn add_python_roots(&mut self, roots: impl IntoIterator<Item = PathBuf>) {
        for root in roots {
            if !self.python_roots.contains(&root) {
                self.python_roots.push(root);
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
        self.add_extension_modules(path);
        if is_package {
            self.add_file(path.join("__init__.py"));
        }
        is_package
    }

    /// Adds the compiled modules for `path`, such as `NAME.abi3.so`.
    fn add_extension_modules(&mut self, path: &Path) {
        let Some(directory) = path.parent() else { return };
        let files = self.extension_modules.entry(directory.into()).or_insert_with(|| {
            list_directory(directory).into_iter().filter(|it| has_extension(it, "so")).collect()
        });
        let matches = files.iter().filter(|file| file.file_prefix() == path.file_name());
        Vec::from_iter(matches.cloned()).into_iter().for_each(|file| self.add_file(file));
    }

    fn add_node_file(&mut self, path: &Path) {
        let path = normalize_path(path);
        for suffix in NODE_SUFFIXES.into_iter().chain(["/package.json"]) {
            let mut candidate = path.clone().into_os_string();
            candidate.push(suffix);
            self.add_file(candidate.into());
        }
        self.add_file(path.join("index.ts"));
        // TypeScript imports a source by the name of its output.
        if has_extension(&path, "js") && !path.exists() {
            self.add_file(path.with_extension("ts"));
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

/// Returns the packages of the Python virtual environment that contains `executable`, and the
/// directories that its `.pth` files add, as for an editable installation.
fn list_package_roots(executable: &Path) -> Option<Vec<PathBuf>> {
    let root = executable.parent()?.parent().filter(|root| root.join("pyvenv.cfg").exists())?;
    let candidates =
        list_directory(&root.join("lib")).into_iter().map(|it| it.join("site-packages"));
    let site_packages = candidates.filter(|path| path.is_dir()).max()?;
    let mut roots = vec![site_packages.clone()];
    for path in list_directory(&site_packages).iter().filter(|it| has_extension(it, "pth")) {
        let text = open_file(path).ok().and_then(read_source).unwrap_or_default();
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
        roots.extend(lines.map(|line| site_packages.join(line)).filter(|path| path.is_dir()));
    }
    Some(roots)
}

/// Returns the sorted paths of the entries of `directory`, or none if it is unreadable.
fn list_directory(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
    paths.sort();
    paths
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|found| found == extension)
}
