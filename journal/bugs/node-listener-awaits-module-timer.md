# A move closed the clients whose connection listener awaited a module's `sleep`

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** The move stalled for 5 s, and the clients got 1012. Release 0.3.0 did the same.

**Cause:** The modules' timers resumed only after the target's wait for the listeners.

**Fix:** If a listener is unfinished at the activation, the timeouts that run again do so before that wait.

**Cost:** Such a move pauses for 400 ms, after which the target cannot refuse. Intervals and loops still resume later,
because they must first get the deadlines of the source.

**Failed attempt:** The target also ran one tick of an interval that had resolved a promise, and resumed a loop that had ended on the
source. That relied on recognizing ended loops, which failed (`bugs/node-cleared-interval-restarts.md`), and was undone with it.

**Test:** `sdk/typescript/test/background-timers.test.ts`. `tests/known_bugs/scripts/node_listener_awaits_module_loop.py`
shows what remains.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
