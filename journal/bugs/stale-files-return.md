# A service found outdated files after a failover or takeover

**Found by** an independent tester of the documented limits, and by one of replicas, each, a model.

**Symptom.** After a move back, the state was 13 and its file said 3.

**Cause.** Files were set aside only when a source retired.

**Fix.** A target or replica sets them aside at its launch, unless the holder runs on that host. A replica that starts
beside another instance gets a directory of its own, which is renamed once that one has exited.

**Rejected or failed.** Sharing one directory, and setting it aside at the source's exit: that took the replica's own
files too.

The first fix let the startup files of a replica replace a holder's in `SERVICE.previous`, which an independent tester
of the fix, a model, found. The SDK now marks an instance until its activation, and such files replace none.

**Cost.** None.

**Test.** `test_replica_finds_no_files_of_an_earlier_holder`.
