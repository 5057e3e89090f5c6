# A Go long poll lost its message in a move, and later handlers overtook it

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** Twenty moves lost 2 to 7 confirmed posts. Without a move, a close handler ran before the request handler
had ended.

**Cause.** A wait that had ended held nothing until it had the service lock, and never took its stream's queue back.

**Fix.** The snapshot waits while such a goroutine runs or waits for the lock, and the handler owns the queue again.

**Rejected or failed.** Cancelling each wait at the freeze: its function returns nothing, so a message that came first
cannot be told from the cancellation.

**Cost.** One goroutine dump in the pause of a service with waiting requests.

**Test.** `TestSnapshotRestartsNoWaitThatHasEnded` and `TestHandlersStayOrderedAfterARestartableWait`.
