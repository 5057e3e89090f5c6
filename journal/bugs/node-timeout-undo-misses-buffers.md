# A module's repeated timeout wipes a typed array in `state`

**Found by:** an independent tester of the clients, a model.

**How it showed:** After `sleep(50).then(() => state.board.fill(0))`, a move emptied the board. A `Date` changed likewise.

**Cause:** The undo copied only containers.

**Failed attempt:** The undo also copied the bytes of buffers and the time of dates. That passed the tester's script, and no fault was
traced to it. It was part of a wider undo that broke healthy programs (`bugs/node-module-timeout-repeats-other-changes.md`), and was
reverted with that. It has not been tested alone.

**Status:** Open.

**Test:** `tests/known_bugs/scripts/node_timeout_undo_misses_buffers.py`, which is expected to fail.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
