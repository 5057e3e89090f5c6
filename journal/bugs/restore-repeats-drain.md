# A restore repeated a finished drain, and closed every client of that gateway

Found by an independent tester of the operator's tools, a model. The backup was taken during `gateway drain
--close-over`.

**Cause.** Drains, cordons and the reshuffle policy came from the backup alone.

**Fix.** Each gateway's view has a summary of these settings, and the latest one replaces the backup's. With gateways of
release 0.3.0, a later view at least ends the closing.

**Cost.** A change of a cordon, the policy or any group sends each gateway its group document.

**Test.** `restore_keeps_what_has_changed_since_the_backup_whichever_nodes_are_late` and
`finished_drain_closes_no_client_of_an_old_gateway`.
