# The files that a process image writes outside its working directory

## The problem

The first images refused only a descriptor that was open for writing. A server that wrote a file and closed it moved, and left the file on
the old host: Redis with a `--working-directory` lost its `dump.rdb` that way. No test saw it, because all hosts of a development cluster share one file system.
`tests/separate_hosts.py` now gives each agent its own `/tmp` and disk. On it, 13 of 13 kinds of closed write moved without a refusal.

## How to see a write

The first three were tried in an earlier prototype, as `nobody`. The last two were only reasoned about.

| option | result |
|---|---|
| A read-only mount | The write fails with `EROFS`, so a server that works today would break. |
| overlayfs | 0.5 µs per open, but it cannot cover `/`, root's directories give `EOVERFLOW`, and writes never reach the host. |
| **Seccomp notifications** | 3 to 4 µs per open for writing. They name the path before the call runs. |
| fanotify | A mark on a whole file system needs a capability of the host, and a mark on a mount reports no rename or unlink. |
| `SECCOMP_RET_TRACE` | Every thread would be traced all the time, and every signal would stop it. |

The filter notifies on an `open` with a writing flag, and on each call that changes a name or an attribute. `write` and opens for reading stay free.

## A notification is not a write

Refusing on the notification itself would be wrong for most servers. They call `mkdir` on what exists, unlink what is absent, try paths that
they may not write, and create files that they remove again. So the log keeps each path's state from before the first call, and a query
compares it with the present. A refusal therefore also ends when the file is removed.

An existing file that was opened for writing counts as changed whatever its times say, because a write through a mapping need not change them.
Python's `__pycache__` is disposable by default. Otherwise the first import after an installation would pin a server to its host.

## Temporary files

A private `/tmp` would be simplest, but servers find sockets and input there. So what the program has *created* below a temporary directory moves, and nothing else:

- Ownership is per entry. The first design took a created directory with all that is in it. The first JVM on a host creates `/tmp/hsperfdata_USER`, so it would have taken, and deleted, the other JVMs' files.
- The target stages the files in a private subdirectory, syncs them, and renames them in the pause with `RENAME_NOREPLACE`. A conflict refuses the move before the release.
- Every JVM service has pid 2, so two of them want the same file. There a conflict leaves the target's file alone, and the mapping continues without a name.
- The source deletes its copy after the release, or the program could never move back. If both hosts have the same directory, that would delete the only copy.
  The source therefore creates a marker file. A target that sees it removes it and copies nothing, and the source deletes only if its marker is still there.
  Unlike a comparison of device and inode, that also holds on a network file system.

## Costs

20,000 times `open` and `close`, with a debug build of the monitor, at a load average of 73 on 32 cores, in three alternating runs:

| file | µs per open | signals that failed an open with `EINTR` |
|---|---|---|
| Without Splice | 3.8 to 5.7 | 0 of 196 |
| In the working directory | 47 to 64 | 344 of 2,921 |
| In `/tmp` | 64 to 103 | 328 of 3,953 |

The last column is the real price. Until the monitor has received a notification, the kernel lets a signal interrupt the call, and
`SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` covers only the time after that. A handler without `SA_RESTART` then makes the call fail with `EINTR`, as it may on NFS.
The measured program does nothing but open files, under 1,000 such signals a second. A time slice of 100 µs for the monitor's thread
did not help: 463 of 3,883 signals against 469 of 3,757, in six runs each at a load average of 84.

So `SECCOMP_RET_TRACE` has [replaced the notifications](image-call-tracing.md) after all.

Servers have since got [private temporary directories](private-temporary-directories.md), so the rules above apply only inside a directory of the host.
