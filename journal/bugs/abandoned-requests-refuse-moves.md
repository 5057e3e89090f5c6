# Requests whose clients had left refused moves

**Found by:** an independent tester of the fixes, a model.

**How it showed:** After 256 MiB of abandoned long polls, `move` failed with "its unanswered requests have 280078400 bytes", although none was open.

**Cause:** A regression of the bound on waiting requests. The sidecar forgot a request only at its response.

**Fix:** It also forgets it at the stream's close.

**Cost:** None.

**Test:** `test_abandoned_requests_do_not_refuse_a_move` in `tests/test_sidecar_limits.py`.
