# A revision that failed after a further update was not remembered as failed

Found by an independent tester of the operator's tools, a model. The previous file was applied during the canary's trial. Applied again later, the bad revision was only pending, and a plain move deployed it.

**Cause.** `mark_failed` ignored every revision but the latest.

**Fix.** It records the digest of any other. A service keeps the revision of an unfinished operation, so that a halt finds it. A rollout that deploys the revision clears the record.

**Cost.** None.

**Test.** `revision_that_fails_after_a_further_update_is_failed_too`.
