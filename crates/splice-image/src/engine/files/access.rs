//! Lets an engine that runs as root access files with the rights of one of the program's threads.

use std::fs::File;
use std::os::fd::AsRawFd;

use anyhow::Result;
use rustix::fs::{Access, AtFlags, CWD, Gid, Uid};
use rustix::io::Errno;
use rustix::thread::{self, CapabilitySet};
use serde::{Deserialize, Serialize};

use crate::engine::parallel::run_on_new_thread;
use crate::engine::process::Fields;

#[derive(Clone, Serialize, Deserialize)]
pub struct FileCredentials {
    user_id: u32,
    group_id: u32,
    group_ids: Vec<u32>,
    capabilities: u64,
}

impl FileCredentials {
    /// `status_path` is a thread's file in `/proc`. Returns `None` if the engine is not root, and
    /// so has the program's rights anyway.
    pub fn read(status_path: String) -> Result<Option<Self>> {
        if !rustix::process::geteuid().is_root() {
            return Ok(None);
        }
        let status = Fields::read(status_path)?;
        let group_ids = status.get("Groups")?.split_ascii_whitespace().map(str::parse);
        // The last id of each line is that of file accesses.
        let read_id = |key| -> Result<u32> {
            Ok(status.get(key)?.split_ascii_whitespace().next_back().unwrap_or_default().parse()?)
        };
        Ok(Some(Self {
            user_id: read_id("Uid")?,
            group_id: read_id("Gid")?,
            group_ids: group_ids.collect::<Result<_, _>>()?,
            capabilities: status.parse_radix("CapEff", 16)?,
        }))
    }

    pub fn can_override_modes(&self) -> bool {
        self.capabilities & CapabilitySet::DAC_OVERRIDE.bits() != 0
    }

    /// Returns `None` if no thread with these credentials can be started.
    pub fn run_function<T: Send>(&self, function: impl FnOnce() -> T + Send) -> Option<T> {
        run_on_new_thread(|| self.apply_to_thread().ok().map(|()| function()))?
    }

    /// Ignores the file's ancestors, which a relative path or a descriptor may bypass. Returns
    /// `None` if the check itself fails.
    pub fn can_write(&self, file: &File) -> Option<bool> {
        let link = format!("/proc/self/fd/{}", file.as_raw_fd());
        let check_access = || rustix::fs::accessat(CWD, &link, Access::WRITE_OK, AtFlags::EACCESS);
        match self.run_function(check_access)? {
            Ok(()) => Some(true),
            Err(Errno::ACCESS | Errno::PERM | Errno::ROFS) => Some(false),
            Err(_) => None,
        }
    }

    fn apply_to_thread(&self) -> rustix::io::Result<()> {
        let (user, group) = (Uid::from_raw(self.user_id), Gid::from_raw(self.group_id));
        let mut sets = thread::capabilities(None)?;
        thread::set_keep_capabilities(true)?;
        thread::set_thread_groups(&Vec::from_iter(
            self.group_ids.iter().copied().map(Gid::from_raw),
        ))?;
        thread::set_thread_res_gid(group, group, group)?;
        thread::set_thread_res_uid(user, user, user)?;
        sets.effective = sets.permitted & CapabilitySet::from_bits_retain(self.capabilities);
        thread::set_capabilities(None, sets)
    }
}
