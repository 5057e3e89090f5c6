# A Node move restarted a module's second `sleep` in full

**Found by:** an independent tester of the clients, a model.

**How it showed:** A match that a module ends after a lobby's `sleep` and a second one ended late. Release 0.3.0 did the same.

**Cause:** The target starts the second timer only when it repeats the first, after it has matched the timers of the source.

**Fix:** The source lists the remaining delay of each pending timeout of the modules outside a loop. A repeated run gives it that deadline.

**Cost:** None measured. A third timeout is still late if less of it remains than the whole delay of the second, which runs again first.

**Still open:** Two waits on one line, or through one helper function, count as a loop, and so start again in full. The tester's own script has that form.

**Test:** `sdk/typescript/test/repeated-timeouts.test.ts`.
