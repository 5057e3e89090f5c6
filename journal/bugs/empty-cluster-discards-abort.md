# A restore adopted a grant that its source had already aborted

**Found by** an independent tester, a model.

**Symptom.** The move stayed `granted`, and the service could not move again.

**Cause.** An empty cluster acknowledged the report of the abort, and the source never repeated it.

**Fix.** The source repeats the report when a view with a new roster still has that grant.

**Cost.** None.

**Test.** `test_abort_is_repeated_for_a_restored_cluster`.
