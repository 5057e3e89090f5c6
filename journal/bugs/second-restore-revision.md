# A second restore made a replaced revision pending

Found by an independent tester of the restore fixes, a model. The next move deployed it.

**Cause.** The first restore had renumbered the revisions, so the gateways' indexes named others in the second backup.

**Fix.** The indexes are ignored if the holder's agent reports another running revision.

**Cost.** Such a restore drops a pending revision and an open trial.

**Test.** `second_restore_makes_no_replaced_revision_pending`.
