# After `--force-new-cluster`, a canary that died in the outage restarted on its bad revision for good

Found by an independent tester of the operator's tools, a model. The releases started in the order 1, 2, 2, 2.

**Cause.** The restore dropped the trial of each holder that did not answer, because the trial might have passed after the backup.

**Fix.** If the gateways' views are not later than the backup, the trial was still open, and the service returns to its previous revision. Without such evidence, the restarted holder repeats the trial.

**Cost.** Without evidence, a bad revision starts once more, and a good one is reverted if it exits within `min_healthy_ms`.

**Test.** `canary_that_died_in_the_outage_returns_to_its_previous_revision`.
