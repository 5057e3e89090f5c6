# An error in a `TaskGroup` left a Python request without an answer

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** The request hung, and nothing was logged.

**Cause:** Python 3.11 leaves `Task.cancelling` set then, which the library took for its own cancellation.

**Fix:** Only a `CancelledError` counts as one.

**Cost:** None.

**Test:** `test_error_in_a_task_group_gives_status_500` in `tests/test_python_closes.py`.
