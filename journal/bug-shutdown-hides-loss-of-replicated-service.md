# `agent --stop-instances` exited with 0 after a replicated service had lost both instances

Found by an independent tester of the operator's tools, a model. Control had stopped, and both hosts then shut down.

**Cause.** The holder counted its replica as in sync until control dropped it.

**Fix.** It no longer counts a replica whose drop it has requested.

**Cost.** The command may report a loss although a replica that the holder could not reach takes over.

**Test.** `test_exit_status_names_a_holder_whose_replica_died_without_control`.
