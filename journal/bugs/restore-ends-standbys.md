# A restore made waiting standbys exit

Found by an independent tester of the restore fixes, a model. The holder's next SIGTERM found no target.

**Cause.** Join tokens are unknown during an adoption, and that refusal is final.

**Fix.** A join gets `unavailable` during an adoption, and is repeated. So does one to a cluster that has had neither a
service nor a restore, which a standby may reach before the operator does.

**Cost.** With a wrong token, a process waits until the cluster has its first service.

**Test.** `join_during_an_adoption_can_be_repeated` and
`join_to_an_empty_cluster_can_be_repeated_until_it_has_had_a_service`.
