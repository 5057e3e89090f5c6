//! Chooses between the installed program and a kept one.

use std::{io, path::Path};

use anyhow::{Result, ensure};
use splice_api::AgentInstance;

use super::{KeptProgram, PROGRAM_DIRECTORY_VARIABLE, Program};
use crate::{host::Host, launcher::needs_namespaces};

pub(crate) enum SelectedProgram {
    /// It starts only once control expects its digest.
    Installed(Program),
    /// It is the program that control expects.
    Kept(KeptProgram),
}

impl Host {
    pub fn select_program(&self, assignment: &AgentInstance) -> Result<SelectedProgram> {
        let installed = self.programs.scan_program(assignment)?;
        let Some(expected_digest) = assignment.program_digest else {
            return Ok(SelectedProgram::Installed(installed));
        };
        if let Some(tree) = &installed.tree {
            ensure!(
                !self.launcher.overlaps_protected_path(&tree.root)?,
                "cannot use {PROGRAM_DIRECTORY_VARIABLE}: {:?} overlaps the agent's files",
                tree.root
            );
        }
        if assignment.failed_program_digests.contains(&installed.digest)
            && installed.digest != expected_digest
        {
            let find_program = || {
                ensure!(!needs_namespaces(assignment), "a forwarded server has its own mounts");
                let store = &self.program_store;
                let kept = store.find_program(&installed, expected_digest, &self.programs)?;
                kept.check_mount()?;
                Ok(kept)
            };
            let service = &assignment.service_name;
            match find_program() {
                Ok(kept) => return Ok(SelectedProgram::Kept(kept)),
                Err(error) => tracing::warn!(service, "cannot start a kept program: {error:#}"),
            }
        }
        Ok(SelectedProgram::Installed(installed))
    }

    /// Keeps the program with which the instance of `assignment` has started.
    pub fn keep_program(&self, assignment: &AgentInstance, program: &SelectedProgram) {
        let (store, service) = (&self.program_store, &assignment.service_name);
        let instance_path = self.directory.instance_path(assignment.instance_id);
        let result = match program {
            SelectedProgram::Installed(_) if needs_namespaces(assignment) => Ok(()),
            SelectedProgram::Installed(it) => {
                let is_protected = |path: &Path| {
                    self.launcher.overlaps_protected_path(path).map_err(io::Error::other)
                };
                store.add_program(&instance_path, it, &self.programs, is_protected)
            }
            SelectedProgram::Kept(kept) => {
                tracing::warn!(service, "the installed program has failed, so its kept copy runs");
                store.retain_program(&instance_path, kept)
            }
        };
        if let Err(error) = result {
            tracing::warn!(service, "cannot keep a copy of the program: {error:#}");
        }
    }
}
