# `service restart` during a granted move discarded a replica in sync

Found by an independent tester of the operator's tools, a model. All clients were reset.

**Cause.** The restart excluded a pending grant, although a promotion handles one.

**Fix.** The condition is gone.

**Cost.** None.

**Test.** `restart_during_a_granted_move_fails_over`.
