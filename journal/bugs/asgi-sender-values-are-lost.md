# An ASGI move silently reset the attributes and scope entries of an endpoint that only sends

The fixer of the ASGI adapter, a model, found it as the remainder of an earlier fix.

- Cause: such an endpoint restarts after the release, when the comparison had already ended.
- Fix: the activation compares each one that has reached a loop or waits for an event, and closes it with status 1012 if it differs.
- Cost: that is a reset in an unforced move, since the source has gone. A rollout compares nothing, as its new values would close every client.
- Test: `test_send_only_endpoint_with_a_lost_value_is_closed`, which failed first.

**Undone, and open again.** An independent tester of the recent fixes, a model, showed that a heartbeat's `websocket.last_sent = time.time()` closed every client
in a plain move. The comparison ran before the loop had set it, and too late to refuse. `test_send_only_endpoint_with_a_timestamp_moves` replaces the test.
