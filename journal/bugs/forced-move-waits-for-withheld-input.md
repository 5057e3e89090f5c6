# A forced move stalls clients for 5 s if a handler waits for another client's input

**Found by** a fixer of the TypeScript library, a model, by reading.

**Symptom.** Two clients take turns, and each Python handler waits for the other's next message. `move --force` stalled one for 4.96 s.

**Cause.** A forced drain withholds input, and then waits for the running handlers until they are 5 s old. This handler needs the withheld input.

**Not fixed.** The library cannot tell it from a handler that waits for a database. A shorter wait would interrupt those and close their
clients, and admitting input would start another handler each time. No change was built. A `handle_freeze` that ends the wait avoids the stall.

**Test.** `tests/test_move_hooks.py`.

**Since 0.5.0,** [one state machine](../sidecar-state-machine.md) replaces this design, and fixes what was open.
