# A Go rollout wrote a removed field into an embedded struct

**Found by** an independent tester, a model.

**Symptom.** The connection of account 1001 continued as account 7.

**Cause.** `FieldByName` also finds promoted fields.

**Fix.** A promoted field matches only if the snapshot lacks its embedded struct.

**Cost.** None.

**Test.** `TestRemovedFieldDoesNotReachAnEmbeddedStruct`.

**The first fix was wrong.** It skipped a promoted field whenever the input had the embedded struct, so a field that had moved into that struct became zero. Now it is skipped only if the input's struct has it too. `TestFieldMovesIntoAnExistingEmbeddedStruct` shows that.
