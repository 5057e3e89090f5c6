# One thread traces a forwarded server for all its life

## The problem

The engine has to see some calls before they run: [writes outside the working directory](image-host-files.md), and
[calls whose effect cannot move](image-exactness.md). Seccomp notifications did that, and broke servers that never move.
Until the monitor has received a notification, a signal interrupts the call. With a handler that lacks `SA_RESTART`, which includes every
handler of Python, 8 to 12% of the signals made an `open` in a loop fail with `EINTR`. No program expects that of a local file.

A second regression had the same reach. The namespace has a bind mount for the working directory and for each top-level directory.
So a rename from `/tmp` into the working directory failed with `EXDEV`, although both are on one disk.

## Options

Only the first and the last were built.

| option | assessment |
|---|---|
| Notifications with a faster monitor | The window shrinks and never closes. A shorter time slice changed nothing. |
| Intercept nothing: fanotify or inotify | A mark on a file system needs a capability of the host. Neither can watch a whole host without one. |
| Intercept nothing: look for changed files at a move | It reads the whole disk, and cannot tell which program wrote. |
| Intercept nothing: read-only mounts or overlayfs | Writes fail, or never reach the host. |
| `SECCOMP_RET_TRAP`, with a handler inside the process | It kills a thread that blocks `SIGSYS`, as `posix_spawn` does, and `execve` removes the handler. |
| Notifications, and a tracer that only restarts them | It has the tracer's costs too, and cannot tell a real `EINTR` from opening a FIFO. It also cannot change a call's result. |
| **`SECCOMP_RET_TRACE`** | No signal interrupts a ptrace stop. The tracer also sees results, which the rename and [inode numbers](image-inode-numbers.md) need. |

No design without interception keeps inode numbers either, so those would have needed the tracer anyway.

## What a permanent tracer changes

A reported call fails with `ENOSYS` while a thread has no tracer, and a thread has only one. So a move cannot take the threads over.
It lends its closures to the tracer's thread instead, which a signal wakes from `waitpid`. Rounds of copying stay on their own thread,
so reported calls wait only while the program is stopped anyway.

| effect | cure |
|---|---|
| The kernel no longer discards ignored signals, so `SIGCHLD` ends an `epoll_wait` with `EINTR`. | The tracer restarts the call. With a timeout it cannot, as at any stop. |
| An ignored signal turns a sleep or a `poll` into `restart_syscall`, whose original number is gone. The next move ended it: `sleep(20)` returned 17. | The tracer records the number at the signal's stop. It records no time, because a stale record would end a sleep early. |
| An ignored signal ends a blocking call that has made progress: a `write` of 1 MiB to a pipe returned 65,536. It also restarts `SO_RCVTIMEO`: 1 s became 7 s. | The tracer [completes the call](image-blocking-calls.md). |
| A thread that calls `execve` takes its leader's id, and no exit is reported for its own. The stop waited for that id, and 3 of 8 moves aborted. | The `execve` event discards what the stop knows about that process, including the dead leader's registers. |
| A parent in `vfork` waits for a child that is stopped at its own first event. | A move's stop handles the events of all other threads while it waits. |
| A parent learns of an exit only after the tracer. An image could have the zombie without the `SIGCHLD`. | The stop first consumes all pending events. |
| The spawner took a hidden exit for `SIGKILL`. | It waits for the tracer. |
| `/proc` shows a process that `SIGSTOP` has stopped like any ptrace stop. | The tracer keeps the list. |
| `gdb`, `strace` and LeakSanitizer cannot attach. | None. It is documented, and `perf` still works. |

## Renames

Mounting the host's root as one piece would not help, because the working directory must be a mount to have the same path everywhere.
So the tracer lets the call run, and repeats it with the host's paths if it has failed with `EXDEV`. The kernel has then checked the
caller's access to both directories. Under a root agent, a thread with the caller's user makes the second call. A process that has
restricted itself with Landlock or namespaces keeps its `EXDEV`.

The kernel reports `EXDEV` before it looks at the last components. The first version resolved the whole paths, so `rename("file/", …)` succeeded,
and `rename("directory/.", …)` moved the directory. It now resolves only the parents, and passes the last components as they are spelled.

Such a link can also join the working directory to a shared or disposable path, and a move then made two files of it. The mirror now compares
each file's link count with the names that it has copied, and the freeze refuses a difference.

A descriptor stays in the mount through which it was opened. The guess was that `/proc` then shows `/`. It does so only if the new name is
outside that mount, and otherwise shows the host's path of the working directory. The engine handles both, the first by looking for the inode among the files that move.

## Costs

Microseconds per operation from Python, in three alternating runs, with a release build at a load average of 55 on 32 cores:

| operation | without namespaces | traced |
|---|---|---|
| `open` for writing, and `close` | 2.4 to 2.6 | 27 to 50 |
| `rename`, which stops twice | 1.5 to 2.2 | 35 to 74 |
| A signal with a handler | 3.0 to 3.8 | 11 to 28 |
| Starting and joining a thread | 202 to 320 | 367 to 427 |

With debug builds, the open took 55 to 77 µs at a load average of 19, and had taken 47 to 64 µs with notifications at 73. Those were separate runs.
Under 1,000 signals a second, none of 10,000 reported calls failed. The tracer polls for 30 µs after each stop, whose gain was not measured alone.
