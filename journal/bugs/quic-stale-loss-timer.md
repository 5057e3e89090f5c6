# A failed path validation left a stale loss timer, and all of quinn's assertions were off to hide it

Found by a model that audited the journal for weakened checks. A debug gateway panicked after a
rebinding on a lossy path. A release build doubled its probe timeout.

**Cause.** quinn restores the previous path, but keeps the failed path's loss timer.

**Fix.** The gateway pings after that, which resets the timer. quinn's debug assertions are on again.

**Cost.** One packet for each failed validation.

**Test.** `test_failed_path_validation_keeps_the_connection` panics without the ping.
