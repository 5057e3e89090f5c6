# The target gave timers the deadlines of other timers

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** A logged-in client was closed by the login timeout of a client that had left. Two auctions exchanged
their deadlines. An unrelated timer of `restore` hid a lost reminder.

**Cause:** Timers with one text were paired in their order of creation, across connections, and any spare timer excused
a missing one.

**Fix:** Timers are paired by the socket and values that their callbacks have captured, or else by connection or
deadline. Ambiguous ones refuse the move. Only an edited program pairs different texts.

**Cost:** The source reads each timer's closure, mostly before the pause. A departed client's pending timer is awaited
or refuses the move.

A departed client's timer that only sends on its closed socket, or closes it, is dropped.

**Test:** `sdk/typescript/test/timers.test.ts`.
