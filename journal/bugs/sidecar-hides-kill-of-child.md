# A second SIGKILL of the process behind a sidecar discarded its replica

**Found by:** an independent tester of the core, a model.

**How it showed:** The Python process of a replicated service was killed twice in 60 s, as the OOM killer would. The second kill lost the state and reset the client.

**Cause:** Control exempts an exit by SIGKILL from the rule for repeated crashes. A dying process closes its socket first, so the sidecar reported only that, without the status.

**Fix:** At an error of the socket, the sidecar waits up to 500 ms for the child's exit, and reports its status. A wrapper script's code 137 counts as SIGKILL.

**Cost:** A failover starts up to 500 ms later if a service closes its socket and does not exit.

**Test:** `test_repeated_kill_of_the_child_is_a_failover` in `tests/test_sidecar_limits.py`.
