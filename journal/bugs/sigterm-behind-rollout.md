# A shutdown or evacuation waited behind a rollout

Found by an independent tester of the operator's tools, a model. A host's shutdown during a rollout lost more than half of its
services, and an evacuation moved none.

**Cause.** Any due move counted as the one that the holder had asked for, and only a service's first queued move could be
admitted.

**Fix.** A holder's request queues a move of its own, which precedes all other work. A move that keeps the running revision may
overtake a blocked one.

**Cost.** A SIGTERM during another move leaves one cancelled move in the history.

**Test.** `sigterm_and_evacuation_overtake_a_blocked_rollout`.
