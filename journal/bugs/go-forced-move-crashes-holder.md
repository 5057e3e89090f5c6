# A forced Go move crashed the holder if a handler was writing to a map

**Found by** an independent tester of the libraries, a model.

**Symptom.** `fatal error: concurrent map iteration and map write`, and the loss of all state and clients.

**Cause.** Go cannot stop an interrupted handler, and the snapshot iterated the state beside it.

**Fix.** An attempt fails while such a handler is running. If it is blocked, the snapshot runs on one processor without
collections, and fails if a map's length changes. This is not a proof: a handler that wakes during the snapshot and is
preempted inside a map write can still end the process, and half of its change can move.

**Rejected or failed.** Failing until the handler returns: one that hangs would then cost the state at SIGTERM. Pinning
the goroutine to its processor: a panic or a contended lock in a marshaler is then fatal.

**Cost.** A forced move beside such a handler pauses 100 ms longer, and may need several attempts.

**Test.** `test_forced_move_survives_a_handler_that_writes_the_state`.
