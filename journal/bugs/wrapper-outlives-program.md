# A killed program never restarted while its wrapper ran

**Found by** an independent tester, a model.

**Symptom.** The service waited for an unreachable holder on a live host.

**Cause.** The agent watched only the group's leader.

**Fix.** The program locks `reports/process`. If it is not the leader, the agent tries that lock every 250 ms, and kills the group `stop_timeout_ms` after it is free.

**Rejected or failed.** A pidfd of the reported pid: under a wrapper with a pid namespace, a healthy program would look dead.

**Cost.** One descriptor in the agent for each wrapped program. A program of 0.5.0 is not watched.

**Test.** `test_killed_program_restarts_although_its_wrapper_runs`.
