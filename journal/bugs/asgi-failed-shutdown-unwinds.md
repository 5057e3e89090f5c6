# A failing ASGI shutdown after a move ran the endpoints' `finally` blocks

**Found by:** an independent tester of the libraries, a model.

**How it showed:** They deleted the sessions of connected clients.

**Cause:** The error bypassed `os._exit`, so asyncio cancelled the endpoints.

**Fix:** The error is logged. Endpoints also take no step after the snapshot, so that no timeout unwinds one.

**Cost:** None.

**Test:** `test_failed_shutdown_after_a_move_unwinds_no_endpoint` in `tests/test_asgi_identity.py`.
