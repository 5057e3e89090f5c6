//! Reads a proxy's CPU time and memory from `/proc`.

use std::{fs, path::Path, time::Duration};

use anyhow::{Context, Result};

/// The slab objects of one idle TCP socket in an epoll set: socket, inode, dentry, file and epoll
/// item. The kernel does not attribute them to a process, so they are counted, not read.
const KERNEL_BYTES_PER_SOCKET: u64 = 4096;

/// Returns the CPU time of `pid` and its children.
pub fn read_cpu_time(pid: u32) -> Result<Duration> {
    let mut total_ns = 0;
    for pid in list_process_tree(pid)? {
        for task in fs::read_dir(format!("/proc/{pid}/task"))? {
            total_ns += read_number(task?.path().join("schedstat"), "")?;
        }
    }
    Ok(Duration::from_nanos(total_ns))
}

/// Returns the anonymous memory of `pid` and its children, plus the kernel memory of their sockets.
pub fn read_memory_bytes(pid: u32) -> Result<u64> {
    let mut total_bytes = 0;
    for pid in list_process_tree(pid)? {
        let descriptor_count = fs::read_dir(format!("/proc/{pid}/fd"))?.count() as u64;
        total_bytes += 1024 * read_number(format!("/proc/{pid}/smaps_rollup"), "Pss_Anon:")?;
        total_bytes += KERNEL_BYTES_PER_SOCKET * descriptor_count;
    }
    Ok(total_bytes)
}

fn list_process_tree(root: u32) -> Result<Vec<u32>> {
    let is_child = |pid| {
        read_number(format!("/proc/{pid}/status"), "PPid:")
            .is_ok_and(|parent| parent == u64::from(root))
    };
    let pids =
        fs::read_dir("/proc")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    Ok(pids.filter(|&pid| pid == root || is_child(pid)).collect())
}

/// Returns the number that follows `prefix` on the first line that starts with it.
fn read_number(path: impl AsRef<Path>, prefix: &str) -> Result<u64> {
    (fs::read_to_string(&path)?.lines())
        .find_map(|line| line.strip_prefix(prefix)?.split_whitespace().next()?.parse().ok())
        .with_context(|| format!("{} has no number after {prefix:?}", path.as_ref().display()))
}
