# Close listeners got other events than on the stock frameworks

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** After `socket.close(4000)` and a clean close the listener got 1006, and an answered request never
emitted `close`.

**Cause:** The sidecar reads no Close frame after its own. Nothing consumed the request's body.

**Fix:** A clean end after `close` reports the status that was sent, which clients repeat. An unread body is discarded
after the response. Messages that cross the server's Close frame are still discarded.

**Cost:** None.

**Test:** `sdk/typescript/test/stock-behaviour.test.ts`.
