# An error in `handle_abort` ended a Python service

**Found by:** a model that compared the pages of the manual.

**How it showed:** The libraries' page said so, while the guarantees say that an aborted move costs no connection.

**Cause:** The hook's error ended `serve`.

**Fix:** It is logged, and the service continues. The other paths on which the sidecar ends an instance were read too:
the child's exit, a closed socket, 512 MiB of unread events, and a malformed or unrequested frame. No abort leads to
one of them.

**Cost:** None.

**Test:** `test_error_in_handle_abort_is_only_logged` in `tests/test_python_handover.py`.
