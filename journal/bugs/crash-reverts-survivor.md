# Any later crash reverted a survivor of a halted deployment

Found by an independent tester of the operator's tools, a model. It restarted with the old revision, although a rollout had
completed the deployment.

**Cause.** Its revision stayed marked as failed, because only its own move cleared that.

**Fix.** The mark reverts a crash only during the watch of the halted operation, and a successful rollout of the same change
clears it.

**Cost.** None.

**Test.** `survivor_of_a_halted_deployment_keeps_its_revision_after_a_completion_or_the_watch`.
