# A dead target kept a healthy standby out

Found by an independent tester of the core, a model. The terminating holder exited after 25 s, before the start timeout of 30 s.

**Cause.** Only the silence of an agent ended a start.

**Fix.** A joined instance that is silent for `node_timeout_ms` is abandoned.

**Cost.** None.

**Test.** `silent_target_makes_room_for_another_standby`.
