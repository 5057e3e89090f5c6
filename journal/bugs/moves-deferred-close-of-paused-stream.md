# Frequent moves deferred the close of a failed, paused stream for good

Found by an independent tester of the core, a model. With a move every 6 s, `handle_close` never ran.

**Cause.** The progress of the 10 s timeout was not in the checkpoint.

**Fix.** The `StreamDetails` record carries it. A failover still restarts it.

**Cost.** None.

**Test.** `moves_do_not_restart_the_timeout_of_a_failed_paused_stream`.
