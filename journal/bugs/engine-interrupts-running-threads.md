# A child's exit or a `dup2` ended other threads' calls, without a move

An independent tester, a model, found it. In a threaded server without handlers, 1,000 forks gave over 40 `EINTR` from timed `epoll_wait` calls, and 1,000 `dup2` calls gave over 50 short or failed writes. Release 0.5.0 had none.

**Cause.** At both events, [the engine](../image-threaded-transfers.md) interrupted every running thread, to see its call. That ends a timed wait which the thread enters. It also makes the kernel give `SIGCHLD` to another thread, which may sleep in such a wait. After a `dup2`, the stop ended a write that Linux completes on the old file.

**Fix.** A `dup2` interrupts nothing. It marks the running threads, and a partial transfer on that number returns its count at the thread's next stop, as in 0.5.0. The mark ends when the thread is seen in a call that is no transfer.
A child's exit interrupts running threads only in a process in which no timed wait has been seen. It interrupts no transfer that the stop would end: one that has lost its descriptor, or any in a program with its own seccomp filter or a shared descriptor table.

**Rejected.** Restarting the interrupted wait does not help the sleeping thread that gets the redirected signal. Never interrupting a running thread loses the protection of a writer that is between two sleeps.

**Not fixed.** In a process with timed waits, a writer that is running at the child's exit can get a short count, if it is woken for the signal and another thread dequeues that. A process can get an `EINTR` before its first timed wait has been seen. A child's exit still reads one file for each thread of its parent: about 20 ms for 1,000 threads in a debug build.

**Tests.** `timed_wait_lasts_while_children_exit` and `writes_are_complete_while_their_descriptor_is_replaced` in `crates/splice-image/tests/images`.
