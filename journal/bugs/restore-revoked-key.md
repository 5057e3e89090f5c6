# A key that was revoked after the backup worked until an agent had answered the restore

Found by an independent tester of the known limits, a model. With the agents down, the key read a backup and revoked the
administrator.

**Cause.** Only agents kept revocations, and control served users before any had answered.

**Fix.** Gateways keep them too. Users wait until every node has answered, or one has and `node_timeout_ms` has passed,
or `outage_timeout_ms` has. A late agent still delivers its copy. The copy also names the key that a revocation by name
kept, and ends an unused key that was admitted meanwhile.

**Cost.** Calls wait after a restore until a node has answered.

**Test.** `users_wait_until_a_node_has_listed_the_revocations`.
