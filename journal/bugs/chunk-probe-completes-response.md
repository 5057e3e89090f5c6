# The chunk probe made a truncated response look complete

An independent tester of the gateway's fixes, a model, found it.
Python's `http.client` took the probe's `0` and a FIN for the last chunk.

**Cause.** The gateway passed on the service's FIN after the probe.

**Fix.** A probed client is reset if its service closes between chunks.

**Cost.** The reset may discard earlier chunks of that truncated response.

**Test.** `test_truncated_response_is_reset_after_a_chunk_probe`.
