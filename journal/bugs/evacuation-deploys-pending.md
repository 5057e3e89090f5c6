# A forced evacuation deployed the pending revision

Found by an independent tester of the operator's tools, a model. A service that `--discard-state` restarted ran it, with no
canary.

**Cause.** The command called a plain restart.

**Fix.** It passes the new parameter `keep_revision`.

**Cost.** With a pending revision, that restart is refused until every control node is upgraded.

**Test.** `restart_can_keep_the_running_revision`.
