# A Python service could not learn that a QUIC client had stopped reading

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** After `STOP_SENDING`, each `request_writable` was answered at once, so a loop in `handle_writable` sent its whole queue into a stream that discards it.

**Cause:** The library ignored the payload of `Writable`.

**Fix:** `context.is_output_stopped(stream)` reports it, as in Rust. Raising in `send` was rejected, because a handler's error resets its own stream, which in a broadcast is another client's.
So was closing the stream, which would discard the upload of a client that only wants no reply.

**Cost:** None.

**Test:** `test_service_learns_that_a_quic_client_has_stopped_reading` in `tests/test_sidecar_limits.py`.
