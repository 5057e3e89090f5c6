# A ptrace stop must not end a blocking call

## The problem

The kernel discards no signal of a [traced](image-call-tracing.md) thread. So `SIGCHLD`, `SIGWINCH` or an ignored `SIGPIPE` ended a blocking
call that had made progress: a `write` of 1 MiB to a pipe returned 65,536. Each stop of a move did the same. A program without handlers
has no reason to write the rest. A call without progress was repeated, with the socket's whole timeout: 1 s became 7 s.

## Options

Only the last was built.

| option | assessment |
|---|---|
| Refuse a move during such a call | It does nothing for signals, and one stalled client would block every move. |
| Report every transfer to the tracer | It adds 25 µs or more to each `write`, because a filter cannot see whether a descriptor blocks. |
| The tracer transfers the rest through a duplicate | A signal with a handler could not interrupt that, as the thread stays stopped. |
| A loop in a stub inside the process, with its state on the stack | It would move for free. But a goroutine's stack has no room for a frame, and every process would need the stub. |
| **The thread makes further calls, and the tracer adds up their results** | Chosen. It costs nothing until a stop falls into such a call. |

## The design

The first idea was to carry the continuation in the image, and to nest it under signal handlers. Neither is needed. At each stop in the
kernel's signal handling, the thread first gets its original registers back, with the count so far. A handler then sees the short count that
Linux gives it too. Whoever resumes the thread finds the remainder again from the registers, on either host. Only a socket's deadline is state.

| detail | reason |
|---|---|
| A vector is continued one buffer at a time. | The program's `iovec` array may be constant or shared. |
| A socket is polled before each step. | A new `recv` has made no progress, so it would consume `ECONNRESET`, and the program's next call would see a clean end. `poll` also takes the remaining timeout. |
| The `pollfd` replaces 8 bytes below the stack pointer, and is undone. | It is the only memory that every runtime leaves free. |
| `sendfile` and `splice` continue only while their input has bytes. | They also return a short count at its end, and waiting for the socket could then deadlock. |
| An ignored signal is suppressed, not delivered. | Another thread could install a handler between the check and the delivery. |
| A failed step or a timeout clears the call's number in the registers. | The first version kept it. A `write` to a pipe whose reader had left then never returned: each step raised `SIGPIPE`, whose stop started the next step. |
| A program with its own seccomp filter gets no continuation. | Its filter could kill it for the `poll`. |

All 26 new tests failed on the previous engine. One found another fault: a Unix socket that `sendfile` has filled holds more bytes than `send`
can put back, which aborted the move. The target now enlarges the buffer for the refill.

In a stress run, eight threads exchanged blocks of 700 KB with `writev` and `MSG_WAITALL` over TCP and Unix sockets, half of them with timeouts. Each
thread got an ignored signal about every millisecond, through 40 moves. All 28,502 blocks were complete and correct.

## What remains

**The start of a call is unknown.** The thread has run by the time of its stop, which overwrites the scheduler's record of when it blocked.
So a socket's timeout counts from the first interruption: it is never early, and at most twice as long. For `epoll_wait` that would delay
every timer of an event loop, so it still fails with `EINTR`, as it does after `SIGSTOP`.

**The call's file is unknown.** The kernel drops its reference before the stop, so only the descriptor's number remains. The first version continued
every call by that number. If another thread had closed and reused it, the rest of a `write` went to another client, and the count claimed success.

| option | assessment |
|---|---|
| Compare the file with `kcmp` or by its inode | There is nothing to compare with at the first interruption. It works from then on, and guards the engine's own `poll`. |
| Report `close`, `dup2`, `dup3` and `close_range` | The only exact way, and not built. It adds a stop of 25 µs or more to each `close` of every server, and a search for the blocked threads. A filter cannot be limited to blocking descriptors. The call could still only fail. |
| Compare the socket's age with the thread's last run | A signal's wakeup overwrites that time, and a socket has no creation time. |
| Compare the send queue's tail with the buffer | Only TCP shows its queue, and two clients may get the same broadcast. |
| End every call of a threaded process with `EINTR` | Linux never does that without a handler. Each move would end the idle connections of a server with a thread for each. |
| **Continue a partial transfer only in a process that has never had a second thread** | Chosen. Nothing else can change its descriptors. |

In other processes the call returns its count, as after `SIGSTOP`. The cost is that a threaded program which ignores short counts loses the rest again.
Counting the threads at the stop would not do, because the closing thread may have exited. A move's target cannot know that, so the source clears the call's number.
A call without progress still restarts by its number. The kernel does that itself after `SIGSTOP` and after each handler with `SA_RESTART`, and the guarantees state it as a limit.

**Another thread could take the signal,** while threaded processes still continued their transfers. The kernel wakes one thread for a signal to the process, but any thread that enters its signal handling
first dequeues it. The woken thread then returns its short count without a stop. Writes of 128 KiB to a pipe, with two `SIGWINCH` each, in a
debug build at a load of 65 on 32 cores:

| other threads | short writes of 1,000, without namespaces | traced |
|---|---|---|
| None | 0 | 0 |
| One that sleeps | 0 | 0 |
| One that changes its signal mask in a loop | 0 | 7 |

A signal would cause none of this if no thread were woken at all, that is, if every thread blocked the ignored signals. The engine would then have to emulate the
mask in `sigprocmask`, `sigaction`, `sigreturn`, `ppoll`, `signalfd` and `execve`. That was not built.
