# A move took memory that nobody had counted, and shared memory counted many times

**Finder.** An independent tester, a model.

**Symptoms.** A server with 2 GiB of unused shared memory was killed by its own move. A move into an agent's full cgroup killed another service.
133 workers that shared 1 GiB "needed" 135 GiB, so no host had room.

| cause | fix |
|---|---|
| Reading a hole of shared memory allocates it. | Each stop asks `mincore` about the pages that were holes so far, and only the others are read. |
| The agent reported `MemAvailable`. | It reports the lowest remainder of its cgroups, page cache included, if that is less. |
| The kernel killed the largest process, not the new one. | A skeleton has `oom_score_adj` 1000 until it is staged. |
| `RssShmem` was added over all processes. | If that could count over 64 MiB twice, `Pss_Shmem` is added instead. |

`mincore` also reports a page on a disk as absent. So its answer counts only on a tmpfs, and only if the mapping has no swapped page afterwards. Otherwise all pages are read, as before.

**Rejected.** Opening `/proc/PID/map_files` and using `SEEK_DATA`: it needs a capability that the shipped unit lacks. Always reading `smaps_rollup`: it walks every page of every process each second.

**Tests.** `memory::holes_of_shared_memory_stay_unallocated` and `memory::shared_memory_counts_once` in `crates/splice-image/tests/images`, and `remainder_of_a_cgroup_includes_its_page_cache`.
