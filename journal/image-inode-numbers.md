# A moved file has another inode number, so an open SQLite database refuses

## Problem

An independent tester, a model, moved a Python server with an SQLite database in its working directory. The move completed, and the
descriptors, locks and shared mappings were all restored. The same statements, without and with one move, then gave:

| case | without a move | after a move |
|---|---|---|
| Default journal mode, one more insert | 2 rows | `attempt to write a readonly database` |
| WAL, a second connection writes during the first one's transaction | `database is locked` | It writes. |
| WAL, a second connection inserts and closes, then the first inserts | Rows 1, 2 and 3 | Rows 1 and 2. The committed row 3 is lost. |

The target's file is a copy, so `stat` gives it another `st_ino`. SQLite remembers the old number. It takes a changed one for a renamed
database, which explains the first case. It also finds a process's locks and WAL index by device and inode, because POSIX locks do not
exclude connections of one process. A new connection thus believes that it is alone, and deletes the log when it closes.

The wrong guess was that the kernel's state is all that a program depends on. The engine's test committed a WAL transaction across a move
and passed, because its second connection only read.

## Options

Only the last one was built, so the others have no measurements.

| option | assessment |
|---|---|
| Create the copy with the same number | Ordinary file systems and tmpfs have no call for that. |
| Answer `stat` calls from the seccomp monitor, with a table from new to old numbers | The table would travel with the image. The monitor would resolve paths with the caller's rights, and also rewrite `getdents` and `/proc`. A signal can fail a notified call with `EINTR`, which no program expects of `fstat`. |
| A FUSE file system for the working directory | It chooses `st_ino`, but not `st_dev`, which SQLite compares too. Agents would need `/dev/fuse`, and the sidecar would serve every lookup. |
| Replace the pair of numbers in the program's memory | It is not exact: a stopped thread may hold the old pair in registers, and other libraries store it hashed. |
| Refuse while a database is open | Chosen. It reads 16 bytes of each open file whose size is a multiple of 512. |

Answering `stat` is the way to move an open database, once the monitor can intercept calls without `EINTR`, as with `SECCOMP_RET_TRACE`.
Only a restored process needs it, and only for files that were open at a move.

## What remains

A database is recognized by its header, by its WAL index, or by its extension while it is empty. Outside WAL mode, an encrypted one or an
empty one with another name is missed, and its writes fail after a move.
Other programs that compare inode numbers see a replaced file: a log follower reads it again, for example.
Closed and in-memory databases move.
