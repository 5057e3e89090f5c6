# Many threads, or many descriptors of one inode, made the pause quadratic

An independent tester, a model, found it. A server with 4,000 idle threads could not move, and 10,000 eventfds stalled clients for a minute.

**Cause.** Each pair of descriptors was compared with `kcmp`. Each `waitpid(-1)` visits all tracees, and one timeout covered all threads.

**Fix.** A binary search uses the order of `kcmp`. The tracer first waits for the thread that it expects, and the timeout starts again with each thread that stops. 8,000 threads now move with `--force`, but the pause is still long: 2 s for 4,000 in a debug build at a load of 40. Stopping them takes 0.1 s of that, and the two batches the rest. The probable cause is that each thread ends its batch with `SIGSTOP`, for which the kernel visits all threads.

**Test.** `many_descriptions_of_one_inode_stay_distinct` and `thousands_of_threads_move` in `crates/splice-image/tests/images`.
