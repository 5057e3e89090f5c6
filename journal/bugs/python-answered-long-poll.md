# A Python long poll that other code had answered still took a message

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** Up to 64 of 600 confirmed posts were lost.

**Cause:** Only the sidecar's later `HttpClose` ended the wait.

**Fix:** The answer or close itself ends it.

**Cost:** None.

**Test:** `test_answered_long_poll_takes_no_message` in `tests/test_python_closes.py`.
