# One `rollout undo` went back two deployments

Found by an independent tester, a model. It took a deployment within `min_healthy_ms` of the previous one.

**Cause.** The history stored the open trial's fallback as the previous build, and then dropped the deployment between them.

**Fix.** The history stores the running build, unless its revision has failed. A takeover during the trial still returns to the last tried build.

**Cost.** A rollback may return to a revision whose trial was interrupted.

**Test.** `undo_returns_to_a_revision_that_was_replaced_on_trial`, in `failed_builds/late_faults.rs` of `splice-map`.
