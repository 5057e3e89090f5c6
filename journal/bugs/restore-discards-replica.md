# A restore discarded the replica of a holder that had died with the control majority

Found by an independent tester of the known limits, a model. The restore asked for force, and then restarted the service
empty.

**Cause.** A restore forgot every replica, because the lost cluster may have dropped it.

**Fix.** Nothing that survives can rule that out, so the operator decides. The restore names the replica and the risk,
and force keeps it for an ordinary failover. A holder that answers after all drops it.

A second attempt looked for a rule that needs no force, and found that none is sound. The lost nodes may have committed
the replica's drop and told only the holder, which then confirmed further changes. The backup, the gateways and a replica
that was cut off look the same afterwards as if nothing had happened. Comparing offsets with the gateways misses the
connections that have closed. A holder would have to stall after each drop until every gateway has recorded it, and a
gateway's restart would still erase that.

**Cost.** None.

**Test.** `force_keeps_the_replica_of_a_silent_holder_until_that_holder_answers`.
