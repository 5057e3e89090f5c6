# SIGTERM lost the state of a Python or TypeScript holder whose work outlasted the pause

**Found by:** an independent tester of the fixes, a model.

**How it showed:** With handlers of 2 s, or overlapping holds, every attempt timed out. After 25 s the holder exited, and the service restarted empty.

**Cause:** A regression of the fix that spares young work. It waited up to 5 s in the pause, and relied on a second attempt with a longer freeze timeout, which SIGTERM did not get.

**Fix:** At the end of a forced drain, the libraries queue new input and timers, and wait for the young handlers and the holds that those took. The queued events move with the snapshot. The pause interrupts what remains after 40% of the freeze timeout.

**Cost:** In a forced move, clients wait for the slowest young handler, up to 5 s. A background hold that outlasts its share of the pause is released, as in 0.3.0.

**Test:** `test_forced_drain_ends_handlers_and_withholds_new_input` and `test_forced_pause_ends_a_young_background_hold` in `tests/test_python_handover.py`, and "a forced drain withholds new input" in `sdk/typescript/test/awaited-work.test.ts`.
