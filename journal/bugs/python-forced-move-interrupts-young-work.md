# SIGTERM and `--force` interrupted Python handlers that blocked nothing

**Found by:** an independent tester of the libraries, a model.

**How it showed:** With handlers of 700 ms, 6 of 20 clients got status 1012. A plain move closed none.

**Cause:** The pause interrupted every hold after 500 ms, whatever its age.

**Fix:** It interrupts a hold once that is 5 s old, and all that remain after 5 s.

**Cost:** The first attempt may run into the freeze timeout, and the second may pause clients for up to 5 s.

**Test:** `test_forced_move_waits_for_a_young_handler` in `tests/test_python_handover.py`.
