# The first ASGI revision with `restarts_ahead` restarted endpoints without their state

**Found by:** an independent tester of the adapters, a model.

**How it showed:** An endpoint that joins the room in `websocket.state` found no room in that rollout.

**Cause:** Only a source with the option copies `websocket.state` ahead of the pause, but the target's option alone decided to restart ahead.

**Fix:** A source without the option marks each connection, and the target restarts those in the pause.
Marking only those with a state made the part change without `mark_dirty`, which the test kit rejects.
Always copying the state would pickle a shared object once for each connection. A source of release 0.4.0 sends no mark, so the changelog
sets the option on the old library first.

**Test:** `test_first_revision_that_restarts_ahead_sees_the_state_of_a_connection` in `tests/test_asgi.py`.
