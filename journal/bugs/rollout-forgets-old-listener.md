# A rollout forgot a running listener after 60 s

**Found by** an independent tester, a model.

**Symptom.** It succeeded 62 s into a `close` listener, whose refund was lost.

**Cause.** Work of a closed connection, and every callback, expired by age.

**Fix.** Such work ends only once it is unreachable. See [the design](../abandoned-work.md).

**Cost.** None.

**Test.** `a running listener of a closed socket refuses rollouts at any age`.
