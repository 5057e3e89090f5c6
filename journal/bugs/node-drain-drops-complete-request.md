# The Node adapters dropped a complete request whose client left during a drain

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** A POST whose client closed 0.3 s later was never handled.

**Cause:** The close deleted the request that the move held back.

**Fix:** The request is handled at its close. Its listener learns of the close as much later as the request was held
back, so it can still read the body.

**Cost:** Such a request can delay a move.

**Test:** `sdk/typescript/test/stock-behaviour.test.ts`.
