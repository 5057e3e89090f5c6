# A Go move lost what was in a channel between a handler and its goroutine

**Found by** an independent tester of the libraries, a model.

**Symptom.** With a reader or writer goroutine for each connection, 20 of 20 clients missed a reply in 20 moves that
reported success.

**Cause.** A connection's hold ended when any goroutine blocked in `Read`.

**Fix.** `settleGoroutines` repeats a `runtime.Stack` dump in the pause until all goroutines are idle at one instant.
One that never becomes idle must not be idle on the target either, as a loop around `time.Sleep` is not. Otherwise the
move is refused.

**Rejected or failed.** Requiring one idle instant without a limit: thousands of tickers never have one. Exempting every
sleeping goroutine: a writer that waits for a database looks the same. The labelled profile alone: it shows a woken
goroutine as still waiting.

The first fix listed and awaited every sleeping goroutine, and an independent tester of it, a model, exceeded the freeze
timeout with 4,000 clients. The pause no longer waits for 64 goroutines of one function that were never idle.

**Cost.** Two goroutine profiles and at least one dump in the pause, and 100 ms if a handler's goroutine sleeps. A
server that starts no goroutine pays one profile.

**Test.** `TestMoveWaitsForTheGoroutinesOfHandlers`.
