# A forced move handed the streams of a refused WebTransport session to a Python service

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** Clients without a token connected during the drain of SIGTERM or `--force`. The target stored the posts of 7 of 15.

**Cause:** A regression of the fix that withholds events in a forced drain. The library learned a stream's connection only when it handled `Open`, so the snapshot carried the input of a closed connection.

**Fix:** It records the connection when `Open` is queued. The snapshot omits that input, and marks the `Open` so that the target runs no handler of the stream.
Withholding `ConnectionOpen` too was rejected: after an abort, a new stream could overtake it.

**Cost:** None.

**Test:** `test_stream_of_a_connection_that_is_refused_in_a_forced_drain_runs_no_handler` in `tests/test_python_closes.py`.
