# After a move, a library did not know a QUIC stream's connection

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** A handler closed a connection for a wrong password. If the stream was older than the last move, the command that was queued behind the password still ran.

**Cause:** Only `Open` names the connection, and that had gone to an earlier process.

**Fix:** After `Activate`, the sidecar sends `StreamConnection` for each open QUIC stream. The Python library adds one to the unhandled events of a stream that has already closed.

**Cost:** One event of 21 bytes for each QUIC stream in a move. Older libraries ignore it.

**Test:** `test_close_of_a_connection_discards_the_input_of_its_moved_stream` in `tests/test_sidecar_limits.py`.
