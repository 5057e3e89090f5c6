# One client's download stalled all of a Go server's clients for 5 s in a move

**Found by** an independent tester of the libraries, a model.

**Symptom.** A stall of 5.2 s in each move.

**Cause.** The activation waited for all holds and blocked all events, while a `Write` held and waited for an event.

**Fix.** It waits only for the handlers.

**Cost.** None.

**Test.** `test_blocked_write_does_not_delay_the_activation`.
