//! What an image needs from its next host.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostRequirements {
    /// The instruction set extensions that the program could detect whenever it loaded code, with
    /// the names of `/proc/cpuinfo`. Runtimes cache them, so every later host must have them.
    pub cpu_features: BTreeSet<String>,
    /// The anonymous and shared memory of all processes, resident or swapped.
    pub memory_bytes: u64,
}
