# SIGTERM lost messages of a declared subscription

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** Connected clients missed messages if handlers overlapped, or if the publisher waited for a slow
command. A channel from just before the pause aborted even a forced move, as in Python.

**Cause:** The marker waited for a moment without handlers, and then behind the publisher's other commands. Without a
marker, nobody was told.

**Fix:** The cut precedes the wait for the subscription's handlers. A late marker is published on another connection
too. If a forced move may still have a gap, it is logged, and an adapter closes its clients.

**Cost:** A subscription's handler can no longer await a later message during the pause.

**Test:** `sdk/typescript/test/subscription.test.ts`.
