# After a disaster, `splice init` kept the lost control nodes in an unedited `operator.toml`

**Found by** a fixer, in a rerun of the operator tester's script for a restore at a new address, a model.

**Symptom.** The restore worked, but every command dialed the lost nodes. `init` had reported the file as edited.

**Cause.** A regression of [keeping edited files](init-overwrites-operator-file.md). A file of release 0.3.0 has no
copy, so it was compared with the addresses of the kept control nodes, and there were none.

**Fix.** Without a copy, a file that has only IP addresses and no other change counts as unedited. A first fix applied that only if no control node was kept,
and an independent tester, a model, showed the bug again by replacing the nodes one at a time.

**Cost.** An IP address that the operator had put into such a file is replaced, as in release 0.3.0.

**Test.** `test_init_replaces_every_control_node_in_an_unedited_operator_file_without_a_copy`.
