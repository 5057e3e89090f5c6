# Services without agents ignored `--concurrency`

Found by an independent tester of the control plane, a model. Five moves were in flight under a limit of one.

**Cause.** A join admitted any due move.

**Fix.** It checks the limit of the move's operation.

**Cost.** None.

**Test.** `join_respects_the_concurrency_of_its_operation`.
