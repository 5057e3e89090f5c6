# Rebalancing discarded a replica while no process could start

Found by an independent tester of the operator's tools, a model. The holders' deaths then lost their services.

**Cause.** Only the reshuffle policy [kept the replica](policy-releases-irreplaceable-replica.md) when a target hung on its host.

**Fix.** Rebalancing, which no operator has requested either, keeps it too.

**Cost.** Rebalancing cannot move a program to its replica's host if it cannot start beside that replica.

**Test.** `rebalancing_keeps_a_replica_while_its_target_hangs`.
