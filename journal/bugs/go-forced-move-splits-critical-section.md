# A forced Go move silently carried half of an interrupted handler's change

**Found by** the fixer of the Go library, a model.

**Symptom.** After `--force`, a connected client saw a transfer's debit without its credit.

**Cause.** Go cannot stop an interrupted handler, and the snapshot ignored the application's mutexes.

**Fix.** While such a handler has not returned, the pause finds the mutexes through the debugging information and holds
them until the state is encoded. A handler that wakes then blocks, which also prevents the crash on a concurrent map
write. The mutexes are released if a marshaler blocks. If one stays locked for 200 ms, the target resets all connections.

**Still open.** In that last case a new client sees the half change, and the crash stays possible. With `HandleFreeze`
nothing is locked, as a mutex that it has locked looks like a handler's. A mutex that no variable reaches is not found.

**Rejected.** No consistent state exists while the handler hangs: the earlier values are overwritten, and the later ones
are not computed. Keeping a copy needs a snapshot for each request. Failing the snapshot discards the whole state at SIGTERM.

**Cost.** Such a pause is up to 100 ms longer, and searches the variables for mutexes.

**Test.** The `mutex` and `critical_sections` tests of tests/test_go_unfinished_work.py.
