# A long poll that had taken its message lost it in a move

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** One message was lost in each move if a query preceded the answer.

**Cause:** A GET was restartable until its head was written, whatever it had done.

**Fix:** When other code resolves a request's promise, the I/O and short timers that the request then starts are
awaited. Intervals stop before the pause waits for requests.

**Cost:** None.

**Test:** `sdk/typescript/test/awaited-work.test.ts`.
