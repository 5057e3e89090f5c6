# A rollout split a typed array that a part shared with a socket

**Found by** an independent tester, a model.

**Symptom.** A confirmed write did not reach the room's board.

**Cause.** Only containers were indexed as aliases, and no leaves.

**Fix.** Leaves are indexed after the containers, so the indexes of 0.5.0 stay valid. Two different views that overlap across a part's boundary refuse the rollout.

**Cost.** None.

**Test.** Two cases in `moved-values.test.ts`.
