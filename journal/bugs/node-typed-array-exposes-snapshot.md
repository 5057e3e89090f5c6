# After a move, the buffer of a typed array held the whole snapshot

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** `socket.send(state.positions.buffer)` sent a client the tokens of other clients, and two views of one
buffer were no longer linked.

**Cause:** `v8.deserialize` returns views of its input.

**Fix:** Each view gets memory of its own. Views that overlap, or that cover a part of their buffer, move with that
buffer.

**Cost:** One copy of each view. Release 0.3.0 cannot read linked views, so a move back to it aborts.

**Test:** `sdk/typescript/test/moved-values.test.ts`.
