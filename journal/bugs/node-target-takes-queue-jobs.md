# A target's module took jobs from a Redis queue before the move was refused

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** A module's `BLPOP` loop ran in the target, which had no clients. Its jobs were lost.

**Cause:** A target runs its modules at its start.

**Fix:** A socket is corked at its first blocking pop or `XREADGROUP`, until the process holds the service or restores a
forced move.

**Failed attempt:** A script, a plain `LPOP` or another broker's request cannot be held back: it looks like a query that
the startup awaits.

**Cost:** A module that awaits such a command before it calls the adapter starts 10 s late.

**Test:** `sdk/typescript/test/processes.test.ts`. `tests/known_bugs/scripts/known_target_takes_queue_jobs.py` shows
what remains.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
