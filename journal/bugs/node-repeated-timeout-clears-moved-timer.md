# A module's repeated timeout stopped a game loop on `timers`

**Found by:** an independent tester of the clients, a model.

**How it showed:** After `sleep(50).then(restartLoop)`, which clears and sets a timer, the loop stopped at a move. Release 0.3.0 was correct.

**Cause:** A regression of the undo of `timers`, which removed the new timer and did not restore the cleared one.

**Fix:** A run that is undone cannot clear an older timer.

**Cost:** None.

**Test:** `sdk/typescript/test/repeated-timeouts.test.ts`.
