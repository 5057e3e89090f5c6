# A restore dropped the cordons and drains of nodes that had already registered

Found by an independent tester of the restore fixes, a model. The nodes had started before the restore.

**Cause.** The backup's record of a registered node was skipped.

**Fix.** A cluster without services takes its cordon or drain.

**Cost.** None.

**Test.** `nodes_that_register_before_the_restore_keep_their_cordon_and_drain`.
