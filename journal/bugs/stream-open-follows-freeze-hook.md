# A plain move ran `handle_open` after `handle_freeze`, and lost its changes

**Found by** an independent tester of the core, a model.

**Symptom.** A QUIC stream waited for an asynchronous `handle_connection_open` when the pause began. 26 to 38 of about
140 confirmed opens were missing from a batch that the hook flushes, in Python and TypeScript. Release 0.3.0 has it too.

**Cause.** The open was chained to the connection's handler, so it counted as started.

**Fix.** If the queues are suspended when that handler ends, the open returns to the head of its queue, and moves with
the snapshot.

**Cost.** None.

**Test.** `test_open_that_waits_for_its_connection_does_not_follow_handle_freeze`, and its twin in
`sdk/typescript/test/move-hooks.test.ts`.
