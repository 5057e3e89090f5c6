//! The scheduling policy, CPU affinity and I/O priority of a thread.

use std::io;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::Cause;
use crate::engine::sys::scheduling::{self, AffinityMask, SchedulingPolicy};

/// A field is `None` if the thread keeps the value that it has inherited from its host.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Scheduling {
    policy: Option<SchedulingPolicy>,
    affinity: Option<AffinityMask>,
    io_priority: Option<i64>,
}

impl Scheduling {
    pub fn read(host_tid: i32) -> Result<Self> {
        Ok(Self {
            policy: Some(scheduling::get_policy(host_tid)?),
            affinity: Some(scheduling::get_affinity(host_tid)?),
            io_priority: Some(scheduling::get_io_priority(host_tid)?),
        })
    }

    pub fn subtract(self, inherited: &Self) -> Self {
        Self {
            policy: self.policy.filter(|_| self.policy != inherited.policy),
            affinity: self.affinity.filter(|_| self.affinity != inherited.affinity),
            io_priority: self.io_priority.filter(|_| self.io_priority != inherited.io_priority),
        }
    }

    pub fn apply(&self, host_tid: i32) -> Result<(), Cause> {
        let check = |name: &str, result: Option<io::Result<()>>| match result {
            Some(Err(error)) => {
                Err(Cause::IncompatibleTarget(format!("rejects a thread's {name}: {error}")))
            }
            _ => Ok(()),
        };
        check(
            "scheduling policy",
            self.policy.map(|policy| scheduling::set_policy(host_tid, policy)),
        )?;
        check("CPU affinity", self.affinity.map(|mask| scheduling::set_affinity(host_tid, mask)))?;
        check(
            "I/O priority",
            self.io_priority.map(|priority| scheduling::set_io_priority(host_tid, priority)),
        )
    }
}

/// Keeps a new process, and those that it creates, on the CPUs with numbers below `cpu_count`.
pub fn limit_affinity(host_pid: i32, cpu_count: u32) -> Result<()> {
    let allowed = scheduling::get_affinity(host_pid)?;
    let mut mask = allowed;
    for number in cpu_count as usize..64 * mask.len() {
        mask[number / 64] &= !(1 << (number % 64));
    }
    anyhow::ensure!(
        mask != AffinityMask::default(),
        Cause::IncompatibleTarget(format!(
            "offers no CPU with a number below {cpu_count}, the count on an earlier host"
        ))
    );
    if mask != allowed {
        scheduling::set_affinity(host_pid, mask)?;
    }
    Ok(())
}
