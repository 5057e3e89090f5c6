# An adapter stopped without waiting for its listeners

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** Scores that close listeners saved after `finishService` were lost.

**Cause:** The stop waited only for holds.

**Fix:** It also waits for the adapter's work, within the same 2 s.

**Cost:** None.

**Test:** `sdk/typescript/test/awaited-work.test.ts`.
