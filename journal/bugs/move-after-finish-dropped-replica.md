# A move of a finished service dropped the replica that held its last output

Found by the history checker of an independent tester of the core, a model. A move, reshuffle or evacuation of a
finishing match failed as documented, but left it unprotected. A later kill truncated the result.

**Cause.** Control released the replica for the move, and only then did the holder refuse it.

**Fix.** While a finished service has a replica, control aborts its ungranted moves with the same reason, and withdraws a
release that the holder has not yet confirmed.

**Cost.** None.

**Test.** `move_of_a_finished_service_keeps_its_replica`.
