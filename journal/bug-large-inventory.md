# An inventory above 8 MiB blocked an adoption

Found by an independent tester of the control plane, a model. A restore of 50,000 services never finished.

**Cause.** Inventories had the limit of ordinary bodies.

**Fix.** They have that of a backup.

**Cost.** None.

**Test.** `inventory_may_exceed_the_limit_of_other_bodies`.
