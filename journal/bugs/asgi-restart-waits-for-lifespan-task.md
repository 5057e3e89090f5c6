# An ASGI restart that waited for a lifespan task stalled a move for 10 s, and then closed its client

**Found by:** an independent tester of the libraries, a model.

**How it showed:** Every such client got status 1012 in an unforced move.

**Cause:** The tasks ran only after the restarts, and the expired wait counted as success.

**Fix:** The target refuses once the remaining restarts only wait for in-process events. A forced move lets the tasks
run then.

**Cost:** Such a program refuses unforced moves.

**Test:** `test_restart_that_waits_for_a_lifespan_task_refuses_the_move` in `tests/test_asgi_tasks.py`.
