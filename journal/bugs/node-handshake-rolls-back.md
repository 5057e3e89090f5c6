# A change of `socket.handshake` during a move rolled back

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** Acknowledged refreshes of a token were lost.

**Cause:** The handshake was only in the session's part, which nothing marked dirty.

**Fix:** The snapshot has each handshake, without its unchanged headers.

**Cost:** A longer pause, by a few microseconds for each socket.

**Test:** `sdk/typescript/test/stock-behaviour.test.ts`.
