# A restore made waiting standbys exit

Found by an independent tester of the restore fixes, a model. The holder's next SIGTERM found no target.

**Cause.** Join tokens are unknown during an adoption, and that refusal is final.

**Fix.** A join gets `unavailable` during an adoption, and is repeated.

**Cost.** None.

**Test.** `join_during_an_adoption_can_be_repeated`.
