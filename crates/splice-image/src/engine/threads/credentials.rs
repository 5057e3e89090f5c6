//! The user, groups and capabilities of a thread.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use syscalls::Sysno;

use crate::Cause;
use crate::engine::batch::{Batch, BatchResults, words};

const CAPABILITY_HEADER: [u32; 2] = [0x2008_0522, 0];
const MAX_GROUP_COUNT: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct Credentials {
    /// `None` unless the program started as root. It then cannot have changed them, and it
    /// continues as the user that runs the target's services.
    ids: Option<Ids>,
    /// The effective, permitted and inheritable sets: their low halves, then their high halves.
    capabilities: [u32; 6],
    keeps_capabilities: bool,
}

#[derive(Serialize, Deserialize)]
struct Ids {
    /// The real, effective, saved and file system ids.
    users: [u32; 4],
    groups: [u32; 4],
    supplementary_groups: Vec<u32>,
}

impl Credentials {
    /// Appends the queries to `batch`, and returns the function that reads their results.
    pub fn push_queries(
        batch: &mut Batch,
        is_root_user: bool,
    ) -> impl FnOnce(&BatchResults) -> Result<Self> + use<> {
        let queries = [(Sysno::getresuid, Sysno::setfsuid), (Sysno::getresgid, Sysno::setfsgid)];
        let id_queries = queries.map(|(get_call, file_system_call)| {
            let output = batch.reserve::<[u32; 3]>();
            batch.push(get_call, [0, 4, 8].map(|offset| output.address + offset));
            // With an invalid id, the call only returns the current one.
            (output, batch.push(file_system_call, words![u32::MAX]))
        });
        let groups = batch.reserve::<[u32; MAX_GROUP_COUNT]>();
        let groups_call =
            batch.push_fallible(Sysno::getgroups, words![MAX_GROUP_COUNT, groups.address]);
        let (header, capabilities) = (batch.store(&CAPABILITY_HEADER), batch.reserve::<[u32; 6]>());
        batch.push(Sysno::capget, [header, capabilities.address]);
        let keep_call = batch.push(Sysno::prctl, words![libc::PR_GET_KEEPCAPS]);
        move |results| {
            let group_count = results.get(groups_call);
            let cause = || Cause::Attribute(format!("has more than {MAX_GROUP_COUNT} groups"));
            ensure!(group_count >= 0 || !is_root_user, cause());
            let [users, primary_groups] = id_queries.map(|(output, call)| {
                let [real, effective, saved] = results.load(output);
                [real, effective, saved, results.get(call) as u32]
            });
            let ids = is_root_user.then(|| Ids {
                users,
                groups: primary_groups,
                supplementary_groups: results.load(groups)[..group_count as usize].to_vec(),
            });
            Ok(Self {
                ids,
                capabilities: results.load(capabilities),
                keeps_capabilities: results.get(keep_call) != 0,
            })
        }
    }

    /// This also drops the skeleton's `CAP_CHECKPOINT_RESTORE`.
    pub fn push_restore(&self, batch: &mut Batch) {
        if let Some(Ids { users, groups, supplementary_groups }) = &self.ids {
            batch.push(Sysno::prctl, words![libc::PR_SET_KEEPCAPS, 1]);
            let list = batch.store(&supplementary_groups[..]);
            batch.push(Sysno::setgroups, words![supplementary_groups.len(), list]);
            batch.push(Sysno::setresgid, words![groups[0], groups[1], groups[2]]);
            batch.push(Sysno::setfsgid, words![groups[3]]);
            batch.push(Sysno::setresuid, words![users[0], users[1], users[2]]);
            batch.push(Sysno::setfsuid, words![users[3]]);
        }
        let (header, capabilities) =
            (batch.store(&CAPABILITY_HEADER), batch.store(&self.capabilities));
        batch.push(Sysno::capset, [header, capabilities]);
        batch.push(Sysno::prctl, words![libc::PR_SET_KEEPCAPS, self.keeps_capabilities]);
    }
}
