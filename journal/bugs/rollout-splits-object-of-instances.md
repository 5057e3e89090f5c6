# A rollout split an object that two parts shared, if `restore` built instances

**Found by** an independent tester, a model.

**Symptom.** Two tables each had their own jackpot.

**Cause.** Copies were merged only inside the decoded values, which the instances no longer used.

**Fix.** `restore` runs again for each part in which the merge has changed a reference.

**Rejected or failed.** Ids that are resolved while a part is decoded would save the second call, but an object becomes shared only when its second part is sent, so the first would have to be sent again anyway.

**Cost.** Those calls are inside the pause.

**Test.** A case in `moved-values.test.ts`.
