# A repeated restore lowered the map version, and never finished

Found by an independent tester of the operator's tools, a model. It took an earlier restore within 12 days.

**Cause.** Adding 2^40 to a version that is already a time put it ahead of the clock, which then separated no restores.
Nodes with a higher version were not asked for their inventory.

**Fix.** Such a version grows by the time since the backup. An adoption asks every node, and raises its version above a
gateway's.

**Cost.** None.

**Test.** `version_rises_with_each_restore_of_any_backup_and_clock`.
