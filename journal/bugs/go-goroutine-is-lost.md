# A Go move lost a departed client's goroutine, or one that began in the drain

**Found by** an independent tester of the libraries, a model.

**Symptom.** An auction never ended.

**Cause.** The list came from the start of the drain, and omitted closed streams. With `HandleActivate`, every loss was
only logged, and totals were compared across functions.

**Fix.** The list is made in the pause, and compared by function. A departed client's goroutine is dropped only if
connected clients run the same function, or no client is left and each new connection starts it. Only timers that
`HandleActivate` has set are exempt.

**Rejected or failed.** Keeping every departed client's goroutine: a heartbeat notices the close only at its next write,
so a server with churn would never move.

**Cost.** Work that `HandleActivate` starts again from the state must be named in `LocalVariables`.

**Test.** The `remind and leave` and `activated` cases of `TestLossRefusesTheMove`.
