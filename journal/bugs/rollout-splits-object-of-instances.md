# A rollout split an object that two parts shared, if `restore` built instances

**Found by** an independent tester, a model.

**Symptom.** Two tables each had their own jackpot.

**Cause.** Copies were merged only inside the decoded values, which the instances no longer used.

**Fix.** A part names the objects that an earlier part has brought, and the target substitutes those before it calls `restore`. The snapshot's merge remains for a source of 0.5.0, and for a part that refers to `state` itself. `restore` runs again for each part that this merge changes.

**The first fix was wrong.** It had only that second call, on the guess that an object's first part would otherwise have to be sent again. It need not, because its copy is the one that stays. A second tester's 2,000 parts shared one settings object, and their 1 ms hooks then ran inside the pause and failed every rollout.

**Cost.** The pause checks the views of shared buffers. 400,000 small `Buffer`s in parts raise it from 0.01 s to 0.37 s.

**Test.** Two cases in `moved-values.test.ts`.
