# A policy that readdresses never changes a replica's address

Found by an independent tester of the operator's tools, a model. The replica was the same after four intervals.

**Cause.** A readdress keeps the replica, which has one address for its life.

**Failed attempt.** A readdress by the policy released the replica. That [lost state](bug-policy-releases-irreplaceable-replica.md), and was undone.
A safe fix must start the next replica first, and release the old one when that is ready with the running program. The bug is open.

**Test.** `tests/known_bugs/scripts/policy_keeps_replica_address.py`, which is expected to fail.
