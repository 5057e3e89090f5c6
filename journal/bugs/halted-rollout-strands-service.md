# A halted rollout left a restarting service down on the broken build

Found by an independent tester of the latest fixes, a model. The service could not start for a few seconds while `rollout start` tried a broken build on another one.

**Cause.** The rollout applied any pending revision at once to a service that cannot start, and a rollback could only move a holder.

**Fix.** Only the retry of a failed revision applies at once. A rollback or undo applies at once to a service without a holder.

**Cost.** A service that began to fail after its update needs `service restart` for the pending revision, as in release 0.3.0.

**Test.** `halted_rollout_leaves_a_restarting_service_on_its_previous_revision`.
