# After a restore, a host with an empty disk ended the wait for revocations

Found by an independent tester of the latest fixes, a model. A key that was revoked after the backup worked until another host returned.

**Cause.** Any agent's answer counted as a list of revocations. Also, a new and empty cluster overwrote the list of an agent without instances.

**Fix.** Only an agent that has a list, or the command of an instance, ends the wait before all hosts have answered. A cluster that has had neither a service nor a revocation sends no list.

**Cost.** An idle agent of release 0.3.0 with an empty list no longer ends the wait either.

**Test.** `host_with_an_empty_disk_does_not_end_the_wait_for_revocations` and `empty_cluster_does_not_erase_the_revocations_of_an_agent`.
