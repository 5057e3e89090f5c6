# A shutdown during a restore stopped live holders after 25 s

**Found by** an independent tester, a model.

**Symptom.** With 570 s of its timeout left, the command ended a holder with its state.

**Cause.** During an adoption control answered `Recovering` for every instance, which the command takes for a former holder. A holder whose revision the backup lacks was `Unmovable`, which it stops at once.

**Fix.** Control answers 503 during an adoption and in an empty cluster, so the command waits as it does without control. An unknown revision is no permanent refusal.

**Cost.** None.

**Test.** `test_shutdown_waits_during_an_adoption`, `holder_of_an_unknown_revision_is_not_stopped_at_once`.
