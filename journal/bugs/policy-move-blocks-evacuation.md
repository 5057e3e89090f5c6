# A policy move that waits for the replica's lock fails an evacuation and delays a terminating holder

Found by an independent tester of the latest fixes, a model. With two hosts and a replicated program that runs once on a host, an evacuation during the
policy's move failed with "no other uncordoned host is registered". After SIGTERM, the holder moved after 24 s of its 25 s.

**Cause.** The evacuation's check took the host of the active move's target for the current one. Also, the policy's move
[keeps the replica](policy-releases-irreplaceable-replica.md), so it waited for its start timeout in each attempt, ahead of the urgent move.

**Fix.** An evacuation needs any uncordoned host but the evacuated one. While the holder is terminating or its host is being evacuated, the
policy's move releases a blocking replica as any other move does.

**Cost.** In that case the service is unprotected until the release, as it is without a policy.

**Test.** `policy_move_that_waits_for_the_replica_delays_no_sigterm_or_evacuation`.
