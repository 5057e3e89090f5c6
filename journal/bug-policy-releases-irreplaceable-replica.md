# The policy discarded a replica that it could not replace

Found by an independent tester of the policy's fixes, a model. While no new process could start, the policy released the replica, and the
holder's death then reset every client. With a replaced program, the next replica ran that untried program.

**Cause.** To [change its address](bug-policy-keeps-replica-address.md), a readdress released the replica before the next one had started.

**Fix.** That change is undone, because the earlier bug loses no state.

**Cost.** A replica keeps its address until its service moves.

**Test.** `policy_keeps_a_replica_while_no_other_instance_can_start`.
