# `asgi.run` dropped buffered file output at its exit

**Found by** an independent tester, a model.

**Symptom.** After a rollout or a deletion, a file had 0 of 10 answered events.

**Cause.** It ends with `os._exit`, so that no endpoint's `finally` block runs, and flushed only the logs and stdout.

**Fix.** It runs the `atexit` functions, flushes every open file, and closes wrappers such as a `GzipFile`. A normal exit was rejected: it closes the suspended endpoints, whose clients are still connected.

**Cost.** One scan of the heap at the exit. Threads are still not joined.

**Test.** `test_exit_flushes_open_files_and_runs_exit_functions`.

**The first fix was wrong.** It also closed readers, and so waited for a daemon thread that was blocked in one. Only writers are closed now. `test_exit_does_not_wait_for_a_thread_that_reads` shows that.
