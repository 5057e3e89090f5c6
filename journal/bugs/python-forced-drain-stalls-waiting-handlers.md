# SIGTERM stalled a Python service's clients for 5 s, and then closed some

**Found by:** an independent tester of the core, a model.

**How it showed:** Handlers waited for a timer's next tick, and `handle_freeze` ended that wait. A plain move stalled 0.1 s. SIGTERM stalled 5.1 s, and closed 7 of 40 clients.

**Cause:** A regression of the fix that lets young handlers finish before a forced pause. It withheld timers and input, and waited for the handlers before it called `handle_freeze`.

**Fix:** The library calls `handle_freeze` as soon as it withholds events, and not again in the pause. Ending the wait once all handlers await an event was rejected, because a background task may be about to set it.

**Cost:** In a forced move, `handle_freeze` can run up to 5 s before the snapshot.

**Test:** `test_forced_drain_calls_handle_freeze_once_for_a_handler_that_waits_for_an_event` in `tests/test_python_handover.py`.
