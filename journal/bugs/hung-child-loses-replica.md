# A hung program behind the sidecar lost its replica after 5 s

**Found by** an independent tester, a model.

**Symptom.** The hang was reported at 10 s, and the advised `service restart` then started an empty generation.

**Cause.** The sidecar's own loop asked to drop the replica when the checkpoint was overdue. That frees the clients of a program with one slow handler, but serves nobody if the program is hung.

**Fix.** The drop needs two answers to health checks after the timeout. One is not enough, because the sidecar remembers an answer from before the hang. A child answers no `Ping` during a checkpoint, so there the check is that it has read one.

**Rejected or failed.** The first fix used the ordinary health check. A program with one slow handler then looked hung too, and kept its clients stalled: `test_long_handler_stalls_clients_once` failed.

**Cost.** None.

**Test.** `test_hung_child_keeps_its_replica_for_the_restart`.
