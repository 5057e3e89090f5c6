# A control node that had missed a revocation served the revoked key

Found by an independent tester of the control plane, a model. A follower that was cut off for 2 s, or a member that had
been replaced, gave a revoked operator the backup and passed on a deletion.

**Cause.** A known key was admitted from the node's own copy, before the read barrier.

**Fix.** Every call of a node or user, the OpenAPI document and the overview of the dashboard check the key after a
barrier. Heartbeats skip the barrier while the last one has succeeded.

**Cost.** One more batched round trip to the leader for each such call. Calls of instances need none.

**Test.** `node_that_missed_a_revocation_refuses_the_key`.
