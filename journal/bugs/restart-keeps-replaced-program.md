# `service restart` of a replicated service deployed no replaced program, and hid a failed deployment

Found by an independent tester of the operator's tools, a model. The command exited with 0, and the old program kept serving.

**Cause.** A move followed the failover only for a pending revision, and the command did not wait for it.

**Fix.** A move always follows. It is cancelled before a process starts if the target's agent finds the running program. The command waits for it,
and fails if it does.

**Cost.** If no other host has room, the command waits 10 s and says that it deployed no program. With a pending revision it waits 60 s, and fails.

**Tests.** `restart_moves_the_promoted_replica_only_to_a_replaced_program`, tests/test_restart.py.
