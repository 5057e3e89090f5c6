# After a restore without the holder's agent, the next move deployed the backup's revision

Found by an independent tester of routing and durability, a model. An evacuation moved the live state into a process
with the old password.

**Cause.** The adoption took the backup's revision as running, and ignored an agent that answered later.

**Fix.** Gateways keep the numbers of the running and latest revisions and of an open trial's fallback. A holder whose
revision is still unknown refuses unforced moves and gets no replica. A late agent must send its inventory before it
gets a view.

**Cost.** About 170 bytes for each service in a gateway's view.

**Test.** `unknown_revision_is_never_replaced_by_that_of_the_backup`, `undone_revision_does_not_become_pending_again`
and `open_trial_still_returns_to_the_previous_revision`.
