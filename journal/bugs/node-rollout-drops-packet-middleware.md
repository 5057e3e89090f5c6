# A rollout removed the permission check of connected Socket.IO clients

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** A `socket.use` from `io.use` was gone after a rollout of the same source.

**Cause:** A new revision could drop any listener, although namespace middlewares never run again.

**Fix:** Only the listeners of a connection listener may be dropped.

**Cost:** Such a rollout is refused, as a plain move is.

**Test:** `sdk/typescript/test/namespaces.test.ts`.
