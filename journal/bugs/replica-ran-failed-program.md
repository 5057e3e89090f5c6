# A replica was reported in sync although its program had failed to restore the state

Found by an independent tester of replicas, a model. After a halted rollout of a replaced program, the failover lost the
state.

**Cause.** Control recorded a replica's differing program, and never judged it.

**Fix.** The map remembers the program whose restore failed in a move, and gives up replicas that run it. The service
then shows as unprotected, with the reason.

**Cost.** A transient failure of that restore leaves a rebuilt replica refused until the program is deployed or
replaced.

**Test.** `program_that_failed_to_restore_the_state_is_no_replica`.
