# An aborted step of a move continued in Python if a hook suppressed its cancellation

**Found by:** an independent tester of the libraries, a model.

**How it showed:** A move was aborted while `handle_freeze` or `handle_drain` awaited a cancelled task under
`suppress(CancelledError)`. The service stayed frozen, or sent a second answer, for which the sidecar ended it.

**Cause:** The abort relied on the cancellation reaching the step.

**Fix:** After each await, a step checks that its task is still the current one.

**Cost:** None.

**Test:** `test_aborted_step_ends_although_its_hook_suppresses_the_cancellation` in `tests/test_python_handover.py`.
