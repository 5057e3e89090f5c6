# After one move during a rollout, `rollout undo` left the rollout running

Found by an independent tester of the operator's tools, a model. The undo exited with 0, and five of six services ended on the undone revision.

**Cause.** The move counted as a later deployment, so the undo covered only its service.

**Fix.** A move, restart or reshuffle that deploys the revision of an unfinished deployment becomes part of that one.

**Cost.** If the rollout halts, that service moves back too.

**Test.** `undo_covers_a_deployment_that_one_service_has_run_ahead_of`.
