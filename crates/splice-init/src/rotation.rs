//! `splice rotate-ca`: replaces the cluster's certificate authority in three steps.

use std::{
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use splice_identity::{
    Authority, CredentialFiles, Credentials, DEFAULT_LIFETIME, write_private_file,
};

use crate::{
    cluster::{open_authority, write_intermediate},
    layout,
};

/// Inside the authority's directory: its successor, and the root that it has replaced.
const NEXT_DIRECTORY: &str = "next";
const PREVIOUS_ROOT_FILE: &str = "previous-root.pem";

/// Arguments of `splice rotate-ca`.
#[derive(Debug, clap::Args)]
pub struct RotationArguments {
    step: Step,
    /// The directory that `splice init` wrote.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Create the new authority, and add its root to every ca.pem.
    Trust,
    /// Give the control nodes the new intermediate, and the operator a new certificate.
    Switch,
    /// Remove the old root from every ca.pem.
    Finish,
}

/// Runs one step, which may be repeated, and prints what the operator must do next.
pub fn run_rotation(RotationArguments { step, directory }: RotationArguments) -> Result<()> {
    let authority_directory = directory.join(layout::AUTHORITY_DIRECTORY);
    let root_pem = read_root(&authority_directory.join("root.pem"))?;
    let next_directory = authority_directory.join(NEXT_DIRECTORY);
    let previous_root_file = authority_directory.join(PREVIOUS_ROOT_FILE);
    match step {
        Step::Trust => {
            ensure!(
                !previous_root_file.exists(),
                "the last rotation has not ended: run the step `finish`"
            );
            open_next_intermediate(&next_directory)?;
            write_bundles(&directory, &read_trusted_roots(&authority_directory)?)?;
            println!(
                "Copy ca.pem to every node and operator, send each node SIGHUP, then run `switch`."
            );
        }
        Step::Switch => {
            if next_directory.exists() {
                check_members(&directory, &read_root(&next_directory.join("root.pem"))?)?;
                if !previous_root_file.exists() {
                    write_private_file(&previous_root_file, root_pem)?;
                }
                install_next_authority(&directory, &next_directory)?;
            }
            ensure!(previous_root_file.exists(), "no rotation has begun: run the step `trust`");
            println!(
                "Copy intermediate.pem and intermediate-key.pem to each control node, and send it \
                 SIGHUP. Run `finish` once splice_control_old_issuer_connections stays 0 on all, \
                 and `splice status` lists no silent node or holder."
            );
        }
        Step::Finish => {
            ensure!(!next_directory.exists(), "the old authority is in use: run the step `switch`");
            write_bundles(&directory, &root_pem)?;
            if previous_root_file.exists() {
                fs::remove_file(previous_root_file)?;
            }
            println!("Copy ca.pem to every node and operator, and send each node SIGHUP.");
        }
    }
    Ok(())
}

/// Returns the content of every `ca.pem`. During a rotation it has the old and the new root.
pub(crate) fn read_trusted_roots(authority_directory: &Path) -> Result<String> {
    let files = [
        authority_directory.join(PREVIOUS_ROOT_FILE),
        authority_directory.join("root.pem"),
        authority_directory.join(NEXT_DIRECTORY).join("root.pem"),
    ];
    let roots = files.iter().filter(|file| file.exists()).map(|file| read_root(file));
    Ok(roots.collect::<Result<Vec<_>>>()?.join("\n"))
}

fn read_root(file: &Path) -> Result<String> {
    fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))
}

fn open_next_intermediate(directory: &Path) -> Result<Authority> {
    // OpenSSL selects a root by its name.
    let name = format!("Splice cluster CA {}", SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
    let root = open_authority(&directory.join("root.pem"), || Authority::create_root(&name))?;
    open_authority(&directory.join("intermediate.pem"), || root.create_intermediate())
}

/// Fails if the switch would stop halfway, after which `trust` could not be repeated.
fn check_members(directory: &Path, next_root_pem: &str) -> Result<()> {
    for member_directory in list_member_directories(directory)? {
        let files = CredentialFiles::default().resolve_paths(&member_directory);
        ensure!(
            read_root(&files.ca_file)?.contains(next_root_pem),
            "{} lacks the new root: repeat the step `trust`",
            files.ca_file.display()
        );
        if member_directory.join("operator.toml").exists() {
            Credentials::load(&files).with_context(|| {
                format!("cannot renew {}: issue it again, or remove it", member_directory.display())
            })?;
        }
    }
    Ok(())
}

fn install_next_authority(directory: &Path, next_directory: &Path) -> Result<()> {
    let intermediate = open_next_intermediate(next_directory)?;
    for member_directory in list_member_directories(directory)? {
        if member_directory.join("control.toml").exists() {
            write_intermediate(&intermediate, &member_directory)?;
        } else if member_directory.join("operator.toml").exists() {
            let files = CredentialFiles::default().resolve_paths(&member_directory);
            let credentials = Credentials::load(&files)?;
            let chain = intermediate.recertify_key(&credentials, DEFAULT_LIFETIME)?;
            credentials.replace_certificate(&chain)?;
        }
    }
    for entry in fs::read_dir(next_directory)? {
        let entry = entry?;
        write_private_file(
            &next_directory.with_file_name(entry.file_name()),
            fs::read(entry.path())?,
        )?;
    }
    // A repeated step must not find a part of the directory.
    let installed_directory = next_directory.with_extension("installed");
    fs::rename(next_directory, &installed_directory)?;
    Ok(fs::remove_dir_all(installed_directory)?)
}

fn write_bundles(directory: &Path, bundle: &str) -> Result<()> {
    for member_directory in list_member_directories(directory)? {
        write_private_file(&member_directory.join(CredentialFiles::default().ca_file), bundle)?;
    }
    Ok(())
}

/// Returns the directories of nodes and operators, which are those with a certificate.
fn list_member_directories(directory: &Path) -> Result<Vec<PathBuf>> {
    if directory.join(CredentialFiles::default().certificate_file).exists() {
        return Ok(vec![directory.to_owned()]);
    }
    let mut directories = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            directories.extend(list_member_directories(&entry.path())?);
        }
    }
    Ok(directories)
}
