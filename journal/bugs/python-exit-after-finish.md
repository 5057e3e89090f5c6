# A Python service that exited right after `finish_service` lost its output

**Found by:** an independent tester of the replicas, a model.

**How it showed:** With 300 kB of output, the client got a reset, and the finished match restarted empty.

**Cause:** What exceeded the socket's buffer, `FinishService` included, was still in asyncio's transport.

**Fix:** The library keeps its own output buffer, and `finish_service` blocks until that is written.

**Cost:** That one call blocks the event loop while the sidecar reads.

**Test:** `test_exit_after_finish_service_loses_no_output` in `tests/test_sidecar_limits.py`.
