# An evacuation never ended if a replica on the host belonged to a hung holder

**Found by** an independent tester of recent fixes, a model. `host evacuate --force --discard-state` still waited after 75 s.

**Cause.** An evacuation waits for the release of each replica. Only the holder's event loop answers that query, and the wait had no timeout.

**Fix.** A forced evacuation drops the replica after 10 s, unless either instance has reported the other as lost. Any other fails after
`queue_timeout_ms` with the reason, and keeps the replica, which has the only state that a restart of the hung holder can recover.

**Cost.** After a forced drop, a hung holder has no replica. The timeouts run from the first unanswered query, so a repeated command ends at once.

**Test.** `evacuation_of_a_replica_ends_if_its_holder_never_answers`.
