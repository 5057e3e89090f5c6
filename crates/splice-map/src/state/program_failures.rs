//! The programs that have failed in place of another one.
//!
//! `Cluster::failed_programs` has those that have failed under the running revision. One that came
//! with a new revision may be innocent, or be installed at another path. It is only *suspected*: no
//! start of a service's running revision may find it, and any other move may deploy it.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::Cluster;

const MAX_FAILURE_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct ProgramFailure {
    digest: u64,
    replaced_digest: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ProgramFailures {
    /// Oldest first.
    entries: VecDeque<ProgramFailure>,
    /// The proposal that is being applied has added an entry, which may concern any replica.
    #[serde(skip)]
    pub has_new_entry: bool,
}

impl Cluster {
    /// Records that the program `digest` has failed for a service that ran `replaced_digest`.
    pub fn record_program_failure(&mut self, digest: u64, replaced_digest: u64) {
        if self.is_version_6() {
            let failure = ProgramFailure { digest, replaced_digest };
            let ProgramFailures { entries, has_new_entry } = &mut self.program_failures;
            entries.retain(|it| *it != failure);
            entries.push_back(failure);
            entries.drain(..entries.len().saturating_sub(MAX_FAILURE_COUNT));
            *has_new_entry = true;
        }
    }

    pub fn clear_program_failure(&mut self, digest: u64) {
        self.failed_programs.remove(&digest);
        self.program_failures.entries.retain(|it| it.digest != digest);
    }

    /// Iterates over the failed and the suspected programs. A digest may repeat.
    pub fn iter_suspected_programs(&self) -> impl Iterator<Item = u64> {
        let suspected = self.program_failures.entries.iter().map(|it| it.digest);
        self.failed_programs.iter().copied().chain(suspected)
    }

    /// Returns whether a failed program may have overwritten the program `digest`. Earlier versions
    /// and the safeguards of a restore do not record what a program has replaced.
    pub fn may_be_overwritten(&self, digest: u64) -> bool {
        let entries = &self.program_failures.entries;
        let has_entry = |failed: u64| entries.iter().any(|it| it.digest == failed);
        entries.iter().any(|it| it.replaced_digest == digest)
            || self.failed_programs.iter().any(|&it| it != digest && !has_entry(it))
    }
}
