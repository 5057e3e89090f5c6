# The exit status of a shutdown misjudged a holder that had lost contact with its replica

Found by an independent tester of the shutdown fixes, a model. `--stop-instances` named up to 3 of 24 services that had failed over without loss.
It also exited with 0 for a lost service whose replica was silent while control was down.

**Cause.** The holder counted a closed replication channel as the replica's loss, but not silence. A promoted replica closes the channel too, and the
agent's SIGTERM can overtake the view that reports the promotion.

**Fix.** Silence counts as a loss. Before such a holder exits, it reads its view, and records no loss if it is deposed.

**Cost.** That exit waits up to 1 s if control is down. A deposed holder that cannot reach control still records a loss.

**Tests.** `test_exit_status_names_a_holder_whose_replica_died_without_control`, `test_exit_status_omits_services_that_fail_over`.
