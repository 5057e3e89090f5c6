# A host's reboot after an upgrade in place kept its services down

**Found by** an independent tester, a model.

**Symptom.** Within ten minutes of a finished deployment, a host crashed and returned. Control recorded the new program as failed, although it served on every other host. The host's services then waited for the old program, which had been overwritten.

**Cause.** The returning agent reported an exit for each instance, and control counted each against the deployment. A host that stayed down sent no reports, so its loss was harmless.

**Fix.** An exit that the agent has found at its start, or one after SIGTERM, is not attributed to the build. Agents of 0.5.0 give the same reason, so the rule covers them too.

**Rejected or failed.** Ignoring every exit by a signal would hide a build that the kernel kills for its memory. A new variant of `ExitCause` would be unreadable for a control node of 0.5.0.

**Cost.** A build that crashes while its agent is down is not counted until it crashes again.

**Test.** `reboots_and_shutdowns_of_hosts_reverse_no_rollout` in `crates/splice-map/tests/map/failed_builds/late_faults.rs`.
