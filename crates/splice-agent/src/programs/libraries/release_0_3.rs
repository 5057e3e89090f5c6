//! The imports that release 0.3.0 followed. The map holds its digests, so they must not change.

use std::{path::Path, sync::LazyLock};

use regex::Regex;

use super::{
    Import, has_prefix, list_matched_modules, list_package_entries, list_wrapped_programs,
    open_file, read_needed_libraries, read_source,
};

static PYTHON_IMPORT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?m)^[ \t\u{feff}]*(?:from[ \t]+([\w.]+)[ \t]+)?import[ \t]+(\([^)]*|[\w., \t]+)")
        .expect("the pattern is valid")
});
static NODE_IMPORT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"\b(?:require|import|from)\s*\(?\s*["']([^"'\s]+)["']"#)
        .expect("the pattern is valid")
});

pub(super) fn read_imports(path: &Path) -> Option<Vec<Import>> {
    let file = open_file(path).ok()?;
    let extension = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
    Some(match &*extension {
        "py" => list_matched_modules(&PYTHON_IMPORT, &read_source(file)?),
        "cjs" | "cts" | "js" | "mjs" | "mts" | "ts" => {
            let source = read_source(file)?;
            NODE_IMPORT.captures_iter(&source).map(|it| Import::Node(it[1].into())).collect()
        }
        _ if path.ends_with("package.json") => list_package_entries(&read_source(file)?),
        _ if extension == "sh" || has_prefix(&file, b"#!") => {
            list_wrapped_programs(&read_source(file)?)
        }
        _ => read_needed_libraries(file)?,
    })
}
