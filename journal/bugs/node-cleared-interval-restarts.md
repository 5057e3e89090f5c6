# A Node move restarts a module's cleared interval or ended loop

**Found by:** an independent tester of the clients, a model.

**How it showed:** A countdown went from 0 to -43, and 30 chips from a loop of three sleeps became 60. Release 0.3.0 did the same.

**Cause:** The source listed only single timeouts as ended.

**Failed attempt:** The source also listed cleared intervals, and the target undid as many iterations of an ended loop as the source had
made. An independent tester of that change, a model, found that it broke healthy programs, so it is undone:

- A loop that awaits I/O or a promise has no pending timer, and so looked ended. Its undone iteration ran after the activation, and silently dropped new messages.
- The target cleared an interval but not the local variable with its handle, so `loop ??= setInterval(tick)` never started the loop again.
- An interval that polls, clears itself and sets up its process did not run on the target.

**Status:** Open.

**Tests:** `tests/known_bugs/scripts/node_ended_module_timer_restarts.py`, which is expected to fail. The healthy programs are in
`sdk/typescript/test/repeated-timeouts.test.ts`.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
