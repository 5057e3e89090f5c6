# An undo reverted an older deployment of another service

Found by an independent tester of the operator's tools, a model. It showed after the rollout of a replaced program, and after the
deletion of the latest deployment's services.

**Cause.** The latest deployment was derived from the revisions of existing services.

**Fix.** The map records deployments that cannot be reversed, and an undo without selectors stops at one.

**Cost.** Earlier deployments then need selectors.

**Test.** `undo_takes_no_older_deployment_for_an_irreversible_one`.
