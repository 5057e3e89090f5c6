# A module's repeated timeout wiped a typed array in `state`

**Found by:** an independent tester of the clients, a model.

**How it showed:** After `sleep(50).then(() => state.board.fill(0))`, a move emptied the board. A `Date` changed likewise.

**Cause:** The undo copied only containers.

**Fix:** It also copies the bytes of buffers and the time of dates.

**Cost:** One copy of those buffers for each undone run.

**Test:** `sdk/typescript/test/repeated-timeouts.test.ts`.
