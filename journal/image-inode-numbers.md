# A moved file keeps its device and inode numbers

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

| option | assessment |
|---|---|
| Create the copy with the same number | Ordinary file systems and tmpfs have no call for that. |
| A FUSE file system for the working directory | It chooses `st_ino`, but not `st_dev`, which SQLite compares too. Agents would need `/dev/fuse`, and the sidecar would serve every lookup. |
| Replace the pair of numbers in the program's memory | It is not exact: a stopped thread may hold the old pair in registers, and other libraries store it hashed. |
| Refuse while a database is open | Built first, and removed. It recognized a header, a WAL index or an extension, so it missed encrypted databases and every other program. |
| Answer `stat` from a seccomp notification | A signal can fail it with `EINTR`, and the monitor would resolve paths with the caller's rights. |
| **Let the call run, and correct its result** | Chosen. The [tracer](image-call-tracing.md) does it for `stat`, `statx` and `getdents`. |

## The table

The target knows each copy's numbers and its original's. It composes them with the source's table, so the numbers last through any number of moves.
Deleted files need no care: when a new file reuses a copy's real number, it reuses the visible one, as on any file system.

Two files must never look equal, and on one machine ext4 hands out the source's numbers again at once. So a file whose real number is taken gets another.
The first design completed the table to a permutation, by giving that file the real identity of the copy. The differential test then found a new
directory on the device of a memfd, because a deleted file's copy is one. Now the file keeps its device, and gets its number plus 2^44.
Devices are mapped too, so that a new file has the device of its directory.

Only a restored program with a copied file pays. A held file of the host is in the table, but does not switch it on.

## The cost

Two ptrace stops make a `stat` many times slower, and all threads share one tracer. A file server makes one to three such calls for each request.
So the target also redirects the C library's wrappers to a stub in the process, which makes the call and looks the result up in a shared table.

- A site is any instruction of 5 bytes before `syscall`: `mov eax, NUMBER`, or the last load of glibc's `syscall`, through which Node.js calls `statx`.
  Only that instruction becomes a jump, so a thread may be stopped anywhere. A missed site is slow, never wrong.
- A move may stop a thread between the call and the lookup, also below a signal handler's frame. The stub then finds another generation in the table, and repeats the call.
- Go makes its calls from its own code, on stacks and at addresses that its runtime checks. It is not patched, and neither is a program that starts after the move, until the next one.

Microseconds per call from Python, 5,000 calls in each of three alternating runs, with a release build at a load average of 55 on 32 cores:

| call | without namespaces | before a move | after a move |
|---|---|---|---|
| `stat` through glibc, with the stub | 1.6 to 1.8 | 1.4 to 2.2 | 1.8 to 3.0 |
| `statx` through `syscall`, with the stub | 1.5 to 2.0 | 1.8 to 2.4 | 1.9 to 2.9 |
| `stat` at a site without the stub | 1.3 to 1.7 | 1.5 to 2.2 | 28 to 49 |
| Listing a directory of one file | 5.4 to 7.6 | 6.3 to 7.8 | 53 to 95 |

So the tracer alone costs 16 to 30 times the call, and the stub brings that to between 1.0 and 1.9 times.

## What remains

Files of the host that are closed or only mapped have the target's numbers. Change times and creation times are those of the copies.
