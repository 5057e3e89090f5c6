# A restore turned a newer host's service into an external one, and its agent then killed it

Found by an independent tester of the operator's tools, a model. The agent was 12 s late, or its host was dead.

**Cause.** A holder that no known host had listed was taken for an external one.

**Fix.** Gateways know whether a service has an agent, and the adoption waits for that agent or for force.

**Cost.** None.

**Test.** `restore_keeps_what_has_changed_since_the_backup_whichever_nodes_are_late`.
