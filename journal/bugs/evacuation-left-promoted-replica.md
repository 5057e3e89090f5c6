# A replica that was promoted during an evacuation stayed on the evacuated host

Found by an independent tester of replicas, a model. The holder had failed just before the command.

**Cause.** The evacuation only asked for the replica's release.

**Fix.** Each released replica counts as an unfinished move of the evacuation. Its drop removes that count, and its promotion turns it into a move.
A first fix only queued a separate move, so the command still succeeded while the only copy of the state was on the host.

**Cost.** An evacuation waits while the holder of such a replica is cut off from control, up to [a timeout](evacuation-waited-for-hung-holder.md).

**Tests.** `replica_that_is_promoted_on_an_evacuated_host_moves_away` and `evacuation_of_a_replica_ends_with_its_drop_or_a_cancellation`.
