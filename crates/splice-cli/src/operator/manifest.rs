//! Reads the files of `splice apply`. No error quotes a line, which may hold a secret.

use std::{
    fs::File,
    io::{self, Read},
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, de::DeserializeOwned};
use splice_api::ServiceSpec;
use walkdir::WalkDir;

use super::listen_url::warn_of_ignored_parameters;

/// The limit of an API request.
const MAX_FILE_BYTES: usize = 8 << 20;
/// Bounds the expansion of aliases. Each event takes over two bytes of the request.
const MAX_YAML_EVENTS: usize = MAX_FILE_BYTES / 2;
const EXTENSIONS: [&str; 4] = ["json", "toml", "yaml", "yml"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest<Service> {
    services: Vec<Service>,
}

/// A service's URLs as they are written.
#[derive(Deserialize)]
struct ListenTexts {
    #[serde(default)]
    listen: Vec<String>,
}

/// Reads a file, each manifest below a directory, or for `-` the standard input.
pub fn read_manifests(path: &Path) -> Result<Vec<ServiceSpec>> {
    let mut specs = Vec::new();
    for file in list_files(path).with_context(|| format!("cannot list {}", path.display()))? {
        specs.extend(
            read_manifest(&file).with_context(|| format!("cannot read {}", file.display()))?,
        );
    }
    ensure!(!specs.is_empty(), "{} defines no services", path.display());
    Ok(specs)
}

fn list_files(path: &Path) -> io::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let is_hidden =
        |path: &Path| path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."));
    let is_manifest = |path: &Path| EXTENSIONS.iter().any(|it| has_extension(path, it));
    // An editor's lock file is a dangling link.
    let is_irrelevant = |path: &Path| {
        path.is_symlink() && !path.exists() && (is_hidden(path) || !is_manifest(path))
    };
    // A Kubernetes volume has each file twice: once in a hidden directory, and once as a link.
    let entries = (WalkDir::new(path).min_depth(1).follow_links(true).sort_by_file_name())
        .into_iter()
        .filter_entry(|entry| !(entry.file_type().is_dir() && is_hidden(entry.path())));
    let mut files = Vec::new();
    for entry in entries {
        if entry.as_ref().is_err_and(|error| error.path().is_some_and(is_irrelevant)) {
            continue;
        }
        let file = entry?.into_path();
        // In archives and on shared drives, macOS stores the attributes of NAME as `._NAME`.
        let is_metadata =
            file.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"._"));
        if file.is_file() && is_manifest(&file) && !is_metadata {
            files.push(file);
        }
    }
    Ok(files)
}

fn read_manifest(path: &Path) -> Result<Vec<ServiceSpec>> {
    let input: Box<dyn Read> =
        if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let text = io::read_to_string(input.take(MAX_FILE_BYTES as u64 + 1))?;
    ensure!(text.len() <= MAX_FILE_BYTES, "it exceeds {MAX_FILE_BYTES} bytes");
    let mut specs: Vec<ServiceSpec> = parse_services(path, &text)?;
    if text.contains('?') {
        let services: Vec<ListenTexts> = parse_services(path, &text)?;
        services.iter().flat_map(|it| &it.listen).for_each(|url| warn_of_ignored_parameters(url));
    }
    let file = resolve_parent_components(&std::path::absolute(path)?)?;
    let directory = file.parent().unwrap_or(&file);
    for spec in &mut specs {
        let program = spec.command.first_mut().filter(|program| program.contains('/'));
        spec.working_directory.take_if(|path| path.is_empty());
        for path in program.into_iter().chain(&mut spec.working_directory) {
            *path = std::path::absolute(directory.join(&path))?.to_string_lossy().into_owned();
        }
    }
    Ok(specs)
}

/// Removes each `..` from the absolute `path`. It follows only the links that precede one.
fn resolve_parent_components(path: &Path) -> io::Result<PathBuf> {
    let mut resolved = PathBuf::new();
    for component in path.components() {
        if component != Component::ParentDir {
            resolved.push(component);
            continue;
        }
        if resolved.is_symlink() {
            resolved = resolved.canonicalize()?;
        }
        resolved.pop();
    }
    Ok(resolved)
}

fn parse_services<Service: DeserializeOwned>(path: &Path, text: &str) -> Result<Vec<Service>> {
    if has_extension(path, "toml") { parse_toml(text) } else { parse_yaml(text) }
}

fn parse_toml<Service: DeserializeOwned>(text: &str) -> Result<Vec<Service>> {
    let manifest: Manifest<Service> = toml::from_str(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        // Such a message has the form "invalid type: VALUE, expected TYPE".
        let type_error = error.message().strip_prefix("invalid type");
        match type_error.and_then(|message| message.rsplit_once(", expected ")) {
            Some((_, expected)) => anyhow!("line {line_number}: expected {expected}"),
            None => anyhow!("line {line_number}: {}", error.message()),
        }
    })?;
    Ok(manifest.services)
}

/// Parses any number of YAML documents. JSON is one.
fn parse_yaml<Service: DeserializeOwned>(text: &str) -> Result<Vec<Service>> {
    // Thousands of services may share one anchor, or have a document each.
    let options = serde_saphyr::options! {
        with_snippet: false,
        // A tag would be dropped from the value that it starts, such as a password.
        tag_policy: serde_saphyr::options::TagPolicy::Reject,
        budget: serde_saphyr::budget! {
            enforce_alias_anchor_ratio: false,
            max_documents: MAX_FILE_BYTES,
            max_merge_keys: MAX_FILE_BYTES,
            max_aliases: MAX_FILE_BYTES,
            max_anchors: MAX_FILE_BYTES,
            max_events: MAX_YAML_EVENTS,
            max_nodes: MAX_YAML_EVENTS,
        },
        alias_limits: serde_saphyr::alias_limits! { max_total_replayed_events: MAX_YAML_EVENTS },
    };
    let manifests: Vec<Manifest<Service>> =
        serde_saphyr::from_str_multiple_with_options(text, options).map_err(|error| match error
            .location()
            .filter(|_| error.to_string().contains("YAML tag"))
        {
            Some(location) => {
                anyhow!("line {}: quote a value that starts with '!'", location.line())
            }
            None => error.into(),
        })?;
    Ok(manifests.into_iter().flat_map(|manifest| manifest.services).collect())
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|found| found.eq_ignore_ascii_case(extension))
}

