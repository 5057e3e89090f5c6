# A policy that readdresses never changed a replica's address

Found by an independent tester of the operator's tools, a model. The replica was the same after four intervals.

**Cause.** A readdress keeps the replica, which has one address for its life.

**Fix.** A readdress by the policy releases the replica, as in release 0.3.0, and the next one gets a new address. The replica stays if it is not yet in sync,
if no host could take the next, or if the policy readdresses because the program was replaced. There, protection matters more than the address.

**Cost.** Such a service is unprotected once in each interval, until its next replica is in sync.

**Test.** `policy_that_readdresses_replaces_a_replica_if_a_host_can_take_the_next`.
