# `agent --stop-instances` exited with 0 after a replicated service had lost both instances

Found by a fixer, a model, from a tester's suspicion. Control had stopped, the replica was killed, and the holder then exited in a shutdown.
The tester's own case, in which the replica gets SIGTERM, did not show it.

**Cause.** The holder counted its replica as in sync until control dropped it.

**Fix.** It no longer counts a replica whose drop it has requested. It [now counts no replica](shutdown-misjudges-lost-replica.md).

**Cost.** The command may report a loss although a replica that the holder could not reach takes over.

**Test.** `test_exit_status_names_a_holder_whose_replica_died_without_control`.
