# A wrapper that restarted its program made an empty process the holder

**Found by** an independent tester, a model.

**Symptom.** Under `until PROGRAM; do ...; done`, the second process served an empty state in the same epoch, and the replica was rebuilt from it. No loss was recorded.

**Cause.** Nothing made a launch file single-use.

**Fix.** The first process creates `reports/process`, and a second one exits before it binds or starts a child.

**Cost.** A wrapper can no longer retry a failed start itself; the agent starts a new instance instead.

**Test.** `test_each_kill_behind_a_wrapper_is_a_failover`.
