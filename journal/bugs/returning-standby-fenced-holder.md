# The end of a partition fenced a live holder whose standby returned first

Found by an independent tester of the core, a model. A holder without an agent and its standby were cut off for 12 s. If
the standby asked to join before the holder sent a heartbeat, the state was lost.

**Cause.** Only the return of a node restarted an expired loss timer, and a standby is no node. Its request lifted the
last blocker.

**Fix.** The timer restarts whenever a standby or a target with heartbeats appears.

**Cost.** A dead holder without an agent is replaced `holder_timeout_ms` later if no standby was waiting.

**Test.** `silent_holder_is_fenced_once_a_standby_asks_and_later_forgotten`, which used to require the immediate fence.
