# An ASGI loop under `asyncio.shield`, or of back-to-back thread calls, refused every move

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** Both programs moved with release 0.3.0. Now the refusal named a feed that they do not have.

**Cause:** A regression of the rule that unrecognized waits are work. The adapter did not look behind a shield's future. A loop whose only await is a thread call is never suspended between two iterations.

**Fix:** A shield's inner future counts as an awaited child. If a thread call is the first effect of an iteration and its result is unused, the moment before its submission is the point between iterations.
From the drain on, the adapter defers that submission, and makes it after an abort. A call whose result is used may be a blocking read of a feed, and still refuses the move unless the loop also sleeps.

The new test also showed a loss: current anyio waits for its thread with `asyncio.wait` on a plain future, which counted as idle. So a move did not wait for a background task's `run_in_threadpool`. It does now.

**Cost:** Such a loop rests from the drain until the end of the move.

**Test:** `test_periodic_work_moves_between_its_iterations` in `tests/test_asgi_tasks.py`.
