# One faulty Socket.IO client blocked every unforced move

**Found by:** an independent tester of resource limits and malformed input, a model.

**How it showed:** A POST with CONNECT and an event left "a namespace's middleware" unfinished for 20 s.

**Cause:** A session that was closed without a poll kept its operations until its timer expired.

**Fix:** Every close releases them.

**Cost:** None.

**Test:** `sdk/typescript/test/stock-behaviour.test.ts`.
