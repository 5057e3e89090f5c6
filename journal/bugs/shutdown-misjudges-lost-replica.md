# The exit status of a shutdown misjudged a holder that had lost contact with its replica

Found by an independent tester of the shutdown fixes, a model. `--stop-instances` named up to 3 of 24 services that had failed over without loss.
It also exited with 0 for a lost service whose replica was silent while control was down.

**Cause.** The holder counted a closed replication channel as the replica's loss, but not silence. A promoted replica closes the channel too, and the
agent's SIGTERM can overtake the view that reports the promotion.

**Failed attempts.** Silence counted as a loss, and a holder whose view said that it was deposed recorded none. Another tester, a model, then got
status 0 for a promoted replica that was dead or could not restore. Without that view, the failed `restore` still got status 0.

**Fix.** The holder no longer judges its replica. The command fails for each holder that exits without moving, and says that a replica may have taken over.

**Open.** It so fails for a lossless failover too (`tests/known_bugs/scripts/shutdown_fails_for_lossless_failover.py`, which replaces
`test_exit_status_omits_services_that_fail_over`). Only control knows the outcome, and the command must work without it.

**Tests.** `test_exit_status_names_a_holder_whose_replica_died_without_control`, `test_exit_status_names_a_holder_that_fails_over`.

**Since release 0.5.0** a shutdown is [an evacuation with a deadline](../shutdown-deadline.md), which fixes the open case. Its script became an ordinary test.
