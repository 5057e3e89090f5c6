# `service restart` discarded a replica that was in sync

Found by an independent reader of the manual, a model. The page on recovery says that it fails over.

**Cause.** A restart always fenced the generation.

**Fix.** It promotes the replica, and deploys a pending revision by a move. A canary still restarts empty, because its replica
runs the untried build too.

**Cost.** An empty restart of a replicated service needs `--discard-state`.

**Test.** `restart_fails_over_and_then_deploys_the_pending_revision`.
