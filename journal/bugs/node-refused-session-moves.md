# A move let the input of a closed QUIC connection reach a TypeScript service

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** After SIGTERM, the target stored 7 of 15 posts from clients without a token. After any move, a
stream's queued input was handled although its connection had been closed.

**Cause:** A stream's connection was recorded only when its `Open` was handled. A forced drain withholds that event, and
a target never sees it.

**Fix:** It is recorded when `Open` arrives, and from the sidecar's `StreamConnection` on a target.

**Cost:** `Open` is parsed twice.

**Test:** `sdk/typescript/test/stream-events.test.ts`.
