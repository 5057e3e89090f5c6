# A stalled disk hung the move of a service that uses no disk

**Found by** an independent tester, a model.

**Symptom.** With the agent's disk frozen, clients stalled from the pause until the thaw, and were reset after 66 s.

**Cause.** The event loop wrote `reports/only-copy` at each freeze, abort and activation.

**Fix.** One thread writes the report files in order. The loop waits for it for at most 200 ms, and only at its start, a finish and its exit.

**Cost.** One idle thread in each instance. The source's process cannot end before the disk answers.

**Test.** `test_service_moves_off_a_stalled_disk`.
