# A forced move could take a Python snapshot inside `context.call`

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** A debit moved without its credit.

**Cause:** Another task, that of `wait_for`, checked the holds, and a call could start before the freeze.

**Fix:** The task that freezes checks them.

**Cost:** None.

**Test:** `test_forced_snapshot_falls_between_calls` in `tests/test_python_handover.py`.
