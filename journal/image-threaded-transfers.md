# Continuing the transfers of a threaded server

## The problem

[The first design](image-blocking-calls.md) continued a partial `write` or `MSG_WAITALL` only in a process that had never had a second thread, because another thread
can close and reuse the descriptor. Every other server got a short count from each move and each child's exit. Servers in C, Python and Java then lost 32 MB from the
middle of a stream. So the rare program that closes a descriptor under a blocked thread was safe, and the ordinary one was not.

## Options

Only the last was built.

| option | assessment |
|---|---|
| Report each `close` of a threaded process | Exact. But Node.js, Go, Redis and the JVM are all threaded, and each `close` would cost 25 µs or more, and a search of all threads. |
| Install that filter once a process has a blocking socket | No call shows that without a stop at each `accept`, and a filter cannot be removed. Python's asyncio and Java's selectors accept blocking sockets, and change them afterwards. |
| Compare the send queue's tail with the buffer | It needs `TCP_REPAIR` on the socket of a running program, whose other threads would then get errors. |
| Reset the connection after a short count | A move would reset every slow reader, and a child's exit too. |
| **Always continue, unless there is evidence that the descriptor has changed** | Chosen. An event loop's calls pay nothing. |

## The evidence

| evidence | what it covers |
|---|---|
| `dup2` and `dup3` are reported. | Every replacement of a blocking socket or pipe under a sleeping thread, exactly. A running thread is only marked, because [interrupting it ended its calls](bugs/engine-interrupts-running-threads.md). |
| A continued call keeps its file's inode. | Everything after the first interruption. |
| A thread samples `/proc/TID/syscall` and the descriptor, and a move does so before its stop. | A `close` after the first sample of the call. The count of context switches proves that it is the same sleep. |
| A thread is asleep in a write, but the socket's queue is empty. | A `close` before the first sample, unless the new client has stalled too. |
| A TCP socket has carried fewer bytes than the call's count. | A new connection at the time of a signal, without any sample. |

A call with such evidence returns its count, or `EBADF` without one. It was `EINTR` before, which Python repeats on the new socket.

The sampler runs every 50 ms while a thread is blocked in a transfer other than `accept`, and otherwise every second. It uses at most 1% of a core, so with thousands of threads it runs less often.
It skips a process that has no threads, or whose CPU clock has not advanced. The first version lacked that check, and used its whole 1% on an idle server.

**What remains:** a thread closes the descriptor before the call's first sample, the number is reused, and neither check of the socket contradicts the call.
Such a program has a race on any host, because the call may not have started yet.

## Wrong guesses

- "Writable while the writer sleeps" looked like evidence, but is not: Linux wakes a TCP writer only at an acknowledgement, and only one of a pipe's writers. An empty queue is.
- Equal registers do not identify a call. A server that handles one client after another repeats them exactly, with another socket.
- Continuing at each stop is not enough for `SIGCHLD`. It wakes one thread, another can dequeue it, and the first then returns its count without a stop.
  The kernel sends that signal when the tracer takes the child's status. So the tracer peeks with `WNOWAIT`, and first interrupts the parent's transfers.
  An ignored signal from `kill` has no such moment, and can still be taken by a thread that changes its mask just then.

## Costs

From a threaded Python server on 32 cores at a load average of 45 to 70. The new build was a debug build, and 0.5.0 a release build.

| operation | 0.5.0 | now |
|---|---|---|
| `dup` and `close` | 0.9 µs | 1.0 µs |
| `dup2` | 7 µs | 57 µs |
| The sampler, while the server runs | None | At most 1% of a core |

Each ptrace stop also takes one more `waitid`. A pause takes one `stat` for each thread that is blocked in a transfer. A child's exit reads one file for each thread
of a threaded parent that ignores `SIGCHLD`. These were not measured alone.
