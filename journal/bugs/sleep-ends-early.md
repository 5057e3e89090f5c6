# A move ended a relative sleep early

An independent tester, a model, found it. A `nanosleep` of 3 s returned 0 after 1 s, or failed with `EINTR`.

**Cause.** A signal woke the sleeper and another thread took it, so the kernel restarted the call without a stop. The engine then used the deadline of an earlier sleep with the same registers, or did not know the call.

**Fix.** A thread whose deadline is recorded stops when that sleep returns. An unknown call is inferred from its arguments, and from the instruction before it if they fit two calls. If both fail, it still gets `EINTR`. Ignoring only expired deadlines was rejected, because a `poll` that returns early leaves a future one. Refusing was rejected, because a sleep can last hours. Each thread in a relative sleep has two more stops for each stop of a move.

**Test.** `sleeps_last_although_another_thread_takes_their_signal` in `crates/splice-image/tests/images`.
