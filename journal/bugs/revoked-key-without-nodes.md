# A revoked key worked if no node answered a disaster restore in 15 s

Found by the fixer of restores, a model, as a remainder of its fix. It takes only a power loss after which control boots
first.

**Cause.** The wait for the revocations from after the backup had a timeout, so that an operator could remove lost
nodes.

**Fix.** The wait ends only when a node has answered, or every silent one is removed, and it outlasts the adoption. A
key that was issued after the restore cannot be revoked yet, so it works at once. So does the key that called `restore`,
which the empty cluster had to trust anyway. `status`
is no longer exempt.

**Cost.** After `--force-new-cluster` and the loss of every gateway and host, the operator must run `splice key issue`
first.

**Test.** `older_keys_wait_for_silent_hosts_until_one_answers_or_all_are_removed` and
`test_revoked_key_waits_while_no_node_answers`.
