//! The memory that new instances can use, within the limits of the agent's cgroups.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use procfs::{Current, Meminfo, process::Process};

/// For each version of cgroups: the files with the limit and the usage, and the keys of the page
/// cache in `memory.stat`.
const CONTROLLERS: [[&str; 4]; 2] = [
    ["memory.max", "memory.current", "active_file", "inactive_file"],
    ["memory.limit_in_bytes", "memory.usage_in_bytes", "total_active_file", "total_inactive_file"],
];

/// The root and the mount point of each hierarchy, and whether it has version 2.
static MOUNTS: LazyLock<Vec<(String, PathBuf, bool)>> = LazyLock::new(|| {
    let mounts = Process::myself().and_then(|it| it.mountinfo()).into_iter().flatten();
    let mounts = mounts.filter(|it| {
        it.fs_type == "cgroup2" || it.fs_type == "cgroup" && it.super_options.contains_key("memory")
    });
    mounts.map(|it| (it.root, it.mount_point, it.fs_type == "cgroup2")).collect()
});

pub(crate) fn read_available_bytes() -> Option<u64> {
    let mut min_bytes = Meminfo::current().ok()?.mem_available?;
    for cgroup in Process::myself().and_then(|it| it.cgroups()).into_iter().flatten() {
        let has_memory = cgroup.controllers.iter().any(|name| name == "memory");
        for (root, mount_point, is_version_2) in &*MOUNTS {
            let is_member = if *is_version_2 { cgroup.hierarchy == 0 } else { has_memory };
            let path = Path::new(&cgroup.pathname).strip_prefix(root).ok().filter(|_| is_member);
            let ancestors = path.into_iter().flat_map(Path::ancestors);
            let remainders = ancestors.filter_map(|it| read_remainder(&mount_point.join(it)));
            min_bytes = remainders.fold(min_bytes, u64::min);
        }
    }
    Some(min_bytes)
}

/// Returns `None` if the cgroup at `directory` has no limit. The kernel can reclaim its page cache.
fn read_remainder(directory: &Path) -> Option<u64> {
    let read_text = |name| fs::read_to_string(directory.join(name)).ok();
    let read_number = |name| read_text(name)?.trim().parse::<u64>().ok();
    CONTROLLERS.into_iter().find_map(|[limit, usage, cache_keys @ ..]| {
        let limit_bytes = read_number(limit).filter(|bytes| *bytes < 1 << 62)?;
        let statistics = read_text("memory.stat")?;
        let fields = statistics.lines().filter_map(|line| line.split_once(' '));
        let cache = fields.filter(|(key, _)| cache_keys.contains(key));
        let cache_bytes: u64 = cache.filter_map(|(_, value)| value.parse::<u64>().ok()).sum();
        Some(limit_bytes.saturating_sub(read_number(usage)?.saturating_sub(cache_bytes)))
    })
}

#[test]
fn remainder_of_a_cgroup_includes_its_page_cache() {
    for [limit, usage, active, inactive] in CONTROLLERS {
        let directory = tempfile::tempdir().unwrap();
        let write_file = |name, text: &str| fs::write(directory.path().join(name), text).unwrap();
        write_file(usage, "900\n");
        write_file("memory.stat", &format!("shmem 50\n{active} 20\n{inactive} 3\n"));
        for (text, expected) in [("1000", Some(123)), ("max", None), ("9223372036854771712", None)]
        {
            write_file(limit, text);
            assert_eq!(read_remainder(directory.path()), expected);
        }
    }
}
