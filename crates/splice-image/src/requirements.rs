//! What an image needs from its next host.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostRequirements {
    /// The instruction set extensions of the current host, with the names of `/proc/cpuinfo`. The
    /// program can probe them at any time and cache the result, so every later host must have them.
    pub cpu_features: BTreeSet<String>,
    /// The extensions with registers for which the program has reserved no space.
    pub excluded_cpu_features: BTreeSet<String>,
    /// The anonymous and shared memory of all processes, resident or swapped.
    pub memory_bytes: u64,
}
