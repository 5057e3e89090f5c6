# A restore fenced a live holder whose host was cut off from control

Found by an independent tester of the operator's tools, a model. With a shared pool, a service that had moved since the
backup restarted empty after 16 s.

**Cause.** Only an instance that had answered, or that an agent had listed, counted as live.

**Fix.** Every holder in a gateway's route counts as live until its end is reported.

**Cost.** If such a host is dead, the restore needs force.

**Test.** `silent_holder_in_a_shared_pool_blocks_the_restore_until_it_answers`.
