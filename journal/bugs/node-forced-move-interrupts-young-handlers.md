# A forced move closed clients whose handlers blocked nothing, and an error in `handleAbort` ended the holder

**Found by:** independent testers of the Python library and of replicas, both models. The TypeScript library had the
same mistakes.

**How it showed:** A handler of 600 ms was interrupted after 300 ms. An aborted move could cost all connections.

**Cause:** The forced pause ignored the age of a hold, and `handleAbort` was treated like `handleActivate`.

**Fix:** A hold is interrupted once it is 5 s old, and an adapter's recent listener gets all of `callbackTimeoutMs`. The
error is logged.

**Cost:** A forced move with a handler of over 1 s needs a second attempt, and a pause of up to 5 s.

**Test:** `sdk/typescript/test/awaited-work.test.ts`.
