# A Socket.IO rollout reordered one sender's broadcasts on other servers

**Found by** an independent tester, a model.

**Symptom.** Broadcast 125 came before 81.

**Cause.** The marker bypassed a slow publisher, which was flushed only after the target had begun to publish.

**Fix.** The snapshot waits for a PING on the publisher.

**Cost.** One round trip to Redis in the pause. A publisher that stays behind by more than the freeze timeout aborts the rollout.

**Test.** `a rollout waits for the broadcasts that Redis has not confirmed`.
