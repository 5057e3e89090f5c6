# Python's test kit passed a handler that marked a part before an await and changed it afterwards

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** The same service lost increments in a cluster.

**Cause:** The kit copied no part while a handler ran.

**Fix:** It sends `Copy` once the handler waits.

**Cost:** None.

**Test:** `test_kit_finds_a_mark_dirty_that_precedes_an_await` in `tests/test_python_closes.py`.
