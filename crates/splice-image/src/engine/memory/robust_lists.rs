//! Hides the robust mutexes that the threads of a stopped copy of a program hold.
//!
//! The kernel marks them as abandoned when it kills a thread. One of the two copies is always
//! killed, and the other would see that in a file that both hosts map.

use anyhow::Result;
use zerocopy::IntoBytes;

use crate::engine::process::ThreadMemory;

/// A `struct robust_list_head`: the first entry, the offset of the futex, and the pending entry.
type ListHead = [u64; 3];

/// The host's id of each thread that holds a mutex, and the address and the content of its head.
#[derive(Default)]
pub struct HiddenRobustLists(Vec<(i32, u64, ListHead)>);

impl HiddenRobustLists {
    /// The memory must have been copied.
    pub fn hide_list(&mut self, host_tid: i32, address: u64) -> Result<()> {
        let (memory, mut head) = (ThreadMemory(host_tid), ListHead::default());
        // The kernel cannot read such a head either.
        if memory.read(address, head.as_mut_bytes()).is_err() {
            return Ok(());
        }
        let empty = [address, head[1], 0];
        if head != empty {
            memory.write(address, empty.as_bytes())?;
            self.0.push((host_tid, address, head));
        }
        Ok(())
    }

    /// Must precede the resumption of the threads.
    pub fn reveal_lists(&self) {
        for (host_tid, address, head) in &self.0 {
            // It fails only for a thread that has been killed.
            let _ = ThreadMemory(*host_tid).write(*address, head.as_bytes());
        }
    }
}
