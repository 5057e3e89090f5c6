# The ws adapter discarded a message that crossed the server's Close frame

**Found by:** a developer of the Node adapters, a model, from reading the code.

**How it showed:** After `socket.close(4000)`, a message that the client had already sent never arrived, and the close
listener got 4000 for a client that had sent 4001.

**Cause:** The sidecar's only command for a Close frame with a status also stopped reading.

**Fix:** `Finish` may carry a status, and the adapter uses it if the sidecar announces that. The close then waits for
the client's frame, or for `closeTimeout`.

**Cost:** A move waits up to 500 ms for such clients, and then ends their handshake as before. The target's connection
listener would take a rejected client for a member, so they do not move.

**Test:** `test_message_and_status_that_cross_the_close_frame_arrive` in `tests/test_node_adapters.py`, and
`sdk/typescript/test/stock-behaviour.test.ts`.
