# A disaster restore waits for `--force` if the host of a newer service is dead

Found by an independent tester of the operator's tools, a model. The service was created after the backup, and its host died with the control cluster.

**Cause.** Gateways know the service's route, but only its agent knows its command. The first version recorded it without one, as a service of an
orchestrator, so the operator's file could not be applied.

**Fix of that part.** The adoption waits for the agent, and `restore --force` ends the wait.

**Open.** Not waiting was the earlier behaviour, and a tester, a model, showed that it destroyed the live service of a host whose agent was 12 s late. A timeout only moves that limit.
Control has no evidence that separates the two. A gateway's failure to reach the holder is also what a partition or a paused machine looks like, and without the command no
replacement could start, so a fence would restore nothing. Waiting costs one command, and guessing can cost state, so
[nothing alive changes without force](../restore-adoption.md#one-rule-for-every-restore).

**Test.** `tests/known_bugs/scripts/restore_turns_newer_service_into_external.py`, which is expected to fail.
