# An evacuation dropped the replica of a terminating holder whose target hung

Found by an independent tester of the shutdown fixes, a model. The holder then exited with the only state. Release 0.3.0 loses it too.

**Cause.** [Moves keep that replica](bug-shutdown-releases-last-replica.md), but the evacuation of its host released it directly.

**Fix.** The evacuation promotes it unless the move is granted, and then moves it like any holder.

**Cost.** A failover and a move replace one move, also if the target would have started.

**Test.** `evacuation_promotes_the_replica_of_a_terminating_holder`.
