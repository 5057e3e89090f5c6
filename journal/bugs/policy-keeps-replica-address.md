# A policy that readdresses never changes a replica's address

Found by an independent tester of the operator's tools, a model. The replica was the same after four intervals.

**Cause.** A readdress keeps the replica, which had one address for its life.

**Failed attempt.** A readdress by the policy released the replica. That [lost state](policy-releases-irreplaceable-replica.md), and was undone.

**Fix.** The replica [binds a second address](../replica-readdress.md), and the holder moves its connection there.

**Test.** `test_policy_changes_the_address_of_a_replica_that_stays_in_sync`.
