# A Node adapter loses replies to messages that a TCP FIN directly follows

**Found by:** an independent tester of the fixes, a model.

**How it showed:** A client sent three messages and a FIN, without a Close frame or a move. Stock servers answered all 40 connections. The adapters answered 5 to 10 if a `ws` listener replied after `await null` or `nextTick`, and 1 or 2 with a synchronous Socket.IO listener. Release 0.3.0 loses them too.

**Cause:** `handleFinish` finishes the stream in the same turn as the messages, before their microtasks and ticks.

**Fix:** `handleFinish` is an asynchronous handler that waits one loop iteration. Release 0.4.0 left this open, because no snapshot records a waiting finish. None has to: a snapshot waits for a running handler.

**Test:** `test_message_that_a_fin_directly_follows_is_answered`, for both adapters.
