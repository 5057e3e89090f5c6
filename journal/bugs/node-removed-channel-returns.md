# A removed channel returned after a move

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** Clients got the messages of a channel that `handleStart` adds and the service had removed.

**Cause:** The target removed only channels of an earlier part.

**Fix:** The part lists the initial channels that the service has removed.

**Cost:** None.

**Test:** `sdk/typescript/test/subscription.test.ts`.
