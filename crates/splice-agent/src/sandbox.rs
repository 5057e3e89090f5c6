//! Confines an instance with Landlock, so that it cannot reach the agent or another instance.
//!
//! Landlock only grants access, to whole trees. To withhold a path, the ruleset grants every
//! sibling of it and of its ancestors. Each ruleset is also a domain of its own, whose processes
//! cannot trace, signal or read the `/proc` entries of a process outside it.

mod truncation;

use std::{
    collections::BTreeSet,
    fs, io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use landlock::{
    ABI, AccessFs, BitFlags, CompatLevel, Compatible, PathBeneath, PathFd, Ruleset, RulesetAttr,
    RulesetCreatedAttr, Scope,
};
use rustix::fs::{Mode, OFlags};
use seccompiler::BpfProgram;

use crate::mounts::{list_aliases, read_mounts};

/// The paths that no instance may open.
#[derive(Clone)]
pub(crate) struct Sandbox {
    pub protected_paths: Vec<PathBuf>,
    /// Denies what the kernel's Landlock cannot.
    pub filter: Option<BpfProgram>,
}

impl Sandbox {
    /// Fails if the kernel does not enforce Landlock.
    pub fn new(protected_paths: Vec<PathBuf>) -> Result<Self> {
        let mut sandbox = Self { protected_paths, filter: None };
        sandbox.resolve_paths()?.build_ruleset(&[], Vec::new(), &[])?;
        let is_enforced = |access: AccessFs| {
            let ruleset = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
            ruleset.handle_access(access).is_ok()
        };
        if !is_enforced(AccessFs::Truncate) {
            sandbox.filter = Some(truncation::build_filter().context(
                "isolate_instances needs Linux 6.2 on this architecture, or an instance could \
                 empty the agent's files",
            )?);
        }
        if !is_enforced(AccessFs::Refer) {
            tracing::warn!(
                "this kernel has Landlock ABI 1, so instances cannot rename or link a file into \
                 another directory: use Linux 5.19, or set isolate_instances = false"
            );
        }
        Ok(sandbox)
    }

    /// Returns a sandbox with every canonical path that the protected ones have now.
    pub fn resolve_paths(&self) -> Result<Self> {
        // A missing file has no target, and only its name needs protection.
        let targets = self.protected_paths.iter().filter_map(|path| path.canonicalize().ok());
        let names = (self.protected_paths.iter())
            .filter_map(|path| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?)));
        let mounts = read_mounts().context("cannot read the mounts")?;
        let paths = targets
            .chain(names)
            .flat_map(|path| list_aliases(&mounts, &path).into_iter().chain([path]));
        Ok(Self { protected_paths: paths.collect(), filter: self.filter.clone() })
    }

    /// Returns a ruleset that withholds the protected paths, except `own_paths` below them.
    /// `own_directories` are new mounts, such as `/proc`, which the rules for the host's do not cover.
    pub fn build_ruleset(
        &self,
        own_paths: &[&PathBuf],
        own_directories: Vec<OwnedFd>,
        readable_paths: &[&Path],
    ) -> Result<OwnedFd> {
        // Listing stays allowed, or no instance could list `/`.
        let access: BitFlags<_> = AccessFs::from_write(ABI::V3) | AccessFs::ReadFile;
        let mut ruleset =
            Ruleset::default().handle_access(access)?.scope(Scope::Signal)?.create()?;
        let public_paths = self.list_public_paths().context("cannot list the instance's paths")?;
        for path in public_paths.iter().chain(own_paths.iter().copied()) {
            // A symbolic link is not followed, because its target may contain a protected path.
            let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            if let Ok(descriptor) = rustix::fs::open(path, flags, Mode::empty()) {
                ruleset = ruleset.add_rule(PathBeneath::new(descriptor, access))?;
            }
        }
        for descriptor in own_directories {
            ruleset = ruleset.add_rule(PathBeneath::new(descriptor, access))?;
        }
        for path in readable_paths {
            ruleset = ruleset.add_rule(PathBeneath::new(PathFd::new(path)?, AccessFs::ReadFile))?;
        }
        Option::from(ruleset).context(
            "isolate_instances needs a kernel with Landlock enabled: add `landlock` to the `lsm` \
             boot parameter, or set isolate_instances = false if all services trust each other",
        )
    }

    /// Returns a directory for temporary files, if the usual one leads to a protected path.
    pub fn find_temporary_directory(&self) -> Option<&'static Path> {
        let is_usable = |directory: &&Path| {
            !self.protected_paths.iter().any(|path| path.starts_with(directory))
        };
        let alternatives = ["/var/tmp", "/dev/shm"].map(Path::new);
        alternatives.into_iter().find(is_usable).filter(|_| !is_usable(&&*std::env::temp_dir()))
    }

    fn list_public_paths(&self) -> io::Result<Vec<PathBuf>> {
        let protected: BTreeSet<_> = self.protected_paths.iter().map(PathBuf::as_path).collect();
        let is_protected = |path: &Path| path.ancestors().any(|path| protected.contains(path));
        let ancestors: BTreeSet<_> = protected.iter().flat_map(|path| path.ancestors()).collect();
        let mut paths = Vec::new();
        for directory in ancestors.iter().filter(|directory| !is_protected(directory)) {
            match fs::read_dir(directory) {
                Err(error)
                    if matches!(
                        error.kind(),
                        io::ErrorKind::PermissionDenied | io::ErrorKind::NotFound
                    ) => {}
                entries => paths.extend(entries?.flatten().map(|entry| entry.path())),
            }
        }
        paths.retain(|path| !ancestors.contains(path.as_path()));
        Ok(paths)
    }
}
