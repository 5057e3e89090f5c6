# A repeated `splice init` overwrote an edited `operator.toml`

Found by two independent testers of the operator's tools, both models. The manual advises a DNS name in that file, and adding a node erased it.
A repeated `splice key issue` did the same to a user's file.

**Cause.** Both commands always wrote the file, to list new control nodes.

**Fix.** They leave a copy in `operator.toml.generated`, and replace only a file that equals its copy. Otherwise they keep it, and say so.
A file of release 0.3.0 has no copy, so `init` [replaces it if it has only IP addresses](init-keeps-lost-control-addresses.md). The only other files that they
replace are credentials and control's list of planned members. `splice dev` still rewrites its directory.

**Cost.** An edited file, or a user's file of release 0.3.0, does not get a new control node's address.

**Tests.** `test_repeated_commands_update_only_unedited_operator_files`, `test_init_adds_a_control_node_to_an_operator_file_without_a_copy`.
