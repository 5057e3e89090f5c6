# The tasks of an ASGI lifespan ran outside the holder during a slow startup or shutdown

**Found by:** an independent tester of the libraries, a model.

**How it showed:** 18 rounds were paid by both processes.

**Cause:** Tasks were gated only from the end of the startup until 100 ms after the stop.

**Fix:** A loop is gated from its creation, unless the startup may be waiting for it. After a move, a task runs only
to handle its cancellation, and the adapter cancels those that the shutdown leaves.

**Cost:** Such a loop starts later than on uvicorn. It still runs while the startup waits for an in-process event.

**Test:** `test_lifespan_loop_runs_only_in_the_holder` in `tests/test_asgi_tasks.py`.
