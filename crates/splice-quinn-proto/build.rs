//! Copies the source of the registry's quinn-proto to `OUT_DIR/patched`, and applies `patches/*.patch`
//! in the order of their names.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{bail, ensure, Context, Result};
use diffy::patch_set::{FileOperation, ParseOptions, PatchKind, PatchSet};
use walkdir::WalkDir;

fn main() -> Result<()> {
    println!("cargo::rerun-if-changed=Cargo.toml");
    println!("cargo::rerun-if-changed=patches");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").context("OUT_DIR is not set")?);
    let upstream_directory = find_upstream_directory(&output_directory.join("probe"))?;
    let patched_directory = output_directory.join("patched");
    copy_directory(&upstream_directory.join("src"), &patched_directory.join("src"))?;
    for entry in WalkDir::new("patches").sort_by_file_name() {
        let path = entry?.into_path();
        if path.extension().is_some_and(|extension| extension == "patch") {
            apply_patch(&path, &patched_directory)
                .with_context(|| format!("cannot apply {}", path.display()))?;
        }
    }
    remove_inner_attributes(&patched_directory.join("src/lib.rs"))
}

/// Asks Cargo where it has unpacked the dependency `upstream`.
///
/// The query uses a manifest in `probe_directory` that has only this dependency. The workspace's
/// own would need every package of every member, and an offline build may lack some.
fn find_upstream_directory(probe_directory: &Path) -> Result<PathBuf> {
    let manifest = fs::read_to_string("Cargo.toml")?;
    let dependency = manifest.lines().find(|line| line.starts_with("upstream = "));
    let dependency = dependency.context("Cargo.toml has no dependency named upstream")?;
    let manifest_path = probe_directory.join("Cargo.toml");
    fs::create_dir_all(probe_directory)?;
    let header = "[workspace]\n[package]\nname = 'probe'\nedition = '2021'\n[lib]\npath = 'lib.rs'";
    fs::write(&manifest_path, format!("{header}\n[dependencies]\n{dependency}\n"))?;
    fs::write(probe_directory.join("Cargo.lock"), fs::read("../../Cargo.lock")?)?;
    // A build that ignores Cargo.lock may not have downloaded the locked versions.
    let metadata = read_metadata(&manifest_path, &["--offline"])
        .or_else(|_| read_metadata(&manifest_path, &[]))?;
    let mut packages = metadata["packages"].as_array().into_iter().flatten();
    let package = packages.find(|package| package["name"] == "quinn-proto");
    let directory =
        package.and_then(|package| Path::new(package["manifest_path"].as_str()?).parent());
    Ok(directory.context("cargo metadata lists no package named quinn-proto")?.into())
}

fn read_metadata(manifest_path: &Path, options: &[&str]) -> Result<serde_json::Value> {
    let output = Command::new(env::var_os("CARGO").context("CARGO is not set")?)
        .args(["metadata", "--format-version=1", "--filter-platform", &env::var("TARGET")?])
        .args(options)
        .arg("--manifest-path")
        .arg(manifest_path)
        .output()?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "cargo metadata failed: {errors}");
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Replaces the directory `destination` with a writable copy of `source`.
fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        if entry.path().is_dir() {
            fs::create_dir_all(path)?;
        } else {
            fs::write(path, fs::read(entry.path())?)?;
        }
    }
    Ok(())
}

/// Applies a patch in Git's format. A hunk may be at another line, but its context must match.
fn apply_patch(patch_path: &Path, directory: &Path) -> Result<()> {
    let text = fs::read_to_string(patch_path)?;
    for file_patch in PatchSet::parse(&text, ParseOptions::gitdiff()) {
        let file_patch = file_patch?;
        let (name, content) = match file_patch.operation().strip_prefix(1) {
            FileOperation::Create(name) => (name, String::new()),
            FileOperation::Modify { original, modified } if original == modified => {
                let content = fs::read_to_string(directory.join(&*original));
                (modified, content.with_context(|| format!("cannot read {original}"))?)
            }
            operation => bail!("a patch may only create and modify files, but has {operation:?}"),
        };
        let PatchKind::Text(hunks) = file_patch.patch() else { bail!("{name} is a binary file") };
        let content = diffy::apply(&content, hunks).with_context(|| format!("in {name}"))?;
        let path = directory.join(&*name);
        fs::create_dir_all(path.parent().expect("the path is inside the directory"))?;
        fs::write(path, content)?;
    }
    Ok(())
}

/// `include!` accepts no inner attributes. Their lines stay empty, which keeps the line numbers.
fn remove_inner_attributes(path: &Path) -> Result<()> {
    let content = fs::read_to_string(path)?;
    let is_inner = |line: &str| line.starts_with("//!") || line.starts_with("#![");
    let lines: Vec<_> = content.lines().map(|it| if is_inner(it) { "" } else { it }).collect();
    Ok(fs::write(path, lines.join("\n"))?)
}
