# Proving that a moving file has not changed

**Problem.** The mirror skipped a file whose change time and length were those of its last copy. Three testers, all models, lost synced writes
that way in plain use. An equal time proves nothing in three cases:

1. A write through a mapping changes no time on a dirty page of ext4, and none at all after a read fault on tmpfs. The rounds sampled `maps`, and missed the mappings in between.
2. `write` sets the time before it copies its bytes, so a round can overtake it.
3. The test "older than 20 ms" compared the file system's clock with the host's, which differ on NFS.

| option | verdict |
|---|---|
| Compare every file that was open for writing in the pause | Exact, but a quiet database has all its files open, so the pause grows with its size. |
| An inotify watch on each file | It misses mappings, and takes watches and instances that the user's servers need. |
| Sample `maps` before the first round too | It leaves the mappings that begin and end between two samples. |
| Distrust tmpfs | It needs a list of file systems, and has the first option's pause there. |
| **Report each shared mapping, and read a file only after a stop** | Chosen. |

These were compared by reasoning, and only the last was built.

**The rule.** A round skips a file only if all of these hold:

- The mirror saw its change time and length, and at least one tick later (20 ms, or 2 s without fractions) the program was stopped. Every `write` that could leave that time has then ended. The tick is measured on the monotonic clock.
- The file was read after that stop, and still has that time and length.
- It had no shared mapping at the move's first stop, and the seccomp filter has reported none since. An unreadable `maps` or descriptor aborts the move.

A move with files therefore lists them, waits one tick, stops the program once, and only then reads them. Without that stop each quiet file would be read twice.

**What it still assumes.** A `write` changes the change time, as POSIX requires. A program of the host that writes into the directory is not stopped, so for it only that time counts.

**Durability.** The target syncs the files and directories that a round has changed before it applies the next record, on up to 16 threads, so that
they share journal commits. `syncfs` would wait for every other service's writes. A change of only the modification time is not synced, so a quiet server's pause has no sync.

**Costs.** The median and the longest pause of 7 moves of a Python server, on ext4 at a load average of 51 on 32 cores. The new build is a debug build and 0.5.0 a release build,
so compare each column's rows. The new build also has other fixes, and private temporary directories.

| server's files | 0.5.0 | now |
|---|---|---|
| None | 7.7 ms, 11 ms | 13.5 ms, 18 ms |
| 64 quiet files of 1 MiB, open for writing | 7.2 ms, 23 ms | 13.8 ms, 25 ms |
| A log with a write every 2 ms | 5.5 ms, 18 ms | 20.8 ms, 62 ms |

So quiet files add nothing, and the sync adds about 7 ms. An `mmap` with `MAP_SHARED` and its `munmap` took 29 µs instead of 5.5, also between moves.
A move with files starts 20 ms later.
