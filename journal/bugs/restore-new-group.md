# A restore deleted the services of a gateway group that was newer than the backup

Found by an independent tester of the operator's tools, a model. With the group's gateway 10 s late, its services
vanished. So did all services with another cluster's backup.

**Cause.** A later version of any known view, or of the backup, counted as proof of a deletion.

**Fix.** No version does. Gateways name the other groups' gateways, and the adoption waits for those.

**Cost.** None.

**Test.** `restore_keeps_what_has_changed_since_the_backup_whichever_nodes_are_late`.
