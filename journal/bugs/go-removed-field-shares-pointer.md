# A Go revision could not remove a field that shared a pointer with a later one

**Found by** an independent tester, a model.

**Symptom.** Every rollout failed with an error of `reflect`.

**Cause.** Skipping the field discarded the only copy of the value.

**Fix.** The decoder keeps its offset, and decodes it at the first reference.

**Cost.** None.

**Test.** `TestRemovedFieldMayShareAPointer`.
