# A takeover loaded files from before an earlier takeover

**Found by** an independent tester, a model.

**Symptom.** Redis had confirmed a balance of 0, and then answered 100.

**Cause.** A directory was archived only after a move. One that a takeover left kept its name, and any later generation loaded it.

**Fix.** A launch keeps a directory only if control names its host as that of the current copy. See [the decision](../current-copy-of-files.md).

**Rejected or failed.** The [earlier fix](stale-files-return.md) covered only targets and replicas.

**Cost.** None.

**Test.** `test_files_of_a_lost_host_are_a_recorded_loss_and_never_return`.
