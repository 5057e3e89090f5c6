# A slow handler or hold stalled a replicated service repeatedly, or for good

Found by an independent tester of replicas, a model. Each new replica paused the service for the same handler. Without a
quorum, one timeout blocked all output and caused a failover. A `poll_freeze` that waited for a timer deadlocked.

**Cause.** The timeout ended the replication with the gate closed, the first checkpoint did not look at running work,
and a pending `poll_freeze` had no timeout.

**Fix.** The timeout only asks for the drop, and the checkpoint stays pending. The next replica waits for the overdue
work while clients are served. A pending `poll_freeze` is aborted at the freeze timeout and retried after its events.

**Cost.** The service is unprotected until that work ends. The Python and TypeScript libraries must be of this release.

**Test.** `test_overdue_checkpoint_completes_without_a_quorum`, `test_long_hold_stalls_clients_once` and
`test_long_handler_stalls_clients_once`.
