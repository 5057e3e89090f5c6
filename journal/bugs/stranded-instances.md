# An instance that had lost control never learned a new address or root

Found by an independent tester of the operator's tools, a model. After a restore at a new IP, or a partition during a
rotation of the authority, no service could move again.

**Cause.** Instances learned both only from control.

**Fix.** The agent writes its own addresses and roots to a file of each instance, which reads it every 5 s. An instance
without an agent resolves its names and reads its `SPLICE_CA_FILE` again.

**Cost.** Programs need this release of the SDK or sidecar.

**Test.** `test_instance_follows_its_agent_to_a_new_address_and_authority`.
