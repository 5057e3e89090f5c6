# A queued rollout took a service back from a newer revision

Found by an independent tester of the operator's tools, a model. A service that had been moved to revision 3 returned to 2.

**Cause.** The queued move was dropped only if its own revision ran.

**Fix.** A deployment of the latest revision skips the queued moves to others.

**Cost.** None.

**Test.** `queued_rollout_leaves_a_later_revision_alone`.
