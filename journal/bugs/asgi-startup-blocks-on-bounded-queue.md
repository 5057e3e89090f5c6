# An ASGI startup that fed its worker through a bounded queue did not finish

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** The service had no holder within 60 s.

**Cause:** A regression of the fix that suspends the lifespan's loops in the startup. A blocked `Queue.put` counted as I/O, so each cost 10 s.

**Fix:** It counts as a wait for those loops.

**Cost:** The loops run on a target during that wait.

**Test:** `test_startup_may_feed_its_worker_through_a_bounded_queue` in `tests/test_asgi_tasks.py`.
