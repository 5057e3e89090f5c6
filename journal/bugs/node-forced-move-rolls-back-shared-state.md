# A forced move rolled shared state back for clients that stayed connected

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** A spectator saw the pot go from 50 to 0.

**Cause:** If a lost variable referred to any socket, only those sockets were closed.

**Fix:** A difference in a field or entry that refers to no connection closes all clients.

**Cost:** None.

**Test:** `sdk/typescript/test/processes.test.ts`.
