# A background task's change never reached the replica of a service behind the sidecar

**Found by:** an independent tester of the replicas, a model.

**How it showed:** A payment that was credited 8 s before a failover was gone after it.

**Cause:** Only events and commands made a checkpoint due.

**Fix:** The sidecar always assumes a change. A new command for `mark_dirty` and `call` was rejected: it would miss
plain tasks, and released libraries.

**Cost:** An idle replicated service takes ten snapshots a second, and a background hold defers its events as a
handler's does.

**Test:** `test_background_change_without_a_command_reaches_the_replica` in `tests/test_sidecar_limits.py`.
