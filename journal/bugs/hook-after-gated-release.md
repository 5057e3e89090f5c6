# A replicated source panicked if it sent from `handle_io` while its release waited for the replica

**Found by** an independent tester of recent fixes, a model. The source logged "Context was changed while the instance is not active" in
2 to 10% of moves. If its replica was paused then, the service stopped serving.

**Cause.** A replicated source stops its service only once the replica has acknowledged the release. Until then `handle_io`,
`handle_turn_end` and `handle_replication` still ran, although a change of the `Context` can no longer abort the move.

**Fix.** After the release only `handle_stop` runs, as without a replica.

**Cost.** A source gets no `handle_replication(false)` before that `handle_stop`.

**Test.** The simulator fails with "a hook ran after the release". Without the fix, it does so in `--replicas` seeds 4 to 7, among others.