#[cfg(test)]
mod tests {
    use super::*;

    const YAML: &str =
        "services:\n- name: a\n  listen: [tcp://0.0.0.0:1]\n  environment: {KEY: 1.10}\n";
    const TOML: &str =
        "[[services]]\nname = 'a'\nlisten = ['tcp://0.0.0.0:1']\nenvironment.KEY = '1.10'\n";
    const JSON: &str = "{\"services\": [{\n\t\"name\": \"a\", \"listen\": [\"tcp://0.0.0.0:1\"],\n\
                        \t\"environment\": {\"KEY\": \"1.10\"}}]}";

    fn read_text(file_name: &str, text: &str) -> Result<Vec<ServiceSpec>> {
        let directory = tempfile::tempdir()?;
        std::fs::write(directory.path().join(file_name), text)?;
        read_manifests(directory.path())
    }

    #[test]
    fn formats_and_windows_conventions_give_the_same_definition() {
        let expected = [ServiceSpec {
            name: "a".to_owned(),
            listen: vec!["tcp://0.0.0.0:1".parse().unwrap()],
            environment: [("KEY".to_owned(), "1.10".to_owned())].into(),
            ..ServiceSpec::default()
        }];
        for (file_name, text) in [("a.yaml", YAML), ("a.toml", TOML), ("a.json", JSON)] {
            assert_eq!(read_text(file_name, text).unwrap(), expected);
            let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n\r\n"));
            assert_eq!(read_text(&file_name.to_uppercase(), &windows_text).unwrap(), expected);
        }
    }

    #[test]
    fn subdirectories_are_read_unless_they_are_hidden() {
        let root = tempfile::tempdir().unwrap();
        for directory in ["eu/west.yaml", ".git"] {
            std::fs::create_dir_all(root.path().join(directory)).unwrap();
            std::fs::write(root.path().join(directory).join("a.yaml"), YAML).unwrap();
        }
        assert_eq!(read_manifests(root.path()).unwrap().len(), 1);
    }

    #[test]
    fn largest_call_may_use_merge_keys_and_aliases_in_every_service() {
        let first = "services:\n- &base {name: a, listen: &urls [], labels: &labels {a: b}}\n";
        let other = "- {<<: *base, listen: *urls, labels: {<<: *labels}, environment: *labels}\n";
        let text = first.to_owned() + &other.repeat(19_999);
        assert_eq!(read_text("a.yaml", &text).unwrap().len(), 20_000);
    }

    #[test]
    fn path_of_the_file_does_not_change_its_definitions() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        std::fs::create_dir_all(root.join("services/other")).unwrap();
        std::os::unix::fs::symlink("services/other", root.join("link")).unwrap();
        std::fs::write(root.join("services/a.yaml"), format!("{YAML}  command: [./run]")).unwrap();
        for file in ["services/a.yaml", "services/other/../a.yaml", "link/../a.yaml"] {
            let command = read_manifests(&root.join(file)).unwrap().remove(0).command;
            assert_eq!(command, [root.join("services/run").to_str().unwrap()]);
        }
    }

    #[test]
    fn dangling_link_is_an_error_only_if_it_is_named_as_a_manifest() {
        let root = tempfile::tempdir().unwrap();
        std::fs::write(root.path().join("a.yaml"), YAML).unwrap();
        for (link, expected) in [(".#a.yaml", Some(1)), ("notes", Some(1)), ("b.yaml", None)] {
            std::os::unix::fs::symlink("missing", root.path().join(link)).unwrap();
            assert_eq!(read_manifests(root.path()).ok().map(|it| it.len()), expected, "{link}");
        }
    }

    #[test]
    fn metadata_file_of_macos_is_no_manifest() {
        let root = tempfile::tempdir().unwrap();
        std::fs::write(root.path().join("a.yaml"), YAML).unwrap();
        std::fs::write(root.path().join("._a.yaml"), b"\0\x05\x16\x07Mac OS X\xff").unwrap();
        assert_eq!(read_manifests(root.path()).unwrap().len(), 1);
    }

    #[test]
    fn errors_name_the_line_and_not_its_value() {
        for (file_name, text) in [
            ("a.toml", TOML.replace("'1.10'", "7654321")),
            ("a.toml", TOML.replace("'1.10'", "'7654321")),
            ("a.yaml", YAML.replace("1.10", "[7654321]")),
            ("a.yaml", YAML.replace("{KEY: 1.10}", "KEY=7654321")),
            ("a.yaml", YAML.replace("1.10", "*7654321")),
            ("a.yaml", YAML.replace("1.10}", "!7654321 }")),
            ("a.yaml", YAML.replace("1.10", "!7654321 rest")),
            ("a.yaml", YAML.replace("1.10", "! 7654321")),
            ("a.yaml", YAML.replace("1.10", "7654321, KEY: 7654321")),
        ] {
            let message = format!("{:#}", read_text(file_name, &text).unwrap_err());
            assert!(message.contains("line 4") && !message.contains("7654321"), "{message}");
        }
    }
}
