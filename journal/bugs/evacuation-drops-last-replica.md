# An evacuation dropped the replica of a terminating holder whose target hung

Found by an independent tester of the shutdown fixes, a model. The holder then exited with the only state. Release 0.3.0 loses it too.

**Cause.** [Moves keep that replica](shutdown-releases-last-replica.md), but the evacuation of its host released it directly.

**Fix.** The evacuation keeps it, and waits until the holder has moved or exited. The first fix
[promoted it](shutdown-promotes-faulty-replica.md).

**Cost.** The evacuation waits up to the termination timeout, also with `--force`. It fails if the move fails while the holder still runs.

**Test.** `evacuation_keeps_the_replica_of_a_terminating_holder_until_its_move_ends`.
