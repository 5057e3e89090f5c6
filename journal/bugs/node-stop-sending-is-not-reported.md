# A TypeScript service could not learn of `STOP_SENDING`

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** A sender that waited for `handleWritable` went on at full speed, and its output was discarded.

**Cause:** The library ignored the payload of `Writable`.

**Fix:** `context.isOutputStopped(stream)` reports it, as in Rust and Python.

**Cost:** None.

**Test:** `sdk/typescript/test/stream-events.test.ts`.
