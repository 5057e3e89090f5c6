# After slow handlers, a replicated service withheld its output for four times their duration

**Found by:** an independent tester of the replicas, a model.

**How it showed:** After four handlers of 3 s, an idle service sent nothing for 11.5 s, and a new client was reset.

**Cause:** The interval between checkpoints was five times the duration of a snapshot, which includes the wait for
handlers.

**Fix:** The gap after a snapshot is at most 500 ms. The sidecar cannot tell that wait from the snapshot's own time.

**Cost:** A snapshot of over 125 ms takes more than a fifth of the holder's time.

**Test:** `output_waits_under_a_second_after_slow_handlers` in `crates/splice-sdk/src/transfer/replicator.rs`.
