# A shutdown lost a replicated service that `kill -9` would have kept

Found by an independent tester of the operator's tools, a model. No new process could start, as when a database is down. Control released the replica
after 2 to 6 s, and the holder then exited with the only copy.

**Cause.** A target that fails or hangs on the replica's host may need the replica's lock, so control gave the replica up. It also did so for an address or
a slot, and at every admission for a library of release 0.3.0. That is affordable only while the holder stays.

**Fix.** A terminating holder keeps its replica until a target is ready. Where the replica would have been displaced, it is promoted.

**Cost.** On two hosts, a program that cannot start beside its replica fails over at a shutdown, instead of moving.

**Test.** `terminating_holder_fails_over_if_no_instance_can_start`.
