# SIGTERM interrupted the first asynchronous handler since a move

**Found by** an independent tester of the core, a model.

**Symptom.** A login of 0.7 s that began during the copy was reset, unless that process had run another. Release 0.3.0
resets both.

**Cause.** A forced drain withheld input only if the process had run an asynchronous handler, and each move starts a new
process.

**Fix.** It also does so if a handler is declared `async`. **A plain function that returns its first awaitable is not
fixed** (a known issue of 0.4.0).

**Rejected or failed.** Withholding always was the earlier behaviour, and [stalled synchronous
services](forced-drain-stalls-synchronous-service.md). Carrying the flag in the snapshot changes its format, and
would still miss the first call.

**Cost.** More services stall during a forced move's copy.

**Test.** "a forced drain withholds the input of an async handler that has never run", in both languages. The older test
of a message after the drain now uses a plain function, so that it still reaches the pause.

**Since 0.5.0,** [one state machine](../sidecar-state-machine.md) replaces this design, and fixes what was open.
