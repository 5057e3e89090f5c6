# The policy discarded a replica that it could not replace

Found by an independent tester of the policy's fixes, a model. While no new process could start, the policy released the replica, and the
holder's death then reset every client. With a replaced program, the next replica ran that untried program.

**Cause.** To [change its address](policy-keeps-replica-address.md), a readdress released the replica before the next one had started.
Also, a target that failed or hung on the replica's host was assumed to need a lock of the replica, so control released that, even for a readdress.

**Fix.** That change is undone, because the earlier bug loses no state. No readdress, and no move of the policy, releases a replica for a failed start.

**Cost.** A replica kept its address until it [could bind a second one](../replica-readdress.md). On two hosts, the policy only readdresses a program that cannot start beside its replica.

**Test.** `policy_keeps_a_replica_while_no_other_instance_can_start`.
