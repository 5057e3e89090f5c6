# `rollout start` succeeded without deploying an unmodified server's replaced program

Found by an independent tester, a model. It reported 0 of 0 moves, and the old program kept running.

**Cause.** Without `--force`, such a service was left out of the operation, so that an unchanged one would not fail it.

**Fix.** Its move is queued, and the target's agent compares the program before it starts a process. The move is skipped if the program is
the same, and refused otherwise.

**Cost.** The comparison needs room for a target on another host, as for any other service.

**Test.** `unforced_rollout_fails_only_if_the_program_of_an_unmodified_server_was_replaced`, in `failed_builds/late_faults.rs` of `splice-map`.
