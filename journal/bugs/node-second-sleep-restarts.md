# A Node move restarts a module's second `sleep` in full

**Found by:** an independent tester of the clients, a model.

**How it showed:** A match that a module ends after a lobby's `sleep` and a second one ended late. Release 0.3.0 did the same.

**Cause:** The target starts the second timer only when it repeats the first, after it has matched the timers of the source.

**Failed attempt:** The source listed the remaining delay of each pending timeout of the modules outside a loop, and a repeated run gave it
that deadline. It missed two waits on one line. It also relied on the undo of later timeouts, which dropped messages
(`bugs/node-cleared-interval-restarts.md`), and was undone with that.

**Status:** Open.

**Test:** `tests/known_bugs/scripts/node_second_sleep_restarts.py`, which is expected to fail.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
