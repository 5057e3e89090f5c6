# Behind a wrapper or the sidecar, a second signal from outside discarded a replica

**Found by** an independent tester, a model.

**Symptom.** The second SIGKILL of a program under `sh`, or the second SIGTERM of the sidecar's child, within 60 s was a takeover.

**Cause.** Only death by SIGKILL of the group's leader counted as a kill. The status 137, and SIGTERM, counted as the program's own exit, whose repetition discards the state as poisoned.

**Fix.** One function classifies a status for the agent and the sidecar. SIGHUP, SIGINT, SIGKILL and SIGTERM, and 128 more as an exit code, are kills.

**Rejected or failed.** Extending `infer_from_reason`: the map calls it, so old logs would replay differently.

**Cost.** A program that exits with 143 on poisoned input fails over ten times before the takeover.

**Test.** `test_each_kill_behind_a_wrapper_is_a_failover`, `test_each_sigterm_of_the_sidecars_child_is_a_failover`.
