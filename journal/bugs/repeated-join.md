# A repeated join lost the launch that it had committed

Found by an independent tester of the control plane, a model. After one lost response the standby got `no_vacancy`, and the
terminating holder exited with its state.

**Cause.** The check for a vacancy preceded the cache of replies.

**Fix.** A join whose idempotency key has a recorded launch skips that check.

**Cost.** None.

**Test.** `join_needs_a_current_token_and_certifies_one_key`.
