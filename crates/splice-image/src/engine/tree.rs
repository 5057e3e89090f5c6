//! The shape of a process tree: parents, sessions, process groups, threads and zombies.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::files::FileId;
use super::stop::StoppedProcess;

/// The field of proc_pid_stat(5) with a zombie's wait status.
const EXIT_CODE_FIELD: usize = 52;

/// What a process gets at its creation. If it changes, the target builds the process again.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    pub pid: i32,
    /// 0 for the root.
    pub parent_pid: i32,
    /// 0 for the session of the root's creator.
    pub session_id: i32,
    pub group_id: i32,
    /// The wait status of a zombie.
    pub exit_status: Option<i32>,
}

impl Lineage {
    pub fn read(stopped: &StoppedProcess) -> Result<Self> {
        let read_exit_status = || {
            Ok::<_, anyhow::Error>(
                stopped
                    .process
                    .read_stat()?
                    .get(EXIT_CODE_FIELD)
                    .map_or(0, |status| *status as i32),
            )
        };
        Ok(Self {
            pid: stopped.process.pid,
            parent_pid: stopped.parent_pid,
            session_id: stopped.status.get_innermost_id("NSsid")?,
            group_id: stopped.status.get_innermost_id("NSpgid")?,
            exit_status: stopped.threads.is_empty().then(read_exit_status).transpose()?,
        })
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct TreeUpdate {
    /// Children precede their parents.
    pub removed_pids: Vec<i32>,
    /// Parents precede their children. A zombie has no executable.
    pub added: Vec<(Lineage, Option<FileId>)>,
    /// The thread ids of each live process.
    pub threads: Vec<(i32, Vec<i32>)>,
    pub last_pid: Option<i32>,
}
