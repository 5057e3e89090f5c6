# An undo succeeded while the undone revision went everywhere

Found by an independent tester of the operator's tools, a model. It showed during a reshuffle, and during a rollout whose previous
file had been applied again.

**Cause.** A reshuffle recorded a deployment only at each activation, and an undo considered only revisions that were running or
latest.

**Fix.** A queued move records its deployment, and an unfinished one is always reversible.

**Cost.** None.

**Test.** `undo_covers_the_queued_services_of_a_deployment`.
