# A replica that was promoted during an evacuation stayed on the evacuated host

Found by an independent tester of replicas, a model. The holder had failed just before the command.

**Cause.** The evacuation only asked for the replica's release.

**Fix.** Promoting a released replica on a cordoned host queues a move. The command itself still does not wait for that
move.

**Cost.** None.

**Test.** `replica_that_is_promoted_on_an_evacuated_host_moves_away`.
