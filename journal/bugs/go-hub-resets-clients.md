# A Go hub that `HandleActivate` starts cost every client in a move

**Found by** an independent tester of the libraries, a model.

**Symptom.** A stall of 6 s, and then every client was reset.

**Cause.** `HandleActivate` ran after the restarts, which waited for its hub.

**Fix.** It runs as soon as a restart has waited 100 ms for another goroutine.

**Rejected or failed.** Always running it first: programs rely on having their connections there.

**Cost.** Such a server stalls 100 ms in each move.

**Test.** The `hub` case of `TestMoveWaitsForTheGoroutinesOfHandlers`.
