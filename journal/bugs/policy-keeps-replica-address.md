# A policy that readdresses never changes a replica's address

Found by an independent tester of the operator's tools, a model. The replica was the same after four intervals.

**Cause.** A readdress keeps the replica, which has one address for its life.

**Failed attempt.** A readdress by the policy released the replica. That [lost state](policy-releases-irreplaceable-replica.md), and was undone.

**Why it stays open.** Starting the next replica first would remove that loss, but not all. A holder replicates to one replica, and control can promote only
that one. So it must drop the old replica, which opens the holder's gate, before the new one gets its first checkpoint. Until that is stored, clients see state
that exists once, in every interval, and for longer if the copy fails. A move has no such gap, because its target has its own replica. Closing the gap needs a
second replication stream, or a replica that binds a second address, and both change the protocols. An unchanged address loses no state, and
a policy with `--mode move` changes both addresses.

**Test.** `tests/known_bugs/scripts/policy_keeps_replica_address.py`, which is expected to fail.
