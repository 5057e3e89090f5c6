# A Node adapter loses replies to messages that a TCP FIN directly follows

**Found by:** an independent tester of the fixes, a model.

**How it showed:** A client sent three messages and a FIN, without a Close frame or a move. Stock servers answered all 40 connections. The adapters answered 5 to 10 if a `ws` listener replied after `await null` or `nextTick`, and 1 or 2 with a synchronous Socket.IO listener. Release 0.3.0 loses them too.

**Cause (read, not traced):** `handleFinish` finishes the stream in the same turn as the messages, before their microtasks and ticks.

**Status:** Open, and no fix was tried. The finish would have to wait for a later turn. No snapshot records a waiting finish, so a move, also a forced one, would have to complete it, or the connection could stay open for good. No time remained for a tester to check such a change.

**Test:** `tests/known_bugs/scripts/node_fin_loses_replies.py`, which is expected to fail. It shows the `ws` case, and did so in 12 of 12 runs.
