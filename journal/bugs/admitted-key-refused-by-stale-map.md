# A map that lacked an admission made a healthy gateway exit

**Found by** an independent tester, a model.

**Symptom.** A reinstalled gateway with an admitted key exited and reset its clients, when its watch moved to a control node without a quorum, or after the restore of a backup from before the admission.

**Cause.** Both maps had the name's revocation without the admission, and answered `Forbidden`, which a gateway takes as final.

**Fix.** A node refuses from its own copy only a revoked key id, which nothing reverses. A refusal by name follows a read barrier, and is `Unavailable` for gateways and agents while a restore waits for the nodes' revocations.

**Test.** `test_node_without_a_quorum_does_not_refuse_a_key_that_may_be_admitted`, and `gateway_key_that_was_admitted_after_the_backup_is_never_refused_for_good` in `splice-map`.
