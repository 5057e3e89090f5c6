# A timeout from a chained game loop was lost in a move

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** A player never respawned if the loop used `setTimeout` in place of `setInterval`.

**Cause:** Only the ticks of intervals counted as work of the service.

**Fix:** Background timers record their ancestors. What a loop starts, other than its own next phase, is awaited or
refuses the move.

**Cost:** None.

**Test:** `sdk/typescript/test/background-timers.test.ts`.
