# A new service made a cancelled policy round unfinished again

Found by an independent tester of the policy's fixes, a model.

**Cause.** A new service joins the current round, and reopens it if it has finished. That did not check how it had finished.

**Fix.** A round that has finished with a cancelled move stays finished.

**Cost.** The new service waits for the next round, like those whose moves were cancelled.

**Test.** `new_service_does_not_reopen_a_cancelled_round`.
