# A restore could not adopt a holder whose host had changed its pool

Found by an independent tester of the operator's tools, a model. It asked for force, which reset the clients.

**Cause.** Hosts kept the backup's registration.

**Fix.** Their agents are told to register again, which those of every release do. A pool of the backup gives way to a
live one that overlaps it.

**Cost.** None.

**Test.** `restore_keeps_what_has_changed_since_the_backup_whichever_nodes_are_late`.
