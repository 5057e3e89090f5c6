# An ASGI move skipped the rest of an endpoint's slow start

**Found by:** an independent tester of the libraries, a model.

**How it showed:** The client got no greeting and a wrong balance.

**Cause:** After 500 ms without `receive`, the endpoint counted as one that only sends.

**Fix:** It holds the move in code that `is_recovered` guards, and while it sleeps before a `receive`.

**Cost:** None.

**Test:** `test_move_waits_for_a_slow_start` in `tests/test_asgi_tasks.py`.
